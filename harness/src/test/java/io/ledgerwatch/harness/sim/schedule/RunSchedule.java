package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.copy.KeptReceipts;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.Replay;
import io.ledgerwatch.audit.evidence.UnreadableEvidenceException;
import io.ledgerwatch.audit.workload.OperationKind;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.auditor.AuditorNode;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.auditor.WorkerLink;
import io.ledgerwatch.harness.capture.AuditorRoom;
import io.ledgerwatch.harness.deputy.Deputy;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.reader.LogKeeper;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Reports;
import io.ledgerwatch.harness.sim.engine.SimChanges;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import io.ledgerwatch.harness.worker.Fencer;
import io.ledgerwatch.harness.worker.Load;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A whole run, from the opening to the verdict, with the real members on a store of four copies. A
 * subclass says what befalls it, and judges the report. With a negative seed the follower borrows
 * its history, and the rings are the short ones, so that they can fill up.
 */
public abstract class RunSchedule extends Schedule {
  private static final Duration LOOK = Duration.ofMillis(50);
  private static final Duration TIME_TO_END = Duration.ofMinutes(4);

  /** The first election, the opening and the closing take about this long around the load. */
  private static final Duration AROUND_LOAD = Duration.ofSeconds(4);

  private static final int LEADERS_KILLED = 8;

  private record Cue(long loadMillis, Runnable action) {}

  public final Set<Mode> modes;
  public final Cluster cluster;
  public final List<Saved> everSaved = new ArrayList<>();

  /** Whether harness faults strike, besides what the subclass does. */
  public boolean troubled = world.chance(0.6);

  /** Whether the members also read all the time, which finds some faults before the audit does. */
  public boolean reading = world.chance(0.3);

  /** Whether {@link #killEachLeader} was asked for. */
  boolean leadersDie;

  /** What each auditor may hold. With less, a small run takes the ways of a large one. */
  public AuditorRoom room = AuditorRoom.OF_THIS_HEAP;

  public EpochRange epochs = EpochRange.ALL;

  private final Map<String, AuditorNode> members = new TreeMap<>();
  private boolean hurries = Boolean.getBoolean("sim.hurry");
  private final Map<String, Saved> shelves = new HashMap<>();
  private final Map<String, SimChanges> changeFiles = new HashMap<>();
  private final Set<String> forgotten = new HashSet<>();
  private final List<Cue> cues = new ArrayList<>();
  private final InstantSource time = () -> Instant.EPOCH.plusNanos(wallNanos());
  private String firstLeader;

  public RunSchedule(long seed, boolean beyondTolerance) {
    this(seed, beyondTolerance, UnaryOperator.identity());
  }

  public RunSchedule(long seed, boolean beyondTolerance, UnaryOperator<RunSpec> change) {
    super(seed, beyondTolerance, spec -> change.apply(spec).on(seed < 0, seed < 0));
    modes = seed < 0 ? Mode.withABorrower(world) : Mode.draw(world);
    cluster = new Cluster(world, spec.bank(), modes);
    cluster.watch(truth);
    if (!modes.contains(Mode.OWN_POSITIONS)) {
      truth.requirePositions();
    }
    keepSegments(Integer.MAX_VALUE);
  }

  /** Plans what befalls the run, before any node has started. */
  public abstract void plan();

  /** Throws {@link Broken} unless this is a right report of a run that has ended. */
  public abstract void judge(RunState report);

  /** What the nodes' wall clocks show. */
  public long wallNanos() {
    return world.nowNanos();
  }

  /** Runs a node's long tasks, which usually take no time. */
  public Executor slowWork(SimNode node) {
    return node;
  }

  /** The intent log as a node sees it when it leads. */
  public IntentLogKeeper tended(SimNode node, IntentLogKeeper log) {
    return log;
  }

  /** The reports to be judged, given those of the nodes that have ended. */
  public List<RunState> reports(List<RunState> ofNodes) {
    return ofNodes;
  }

  public final Optional<Saved> shelf(String node) {
    return Optional.ofNullable(shelves.get(node));
  }

  public final SimChanges changeFile(String node) {
    return changeFiles.computeIfAbsent(node, any -> new SimChanges());
  }

  /** Replaces the facts on a node's disk; with null, by none. */
  final void shelve(String node, Saved saved) {
    shelves.compute(node, (any, before) -> saved);
  }

  @Override
  public final void play() {
    plan();
    modes.forEach(mode -> world.mark("mode " + mode));
    Specs.nodes(spec).forEach(this::boot);
    if (troubled) {
      faults.plan(Specs.LOAD.plus(AROUND_LOAD).toMillis());
    }
    RunObserver launcher = new RunObserver(spec, world.start("launcher"), true, world::nowNanos);
    List<RunState> states = states();
    while (states.stream().allMatch(state -> state.ending() == null)) {
      if (world.nowNanos() > faults.endsAt() + TIME_TO_END.toNanos()) {
        throw new Broken(
            Invariant.SETTLES, "the run never ended: " + Reports.describe(states.get(0)));
      }
      follow(states);
      world.run(cues.isEmpty() ? LOOK.multipliedBy(10) : LOOK);
      states = states();
    }
    cues.clear();
    // A launcher takes the first ending that it sees, from any node.
    List<RunState> ended = states.stream().filter(state -> state.ending() != null).toList();
    // Requests that are still on their way must change nothing.
    world.run(Duration.ofNanos(Math.max(0, faults.endsAt() - world.nowNanos())).plus(LOOK));
    reports(ended).forEach(this::judge);
    await(launcher.poll()).ifPresent(last -> last.saved().evidence().forEach(this::replay));
  }

