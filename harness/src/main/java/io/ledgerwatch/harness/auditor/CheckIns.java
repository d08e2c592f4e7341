package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What other nodes have told this one, on its way to the leader. */
final class CheckIns {
  /** An auditor that was last heard before this may have gone with the last leader. */
  private static final long FRESH_NANOS = Duration.ofMillis(700).toNanos();

  /** The fields of a {@link LeaderUpdate.Reply} that are sent once. */
  record Batch(
      Map<String, Load.Status> workers, Map<String, Long> auditors, List<BalanceChange> changes) {
    static final Batch NONE = new Batch(Map.of(), Map.of(), List.of());
  }

  private record Seen(long at, long patienceNanos) {}

  private final Loop loop;
  private final Map<String, Long> toldAt = new HashMap<>();
  private final Map<String, Load.Status> workers = new HashMap<>();
  private final Map<String, Seen> auditors = new HashMap<>();

  CheckIns(Loop loop) {
    this.loop = loop;
  }

  void worker(String node, Load.Status status) {
    workers.put(node, status);
    toldAt.put(node, loop.nanoTime());
  }

  /** A new leader asks what the workers did while nobody led, which old word does not say. */
  void dropOldStatuses() {
    workers
        .keySet()
        .removeIf(node -> loop.nanoTime() - toldAt.getOrDefault(node, 0L) > FRESH_NANOS);
  }

  void auditor(String node, LeaderUpdate.Reply told) {
    auditors.put(node, new Seen(loop.nanoTime(), told.patienceNanos()));
    told.workers().forEach(this::worker);
  }

  /** All that has come since the last time, with this node's own {@code changes}. */
  Batch take(List<BalanceChange> changes) {
    Map<String, Long> fresh = new HashMap<>();
    auditors.forEach(
        (node, seen) -> {
          if (loop.nanoTime() - seen.at < FRESH_NANOS) {
            fresh.put(node, seen.patienceNanos);
          }
        });
    Batch batch = new Batch(Map.copyOf(workers), fresh, changes);
    workers.clear();
    auditors.clear();
    return batch;
  }
}
