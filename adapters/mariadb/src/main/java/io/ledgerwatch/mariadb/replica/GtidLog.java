package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.StreamedHistory;
import io.ledgerwatch.mariadb.binlog.Binlog;
import io.ledgerwatch.mariadb.binlog.BinlogFeed;
import io.ledgerwatch.mariadb.binlog.CommitOrder;
import io.ledgerwatch.mariadb.binlog.CommitReader;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicaChannel;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import io.ledgerwatch.mariadb.server.ServerTokens;
import io.ledgerwatch.mariadb.server.StartNote;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member's changes, from its own binlog. {@link Reign} says what a position is. */
public final class GtidLog implements Binlog {
  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(30);
  private static final Duration ASK_LIMIT = Duration.ofSeconds(1);

  private final MariaServer server;
  private final List<MariaServer> others;
  private final Connections connections;
  private final Database database;
  private final Reigns reigns;
  private final StreamedHistory history;
  private String notesFor = "";
  private GtidNotes notes;

  /** To list a binlog's files holds up commits, so this is kept until there is cause for doubt. */
  private volatile @Nullable Beginning beginning;

  private volatile String life = "";

  /** It is kept if the member loses the run's tables. */
  private volatile StartingCommits runStart = StartingCommits.parse("");

  /** A reset of the binlog ends every feed, so there has been none while one is open. */
  private final AtomicInteger openFeeds = new AtomicInteger();

  public GtidLog(
      String copy,
      MariaServer server,
      List<MariaServer> members,
      Connections connections,
      Database database,
      Reigns reigns) {
    others = members.stream().filter(member -> !member.equals(server)).toList();
    this.server = server;
    this.connections = connections;
    this.database = database;
    this.reigns = reigns;
    notes = newNotes();
    history = StreamedHistory.of(copy, this);
  }

  @Override
  public long checkedNewest() {
    return history.newest();
  }

  @Override
  public long newest() {
    return connections.call(
        on -> {
          Binlog.requireOneServer(server, connections);
          GtidSet executed = GtidSet.executed(on, server.product());
          Beginning last = beginning;
          boolean watched = server.product() == Product.MARIADB && openFeeds.get() > 0;
          return (last != null && watched ? last : beginning(on)).newest(executed);
        });
  }

  @Override
  public void changes(KeyRange range, long after, long through, Consumer<Changes> pages)
      throws InterruptedException {
    history.changes(
        range,
        after,
        through,
        page -> {
          requireRows(after, through);
          pages.accept(page);
        });
    requireRows(after, through);
  }

  @Override
  public CopyState state() {
    return connections.call(
        on -> {
          CopyState tokens = tokens(on);
          Beginning now = tokens.life().equals(life) ? beginning(on) : readBeginning(on);
          life = tokens.life();
          return now.state(tokens);
        });
  }

  /**
   * A member that is loaded from a dump answers meanwhile, with whatever rows it has. Its binlog is
   * empty from before that until it is back in service. A member of a group shows its own commits
   * as they finish, and not in the group's order.
   */
  @Override
  public boolean showsAPrefix(Connection snapshot) throws SQLException {
    String empty =
        server
            .product()
            .either(
                "@@gtid_binlog_state = ''",
                "gtid_subset(@@global.gtid_executed, @@global.gtid_purged)");
    if (Sql.text(
                snapshot,
                "SELECT 1 FROM dual WHERE concat(@@read_only) NOT IN ('0', 'OFF') AND " + empty)
            .isPresent()
        && ReplicaChannel.all(snapshot, server.product()).stream()
            .noneMatch(ReplicaChannel::applies)) {
      throw new SQLException("its binlog has no commit, so it may be being loaded");
    }
    return server.options().replication() != ReplicationMode.GROUP;
  }

  @Override
  public Mishaps.@Nullable LocalCommit localCommit(Connection connection, long after) {
    return notes().firstEditWithoutRows(after).orElse(null);
  }

  /** Empty, too, if the member has another commit in that one's place. */
  @Override
  public Optional<String> fileOf(long position) {
    GtidSet executed = connections.call(on -> GtidSet.executed(on, server.product()));
    return fileAfter(Reign.countThrough(position - 1), connections.call(this::beginning))
        .filter(any -> reigns.at(position).filter(executed::contains).isPresent())
        .map(GtidPlace::file);
  }