  /** Runs an action once load has run for some time, unless the closing has begun by then. */
  public final void underLoad(long fromMillis, long toMillis, Runnable action) {
    cues.add(new Cue(world.random().nextLong(fromMillis, toMillis), action));
  }

  /** Kills whoever leads, again and again, from early in the load through the close. */
  public final void killEachLeader() {
    leadersDie = true;
    underLoad(1, 2000, () -> killLeader(LEADERS_KILLED));
  }

  private void killLeader(int left) {
    leader().ifPresent(node -> faults.kill(node, world.nanosBetween(500, 1500)));
    if (left > 1) {
      world.after(world.nanosBetween(1800, 3000), () -> killLeader(left - 1));
    }
  }

  /** Sets how far the log reaches back beyond what is verified. */
  public final void keepSegments(int segments) {
    spec.logGroups().forEach(group -> group.forEach(node -> disk(node).keep(segments)));
  }

  /** Whether a commit's reply reached a worker, which has kept its disk. */
  public final boolean isRemembered(Commit commit) {
    return commit.heardBy() != null && !forgotten.contains(commit.heardBy());
  }

  /** Whether the store vouched for a transfer: in a reply, or by a fence that a log disk has. */
  final boolean isVouchedFor(Commit transfer) {
    return transfer.heardBy() != null || truth.isSettledAsCommitted(transfer.id());
  }

  /** Whether two nodes have it on disk that a check has failed. */
  final boolean isSuspected() {
    return shelves.values().stream().filter(one -> one.facts().suspicion() != null).count() >= 2;
  }

  public final Optional<String> leader() {
    return states().stream().filter(RunState::reachesStore).map(RunState::leader).findFirst();
  }

