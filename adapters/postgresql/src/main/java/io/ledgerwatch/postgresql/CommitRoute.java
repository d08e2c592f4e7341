package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.SpelledTransfer;
import io.ledgerwatch.api.kit.Spellings;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresSchema;
import io.ledgerwatch.postgresql.client.PostgresSchema.Mark;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Room;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.Seats;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import io.ledgerwatch.sql.Writers;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** One way for commits to reach the primary, with threads and connections of its own. */
final class CommitRoute implements AutoCloseable {
  enum Via {
    /** Sessions with the run's settings. */
    OWN,
    /** Sessions as any client has them. */
    GUEST,
    /** The plan's write endpoint, which leads where it will. */
    POOLER
  }

  /** What has not been sent this long after it was handed in is refused. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  /** No such schema, procedure or table. */
  private static final Set<String> GONE = Set.of("3F000", "42883", SchemaNames.NO_SUCH_TABLE);

  /** How many transfers with no error show that a setup's ledger seldom refuses by one. */
  private static final int TRUSTED_AFTER = 1000;

  private final AtomicLong sinceError = new AtomicLong();
  private final Via via;
  private final Members members;
  private final PostgresOptions options;
  private final Style style;
  private final Spellings spellings;
  private final Writers commits;
  private final AtomicInteger lastPrimary = new AtomicInteger();

  /** For each server, in order. */
  private final List<Seats> commitSeats;

  CommitRoute(Via via, Members members, PostgresOptions options, Style style, Spellings spellings) {
    this.spellings = spellings;
    this.via = via;
    this.members = members;
    this.options = options;
    this.style = style;
    commitSeats = members.servers().stream().map(one -> new Seats(one, connections(one))).toList();
    commits = new Writers(options.inFlight(), this::moreWriters, MAX_WAIT);
    members.watchDeposed(this::leave);
  }

  /** A pooler may go on leading to a deposed member for a while. */
  private void leave(int deposed) {
    commitSeats.get(deposed).giveUp();
    int primary = lastPrimary.get();
    if (via == Via.POOLER && primary != deposed) {
      commitSeats.get(primary).giveUpOneAstray();
    }
  }

  CompletableFuture<Commits> commit(Transactions batch) {
    Commits answers = new Commits(batch.size());
    for (int i = 0; i < batch.size(); i++) {
      answers.set(i, Commits.Status.REFUSED, 0); // Stands for those that are never sent.
    }
    long deadline = System.nanoTime() + MAX_WAIT.toNanos();
    int size = tripSize(batch);
    Map<Integer, SpelledTransfer> spelled = spellings.transfersOf(batch);
    // A spelled transfer adds differences, so it need not follow the one that it is chained to.
    // Sent side by side, transfers on one account really meet in the server.
    Stream<IntSupplier> trips =
        Stream.concat(
            BatchSplitter.of(batch, size).stream()
                .map(group -> group.stream().filter(one -> !spelled.containsKey(one)).toList())
                .filter(group -> !group.isEmpty())
                .<IntSupplier>map(group -> () -> send(batch, group, size, deadline, answers)),
            spelled.values().stream().map(one -> () -> send(one, answers)));
    return CompletableFuture.allOf(trips.map(commits::run).toArray(CompletableFuture<?>[]::new))
        .handle((done, failure) -> answers);
  }

  @Override
  public void close() {
    commits.close();
    commitSeats.forEach(Seats::close);
  }

  private Connections connections(PostgresServer server) {
    return switch (via) {
      case OWN -> server.writes();
      case GUEST -> server.asGuest();
      case POOLER -> server.through(options.all().writeEndpoint().orElseThrow());
    };
  }

  /**
   * An error leaves a whole round trip unknown. So a setup's transfers share one only while its
   * ledger raises none, and no writer would be left idle.
   */
  private int tripSize(Transactions batch) {
    if (via == Via.OWN
        || options.all().text("setup").isEmpty()
        || options.all().text("batch").isPresent()) {
      return options.batch();
    }
    int share = Math.max(1, batch.size() / commits.size());
    return sinceError.get() < TRUSTED_AFTER ? 1 : Math.min(options.batch(), share);
  }

  private int moreWriters(int added) {
    return options.sizesWriters()
        ? members.primary().call(PostgresServer.QUICK, Room::on).moreWriters(added)
        : 0;
  }

  private int primaryIndex() {
    int index =
        via == Via.POOLER
            ? members.findPrimary().orElse(lastPrimary.get())
            : members.primaryIndex();
    if (lastPrimary.getAndSet(index) != index) {
      commits.startOver();
    }
    return index;
  }

  /** Says how many were committed. */
  private int send(SpelledTransfer transfer, Commits answers) {
    int index = primaryIndex();
    SchemaNames layout = members.servers().get(index).layout();
    answers.sentTo(transfer.transaction(), index);
    spellings.use(
        transfer,
        spelling ->
            commitSeats
                .get(index)
                .call(
                    commits.size(),
                    on ->
                        new SpelledSender(transfer).send(on, spelling, layout, options, answers)));
    return answers.status(transfer.transaction()) == Commits.Status.COMMITTED ? 1 : 0;
  }

  /** Says how many were committed. */
  private int send(
      Transactions batch, List<Integer> group, int size, long deadline, Commits answers) {
    int index = primaryIndex();
    PostgresServer primary = members.servers().get(index);
    Seats seats = commitSeats.get(index);
    if (via != Via.POOLER) {
      group.forEach(transaction -> answers.sentTo(transaction, index));
    }
    boolean lacksSettings = via != Via.OWN || (primary.isPooled() && options.waitsForEach());
    Optional<String> isolation = Optional.of(options.isolation()).filter(any -> lacksSettings);
    int at = 0;
    while (at < group.size() && System.nanoTime() - deadline < 0) {
      RoundTrip trip =
          new RoundTrip(
              batch, group.subList(at, Math.min(group.size(), at + size)), style, isolation);
      try {
        seats.run(
            commits.size(),
            connection -> trip.send(connection, primary.layout(), options, answers));
      } catch (StoreException e) {
        if (GONE.contains(Connections.state(e))
            && SqlTable.of(batch.keys().get(0)) == SqlTable.MARKER) {
          seats.run(commits.size(), connection -> remake(connection, primary));
        }
        throw e;
      } finally {
        sinceError.updateAndGet(count -> trip.failed() ? 0 : count + size);
      }
      at += trip.tried();
    }
    return (int) group.stream().filter(t -> answers.status(t) == Commits.Status.COMMITTED).count();
  }

  /** A store that lost its tables must take the next heartbeat, which then proves the loss. */
  private static void remake(Connection connection, PostgresServer primary) throws SQLException {
    PostgresSchema schema = new PostgresSchema(primary.layout());
    PostgresServer.limit(connection, PostgresServer.USUAL);
    schema.begin(connection);
    schema.mend(connection, primary.options());
    long accounts = schema.mark(connection).map(Mark::accounts).orElse(Mark.ANY_SIZE);
    schema.mark(connection, new Mark(true, accounts));
    Sql.execute(connection, "COMMIT");
  }
}
