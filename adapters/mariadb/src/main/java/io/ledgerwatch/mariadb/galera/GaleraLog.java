package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.StreamedHistory;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.BinlogFeed;
import io.ledgerwatch.mariadb.binlog.CommitOrder;
import io.ledgerwatch.mariadb.binlog.CommitReader;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.ServerTokens;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's changes, from its own binlog. */
public final class GaleraLog implements Binlog {
  private final MariaServer server;
  private final Connections connections;
  private final Database database;
  private final StreamedHistory history;
  private final Landmarks landmarks = new Landmarks();
  private final Omissions omissions = new Omissions();
  private final LocalCommits localCommits;
  private final Borrower borrower;
  private final StateTransfer transfer;

  /** {@code cluster} gives every node's binlog. */
  public GaleraLog(
      String copy,
      MariaServer server,
      Connections connections,
      Database database,
      Supplier<List<GaleraLog>> cluster) {
    this.server = server;
    this.connections = connections;
    this.database = database;
    localCommits = new LocalCommits(database, landmarks);
    transfer = new StateTransfer(database, this::begunAt);
    history = StreamedHistory.of(copy, this);
    borrower =
        new Borrower(
            omissions,
            () -> cluster.get().stream().filter(node -> node != this).map(Lent::new).toList());
  }

  /** A node's own rows, for another node's blanks. */
  private record Lent(GaleraLog node) implements Borrower.Lender {
    @Override
    public NavigableMap<Long, List<CommitReader.Change>> logged(long after, long through)
        throws InterruptedException {
      NavigableMap<Long, List<CommitReader.Change>> commits = new TreeMap<>();
      node.history.changes(
          KeyRange.ALL,
          after,
          through,
          page -> {
            for (int i = 0; i < page.size(); i++) {
              commits
                  .computeIfAbsent(page.versions().get(i), any -> new ArrayList<>())
                  .add(
                      new CommitReader.Change(
                          page.keys().get(i), page.before().get(i), page.after().get(i)));
            }
          });
      node.landmarks.requireNoGap(after, through);
      return commits;
    }

    @Override
    public boolean lacksRows(long after, long through) {
      return node.omissions.open(after, through).stream().anyMatch(Omissions.Blank::ours);
    }
  }

  @Override
  public Optional<String> fileOf(long position) {
    return connections.call(on -> BinlogFile.since(on, domain(on), position)).stream()
        .filter(file -> file.first() <= position)
        .map(BinlogFile::name)
        .findFirst();
  }

  @Override
  public void changes(KeyRange range, long after, long through, Consumer<Changes> pages)
      throws InterruptedException {
    landmarks.requireNoGap(after, through);
    AtomicLong passed = new AtomicLong(after);
    BiConsumer<Changes, Long> pass =
        (page, last) -> {
          landmarks.requireNoGap(after, through);
          Changes whole = whole(page, range, passed.getAndSet(last), last);
          if (whole.size() > 0) {
            pages.accept(whole);
          }
        };
    history.changes(
        range, after, through, page -> pass.accept(page, page.versions().get(page.size() - 1)));
    pass.accept(new Changes(0), through);
  }

  private Changes whole(Changes page, KeyRange range, long after, long through) {
    try {
      borrower.fill(after, through);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreException.of(e);
    }
    omissions.requireNone(range, after, through);
    return omissions.with(page, range, after, through);
  }

  /** The first commit above a position that the node made outside the cluster, if there is one. */
  @Override
  public Mishaps.@Nullable LocalCommit localCommit(Connection connection, long after)
      throws SQLException {
    return localCommits.first(connection, domain(connection), after);
  }

  @Override
  public long checkedNewest() {
    return history.newest();
  }

  /**
   * A full state transfer writes each table's definition anew, and InnoDB gives the time of that
   * file as the table's creation. So do other things, and {@link StateTransfer} tells them apart.
   */
  @Override
  public CopyState state() {
    return connections.call(
        connection -> {
          CopyState state = ServerTokens.of(connection, connections, database, landmarks.breaks());
          return state.begunAt(
              transfer.through(connection, domain(connection), state.life().split(" ", 2)[0]));
        });
  }

  /** A node that is catching up is not asked, since it is still repeating old positions. */
  @Override
  public long newest() {
    return connections.call(
        connection -> {
          Binlog.requireOneServer(server, connections);
          if (!MariaServer.isReady(connection)) {
            throw new StoreException(
                StoreException.Kind.UNAVAILABLE, server.endpoint() + " is not in the cluster now");
          }
          return Sql.list(
                  connection,
                  row -> position(row.getString(1), row.getLong(2), row.getString(3)),
                  "SELECT @@gtid_binlog_pos, @@wsrep_gtid_domain_id, wsrep_last_seen_gtid()")
              .get(0);
        });
  }

  @Override
  public BinlogFeed feed(long after) {
    long newest = newest();
    long domain = connections.call(GaleraLog::domain);
    List<BinlogFile> files = connections.call(c -> BinlogFile.since(c, domain, after));
    long oldest = Math.min(files.get(0).first(), files.get(0).limit());
    if (after < newest && oldest > after + 1) {
      throw new StoreException(
          StoreException.Kind.COLLECTED,
          "the binlog of " + server.endpoint() + " begins after position " + (after + 1));
    }
    return feed(domain, files, landmarks.before(files.get(0), after), after);
  }

  private BinlogFeed feed(long domain, List<BinlogFile> files, Landmarks.Place start, long after) {
    CommitOrder order = new GaleraOrder(domain, files, start, after, landmarks, omissions);
    return new BinlogFeed(
        server,
        start.file(),
        start.offset(),
        CommitReader.of(server, List.of(), connections, database, order));
  }

  /** Only the stream has the time of an event. This one delivers no commit. */
  private long begunAt(BinlogFile file) {
    Landmarks.Place start = new Landmarks.Place(file.name(), Landmarks.FILE_START, file.first());
    try (BinlogFeed feed =
        feed(connections.call(GaleraLog::domain), List.of(file), start, Long.MAX_VALUE - 1)) {
      return feed.awaitStart();
    }
  }

  @Override
  public void close() {
    history.close();
  }

  private static long domain(Connection connection) throws SQLException {
    return Long.parseLong(Sql.text(connection, "SELECT @@wsrep_gtid_domain_id").orElseThrow());
  }

  /** The cluster's entry in a list of GTIDs such as {@code 1-1-4711,101-1-2}. */
  private static long position(String gtids, long domain, String lastSeen) {
    if (!lastSeen.startsWith(domain + "-")) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "it has left the cluster's GTID domain, and is at "
              + lastSeen
              + "; give it a state transfer");
    }
    return Stream.of(gtids.split(",", -1))
        .filter(gtid -> gtid.startsWith(domain + "-"))
        .mapToLong(gtid -> Long.parseLong(gtid.substring(gtid.lastIndexOf('-') + 1)))
        .findFirst()
        .orElse(0);
  }
}
