package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Fleet;
import io.ledgerwatch.harness.sim.engine.FleetLoad;
import io.ledgerwatch.harness.sim.engine.Machine;
import io.ledgerwatch.harness.sim.engine.ShardedStore;
import io.ledgerwatch.harness.sim.engine.SimLauncher;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Bug;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Plant;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** A run on many machines of one core each, on which every call has a cost and is counted. */
public final class FleetSchedule extends RunSchedule {
  private static final long SECOND = 1000 * World.MILLISECOND;
  private static final long LOOK_NANOS = 100 * World.MILLISECOND;

  /** Calls are counted from this far into the load until the trouble begins. */
  private static final long WARM_MILLIS = 2000;

  private static final long TROUBLE_MILLIS = 5000;
  private static final long PROMISE_NANOS = 10 * SECOND;
  private static final long DEEDS_SPREAD_NANOS = 3 * SECOND;
  private static final long WEIGHED_NANOS = 2 * SECOND;
  private static final int CLOSE_LAUNCHERS = 6;

  /** On any node, in a second. */
  private static final long MOST_CALLS = 1500;

  private static final long MOST_BYTES = 3_000_000;

  /** Of its core, on any node, soon after a third of them were hit. */
  private static final double MOST_BUSY = 0.7;

  /** What befalls the harness. Each but the first two hits a third of it, and the leader. */
  public enum Trouble {
    NONE,
    /** Every call costs six times as much, to the end. */
    SIXFOLD_COST,
    KILL,
    PAUSE,
    CUT,
    /** Whole hosts are cut off with their launchers, and the plan knows nothing of it. */
    UNPLANNED_CUT
  }

  private final Fleet fleet;
  private final Trouble trouble;
  private final Plant plant;
  private final List<String> nodes;
  private final List<String> candidates;
  private final Set<String> away = new HashSet<>();
  private final Set<String> leaders = new TreeSet<>();
  private final List<String> course = new ArrayList<>();
  private final List<Long> transfers = new ArrayList<>();
  private final Map<String, SimLauncher> launchers = new HashMap<>();
  private FleetLoad load;
  private FleetLoad loadInTrouble;
  private final Map<String, Long> busyAtFirst = new HashMap<>();
  private String lastLeader;
  private long countedFrom;
  private long troubleAt;
  private long struckAt;
  private int lookOfTrouble;
  private boolean mended;

  /** The bug, unless null, is armed a moment after the trouble begins. */
  public FleetSchedule(long seed, Fleet fleet, Trouble trouble, Bug bug) {
    super(seed, false, drawn -> fleet.spec(seed, loadFor(trouble, bug)));
    this.fleet = fleet;
    this.trouble = trouble;
    plant =
        bug == null ? null : new Plant(bug, bug.place() == Bug.Place.STORE ? null : "replica-1", 1);
    nodes = Specs.nodes(spec);
    candidates = Roster.of(spec).candidates();
    troubled = false;
    reading = true;
    // The copies have been made for these already.
    modes.retainAll(Set.of(Mode.OWN_POSITIONS, Mode.DOWNSTREAM));
    nodes.forEach(node -> world.place(node, new Machine(world, fleet.coldMillis())));
  }

  private static Duration loadFor(Trouble trouble, Bug bug) {
    long troubled =
        switch (trouble) {
          case NONE -> 200;
          case SIXFOLD_COST -> 4000;
          default -> 12_000;
        };
    return Duration.ofMillis(TROUBLE_MILLIS + (bug == null ? troubled : 30_000));
  }

  @Override
  public void plan() {
    world.mark(fleet.machines() + " " + trouble);
    for (int host = 0; host < fleet.machines(); host++) {
      Duration period = Duration.ofMillis(host < CLOSE_LAUNCHERS ? 200 : 5L * fleet.machines());
      Set<String> own = host < nodes.size() ? Set.of(nodes.get(host)) : Set.of();
      String name = launcher(host);
      own.forEach(node -> world.place(name, world.machine(node)));
      Predicate<String> isDown = node -> trouble != Trouble.UNPLANNED_CUT && away.contains(node);
      world.after(
          world.nanosBetween(0, period.toMillis()),
          () -> launchers.put(name, new SimLauncher(this, name, own, period, isDown)));
    }
    world.after(0, this::look);
  }

  private static String launcher(int host) {
    return host == 0 ? SimLauncher.FIRST : "launcher-" + host;
  }

