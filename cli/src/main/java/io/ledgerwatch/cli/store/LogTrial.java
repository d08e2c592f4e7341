package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Refuses a follower that is a log, unless the run's mark and its first account come through it. An
 * empty log says nothing of how its pipeline is set up, so that can be told only after the claim.
 */
public final class LogTrial {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration RETRY = Duration.ofMillis(200);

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
      Retry.within(
          PATIENCE, "cannot open the first account", () -> fill(store, beginning.firstBalance()));
      logs.forEach((follower, log) -> await(follower, log, 0));
    } finally {
      logs.values().forEach(FollowedLog::close);
    }
  }

  private static void fill(Store store, long balance) {
    try {
      store.fill(new KeyRange(0, 1), Decimal.bytes(balance)).join();
    } catch (CompletionException e) {
      throw StoreException.of(e);
    }
  }

  private static void await(Follower follower, FollowedLog log, long key) {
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
  }
}