  public final <T> T oneOf(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  /**
   * A sound store passes, unless a worker's disk went with replies that nobody else had, or every
   * member's history was replaced at once.
   */
  public final void requirePass(RunState report) {
    require(report.findings().isEmpty(), Invariant.NO_FALSE_ALARM, "accused", report);
    if (lacksOnlyReplies(report)) {
      world.mark("inconclusive: replies lost");
      return;
    }
    if (lacksOnlyWhatNoMemberKept(report)) {
      world.mark("inconclusive: no member kept its history");
      return;
    }
    if (lacksOnlyAKindThatNeverCommitted(report)) {
      world.mark("inconclusive: a kind never committed");
      return;
    }
    require(report.ending().verdict() == Verdict.PASS, Invariant.SETTLES, "no pass", report);
    requireEarned(report);
  }

  final boolean hasLostReplies() {
    return spec.workerNodes().stream().anyMatch(forgotten::contains);
  }

  /** The reads that were sampled in such a stretch cannot be judged either. */
  private boolean lacksOnlyWhatNoMemberKept(RunState report) {
    List<Reason> reasons =
        report.ending().reasons().stream()
            .filter(one -> one.code() != ReasonCode.UNSETTLED_READ)
            .toList();
    return wereReseededTogether()
        && !reasons.isEmpty()
        && reasons.stream()
            .allMatch(
                one ->
                    one.code() == ReasonCode.HISTORY_LOST
                        && one.text().contains("no member's history"));
  }

  /** Whether every member had gone down before any of them was back. */
  private boolean wereReseededTogether() {
    List<List<SimCopy.Reseed>> members =
        Stream.of("primary", "replica-1", "replica-2")
            .map(member -> cluster.copy(member).reseeds())
            .toList();
    return members.stream()
        .flatMap(List::stream)
        .mapToLong(SimCopy.Reseed::fromNanos)
        .anyMatch(
            at ->
                members.stream()
                    .allMatch(
                        its ->
                            its.stream()
                                .anyMatch(one -> one.fromNanos() <= at && at < one.untilNanos())));
  }

  private List<OperationKind> kindsThatNeverCommitted() {
    return new Workload(spec.bank())
        .shares().keySet().stream()
            .filter(
                kind ->
                    cluster.transfersAfter(0).stream()
                        .noneMatch(one -> one.kind(spec.bank()) == kind))
            .toList();
  }

  private boolean lacksOnlyAKindThatNeverCommitted(RunState report) {
    List<Reason> reasons = report.ending().reasons();
    List<OperationKind> never = kindsThatNeverCommitted();
    return !reasons.isEmpty()
        && reasons.stream()
            .allMatch(
                one ->
                    never.stream()
                        .anyMatch(kind -> one.text().startsWith("Only 0 " + kind.plural())));
  }

  private boolean lacksOnlyReplies(RunState report) {
    return hasLostReplies()
        && report.ending().reasons().stream()
            .map(Reason::code)
            .toList()
            .equals(List.of(ReasonCode.REPLIES_LOST));
  }

  final void requireEarned(RunState pass) {
    long commits = cluster.transfers();
    require(
        pass.verifiedTransfers() == commits
            && pass.counts().committed() == commits
            && pass.counts().unknown() == 0
            && kindsThatNeverCommitted().isEmpty(),
        Invariant.PASS_EARNED,
        commits + " commits",
        pass);
  }

  public static void require(
      boolean holds, Invariant invariant, String otherwise, RunState report) {
    if (!holds) {
      throw new Broken(
          invariant, otherwise + "\n" + Reports.describe(report).indent(4).stripTrailing());
    }
  }

  @Override
  public Store connect(SimNode node) {
    return spec.bank().viewOf(cluster.connect(node));
  }

  @Override
  public final void bootLeadership(SimNode node, Load load) {
    if (load != null) {
      new WorkerLink(spec, node, node, load, book(node));
    }
    if (Roster.of(spec).all().contains(node.self())) {
      Store store = connect(node);
      LogKeeper log = new LogKeeper(spec, node, node, new Fencer(spec, store, node));
      new Deputy(
          spec, node, node, log, store::readLatest, KeptReceipts.areUsedOn(store), world.random());
      AuditorNode.Tools tools =
          new AuditorNode.Tools(
              store,
              tended(node, log),
              new Shelf(node),
              book(node),
              changeFile(node.self()),
              slowWork(node),
              Runnable::run,
              room,
              epochs,
              node.otherThread(),
              time.withZone(ZoneOffset.UTC),
              world.random());
      AuditorNode member = new AuditorNode(spec, node, node, tools);
      members.put(node.self(), member);
      if (reading) {
        member.startReading(node);
      }
      if (hurries) {
        member.hurry();
      }
    }
  }

  /** Has the auditors hurry between the stages, as those of a real run do. */
  public final RunSchedule hurrying() {
    hurries = true;
    return this;
  }

  @Override
  public final void forget(String node) {
    super.forget(node);
    shelves.remove(node);
    changeFiles.remove(node);
    forgotten.add(node);
  }

  /** Workers pass it on themselves, and it becomes a finding. */
  @Override
  final void accused(Object reads) {}

  @Override
  public String story() {
    String exhibits =
        everSaved.stream()
            .filter(saved -> Boolean.getBoolean("sim.exhibits"))
            .flatMap(saved -> saved.facts().filings().stream())
            .map(filing -> "\n" + filing.exhibit())
            .distinct()
            .collect(Collectors.joining());
    return "%d accounts, %s%s\n%s%s"
        .formatted(
            spec.bank().accounts(), modes, reading ? ", reading" : "", super.story(), exhibits);
  }

  public final RunState state(String node) {
    return members.get(node).state();
  }

  public final List<RunState> states() {
    return members.entrySet().stream()
        .filter(member -> world.node(member.getKey()).isAlive())
        .map(member -> member.getValue().state())
        .toList();
  }

  private void follow(List<RunState> states) {
    for (RunState state : states) {
      if (state.reachesStore()) {
        firstLeader = firstLeader == null ? state.leader() : firstLeader;
        if (!state.leader().equals(firstLeader)) {
          world.mark(spec.auditors().contains(state.leader()) ? "new leader" : "a stand-in led");
        }
      }
      if (state.gauges().pace().auditMillis() > 0) {
        world.mark("the audit held the load back");
      }
      state.pauses().forEach(pause -> world.mark("paused: " + pause.reason().code()));
    }
    long loaded = states.stream().mapToLong(RunState::loadMillis).max().orElse(0);
    if (states.stream().anyMatch(state -> state.phase() == RunState.Phase.CLOSING)) {
      cues.clear();
    }
    for (Cue cue : List.copyOf(cues)) {
      if (cue.loadMillis <= loaded) {
        cues.remove(cue);
        cue.action.run();
      }
    }
  }

  private void replay(String evidence) {
    try {
      Replay replay = Replay.of(Evidence.parse(evidence));
      if (!replay.findings().equals(List.of(replay.reported()))) {
        throw new Broken(Invariant.REPLAYS, replay.toString());
      }
      world.mark("replayed");
    } catch (UnreadableEvidenceException e) {
      throw new Broken(Invariant.REPLAYS, e + ", from " + e.getCause());
    }
  }

  private <T> T await(CompletableFuture<T> answer) {
    world.runUntil(answer::isDone, TIME_TO_END);
    return answer.getNow(null);
  }

  /** A save takes a moment, and is lost if the node dies first. */
  private final class Shelf implements FactKeeper.Shelf {
    private final SimNode node;

    Shelf(SimNode node) {
      this.node = node;
    }

    @Override
    public Optional<Saved> load() {
      return Optional.ofNullable(shelves.get(node.self()));
    }

    @Override
    public CompletableFuture<Boolean> save(Saved saved) {
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      node.schedule(
          Duration.ofNanos(world.nanosBetween(1, 30)),
          () -> {
            shelves.put(node.self(), saved);
            everSaved.add(saved);
            done.complete(true);
          });
      return done;
    }
  }
}
