package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.SqlTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the transfers in a reader's journal that no cut will ever take, such as one that a former
 * writer kept, or one that a replica applied twice. A snapshot must show those, and not undo them.
 *
 * <p>A reader may hold a commit that a failover has lost, but it must drop that before it follows
 * the new writer. So a commit is <i>kept</i> if the reader still has it after a further cut, and
 * the writer has that cut but not the commit. The audit reads a snapshot only once the copy has
 * gone on to a further cut. So the first such read tells, whichever process makes it. Thread-safe.
 */
final class KeptCommits {
  private final JdbcCluster cluster;
  private final JdbcServer reader;
  private final Journal journal;
  private final Cuts cuts;

  /** The line of each kept commit, by its number. */
  private final Map<Long, String> kept = new ConcurrentHashMap<>();

  /** By server, since a balancer may never lead a second look to the server of the first. */
  private final Map<String, Look> lastLooks = new ConcurrentHashMap<>();

  private volatile long newestHeard;

  /** What one snapshot has: its last cut's position, and the commits that have none. */
  private record Look(long position, Set<Long> uncut) {}

  /** The transfers that were in a reader's journal both before a cut and after it. */
  private record PassedOver(Cuts.CutRow cut, Map<Long, String> lines) {}

  KeptCommits(JdbcCluster cluster, JdbcServer reader) {
    this.cluster = cluster;
    this.reader = reader;
    journal = cluster.journal();
    cuts = cluster.tables().cuts();
  }

  /** Takes a position that the reader has just shown. */
  void hear(long newest) {
    newestHeard = newest;
  }

  InSnapshot in(String server) {
    return new InSnapshot(server);
  }

  /** It is given one call at a time, on the snapshot's connection. */
  final class InSnapshot {
    private final String server;
    private long lookedAt;
    private boolean told;

    private InSnapshot(String server) {
      this.server = server;
    }

    /** The numbers of the kept commits that it has. It fails while the writer cannot tell. */
    Set<Long> numbers(Connection snapshot) throws SQLException {
      long heard = newestHeard;
      if (!told && heard != lookedAt) {
        long position = cuts.newest(snapshot);
        told = heard > position && lookAgain(snapshot, position);
        lookedAt = heard;
      }
      if (kept.isEmpty()) {
        return Set.of();
      }
      Map<Long, String> here = journal.lines(snapshot, Set.copyOf(kept.keySet()));
      here.entrySet().retainAll(kept.entrySet());
      return here.keySet();
    }

    /** Says whether the reader had gone on, so that this snapshot needs no further look. */
    private boolean lookAgain(Connection snapshot, long position) throws SQLException {
      Look own = new Look(position, journal.numbers(snapshot));
      Look earlier = lastLooks.put(server, own);
      if (earlier != null) {
        passedOver(earlier, own, snapshot).ifPresent(KeptCommits.this::askTheWriter);
      }
      List<PassedOver> passed = new ArrayList<>();
      boolean wentOn =
          reader.call(
              JdbcServer.USUAL,
              connection -> {
                cluster.tables().beginSnapshot(connection);
                Look now = new Look(cuts.newest(connection), journal.numbers(connection));
                passedOver(own, now, connection).ifPresent(passed::add);
                return now.position > position;
              });
      passed.forEach(KeptCommits.this::askTheWriter);
      return wentOn;
    }
  }

  private Optional<PassedOver> passedOver(Look first, Look second, Connection ofTheSecond)
      throws SQLException {
    Set<Long> both = new HashSet<>(first.uncut);
    both.retainAll(second.uncut);
    if (second.position <= first.position || both.isEmpty()) {
      return Optional.empty();
    }
    Map<Long, String> lines = journal.lines(ofTheSecond, both);
    lines.entrySet().removeAll(kept.entrySet());
    lines.values().removeIf(line -> !movesMoney(line));
    return lines.isEmpty()
        ? Optional.empty()
        : cuts.endingAt(ofTheSecond, second.position).map(cut -> new PassedOver(cut, lines));
  }

  /** A commit often slips in between a heartbeat's reading and its commit, and is cut next. */
  private void askTheWriter(PassedOver passed) {
    JdbcServer writer = cluster.writer();
    Map<Long, String> lacked = lackedBy(writer, passed);
    lacked.forEach(
        (number, line) ->
            writer.write(JdbcServer.USUAL, on -> journal.requireEnded(on, number, line)));
    if (!lacked.isEmpty()) {
      kept.putAll(lackedBy(writer, new PassedOver(passed.cut, lacked)));
    }
  }

  private Map<Long, String> lackedBy(JdbcServer writer, PassedOver passed) {
    return writer.call(
        JdbcServer.USUAL,
        connection -> {
          cluster.tables().beginSnapshot(connection);
          if (!cuts.endingAt(connection, passed.cut.id()).equals(Optional.of(passed.cut))) {
            throw new StoreException(
                StoreException.Kind.NOT_YET,
                "%s has a cut that %s does not show"
                    .formatted(reader.endpoint(), writer.endpoint()));
          }
          Map<Long, String> lacked = new HashMap<>(passed.lines);
          lacked.entrySet().removeAll(journal.lines(connection, lacked.keySet()).entrySet());
          Set<String> lines = Set.copyOf(lacked.values());
          lacked.values().retainAll(cuts.lackedAbove(connection, passed.cut.id(), lines));
          return lacked;
        });
  }

  private static boolean movesMoney(String line) {
    List<RowImages> accounts = new ArrayList<>();
    RowImages.decode(line, SqlTable.ACCOUNT.keys()::contains, accounts::add);
    return !accounts.isEmpty();
  }
}
