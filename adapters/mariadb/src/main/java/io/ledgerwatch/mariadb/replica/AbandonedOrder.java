package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.CommitEvents;
import io.ledgerwatch.mariadb.binlog.CommitOrder;
import io.ledgerwatch.mariadb.binlog.CommitReader;
import io.ledgerwatch.mariadb.binlog.CommitReader.Commit;
import io.ledgerwatch.mariadb.binlog.Gtid;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the commits of a former source's saved binlog. Its files need not list what that member
 * got with a clone, so the count is taken from a heartbeat that a live member has too, and goes on
 * from there. Commits before the first such one are passed over.
 */
final class AbandonedOrder implements CommitOrder {
  private static final long UNKNOWN = -1;

  /** A heartbeat that a member has now, and its count there. */
  record LiveHeartbeat(long count, CommitReader.Change change) {}

  private final Map<Gtid, LiveHeartbeat> live;
  private final Reigns reigns;

  /** By origin, the last commit that was counted. */
  private final Map<String, Gtid> last = new HashMap<>();

  private long count = UNKNOWN;

  AbandonedOrder(Map<Gtid, LiveHeartbeat> live, Reigns reigns) {
    this.reigns = reigns;
    this.live = live;
  }

  @Override
  public long delivered() {
    return 0;
  }

  @Override
  public void rotated(String file, boolean madeUp) {}

  @Override
  public void lostTrack() {
    count = UNKNOWN;
  }

  @Override
  public boolean begins(Gtid gtid, long offset) {
    Gtid before = last.put(gtid.origin(), gtid);
    if (before != null && !before.equals(gtid.previous())) {
      lostTrack(); // A file between the two may not have been saved.
    }
    count = count == UNKNOWN ? UNKNOWN : count + 1;
    return count != UNKNOWN || live.containsKey(gtid);
  }

  @Override
  public List<Commit> ends(Gtid gtid, CommitEvents events) {
    LiveHeartbeat beat = live.get(gtid);
    if (beat != null) {
      // A MariaDB cluster that is built again uses the same GTIDs, but never the same heartbeat.
      count = !events.lacksRows() && events.changes().contains(beat.change) ? beat.count : UNKNOWN;
    }
    if (count == UNKNOWN) {
      return List.of();
    }
    Reign reign = Reign.of(gtid, count);
    reigns.note(reign);
    return events.lacksRows()
        ? List.of()
        : List.of(new Commit(reign.position(count), events.changes()));
  }
}
