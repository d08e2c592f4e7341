package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.cli.fault.HostProbe;
import io.ledgerwatch.cli.hunt.Moves.Move;
import io.ledgerwatch.cli.hunt.Moves.Step;
import io.ledgerwatch.cli.launch.Preflight;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.PlanFile;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.plan.Via;
import io.ledgerwatch.cli.store.Adapters;
import io.ledgerwatch.cli.store.ExternalStore;
import io.ledgerwatch.wire.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adds a list of moves to a plan, as a seed decides. Each waits until the cluster is well. It draws
 * only what this store and machine can have.
 */
final class FaultDraw {
  /** Faults keep a store from committing, so a pass needs no more than this share of the load. */
  static final double MIN_LOAD = 0.1;

  /** Once it is well, a store gets between one and three of these to itself. */
  private static final long REST_MILLIS = 1000;

  /** A guess at how long it takes to get well, by which the moves are counted. */
  private static final long RECOVERY_MILLIS = 2000;

  /** Beyond twice its lease, the time that a store gets to have a successor take transfers. */
  private static final Duration TO_TAKE_OVER = Duration.ofSeconds(30);

  /** The longest default lease of the usual managers. */
  static final Duration UNKNOWN_LEASE = Duration.ofSeconds(30);

  private final Plan base;
  private final Set<String> also;
  private final List<HostProbe> hosts;
  private final Map<String, String> clusterOptions;
  private final List<Move> moves = new ArrayList<>();
  private final List<Move> inTurn = new ArrayList<>();
  private final List<String> leftOut = new ArrayList<>();

  /**
   * A move with its times.
   *
   * @param likelyMillis about how long it takes, with the rest before it
   * @param longestMillis for how long it may keep the store from committing
   */
  private record Drawn(List<ObjectNode> faults, long likelyMillis, long longestMillis) {}

  FaultDraw(Plan base, Set<String> also) {
    this(base, also, HostProbe.ofEachMember(base));
  }

  /** A host that cannot be reached leaves no move out. The first run is refused for it. */
  private FaultDraw(Plan base, Set<String> also, List<HostProbe> hosts) {
    this.hosts = hosts.stream().filter(HostProbe::isUsable).toList();
    this.base = base;
    this.also = also;
    clusterOptions =
        base.store().throwaway()
            ? Adapters.of(base.store())
                .localCluster()
                .map(LocalCluster::campaignOptions)
                .orElse(Map.of())
            : Map.of();
    List<Move> wanted = new ArrayList<>(Moves.ALL);
    wanted.removeIf(
        move ->
            move.steps().stream()
                .map(Step::action)
                .anyMatch(action -> Moves.ON_REQUEST.contains(action) && !also.contains(action)));
    Map<String, String> commands = base.store().commands();
    if (!base.store().throwaway()
        && commands.containsKey(Action.FAILOVER.verb())
        && !commands.containsKey(Action.KILL.verb())
        && !base.store().isBuiltIn(Action.KILL.verb())) {
      wanted.add(Moves.FAILOVER);
    }
    if (ExternalStore.isSharded(base)) {
      wanted.addAll(Moves.ON_SHARDS);
      wanted.addAll(Moves.OF_CHUNKS);
    }
    Stream.concat(
            Stream.of(Via.PACKET_LOSS).filter(base.store()::isBuiltIn),
            base.campaign().actions().stream())
        .distinct()
        .map(Moves::own)
        .forEach(wanted::add);
    for (Move move : wanted) {
      try {
        check(move);
        moves.addAll(Collections.nCopies(move.weight(), move));
        if (move.inTurn()) {
          inTurn.add(move);
        }
      } catch (UsageException refused) {
        leftOut.add(
            move.name()
                + ": "
                + String.valueOf(refused.getMessage())
                    .replaceFirst("^(the plan\\S*: )?faults\\S*: ", ""));
      }
    }
    if (moves.isEmpty()) {
      throw new UsageException(
          "no fault can be drawn for this plan. %s. On a managed service, store.commands.failover is enough"
              .formatted(leftOut.get(1)));
    }
  }

  /** The same for a plan with another kind of cluster, which may have other moves. */
  FaultDraw on(Plan other) {
    return new FaultDraw(other, also, hosts);
  }

  /** The moves that cannot be drawn here, each with the reason. */
  List<String> leftOut() {
    return leftOut;
  }

  /** Where nobody knows whether the store elects, one move is held to find out. */
  Plan plan(long seed, Optional<Electing> electing) {
    return plan(base, seed, electing);
  }