  @Override
  public Store connect(SimNode node) {
    return new ShardedStore(super.connect(node), node, world.machine(node.self()), fleet);
  }

  @Override
  public void judge(RunState report) {
    load.byRole().forEach((role, node) -> requireLight(role, node, report));
    require(
        !away.isEmpty() || mended || leaders.size() == 1,
        Invariant.SETTLES,
        "led by " + leaders,
        report);
    if (plant == null) {
      requirePass(report);
      require(
          trouble.compareTo(Trouble.KILL) < 0 || shareOfLoadAfterTrouble() >= 0.9,
          Invariant.SETTLES,
          "the load did not come back",
          report);
      return;
    }
    require(report.findings().size() == 1, Invariant.RIGHT_FINDING, "not one entry", report);
    Finding entry = report.findings().get(0);
    Long first = plant.struck().stream().map(Commit::version).findFirst().orElse(null);
    require(
        entry.copies().equals(plant.copies())
            && plant.bug().isCalled(entry.kind())
            && (first == null || isAt(entry, first)),
        Invariant.RIGHT_FINDING,
        "another entry",
        report);
    require(sinceStrike(entry.namedAt()) < PROMISE_NANOS, Invariant.SETTLES, "named late", report);
    require(
        report.ending().reasons().stream()
            .noneMatch(one -> one.code() == ReasonCode.CLOSING_INCOMPLETE),
        Invariant.SETTLES,
        "the close gave up",
        report);
  }

  @Override
  public String story() {
    return "%s, %s, %s%n%s%n%s%nIn the trouble:%n%s"
        .formatted(fleet, trouble, plant, String.join("\n", course), load, loadInTrouble);
  }

  private static void requireLight(String role, FleetLoad.Node node, RunState report) {
    require(
        node.calls() < MOST_CALLS && node.bytes() < MOST_BYTES,
        Invariant.SETTLES,
        "too much work for the busiest " + role,
        report);
  }

  /** A commit that is in no reply and on no copy has no position. Its transfer is named. */
  private boolean isAt(Finding entry, long version) {
    return (modes.contains(Mode.OWN_POSITIONS) && plant.bug() == Bug.LOST_ACKED_COMMIT)
        ? (entry.firstBadCommit() == null
            && entry.goodThrough() < version
            && version <= entry.badAt()
            && TransferId.of(entry.transfers().get(0)).equals(plant.struck().get(0).id()))
        : Objects.equals(entry.firstBadCommit(), version);
  }

  private long sinceStrike(Instant moment) {
    return Duration.between(Instant.EPOCH, moment).toNanos() - struckAt;
  }

  /** Of the plan's rate, in the tenth second. */
  private double shareOfLoadAfterTrouble() {
    int looks = (int) (SECOND / LOOK_NANOS);
    int end = lookOfTrouble + 10 * looks;
    return (transfers.get(end) - transfers.get(end - looks)) / (double) spec.rate();
  }

  private void look() {
    world.after(LOOK_NANOS, this::look);
    transfers.add(truth.committed());
    if (struckAt == 0 && plant != null && plant.hasStruck()) {
      struckAt = world.nowNanos() - LOOK_NANOS;
      note("the bug strikes");
    }
    for (String node : candidates) {
      RunState state = state(node);
      if (!away.contains(node) && state.leader().equals(node) && state.loadStartedAt() != null) {
        see(state);
      }
    }
  }

  private void see(RunState state) {
    lastLeader = state.reachesStore() ? state.leader() : lastLeader;
    if (state.reachesStore() && state.ending() == null && leaders.add(state.leader())) {
      note(state.leader() + " leads");
    }
    if (transfers.size() % 10 == 0 && state.ending() == null) {
      note(
          "%s, %d committed, %d verified, lag %d ms, granted %d, %d workers"
              .formatted(
                  state.phase(),
                  truth.committed(),
                  state.verifiedTransfers(),
                  state.gauges().auditLagMillis(),
                  state.gauges().pace().grantedPerSecond(),
                  state.gauges().workerNodesUp()));
    }
    if (!state.findings().isEmpty() && !world.markers().containsKey("named")) {
      Finding entry = state.findings().get(0);
      world.mark("named");
      world.after(0, this::mend);
      note(
          "reported after %d ms, named after %d ms"
              .formatted(
                  sinceStrike(entry.reportedAt()) / World.MILLISECOND,
                  sinceStrike(entry.namedAt()) / World.MILLISECOND));
    }
    if (countedFrom == 0 && state.loadMillis() >= WARM_MILLIS) {
      countedFrom = world.nowNanos();
      nodes.forEach(node -> world.machine(node).reset());
    } else if (troubleAt == 0 && state.loadMillis() >= TROUBLE_MILLIS) {
      troubleAt = world.nowNanos();
      load = FleetLoad.of(world, spec, state.leader(), troubleAt - countedFrom);
      lookOfTrouble = transfers.size() - 1;
      strike(state.leader());
    }
  }