  @Override
  public BinlogFeed feed(long after) {
    CopyState tokens = connections.call(this::tokens);
    Beginning now = connections.call(this::readBeginning);
    long count = Reign.countThrough(after);
    GtidNotes known = notesOf(ServerTokens.process(tokens.life()) + " " + now.identity());
    GtidPlace start =
        fileAfter(count, now)
            .map(file -> known.nearest(file, count))
            .orElseThrow(
                () ->
                    new StoreException(
                        StoreException.Kind.COLLECTED,
                        "the binlog of "
                            + server.endpoint()
                            + " begins after position "
                            + (after + 1)));
    CommitOrder order = new GtidOrder(start, after, now.group(), known, System::nanoTime);
    BinlogFeed feed =
        new BinlogFeed(
            server,
            start.file(),
            start.offset(),
            CommitReader.of(server, others, connections, database, order));
    openFeeds.incrementAndGet();
    feed.whenEnded(openFeeds::decrementAndGet);
    return feed;
  }

  /** Reads its file up to where a position is, or would be, so that the reigns there are known. */
  public void readUpTo(long position) throws InterruptedException {
    long count = Reign.count(Math.min(position, newest()));
    long deadline = System.nanoTime() + LONGEST_SEARCH.toNanos();
    try (BinlogFeed feed = feed(Reign.end(Math.max(0, count - 1)))) {
      while (feed.next(new Changes(0)) < Reign.end(count)) {
        if (System.nanoTime() - deadline > 0) {
          throw new StoreException(StoreException.Kind.UNAVAILABLE, "its binlog takes too long");
        }
      }
    }
  }

  @Override
  public void close() {
    history.close();
  }

  private Beginning beginning(Connection connection) throws SQLException {
    Beginning last = beginning;
    return last != null && last.holds(connection) && last.group().equals(group(connection))
        ? last
        : readBeginning(connection);
  }

  private Beginning readBeginning(Connection connection) throws SQLException {
    Beginning last = beginning;

    StartNote.COMMITS
        .read(connection, database)
        .map(StartingCommits::parse)
        .ifPresent(noted -> runStart = noted);
    Beginning found =
        Beginning.read(
            connection, server.product(), group(connection), runStart, this::loggedElsewhere, last);
    if (last != null && !last.identity().equals(found.identity())) {
      history.close();
    }
    beginning = found;

    return found;
  }

  private GtidSet loggedElsewhere() {
    return Pool.askEach(others, other -> other.once(ASK_LIMIT, Unlogged::everLogged))
        .values()
        .stream()
        .reduce(new GtidSet(), GtidSet::with);
  }

  private void requireRows(long after, long through) {
    notes()
        .firstWithoutRows(after, through)
        .ifPresent(
            commit -> {
              throw new StoreException(
                  StoreException.Kind.UNAVAILABLE,
                  "its binlog does not give the rows of commit "
                      + commit.gtid()
                      + ": "
                      + commit.doubt().reason());
            });
    requireStatementsElsewhere(after, through);
  }

  /**
   * A statement that names none of the run's tables may still write to them. A member that applies
   * it logs its rows, so its history will show that. Until one has, nothing can tell.
   */
  private void requireStatementsElsewhere(long after, long through) {
    GtidNotes known = notes();
    if (known.firstWithStatements(after, through).isEmpty()) {
      return;
    }
    Pool.askEach(
            others, other -> other.once(ASK_LIMIT, on -> GtidSet.executed(on, other.product())))
        .values()
        .forEach(known::appliedElsewhere);
    known
        .firstWithStatements(after, through)
        .ifPresent(
            gtid -> {
              throw new StoreException(
                  StoreException.Kind.UNAVAILABLE,
                  "its commit %s is logged as a statement, which may have reached the run's tables, and no other member has its rows"
                      .formatted(gtid));
            });
  }

  /** The start of the last file that has all commits above a count. */
  private Optional<GtidPlace> fileAfter(long count, Beginning now) {
    List<String> names = new ArrayList<>(connections.call(Binlog::files));
    Collections.reverse(names);
    return names.stream()
        .map(file -> connections.call(on -> now.startOf(on, file)))
        .filter(start -> now.group().filled(start.before()).size() <= count)
        .findFirst();
  }

  private synchronized GtidNotes notes() {
    return notes;
  }

  /** After a restart or a reset, a file may have an old name and other contents. */
  private synchronized GtidNotes notesOf(String now) {
    if (!now.equals(notesFor)) {
      notesFor = now;
      notes = newNotes();
    }
    return notes;
  }

  private GtidNotes newNotes() {
    return new GtidNotes(
        file -> connections.call(on -> beginning(on).startOf(on, file)),
        () -> ServerTokens.loadedAt(connections, database),
        () -> connections.call(GroupNumbers::areUnordered),
        () -> connections.call(this::group).origin(),
        reigns);
  }

  private CopyState tokens(Connection connection) throws SQLException {
    return ServerTokens.of(connection, connections, database, List.of());
  }

  private GroupNumbers group(Connection connection) throws SQLException {
    return server.options().replication() == ReplicationMode.GROUP
        ? GroupNumbers.of(connection)
        : GroupNumbers.NO_GROUP;
  }
}
