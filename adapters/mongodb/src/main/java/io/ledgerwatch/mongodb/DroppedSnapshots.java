package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.NamedRow;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the snapshots that MongoDB 6.0 drops at a start, so that the commits before it can
 * still be listed. The oplog is read once for them, however many feeds ask.
 */
final class DroppedSnapshots {
  private final Log oplog;
  private @Nullable Stretch known;

  /** The writes to the run's collection. */
  interface Log {
    /** Gives them from a version backwards, until the reader says no or the log ends. */
    void backFrom(long version, Predicate<LoggedRows.Write> reader);
  }

  private record Stretch(String life, long lowest, long firstSnapshot, LoggedRows rows) {}

  DroppedSnapshots(Log oplog) {
    this.oplog = oplog;
  }

  /** Answers {@link Member#recall} for a version whose snapshot the member has dropped. */
  synchronized List<NamedRow> recall(Member member, long version, List<String> names) {
    String life = member.state().life();
    if (known == null
        || !known.life.equals(life)
        || version < known.lowest
        || version >= known.firstSnapshot) {
      long firstSnapshot = firstSnapshot(member, version);
      LoggedRows.Builder rows = new LoggedRows.Builder(version - 1);
      oplog.backFrom(firstSnapshot, rows::add);
      known = new Stretch(life, version, firstSnapshot, rows.build());
    }
    return known.rows.get(version, names);
  }

  private static long firstSnapshot(Member member, long dropped) {
    long low = dropped;
    long high = member.newest();
    while (high - low > 1) {
      long middle = low + (high - low) / 2;
      try {
        member.get(middle, List.of());
        high = middle;
      } catch (StoreException e) {
        if (e.kind() != StoreException.Kind.COLLECTED) {
          throw e;
        }
        low = middle;
      }
    }
    return high;
  }
}
