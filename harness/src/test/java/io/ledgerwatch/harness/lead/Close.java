package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.ClosableLoop;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Unheard;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.worker.Holdup;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.wire.In;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A leader's close, with a log, a store and a worker whose answers a test sets. As made, it passes.
 */
final class Close implements IntentLogKeeper, FactKeeper.Shelf {
  static final long STREAM = Streams.id(0, 1);
  static final Ending PASS = new Ending(Verdict.PASS, List.of());

  private static final Bank BANK = new Bank(7, 3, 301, 0, 5);

  final RunSpec spec;

  Map<Long, Long> ends = Map.of(STREAM, 100L);
  final Map<String, String> tails = new HashMap<>(Map.of("a", "first", "b", "first"));
  final FactKeeper keeper;
  boolean whole = true;
  int openStreams;
  Counts counts = new Counts(100, 0, 0, 0);
  List<Closure> unheard = List.of();
  Set<String> answered = Set.of("log-1", "log-2", "log-3");
  List<String> losses = List.of();
  List<Dispute> disputes = List.of();
  boolean workerUp = true;
  boolean stopped = true;
  boolean handingIn;
  Holdup holdup;
  boolean polling = true;
  boolean beating = true;
  long verified = 100;
  long lagWindows;
  CompletableFuture<In> lastWord = CompletableFuture.completedFuture(null);
  MissingReplies missing;
  FinalWorkerPoll witnesses;
  Prover prover;

  private final World world = new World(1);
  private final SimNode node = world.start("auditor-1");
  private ClosableLoop term = new ClosableLoop(node);
  private HeardWorkers workers;
  private LogWatch log;
  private Consumer<Heartbeat> listener;
  private Heartbeat heartbeat = Heartbeat.NONE;
  private Progress progress;

  /** A pass needs 80 commits. */
  Close() {
    this(bank -> Specs.of(bank, 1, 1000, 1, 1, 1));
  }

  Close(Function<Bank, RunSpec> plan) {
    spec = plan.apply(BANK);
    Setting setting = new Setting(BANK, List.of("a", "b"), false, true);
    keeper = new FactKeeper(node, setting, this, Clock.fixed(Instant.EPOCH, ZoneOffset.UTC));
    verify(1);
    lead();
    node.every(Duration.ofMillis(100), this::round);
  }

  static Transfer told(long sequence) {
    return new Transfer(STREAM, sequence, 0, 1, 1, Outcome.COMMITTED, 50, false);
  }

  static Transfer settled(long sequence, Outcome outcome) {
    return new Transfer(STREAM, sequence, 0, 1, 1, outcome, 0, true);
  }

  /** A new leader takes over, with nothing but the facts. */
  void lead() {
    term.close();
    term = new ClosableLoop(node);
    listener = any -> {};
    workers = new HeardWorkers(term, () -> 0);
    missing =
        new MissingReplies(
            term, this::state, List.of("a", "b"), 1, 3, this, keeper, next -> listener = next);
    log = new LogWatch(term, this, keeper, missing);
    startClosing();
  }

  void startClosing() {
    witnesses = new FinalWorkerPoll(term, spec, keeper, log, workers, 0);
    prover = new Prover(term, spec, keeper, log, witnesses, lastCall());
  }

  /** A whole closing, in place of the prover alone. */
  Closing closing() {
    return new Closing(term, spec, keeper, log, workers, lastCall(), new LateFaults(term, keeper));
  }

  private FinalAuditorPoll lastCall() {
    return new FinalAuditorPoll(
        term, List.of("auditor-2"), auditor -> lastWord, word -> {}, () -> 0);
  }

  /** The loop of the present leader. */
  ClosableLoop term() {
    return term;
  }

  Heartbeat heartbeat() {
    return heartbeat;
  }

  /** The stream is sealed, and its last transfer is settled with no reply. */
  void seal(Outcome outcome) {
    unheard = List.of(Closure.of(STREAM, 1000, List.of(settled(99, outcome))));
  }

  void run(double seconds) {
    world.run(Duration.ofMillis((long) (1000 * seconds)));
  }

  /** Tries for a proof for so long. */
  Optional<Ending> finish(double seconds) {
    Optional<Ending> ending = Optional.empty();
    for (int left = (int) (20 * seconds); left > 0 && ending.isEmpty(); left--) {
      run(0.05);
      if (beating && prover.recorded() != Prover.OPEN && !prover.isLastCurrent()) {
        prover.lastIs(heartbeat.ordinal() + 1, prover.recorded());
      }
      ending = prover.attempt(progress);
    }
    return ending;
  }

  List<ReasonCode> obstacles() {
    return keeper.facts().obstacles().stream().map(Reason::code).toList();
  }

  private void round() {
    if (workerUp) {
      workers.hear(
          "worker-1",
          new Load.Status(
              false,
              0,
              0,
              Effort.NONE,
              RunState.Waits.NONE,
              handingIn,
              stopped,
              List.of(),
              List.of(),
              null,
              false,
              0,
              0,
              null,
              holdup));
    }
    if (polling) {
      log.round();
    }
    heartbeat = heartbeat.next(0, heartbeat.ordinal() < 2 ? 0 : heartbeat.ordinal());
    listener.accept(heartbeat);
    verify(Math.max(progress.window(), heartbeat.ordinal() - lagWindows));
  }

  private void verify(long window) {
    Join.State join = new Join.State(Map.of(), Map.of(), verified, 0);
    progress =
        new Progress(new Heartbeat(window, 0, 0), window, Map.of("a", window), Tally.ZERO, join);
    keeper.learn(Facts.of(progress));
  }

  private CompletableFuture<CopyState> state(String member) {
    return tails.containsKey(member)
        ? CompletableFuture.completedFuture(new CopyState("", tails.get(member), "", 0))
        : CompletableFuture.failedFuture(
            new StoreException(StoreException.Kind.UNAVAILABLE, "down"));
  }

  @Override
  public CompletableFuture<LogStatus> status() {
    return CompletableFuture.completedFuture(
        new LogStatus(
            whole,
            counts,
            Map.of(),
            openStreams,
            0,
            0,
            ends,
            unheard.stream().map(Unheard::of).toList(),
            answered,
            losses,
            disputes));
  }

  @Override
  public void excuse(List<Long> streams) {
    unheard =
        unheard.stream().map(one -> streams.contains(one.stream()) ? one.excuse() : one).toList();
  }

  @Override
  public CompletableFuture<Void> settle(boolean everyStream) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public Optional<Saved> load() {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Boolean> save(Saved saved) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public void trim(Map<Long, Long> below) {}

  @Override
  public CompletableFuture<Boolean> begin() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Page> outcomes(Map<Long, Long> from) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<Transfer>> transfers(Map<Long, long[]> sequences) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Loss> lostInAnySlot(Map<Long, long[]> reached, Map<Long, Long> due) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Loss> lost(Map<Long, long[]> reached, Map<Long, Long> due) {
    throw new UnsupportedOperationException();
  }
}
