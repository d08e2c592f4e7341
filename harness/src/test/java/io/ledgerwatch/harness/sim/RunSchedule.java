package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Investigator;
import io.ledgerwatch.audit.Investigator.Conclusion;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.auditor.FactKeeper;
import io.ledgerwatch.harness.auditor.Member;
import io.ledgerwatch.harness.auditor.Roster;
import io.ledgerwatch.harness.auditor.WorkerLink;
import io.ledgerwatch.harness.log.LedgerKeeper;
import io.ledgerwatch.harness.log.LogKeeper;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import io.ledgerwatch.harness.worker.Fencer;
import io.ledgerwatch.harness.worker.Load;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A whole run, from the opening to the verdict, under the real leadership. Faults strike in every
 * phase. Only the search is not the real one, because that blocks: {@link #investigate} stands in.
 */
class RunSchedule extends Schedule {
  private static final Clock WALL = Clock.fixed(Instant.EPOCH, ZoneOffset.UTC);
  private static final Duration LOOK = Duration.ofMillis(500);
  private static final Duration TIME_TO_END = Duration.ofMinutes(4);

  /** The first election, the opening and the closing take about this long around the load. */
  private static final Duration AROUND_LOAD = Duration.ofSeconds(4);

  private final Map<String, Member> members = new TreeMap<>();
  private final Map<String, FactKeeper.Saved> shelves = new HashMap<>();

  RunSchedule(long seed) {
    this(seed, false);
  }

  RunSchedule(long seed, boolean beyondTolerance) {
    super(seed, beyondTolerance);
  }

  @Override
  void play() {
    Specs.nodes(spec).forEach(this::boot);
    planFaults();
    Optional<String> firstLeader = Optional.empty();
    while (states().stream().allMatch(state -> state.ending() == null)) {
      if (world.nowNanos() > faults.endsAt() + TIME_TO_END.toNanos()) {
        throw new Broken(Invariant.SETTLES, "the run never ended: " + describe(states().get(0)));
      }
      world.run(LOOK);
      for (RunState state : states()) {
        if (state.reachesStore() && !state.leader().equals(firstLeader.orElse(state.leader()))) {
          world.mark(spec.auditors().contains(state.leader()) ? "new leader" : "a stand-in led");
        }
        firstLeader = firstLeader.or(() -> Optional.of(state.leader()).filter(s -> !s.isEmpty()));
        state.pauses().forEach(pause -> world.mark("paused: " + pause.reason().code()));
      }
    }
    // The launcher takes the first ending that it sees, from any node.
    List<RunState> ended = states().stream().filter(state -> state.ending() != null).toList();
    world.run(Duration.ofNanos(Math.max(0, faults.endsAt() - world.nowNanos())).plus(AROUND_LOAD));
    ended.forEach(this::judge);
  }

  void planFaults() {
    faults.plan(Specs.LOAD.plus(AROUND_LOAD).toMillis());
  }

  void judge(RunState state) {
    if (state.ending().verdict() != Verdict.PASS) {
      throw new Broken(Invariant.SETTLES, describe(state));
    }
    requireEarned(state);
  }

  final void requireEarned(RunState pass) {
    truth.checkFinal(pass.counts());
    if (pass.verifiedTransfers() != truth.committed()) {
      throw new Broken(
          Invariant.PASS_EARNED, truth.committed() + " commits, and " + describe(pass));
    }
  }

  /** A stream that is not complete may differ innocently. Nothing else may. */
  Investigator.Result investigate(Suspicion suspicion, long verified) {
    if (!(suspicion instanceof Suspicion.Receipts)) {
      world.fail(new Broken(Invariant.NO_FALSE_ALARM, suspicion.toString()));
    }
    return new Investigator.Result(Conclusion.NOTHING_YET, List.of(), "");
  }

  LedgerKeeper ledger(LedgerKeeper real) {
    return new CheckedLedger(real, truth);
  }

  @Override
  void bootLeadership(SimNode node, Load load) {
    if (load != null) {
      new WorkerLink(spec, node, node, load);
    }
    if (Roster.of(spec).members().contains(node.self())) {
      Store connection = connect(node);
      LogKeeper keeper = new LogKeeper(spec, node, node, new Fencer(spec, connection, node));
      Member.Tools tools =
          new Member.Tools(
              connection, ledger(keeper), new Shelf(node), pool -> this::investigate, node, WALL);
      members.put(node.self(), new Member(spec, node, node, tools));
    }
  }

  @Override
  public void forget(String node) {
    shelves.remove(node);
  }

  static String describe(RunState state) {
    return "%s under %s, %s, verified %s, %s"
        .formatted(
            state.phase(), state.leader(), state.counts(), state.verifiedThrough(), state.ending());
  }

  final List<RunState> states() {
    return members.entrySet().stream()
        .filter(member -> world.node(member.getKey()).isAlive())
        .map(member -> member.getValue().state())
        .toList();
  }

  /** A save takes a moment, and is lost if the node dies first. */
  private final class Shelf implements FactKeeper.Shelf {
    private final SimNode node;

    Shelf(SimNode node) {
      this.node = node;
    }

    @Override
    public Optional<FactKeeper.Saved> load() {
      return Optional.ofNullable(shelves.get(node.self()));
    }

    @Override
    public CompletableFuture<Boolean> save(FactKeeper.Saved saved) {
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      node.schedule(
          Duration.ofNanos(world.nanosBetween(1, 30)),
          () -> {
            shelves.put(node.self(), saved);
            done.complete(true);
          });
      return done;
    }
  }
}
