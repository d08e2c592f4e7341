package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.wire.Threads;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Tells each host with a built-in fault in force that the launcher still wants it. */
final class Leases {
  private final Duration period;

  /** By member, the commands that will end its faults. A thread renews while the set has any. */
  private final Map<String, Set<String>> held = new HashMap<>();

  Leases(Duration period) {
    this.period = period;
  }

  /**
   * Keeps a member's lease until this command has ended its fault.
   *
   * @param renewal is given a test of whether it is no longer needed
   */
  synchronized void hold(String undo, String node, Consumer<BooleanSupplier> renewal) {
    Set<String> undos = held.computeIfAbsent(node, same -> new HashSet<>());
    if (undos.add(undo) && undos.size() == 1) {
      ThreadFactory threads = Threads.daemons("lease-" + node);
      threads.newThread(() -> renew(() -> isOver(undos), renewal, threads)).start();
    }
  }

  synchronized void release(String undo, String node) {
    held.computeIfPresent(
        node, (same, undos) -> undos.remove(undo) && undos.isEmpty() ? null : undos);
  }

  synchronized void releaseAll() {
    held.values().forEach(Set::clear);
    held.clear();
  }

  private synchronized boolean isOver(Set<String> undos) {
    return undos.isEmpty();
  }

  /** No renewal waits for the last, so they arrive a period apart however slow the prefix is. */
  private void renew(
      BooleanSupplier over, Consumer<BooleanSupplier> renewal, ThreadFactory threads) {
    while (!Shell.await(over, System.nanoTime() + period.toNanos())) {
      threads.newThread(() -> renewal.accept(over)).start();
    }
  }
}