  private void strike(String leader) {
    note(trouble.toString());
    if (trouble == Trouble.SIXFOLD_COST) {
      nodes.forEach(node -> world.machine(node).slowDown(6));
    } else if (trouble != Trouble.NONE) {
      List<String> drawn = new ArrayList<>(nodes);
      Collections.shuffle(drawn, new Random(world.random().nextLong()));
      drawn.remove(leader);
      drawn.add(0, leader);
      List<String> third = List.copyOf(drawn.subList(0, nodes.size() / 3));
      away.addAll(third);
      third.forEach(node -> harm(node, true));
      nodes.forEach(node -> world.machine(node).reset());
      world.after(DEEDS_SPREAD_NANOS, this::weighTrouble);
      world.after(plant == null ? 12 * SECOND : 40 * SECOND, this::mend);
    }
    if (plant != null) {
      if (plant.bug().isInTheReply()) {
        truth.distrustStore();
      }
      world.after(world.nanosBetween(100, 1000), () -> cluster.arm(plant));
    }
  }

  /** By now most launchers have told what they did. A fleet that is swamped is slow to simulate. */
  private void weighTrouble() {
    nodes.forEach(node -> busyAtFirst.put(node, world.machine(node).busyNanos()));
    nodes.forEach(node -> world.machine(node).reset());
    world.after(WEIGHED_NANOS, () -> requireNoneSwamped(WEIGHED_NANOS));
  }

  /** Weighs the time since {@link #weighTrouble}, if there has been enough of it. */
  private void requireNoneSwamped(long nanos) {
    if (nanos < WEIGHED_NANOS) {
      return;
    }
    loadInTrouble = FleetLoad.of(world, spec, lastLeader, nanos);
    loadInTrouble
        .byRole()
        .forEach(
            (role, node) ->
                require(
                    node.busy() < MOST_BUSY,
                    Invariant.SETTLES,
                    "the busiest " + role + " is swamped",
                    state(lastLeader)));
  }

  /** The whole trouble counts too, with the rush at its start. */
  private void requireNoneSwampedOverAll(long nanos) {
    for (String node : nodes) {
      double busy = busyAtFirst.getOrDefault(node, 0L) + world.machine(node).busyNanos();
      require(
          busy / nanos < MOST_BUSY,
          Invariant.SETTLES,
          "%s is %.0f%% busy over the whole trouble".formatted(node, 100 * busy / nanos),
          state(lastLeader));
    }
  }

  /** A bug must be named without them, but a pass needs every log group. */
  private void mend() {
    if (!away.isEmpty()) {
      note("mended");
      requireNoneSwamped(world.nowNanos() - troubleAt - DEEDS_SPREAD_NANOS);
      requireNoneSwampedOverAll(world.nowNanos() - troubleAt);
      nodes.stream().filter(away::contains).forEach(node -> harm(node, false));
      away.clear();
      mended = true;
    }
  }

  private void harm(String node, boolean begins) {
    SimNode process = world.node(node);
    switch (trouble) {
      case KILL -> (begins ? (Runnable) process::kill : (Runnable) () -> boot(node)).run();
      case PAUSE -> (begins ? (Runnable) process::pause : (Runnable) process::resume).run();
      default -> world.isolate(node, begins);
    }
    String launcher = launcher(nodes.indexOf(node));
    if (trouble == Trouble.UNPLANNED_CUT) {
      world.isolate(launcher, begins);
    } else {
      long at = troubleAt / World.MILLISECOND;
      FaultRecord deed = FaultRecord.begun(0, 1, node, at, at).seen("");
      launchers
          .get(launcher)
          .did(begins ? deed : deed.endedAt(world.nowNanos() / World.MILLISECOND));
    }
  }

  private void note(String event) {
    course.add("%6d ms: %s".formatted(world.nowNanos() / World.MILLISECOND, event));
  }
}
