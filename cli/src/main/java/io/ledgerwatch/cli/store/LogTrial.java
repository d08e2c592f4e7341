package io.ledgerwatch.cli.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Refuses a follower that is a log, unless the run's mark, an update, a row among the receipts and
 * the first account come through it. An empty log says nothing of how its pipeline is set up, so
 * that can be told only after the claim.
 */
public final class LogTrial {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** The next claim knows the rows of a run by their holding only numbers. */
  private static final byte[] INSERTED = "1".getBytes(UTF_8);

  private static final byte[] UPDATED = "2".getBytes(UTF_8);
  private static final byte[] FENCE =
      Receipt.fence(Keys.index(Streams.TRIAL_SLOT), null).text().getBytes(UTF_8);

  private LogTrial() {}

  public static void require(Plan plan, Store store, FollowedLog.Beginning beginning) {
    Map<Follower, FollowedLog> logs = new LinkedHashMap<>();
    try {
      for (Follower follower : Topology.readers(plan.followers()).values()) {
        logs.put(
            follower,
            Adapters.of(plan.store(), follower).openLog(follower.settings(), beginning, ""));
      }
      logs.forEach((follower, log) -> await(follower, log, beginning.markKey()));
      long marker = beginning.markKey() + 1;
      send(store, marker, beginning.firstBalance());
      logs.forEach((follower, log) -> requireAll(follower, log, marker, await(follower, log, 0)));
    } finally {
      logs.values().forEach(FollowedLog::close);
    }
  }

  /** The account comes last. */
  static void send(Store store, long marker, long firstBalance) {
    for (byte[] value : List.of(INSERTED, UPDATED)) {
      Retry.within(PATIENCE, "cannot write a marker", () -> join(write(store, marker, value)));
    }
    Retry.within(
        PATIENCE,
        "cannot write a receipt",
        () -> join(store.fill(KeyRange.single(Streams.TRIAL_SLOT), FENCE)));
    byte[] balance = Decimal.bytes(firstBalance);
    Retry.within(
        PATIENCE,
        "cannot open the first account",
        () -> join(store.fill(new KeyRange(0, 1), balance)));
  }

  private static CompletableFuture<Void> write(Store store, long key, byte[] value) {
    return store
        .readLatest(new long[] {key})
        .thenCompose(
            row -> {
              Transactions batch = new Transactions(1);
              batch.write(key, row, 0, value, value.length);
              batch.end();
              return store.commit(batch);
            })
        .thenAccept(
            answer -> {
              if (!answer.status(0).isCommitted()) {
                throw new StoreException(
                    StoreException.Kind.UNAVAILABLE, "it was not acknowledged");
              }
            });
  }

  static void join(CompletableFuture<Void> write) {
    try {
      write.join();
    } catch (CompletionException e) {
      throw StoreException.of(e);
    }
  }

  /** Commits come in order, so a write that has not come before the account never will. */
  private static void requireAll(Follower follower, FollowedLog log, long marker, Changes come) {
    List<String> lacks = new ArrayList<>();
    if (!has(come, marker, UPDATED)) {
      lacks.add(log.lacksUpdates());
    }
    if (!has(come, Streams.TRIAL_SLOT, FENCE)) {
      lacks.add(log.lacksReceipts());
    }
    if (!lacks.isEmpty()) {
      throw new UsageException(Adapters.subject(follower) + ": " + String.join(". Also, ", lacks));
    }
  }

  private static boolean has(Changes come, long key, byte[] value) {
    return IntStream.range(0, come.size())
        .anyMatch(i -> come.keys().get(i) == key && Arrays.equals(come.after().get(i), value));
  }

  private static Changes await(Follower follower, FollowedLog log, long key) {
    String subject = Adapters.subject(follower);
    Changes changes = new Changes(1);
    long backlog = log.backlog();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    String trouble = "";
    while (IntStream.range(0, changes.size())
        .noneMatch(i -> changes.keys().get(i) == key && !changes.after().isAbsent(i))) {
      if (log.backlog() != backlog) {
        backlog = log.backlog();
        deadline = System.nanoTime() + PATIENCE.toNanos();
      } else if (System.nanoTime() - deadline > 0) {
        throw new UsageException(
            "%s: after %d s, %s".formatted(subject, PATIENCE.toSeconds(), trouble));
      }
      try {
        Adapters.telling(subject, () -> log.next(changes));
        trouble = log.awaited();
      } catch (StoreException e) {
        trouble = String.valueOf(e.getMessage());
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
    return changes;
  }
}
