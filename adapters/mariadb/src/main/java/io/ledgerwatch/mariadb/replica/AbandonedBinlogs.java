package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.LogFolder;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.mariadb.binlog.CommitReader;
import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.binlog.SavedBinlog;
import io.ledgerwatch.mariadb.replica.AbandonedOrder.LiveHeartbeat;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.sql.Connections;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Finds commits that a failover undid: in the binlog of a former source that still answers, and in
 * the files in the {@link LogFolder}. One is made for each question.
 */
public final class AbandonedBinlogs {
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final long HEARTBEAT = Keys.of(Keys.MARKERS, 0);
  private static final long MOST_BETWEEN_HEARTBEATS = 20_000;

  private final KeyRange range;
  private final long after;
  private final Consumer<Changes> pages;
  private final Reigns reigns;

  /** The heartbeats that the members have now. The lowest count has no errant commit. */
  private final Map<Gtid, LiveHeartbeat> heartbeats = new HashMap<>();

  /** The first three are those of {@link io.ledgerwatch.api.AbandonedLogs#changes}. */
  public AbandonedBinlogs(KeyRange range, long after, Consumer<Changes> pages, Reigns reigns) {
    this.range = range;
    this.after = after;
    this.pages = pages;
    this.reigns = reigns;
  }

  /** A position so far below another that a heartbeat lies between them. */
  public static long wellBefore(long position) {
    return Reign.end(Math.max(0, Reign.count(position) - MOST_BETWEEN_HEARTBEATS));
  }

  /** Blocks until it has passed on all that it can find. */
  public void read(List<MariaServer> members, Database database) {
    Pool.askEach(members, member -> readMember(member, members, database)).values().stream()
        .findFirst()
        .ifPresent(live -> readFiles(live, database));
  }

  private MariaServer readMember(MariaServer member, List<MariaServer> all, Database database) {
    try (Connections connections = member.connections(LIMIT);
        GtidLog binlog = new GtidLog("abandoned", member, all, connections, database, reigns)) {
      long start = Math.max(after, binlog.state().historyStart());
      binlog.changes(KeyRange.ALL, start, binlog.newest(), this::takeLive);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return member;
  }

  /** {@code live} is asked for the tables' columns. */
  private void readFiles(MariaServer live, Database database) {
    try (Connections connections = live.connections(LIMIT)) {
      for (List<Path> files : LogFolder.logs(live.options().all(), SavedBinlog.FILE_NAME)) {
        AbandonedOrder order = new AbandonedOrder(heartbeats, reigns);
        for (Path file : files) {
          try {
            SavedBinlog.read(
                file, SavedBinlog.reader(database, connections, order), this::takeSaved);
          } catch (IOException | StoreException unreadable) {
            order.lostTrack();
          }
        }
      }
    }
  }

  private synchronized void takeLive(Changes all) {
    Changes page = new Changes(16);
    for (int i = 0; i < all.size(); i++) {
      long key = all.keys().get(i);
      long position = all.versions().get(i);
      if (key == HEARTBEAT) {
        LiveHeartbeat beat =
            new LiveHeartbeat(
                Reign.count(position),
                new CommitReader.Change(key, all.before().get(i), all.after().get(i)));
        reigns
            .at(position)
            .ifPresent(
                gtid ->
                    heartbeats.merge(
                        gtid,
                        beat,
                        BinaryOperator.minBy(Comparator.comparingLong(LiveHeartbeat::count))));
      }
      if (range.contains(key)) {
        page.add(all, i);
      }
    }
    pages.accept(page);
  }

  private void takeSaved(CommitReader.Commit commit) {
    Changes page = new Changes(1);
    for (CommitReader.Change change : commit.changes()) {
      if (range.contains(change.key())) {
        page.add(commit.position(), change.key(), change.before(), change.after());
      }
    }
    pages.accept(page);
  }
}
