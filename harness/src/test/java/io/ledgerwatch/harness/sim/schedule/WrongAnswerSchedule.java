package io.ledgerwatch.harness.sim.schedule;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimLauncher;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One reader is given one wrong answer by a sound store. Around that moment a node of the harness
 * is killed, paused or cut off, for a while or for good: that reader, the leader, or any other.
 */
public final class WrongAnswerSchedule extends RunSchedule {
  private static final long FOR_GOOD = Duration.ofHours(1).toNanos();

  /** What a copy can give besides its present rows, and whether it can tell of its restarts. */
  public enum Past {
    HISTORY_AND_OLD_READS,
    HISTORY_ONLY,
    OLD_READS_ONLY,
    HISTORY_WITHOUT_RESTARTS,
    OLD_READS_WITHOUT_RESTARTS,
    BORROWED_HISTORY;

    boolean reportsRestarts() {
      return this != HISTORY_WITHOUT_RESTARTS && this != OLD_READS_WITHOUT_RESTARTS;
    }

    static Past[] withLessThanBoth() {
      return EnumSet.complementOf(EnumSet.of(HISTORY_AND_OLD_READS)).toArray(Past[]::new);
    }
  }

  /** Each is for one kind of reader, on the kinds of copy that have it. */
  public enum Lie {
    BALANCE_TO_AN_AUDITOR(Past.values()),
    NO_ACCOUNT_TO_AN_AUDITOR(Past.values()),
    OLD_HEARTBEAT_TO_AN_AUDITOR(Past.HISTORY_ONLY, Past.OLD_READS_ONLY, Past.BORROWED_HISTORY),
    NO_RECEIPT_TO_A_WORKER(Past.withLessThanBoth()),
    NO_LEG_TO_A_WORKER(Past.withLessThanBoth()),
    NO_LEG_IN_A_LIST(Past.HISTORY_AND_OLD_READS),
    NO_RECEIPT_IN_A_FRESH_READ(Past.values()),
    NO_ACCOUNT_BEFORE_A_TRANSFER(Past.values()),
    MORE_THAN_THE_BANK_BEFORE_A_TRANSFER(Past.values());

    @SuppressWarnings("ImmutableEnumChecker")
    public // The list cannot be changed.
    final List<Past> copies;

    Lie(Past... copies) {
      this.copies = List.of(copies);
    }
  }

  private final Lie lie;
  private final Past past;
  private String liar = oneOf(List.of("primary", "replica-1", "follower"));

  /** How often each worker has been shown each receipt. */
  private final Map<String, Integer> shown = new HashMap<>();

  private final Set<String> struck = new HashSet<>();
  private SimLauncher launcher;
  private boolean armed;
  private boolean told;

  /** The position of the primary when the wrong answer was given. */
  private long toldAt;

  public WrongAnswerSchedule(long seed, Lie lie, Past past) {
    super(seed, false, drawn -> Specs.of(new Bank(seed, 3000, 3_000_000, 0, 5), 2, 14, 2, 1, 3));
    this.lie = lie;
    troubled = false;
    reading = true;
    modes.removeAll(List.of(Mode.NO_HISTORY, Mode.NO_OLD_READS, Mode.STALE_READS));
    this.past = past;
    modes.addAll(
        switch (past) {
          case HISTORY_AND_OLD_READS -> List.<Mode>of();
          case HISTORY_ONLY, HISTORY_WITHOUT_RESTARTS -> List.of(Mode.NO_OLD_READS);
          case OLD_READS_ONLY, OLD_READS_WITHOUT_RESTARTS -> List.of(Mode.NO_HISTORY);
          case BORROWED_HISTORY -> List.of(Mode.DOWNSTREAM, Mode.BORROWED);
        });
    liar = past == Past.BORROWED_HISTORY ? "follower" : liar;
  }

  @Override
  public void plan() {
    launcher =
        new SimLauncher(
            this,
            SimLauncher.FIRST,
            Set.copyOf(Specs.nodes(spec)),
            Duration.ofMillis(200),
            struck::contains);
    underLoad(2000, Specs.LOAD.toMillis() - 1000, () -> armed = true);
  }

  @Override
  public List<RunState> reports(List<RunState> ofNodes) {
    return List.of(launcher.finish());
  }

