package io.ledgerwatch.audit.exhibit;

import org.jspecify.annotations.Nullable;

/**
 * Shows that a read which lacked a transfer was wrong, so that the transfer was not lost.
 *
 * @param later what the slot gave afterwards, with no restart in between; null if the copy's
 *     history shows it instead
 * @param after a position before that read
 * @param through a position after it
 */
public record Retraction(Lack read, @Nullable String later, long after, long through)
    implements Exhibit {
  @Override
  public Exhibit boundedBy(long position) {
    return new Retraction(read, later, after, Exhibit.bound(through, position));
  }

  @Override
  public String subject() {
    return "retraction of " + read.transfer() + " on " + read.copy();
  }

  @Override
  public long fullness() {
    return 0;
  }
}
