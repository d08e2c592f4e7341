package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.wire.Threads;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Starts the waits that faults have. */
final class StoreStateWaits implements AutoCloseable {
  private final StoreControl store;
  private final Leaders leaders;
  private final List<String> members;
  private final Optional<ReadyCommand> command;
  private final boolean asksForLeader;
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.daemons("vigil"));
  private volatile Set<String> excused = Set.of();

  /** The member that led when a fault struck, and the server at its address, if that is known. */
  record Deposed(String member, Optional<String> server) {}

  StoreStateWaits(
      Plan plan,
      Topology topology,
      StoreControl store,
      Leaders leaders,
      Optional<ReadyCommand> command) {
    this.store = store;
    this.leaders = leaders;
    this.command = command;
    members =
        Stream.of(Plan.Fault.STORE_LEADER, Servers.ROUTER, Servers.CONFIG)
            .flatMap(target -> topology.candidates(target).stream())
            .map(Node::name)
            .toList();
    // Not every adapter can tell.
    asksForLeader = plan.faults().stream().anyMatch(Plan.Fault::needsStoreLeader);
  }

  /** These are kept down for good, or again and again, so the cluster is never better than that. */
  void excuse(Set<String> nodes) {
    excused = nodes;
  }

  StoreStateWait forSuccessorOf(Deposed leader) {
    return new StoreStateWait(
        () -> Optional.of("no other member took the writes").filter(lack -> !isReplaced(leader)),
        threads);
  }

  private boolean isReplaced(Deposed old) {
    Optional<String> leader = leaders.now(Servers.setOf(old.member()));
    if (!leader.equals(Optional.of(old.member()))) {
      return leader.isPresent();
    }
    return old.server()
        .flatMap(before -> store.serverBehind(old.member()).filter(now -> !now.equals(before)))
        .isPresent();
  }

  StoreStateWait forReadiness() {
    return new StoreStateWait(this::ailment, threads);
  }

  /** Waits until a command that is running has been killed. */
  @Override
  public void close() {
    threads.shutdown();
    if (command.isPresent()) {
      var unused =
          Shell.await(threads::isTerminated, System.nanoTime() + TimeUnit.SECONDS.toNanos(1));
    }
  }

  private Optional<String> ailment() {
    List<String> expected = members.stream().filter(Predicate.not(excused::contains)).toList();
    boolean whole = expected.equals(members);
    Optional<ReadyCommand> ready = command.filter(any -> whole);
    return ready
        .flatMap(script -> script.ask(threads::isShutdown))
        .map(Shell.Failure::text)
        .or(() -> store.silent(expected).map(member -> member + " does not answer"))
        .or(
            () ->
                Optional.of("no member leads")
                    .filter(
                        lack ->
                            asksForLeader
                                && store.sets().stream()
                                    .anyMatch(set -> leaders.now(set).isEmpty())))
        .or(() -> whole && ready.isEmpty() ? store.ailment() : Optional.empty());
  }
}
