package io.ledgerwatch.audit.exhibit;

import org.jspecify.annotations.Nullable;

/**
 * What a copy held in a slot or a marker.
 *
 * @param lasted whether a commit replaced that value, or a read gave it again seconds later
 * @param witness the copy that had {@code witnessed} there at the same heartbeat; this copy, if its
 *     last commit to the row left that; null if there is neither
 * @param after a position at which every slot and marker was right
 */
public record StoredRowExhibit(
    String copy,
    long key,
    @Nullable String held,
    boolean lasted,
    @Nullable String witness,
    @Nullable String witnessed,
    long after,
    long through)
    implements Exhibit {
  @Override
  public Exhibit boundedBy(long position) {
    return new StoredRowExhibit(
        copy, key, held, lasted, witness, witnessed, after, Exhibit.bound(through, position));
  }

  @Override
  public String observation() {
    return subject() + " at " + key;
  }

  @Override
  public String subject() {
    return "slots of " + copy;
  }

  @Override
  public long fullness() {
    return lasted ? Math.max(1, Long.MAX_VALUE - through) : -through;
  }
}