  @Override
  public void judge(RunState report) {
    if (!told) {
      requirePass(report);
      return;
    }
    Verdict verdict = report.ending().verdict();
    require(verdict != Verdict.PASS, Broken.Invariant.PASS_EARNED, "an answer was wrong", report);
    require(
        report.findings().stream().allMatch(one -> one.kind().equals("wrong-read")),
        Broken.Invariant.RIGHT_FINDING,
        "only a read was wrong",
        report);
    // Elsewhere an answer has a position of its own, which may be an older one.
    boolean placedByTime =
        modes.contains(Mode.NO_OLD_READS) && lie.compareTo(Lie.NO_LEG_TO_A_WORKER) <= 0;
    require(
        !placedByTime
            || report.findings().stream()
                .allMatch(
                    one ->
                        one.goodThrough() < toldAt
                            && toldAt <= one.badAt()
                            && one.badAt() != Finding.UNBOUNDED),
        Broken.Invariant.RIGHT_FINDING,
        "the bounds do not enclose " + toldAt,
        report);
    world.mark("verdict " + verdict.name());
  }

  @Override
  public Store connect(SimNode node) {
    return new ForwardingStore(super.connect(node)) {
      /** Without this promise, a worker may be answered by a member that is still being filled. */
      @Override
      public Set<Promise> promises() {
        return Stream.concat(super.promises().stream(), Stream.of(Promise.FRESH_READS))
            .collect(Collectors.toSet());
      }

      @Override
      public CompletableFuture<Rows> read(String copy, long position, long[] keys) {
        boolean aimed = isAimedAt(copy);
        return super.read(copy, position, keys).thenApply(rows -> aimed ? spoil(node, rows) : rows);
      }

      @Override
      public CompletableFuture<LatestRows> readLatest(long[] keys) {
        return super.readLatest(keys).thenApply(rows -> spoil(node, keys, rows));
      }

      @Override
      public CompletableFuture<CopyState> state(String copy) {
        return super.state(copy)
            .thenApply(state -> past.reportsRestarts() ? state : lifeless(state));
      }

      @Override
      public Optional<RowHistory> history() {
        return super.history()
            .map(
                inner ->
                    (copy, range, after, through, pages) ->
                        inner.changes(
                            copy,
                            range,
                            after,
                            through,
                            isAimedAt(copy) ? page -> pages.accept(spoil(node, page)) : pages));
      }

      @Override
      public Optional<Snapshots> snapshots() {
        return super.snapshots()
            .map(inner -> copy -> inner.open(copy).thenApply(it -> new Spoiled(node, copy, it)));
      }
    };
  }

  private boolean isAimedAt(String copy) {
    return armed && !told && copy.equals(liar) && isAReaderCalling();
  }

