package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresSchema;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.sql.Sql;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A running throwaway cluster, and the chores that keep it whole. */
final class RunningCluster {
  private static final Duration BETWEEN_UPKEEPS = Duration.ofSeconds(5);

  private final List<ManagedServer> members;
  private final @Nullable Subscriber subscriber;
  private final SchemaNames layout;
  private final PostgresOptions options;
  private final Operator operator;

  /** Chores can take seconds, and must not hold an election up. Each server has one at a time. */
  private final Pool threads = new Pool("chore", 4, Duration.ofSeconds(1));

  private final Map<ManagedServer, Chore> chores = new HashMap<>();

  private record Chore(CompletableFuture<Void> done, long startedNanos) {}

  /** The operator is made with the step that readies a new primary. */
  RunningCluster(
      List<ManagedServer> members,
      @Nullable Subscriber subscriber,
      Function<Consumer<ManagedServer>, Operator> operatorOf,
      PostgresOptions options) {
    this.members = members;
    this.subscriber = subscriber;
    layout = members.get(0).asRun().layout();
    this.options = options;
    operator = operatorOf.apply(this::ready);
  }

  /** Takes the next steps towards a first start, and fails as "unavailable" until it is done. */
  void form() {
    if (!operator.tend()) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "its standbys do not stream; see the members' logs");
    }
    if (subscriber != null) {
      subscriber.tend(operator.primary().orElseThrow());
    }
  }

  void tend() {
    operator.tend();
    operator.primary().ifPresent(this::startChores);
  }

  Operator operator() {
    return operator;
  }

  private synchronized void startChores(ManagedServer primary) {
    for (ManagedServer standby : members) {
      if (!standby.equals(primary)) {
        start(standby, BETWEEN_UPKEEPS, () -> operator.keepUp(standby, primary));
      }
    }
    Subscriber fed = subscriber;
    if (fed != null && fed.node().hasData()) {
      start(fed.node(), Duration.ZERO, () -> fed.tend(primary));
    }
  }

  /** A chore that fails is done again at a later turn. */
  private void start(ManagedServer node, Duration between, Pool.Task task) {
    Chore last = chores.get(node);
    long now = System.nanoTime();
    if (last == null || (last.done.isDone() && now - last.startedNanos > between.toNanos())) {
      chores.put(node, new Chore(threads.run(task), now));
    }
  }

  /**
   * Gives a new primary the bank, if it is a new database, and whichever slots it lacks. Only then
   * may the run log in: its first commit would wait for a standby, which is cloned with the slots,
   * and making a slot would wait for that commit.
   */
  private void ready(ManagedServer primary) {
    boolean isNew = !primary.admitsRun();
    primary
        .asSuperuser()
        .run(
            PostgresServer.USUAL,
            connection -> {
              if (isNew) {
                PostgresSchema schema = new PostgresSchema(layout);
                schema.begin(connection);
                Sql.execute(
                    connection, "GRANT CREATE ON SCHEMA public TO " + PostgresServer.DEFAULT_USER);
                Sql.execute(connection, "SET LOCAL ROLE " + PostgresServer.DEFAULT_USER);
                schema.create(connection, options);
                Sql.execute(connection, "SET LOCAL synchronous_commit = local; COMMIT");
              }
              if (!options.keepsJournal()) {
                Slot.of(layout).ensure(connection);
              }
              Subscriber fed = subscriber;
              // A new slot lacks commits that the subscriber may not have yet.
              if (fed != null
                  && Subscriber.SLOT.ensure(connection)
                  && options.keepsSubscriberSlot()
                  && !isNew) {
                fed.node().discardData();
                fed.create();
              }
            });
    if (isNew) {
      primary.admitRun();
    }
  }
}