  /** The same, on top of the plan with this seed's ingredients. */
  Plan plan(Plan start, long seed, Optional<Electing> electing) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Drawn> turn = new ArrayList<>();
    if (!inTurn.isEmpty()) {
      Move move = inTurn.get(Math.floorMod(seed, inTurn.size()));
      turn.add(draw(move, electing.orElse(Electing.after(UNKNOWN_LEASE)), random));
    }
    List<Move> ofChunks = moves.stream().filter(Moves.OF_CHUNKS::contains).toList();
    if (!ofChunks.isEmpty()) {
      turn.add(0, draw(ofChunks.get(random.nextInt(ofChunks.size())), Electing.NEVER, random));
    }
    List<Drawn> list = new ArrayList<>();
    long left = start.duration().toMillis() - turn.stream().mapToLong(Drawn::likelyMillis).sum();
    // The last move may outlast the plan's duration, so that no load is spent after the faults.
    while (left > 0 || list.isEmpty()) {
      Drawn next =
          draw(moves.get(random.nextInt(moves.size())), electing.orElse(Electing.NEVER), random);
      left -= next.likelyMillis;
      list.add(next);
    }
    list.addAll(random.nextInt(list.size() + 1), turn);
    if (start.store().upgradeTo().isPresent()) {
      // Each member takes its turn somewhere, so that other moves meet a cluster of two releases.
      for (String member : Preflight.checkLayout(start).names(Node.Role.MEMBER)) {
        list.add(
            random.nextInt(list.size() + 1), draw(Moves.upgrade(member), Electing.NEVER, random));
      }
    }
    return with(start, seed, list);
  }

  /** A seed's plan with no move. */
  Plan calm(Plan start, long seed) {
    return with(start, seed, List.of());
  }

  private void check(Move move) {
    Plan plan =
        with(base, base.seed(), List.of(draw(move, Electing.NEVER, new SplittableRandom(0))));
    Preflight.check(plan);
    HostProbe.check(plan, hosts);
    Effect first = plan.faults().get(base.faults().size()).effect();
    if (first.action() == Action.NAMED
        && Moves.ALL.contains(move)
        && !base.store().commands().containsKey(first.undoCommand())) {
      throw new UsageException(
          "store.commands.%s has no command that ends it".formatted(first.verb()));
    }
  }

  private Drawn draw(Move move, Electing electing, SplittableRandom random) {
    double stretch = 0.75 + random.nextDouble() / 2;
    long rest = REST_MILLIS + random.nextLong(2 * REST_MILLIS);
    List<Duration> range = base.campaign().lasts();
    List<ObjectNode> faults = new ArrayList<>();
    long begins = 0;
    long likely = 0;
    long longest = 0;
    Step previous = null;
    long lasts = 0;
    for (Step step : move.steps()) {
      // One that comes after the end of the last still does so if that lasts longer.
      long after =
          previous != null && step.after() > previous.lasts()
              ? lasts + (long) ((step.after() - previous.lasts()) * stretch)
              : (long) (step.after() * stretch);
      lasts =
          range.isEmpty() || step.lasts() == 0
              ? (long) (step.lasts() * stretch)
              : random.nextLong(range.get(0).toMillis(), range.get(1).toMillis() + 1);
      boolean held = range.isEmpty() && electing.elects() && step.deposes();
      // A standby that has restarted or stepped down may need the leader, so no successor is
      // counted on then.
      long slack =
          previous != null && previous.unsettlesStandby() ? lasts : TO_TAKE_OVER.toMillis();
      long limit = held ? 2 * electing.lease().toMillis() + slack : lasts;
      ObjectNode fault = keys(step, limit, held);
      fault.put("after", Spelling.word(previous == null ? Plan.After.READY : Plan.After.PREVIOUS));
      faults.add(fault.put("at", (previous == null ? rest : after) + "ms"));
      begins += after;
      likely = Math.max(likely, begins + (held ? electing.lease().toMillis() : lasts));
      longest = Math.max(longest, begins + limit);
      previous = step;
    }
    return new Drawn(faults, rest + likely + RECOVERY_MILLIS, longest);
  }

  private ObjectNode keys(Step step, long millis, boolean held) {
    String members = base.store().traits().writers().label();
    ObjectNode fault =
        Json.MAPPER
            .createObjectNode()
            .put("action", step.action())
            .put("target", step.target().equals(Moves.MEMBERS) ? members : step.target())
            .put("timeout", Units.timeText(base.campaign().timeout()));
    step.keys().forEach(fault::put);
    if (millis > 0) {
      fault.put("for", millis + "ms");
    }
    return held ? fault.put("until", Spelling.word(Plan.Until.LEADER_CHANGED)) : fault;
  }

  /** The plan's own longest pause is left for the store to recover in. */
  private Plan with(Plan start, long seed, List<Drawn> list) {
    ObjectNode tree = ((ObjectNode) start.toTree()).put("seed", seed);
    long longest = list.stream().mapToLong(Drawn::longestMillis).max().orElse(0);
    tree.withObjectProperty("pass")
        .put("min_load", Math.min(MIN_LOAD, start.pass().minLoad()))
        .put(
            "max_pause",
            Units.timeText(base.pass().maxPause().plusSeconds((longest + 999) / 1000)));
    clusterOptions.forEach(
        (name, value) ->
            tree.withObjectProperty("store")
                .withObjectProperty("options")
                .putIfAbsent(name, tree.stringNode(value)));
    list.forEach(move -> tree.withArrayProperty("faults").addAll(move.faults));
    return PlanFile.of("the plan", Plan.toToml(tree)).plan();
  }
}
