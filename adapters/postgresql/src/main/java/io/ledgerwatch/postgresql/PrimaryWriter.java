package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresSchema;
import io.ledgerwatch.postgresql.client.PostgresSchema.Mark;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Room;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.Seats;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.sql.SqlTable;
import io.ledgerwatch.sql.Writers;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads for writing, and commits, on whichever member is the primary. */
final class PrimaryWriter implements AutoCloseable {

  /** What has not been sent this long after it was handed in is refused. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  /** No such schema, procedure or table. */
  private static final Set<String> GONE = Set.of("3F000", "42883", SchemaNames.NO_SUCH_TABLE);

  private final Members members;
  private final PostgresOptions options;
  private final Style style;
  private final Writers commits;
  private final AtomicInteger lastPrimary = new AtomicInteger();
  private final Pool reads;

  /** For each server, in order. */
  private final List<Seats> commitSeats;

  PrimaryWriter(Members members, PostgresOptions options, Style style) {
    this.members = members;
    this.options = options;
    this.style = style;
    commitSeats = members.servers().stream().map(one -> new Seats(one, one.writes())).toList();

    commits = new Writers(options.inFlight(), this::moreWriters, MAX_WAIT);
    reads = new Pool("read-latest", Math.max(2, options.inFlight() / 4), PostgresServer.QUICK);
  }

  CompletableFuture<LatestRows> readLatest(long[] keys) {
    return reads.call(
        () -> {
          int source = members.primaryIndex();
          PostgresServer server = members.servers().get(source);
          Rows rows =
              server.call(
                  PostgresServer.QUICK,
                  connection -> new Reads(server.layout()).read(connection, keys));
          // Conditions are tested by value, so no row has a stamp or a version.
          Longs zeros = new Longs(keys.length);
          Longs sources = new Longs(keys.length);
          for (int i = 0; i < keys.length; i++) {
            zeros.add(0);
            sources.add(source);
          }
          return new LatestRows(rows.values(), zeros, zeros, sources, new Longs(0));
        });
  }

  CompletableFuture<Commits> commit(Transactions batch) {
    Commits answers = new Commits(batch.size());
    for (int i = 0; i < batch.size(); i++) {
      answers.set(i, Commits.Status.REFUSED, 0); // Stands for those that are never sent.
    }
    long deadline = System.nanoTime() + MAX_WAIT.toNanos();
    return CompletableFuture.allOf(
            BatchSplitter.of(batch, options.batch()).stream()
                .map(group -> commits.run(() -> send(batch, group, deadline, answers)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((done, failure) -> answers);
  }

  @Override
  public void close() {
    commits.close();
    reads.close();
  }

  private int moreWriters(int added) {
    return options.sizesWriters()
        ? members.primary().call(PostgresServer.QUICK, Room::on).moreWriters(added)
        : 0;
  }

  /** Says how many were committed. */
  private int send(Transactions batch, List<Integer> group, long deadline, Commits answers) {
    int index = members.primaryIndex();
    if (lastPrimary.getAndSet(index) != index) {
      commits.startOver();
    }
    PostgresServer primary = members.servers().get(index);
    Seats seats = commitSeats.get(index);
    group.forEach(transaction -> answers.sentTo(transaction, index));
    for (int at = 0; at < group.size() && System.nanoTime() - deadline < 0; at += options.batch()) {
      RoundTrip trip =
          new RoundTrip(
              batch, group.subList(at, Math.min(group.size(), at + options.batch())), style);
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
      }
    }
    return (int) group.stream().filter(t -> answers.status(t) == Commits.Status.COMMITTED).count();
  }

  /** A store that lost its tables must take the next heartbeat, which then proves the loss. */
  private static void remake(Connection connection, PostgresServer primary) throws SQLException {
    PostgresSchema schema = new PostgresSchema(primary.layout());
    PostgresServer.limit(connection, PostgresServer.USUAL);
    schema.begin(connection);
    schema.mend(connection);
    long accounts = schema.mark(connection).map(Mark::accounts).orElse(Mark.ANY_SIZE);
    schema.mark(connection, new Mark(true, accounts));
    Sql.execute(connection, "COMMIT");
  }
}
