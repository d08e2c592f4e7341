package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Via;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.wire.Threads;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells each host with a built-in fault in force that the launcher still wants it. */
final class Leases {
  private static final Logger LOG = LoggerFactory.getLogger(Leases.class);
  private static final Duration PERIOD = Via.LEASE.dividedBy(4);

  private final String script;

  /** By member, the commands that will end its faults. A thread renews while the set has any. */
  private final Map<String, Set<String>> held = new HashMap<>();

  Leases(Via via) {
    script = via.script("renew");
  }

  synchronized void hold(String undo, StoreCommands.Target target, Map<String, String> variables) {
    Set<String> undos = held.computeIfAbsent(target.node(), node -> new HashSet<>());
    if (undos.add(undo) && undos.size() == 1) {
      Threads.daemons("lease-" + target.node())
          .newThread(() -> renew(undos, target, variables))
          .start();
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

  private void renew(
      Set<String> undos, StoreCommands.Target target, Map<String, String> variables) {
    while (!Shell.await(() -> isOver(undos), System.nanoTime() + PERIOD.toNanos())) {
      Shell.run(script, target.arguments(), variables, target.log(), PERIOD, () -> isOver(undos))
          .filter(failure -> !isOver(undos))
          .ifPresent(
              failure ->
                  LOG.warn(
                      "The host of {} may end its fault early: the renewal {}; see {}",
                      target.node(),
                      failure,
                      target.log()));
    }
  }
}
