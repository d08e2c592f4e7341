package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.Gtid;
import java.util.Optional;

/**
 * A stretch of a binlog in which one origin's commits follow one another, and their positions.
 *
 * <p>A position is the size of the member's {@link GtidSet} with that commit, its <i>count</i>, and
 * then four digits that stand for the reign. After a failover two commits can have one count, and
 * the digits tell the one that was lost from the one that took its place.
 *
 * @param offset a commit's count, less its number
 */
record Reign(String origin, long offset) {
  private static final int SCALE = 10_000;

  static Reign of(Gtid gtid, long count) {
    return new Reign(gtid.origin(), count - gtid.number());
  }

  static long count(long position) {
    return position / SCALE;
  }

  /** A position at or above that of any commit with this count, and below the next. */
  static long end(long count) {
    return count == 0 ? 0 : Math.multiplyExact(count + 1, SCALE) - 1;
  }

  /** The highest count whose commit is surely at or below a position. */
  static long countThrough(long position) {
    return Math.max(0, (position + 1) / SCALE - 1);
  }

  /** The digits are even, so that the position before a commit is never another's. */
  long position(long count) {
    long mixed = (origin.hashCode() * 0x9E3779B97F4A7C15L + offset) * 0xBF58476D1CE4E5B9L;
    return Math.multiplyExact(count, SCALE) + 2 + 2 * ((mixed >>> 32) % (SCALE / 2 - 1));
  }

  /** The commit at a position, if that has this reign's digits. */
  Optional<Gtid> at(long position) {
    long count = count(position);
    return count > offset && position(count) == position
        ? Optional.of(new Gtid(origin, count - offset))
        : Optional.empty();
  }
}
