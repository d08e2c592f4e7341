package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.WrongReads;
import org.jspecify.annotations.Nullable;

/**
 * Reads that the store itself contradicts.
 *
 * @param after with {@code through}, where the first of them was. For a copy with positions of its
 *     own, these are only the members' positions of about that time
 * @param missed the position of the acknowledged commit that they lacked, once history has shown it
 */
public record ReadsExhibit(WrongReads reads, long after, long through, @Nullable Long missed)
    implements Exhibit {
  public ReadsExhibit(WrongReads reads, long after, long through) {
    this(reads, after, through, null);
  }

  @Override
  public Exhibit boundedBy(long position) {
    return new ReadsExhibit(reads, after, Exhibit.bound(through, position), missed);
  }

  @Override
  public String subject() {
    return reads.subject();
  }

  @Override
  public long fullness() {
    return reads.reads() + (missed == null ? 0 : Integer.MAX_VALUE);
  }
}