  /** The audit reads the same rows as the readers do, so only the caller tells them apart. */
  public static boolean isAReaderCalling() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(one -> one.getClassName().endsWith(".CopyCalls")));
  }

  private static CopyState lifeless(CopyState state) {
    return new CopyState(
        "",
        state.tail(),
        state.history(),
        state.historyStart(),
        state.mayGoBack(),
        state.breaks(),
        state.historyBegan());
  }

  private Changes spoil(SimNode node, Changes right) {
    if (lie != Lie.NO_LEG_IN_A_LIST) {
      return right;
    }
    Changes rest = new Changes(right.size());
    for (int i = 0; i < right.size(); i++) {
      if (!told && Text.isAccount(right.keys().get(i))) {
        strike(node);
      } else {
        rest.add(right, i);
      }
    }
    return rest;
  }

  private Rows spoil(SimNode node, Rows right) {
    long[] keys = right.keys().toArray();
    for (int i = 0; !told && i < keys.length; i++) {
      String value = Text.of(right.values(), i);
      String wrong = wrong(node, keys, i, right.values());
      if (!Objects.equals(value, wrong)) {
        strike(node);
        return new Rows(right.version(), right.keys(), with(right.values(), i, wrong));
      }
    }
    return right;
  }

  /** Auditors' reads begin with an account, or have no heartbeat; workers' begin with a slot. */
  private String wrong(SimNode node, long[] keys, int i, Values values) {
    String value = Text.of(values, i);
    boolean endsInAHeartbeat = keys[keys.length - 1] == Heartbeat.KEY;
    boolean ofAWorker = Text.isSlot(keys[0]) && endsInAHeartbeat;
    boolean account = Text.isAccount(keys[i]);
    // With no history, a balance can only be held against a second read at the same position.
    boolean compared = !modes.contains(Mode.NO_HISTORY) || !endsInAHeartbeat;
    return switch (lie) {
      case BALANCE_TO_AN_AUDITOR ->
          !ofAWorker && account && compared && spec.auditors().contains(node.self())
              ? "77777"
              : value;
      case NO_ACCOUNT_TO_AN_AUDITOR ->
          !ofAWorker && account && spec.auditors().contains(node.self()) ? null : value;
      case OLD_HEARTBEAT_TO_AN_AUDITOR ->
          Text.isAccount(keys[0]) && keys[i] == Heartbeat.KEY ? "1 1 0" : value;
      case NO_RECEIPT_TO_A_WORKER ->
          ofAWorker
                  && Text.isSlot(keys[i])
                  && shown.merge(node.self() + keys[i] + value, 1, Integer::sum) > 1
              ? null
              : value;
      case NO_LEG_TO_A_WORKER -> ofAWorker && account ? beforeItsOnlyLeg(keys[i], value) : value;
      default -> value;
    };
  }

  private String beforeItsOnlyLeg(long account, String value) {
    SimCopy copy = cluster.copy(liar);
    return copy.changes(KeyRange.single(account), 0, copy.newest()).size() == 2
        ? Long.toString(spec.bank().openingBalance(account))
        : value;
  }

  private LatestRows spoil(SimNode node, long[] keys, LatestRows right) {
    boolean fits =
        switch (lie) {
          case NO_RECEIPT_IN_A_FRESH_READ -> Text.isSlot(keys[0]);
          case NO_ACCOUNT_BEFORE_A_TRANSFER, MORE_THAN_THE_BANK_BEFORE_A_TRANSFER ->
              Text.isAccount(keys[0]);
          default -> false;
        };
    if (!armed || told || !fits || keys.length < 3 || !Text.isAccount(keys[1])) {
      return right;
    }
    strike(node);
    String wrong = lie == Lie.MORE_THAN_THE_BANK_BEFORE_A_TRANSFER ? "999999999" : null;
    return new LatestRows(
        with(right.values(), 0, wrong),
        right.stamps(),
        right.writtenAt(),
        right.sources(),
        right.readAt());
  }

  public static Values with(Values right, int row, String wrong) {
    Values values = new Values(right.size());
    for (int i = 0; i < right.size(); i++) {
      values.add(
          i != row
              ? right.get(i)
              : wrong == null ? null : wrong.getBytes(StandardCharsets.US_ASCII));
    }
    return values;
  }

  private void strike(SimNode reader) {
    told = true;
    toldAt = cluster.copy("primary").newest();
    faults.tell(lie + " from " + liar + " to " + reader.self(), 0);
    String node =
        oneOf(
            List.of(
                reader.self(), reader.self(), leader().orElseThrow(), oneOf(Specs.nodes(spec))));
    long lasts = world.chance(0.5) ? FOR_GOOD : world.nanosBetween(500, 12_000);
    world.after(1 + world.nanosBetween(0, oneOf(List.of(2, 200, 2000))), () -> fault(node, lasts));
  }

  private void fault(String name, long lasts) {
    SimNode node = world.node(name);
    String kind = oneOf(List.of("kill", "pause", "cut off"));
    faults.tell(kind + " " + name, lasts == FOR_GOOD ? 0 : lasts);
    struck.add(name);
    world.after(lasts, () -> struck.remove(name));
    switch (kind) {
      case "kill" -> {
        node.kill();
        world.after(lasts, () -> boot(name));
      }
      case "pause" -> {
        node.pause();
        world.after(lasts, node::resume);
      }
      default -> {
        world.isolate(name, true);
        world.after(lasts, () -> world.isolate(name, false));
      }
    }
  }

  private final class Spoiled implements Snapshots.Snapshot {
    private final SimNode node;
    private final String copy;
    private final Snapshots.Snapshot inner;

    Spoiled(SimNode node, String copy, Snapshots.Snapshot inner) {
      this.node = node;
      this.copy = copy;
      this.inner = inner;
    }

    @Override
    public boolean isPrefix() {
      return inner.isPrefix();
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      boolean aimed = isAimedAt(copy);
      return inner.read(keys).thenApply(rows -> aimed ? spoil(node, rows) : rows);
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return inner.scan(range, pages);
    }

    @Override
    public void close() {
      inner.close();
    }
  }
}
