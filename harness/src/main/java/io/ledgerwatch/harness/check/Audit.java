package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.SurvivorExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.workload.OperationKind;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.ClosableLoop;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.Released;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.OperationCounts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.SlotTotals;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.reads.AreaNumbers;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.FirstLists;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The audit from one verified heartbeat on: cuts windows, has every check made on them, and moves
 * the progress to the last snapshot that all have passed.
 */
public final class Audit {
  private static final int MARKS_HANDED_ON = 256;

  /** All of the latest are handed on, so that a successor finds the auditors' tallies of them. */
  private static final int LATEST_MARKS = 64;

  /** Beyond these, rows are not kept for a log group that is away, or no new ones would fit. */
  private static final int UNCLEARED_WINDOWS = 20;

  /** Copies that keep up give a snapshot within this time of each other. */
  private static final long GATHERING_NANOS = Duration.ofSeconds(2).toNanos();

  /** An audit that keeps up has verified all but this much, which a successor reads in moments. */
  private static final long USUAL_LAG_NANOS = Duration.ofSeconds(8).toNanos();

  private final ClosableLoop scope;
  private final Auditors auditors;
  private final Layout layout;
  private final FactKeeper keeper;
  private final Windows windows;
  private final Checks checks;
  private final ReadAudit reads;
  private final ListAudit lists;
  private final DoubtAudit doubts;
  private final List<SideCheck> sideChecks;
  private final LimitAudit limits;
  private final Map<OperationKind, Double> shares;
  private final QueryAudit queries;
  private final PieceAudit pieces;
  private final LoggedBalances balances;
  private final SlotAudit slots;
  private final Map<String, CopyAudit> copies = new LinkedHashMap<>();
  private final List<CopyWork> work = new ArrayList<>();
  private final IntentLogAudit ledger;
  private final SnapshotPeriod snapshotPeriod;
  private final Takeover takeover;
  private final Handover handover;

  /** Windows that wait out the plan's delay. */
  private final Deque<Window> delayed = new ArrayDeque<>();

  private Progress progress;
  private long snapshotMarkedAt;
  private long lastCommon;
  private long weighedThrough;

  /** The heartbeat for which the side checks were last told to answer. */
  private long owed;

  private long delayNanos;
  private boolean snapshotsRest;
  private boolean lostADeputy;

  public Audit(
      Loop loop,
      RunSpec spec,
      Store store,
      IntentLogReader log,
      Auditors auditors,
      FactKeeper keeper,
      Takeover takeover,
      IntSupplier heartbeatsSent,
      List<SideCheck> lasting) {
    Progress from = takeover.from();
    this.takeover = takeover;
    // The lasting checks may still owe what an earlier audit asked for, which is beyond this.
    owed = from.window() + 1;
    this.scope = new ClosableLoop(loop);
    this.auditors = auditors;
    this.layout = auditors.layout();
    this.keeper = keeper;
    progress = from;
    // Leaders that each began the periods anew could take turns for ever with no snapshot.
    snapshotMarkedAt = loop.nanoTime() - takeover.age().toNanos();
    delayNanos = spec.auditDelay().toNanos();
    snapshotPeriod = new SnapshotPeriod(spec, layout.copies().size());
    windows = new Windows(layout, from, snapshotMarkedAt, loop::visited);
    reads =
        new ReadAudit(
            from.window(),
            keeper.facts().part(LastBalances.NONE),
            copy -> layout.kind(copy).downstream(),
            found -> FencedTransfers.find(scope, log, spec.bank(), found));
    AreaNumbers areas = new AreaNumbers(spec, store);
    auditors.tallyApart(areas::of);
    lists = new ListAudit(layout, areas);
    doubts = new DoubtAudit(scope, auditors, windows, keeper);
    shares = new Workload(spec.bank()).shares();
    PathAudit paths = new PathAudit(scope, store, keeper);
    PartAudit parts = new PartAudit(windows, this::moved);
    ledger =
        new IntentLogAudit(
            scope,
            auditors,
            windows,
            keeper,
            takeover.ledgers(),
            spec.slots(),
            heartbeatsSent,
            this::moved);
    limits = new LimitAudit(spec.bank(), layout, windows, ledger, keeper, loop::nanoTime);
    balances =
        new LoggedBalances(
            scope, auditors, windows, keeper, log, ledger, heartbeatsSent, spec.maxPause());
    pieces = new PieceAudit(windows, parts, balances, keeper, this::moved);
    checks = new Checks(spec.bank(), layout, windows, reads, parts, pieces, keeper, loop::nanoTime);
    for (String copy : layout.copies()) {
      CopyReader reader = new CopyReader(scope, auditors, keeper, copy, spec.auditors().size());
      parts.add(copy, reader);
      boolean oldReads = layout.kind(copy).oldReads();
      CopyAudit audit =
          new CopyAudit(
              scope,
              windows,
              checks,
              pieces,
              copy,
              oldReads,
              reader,
              this::moved,
              this::addSnapshot);
      copies.put(copy, audit);
      work.add(new CopyWork(copy, audit, reader));
    }

    queries =
        new QueryAudit(
            scope,
            store,
            keeper,
            new FailedQueries(keeper, windows, ledger),
            layout.members(),
            spec.checks());
    sideChecks = Stream.concat(Stream.of(paths, queries), lasting.stream()).toList();
    LoggedSlots logged =
        new LoggedSlots(scope, auditors, windows, keeper, log, ledger, heartbeatsSent);
    SlotBridge bridge = new SlotBridge(scope, spec, log, this::moved);
    slots = new SlotAudit(scope, auditors, windows, keeper, ledger, logged, bridge, this::isQuiet);
    handover = new Handover(windows, copies, ledger, keeper);
  }

  public void close() {
    scope.close();
  }

  /** A loop whose work ends with this audit. */
  public Loop scope() {
    return scope;
  }

  public Progress progress() {
    return progress;
  }

  public Windows windows() {
    return windows;
  }

  public IntentLogAudit ledger() {
    return ledger;
  }

  public LimitAudit limits() {
    return limits;
  }

  public AuditStatus standing() {
    return new AuditStatus(scope, windows, copies, ledger, checks, sideChecks, queries, limits);
  }

  /** Adds how far each check has got. A new deputy joins receipts again, which counts once. */
  public void tell(WorkDone done) {
    lostADeputy |= ledger.joined() < ledger.furthest();
    done.through("receipts joined again", lostADeputy ? ledger.joined() : 0);
    done.through("receipts joined", ledger.joined()).through("log cleared", ledger.cleared());
    sideChecks.forEach(check -> check.tell(done));
    work.forEach(copy -> copy.tell(done));
  }

  public SnapshotPeriod snapshotPeriod() {
    return snapshotPeriod;
  }

  public List<Stage> stages() {
    return new Stages(windows, auditors, delayNanos, scope.nanoTime())
        .of(copies, ledger.joined(), ledger.furthest());
  }

  /**
   * Ends windows at the heartbeats that the previous leader sent and did not verify, and makes the
   * checks on what it had read of them.
   */
  public void inherit() {
    List<WindowEnd> marks = takeover.ends();
    NavigableMap<Long, Long> ages = new TreeMap<>(Map.of(Long.MAX_VALUE, 0L));
    marks.forEach(mark -> ages.put(mark.heartbeat().ordinal(), mark.ageMillis()));
    for (Takeover.Step step : takeover.steps()) {
      PassedWindow passed = step.window();
      long age = ages.ceilingEntry(passed.ordinal()).getValue();
      Window window = inherit(new WindowEnd(passed.heartbeat(), passed.snapshot(), age));
      // The progress can move only to where the ledger check was saved.
      window.common = passed.common() || (passed.snapshot() && ledger.isSavedAt(window));
      lastCommon = window.common ? window.ordinal() : lastCommon;
      windows.add(delayed.remove());
      step.reads()
          .forEach((copy, read) -> Objects.requireNonNull(copies.get(copy)).recall(window, read));
    }
    marks.forEach(this::inherit);
  }

  private Window inherit(WindowEnd mark) {
    long markedAt = scope.nanoTime() - Duration.ofMillis(mark.ageMillis()).toNanos();
    boolean last = closesAt(mark.heartbeat());
    Window window = new Window(mark.heartbeat(), markedAt, 0, mark.snapshot() || last);
    add(window, last);
    return window;
  }

  /** Whether it has inherited a heartbeat as the last, and owes all the checks of a close there. */
  public boolean closesAt(Heartbeat heartbeat) {
    return heartbeat.equals(takeover.last())
        && takeover.ends().stream().anyMatch(end -> end.heartbeat().equals(heartbeat));
  }

  /** How long a stretch of the inherited windows has yet to be joined, beyond the plan's delay. */
  public Duration inheritedBacklog() {
    return takeover.spanAfter(ledger.furthest()).minusNanos(delayNanos);
  }

  /** While they rest, only the snapshots that are asked for are taken, and no routine ones. */
  public void restSnapshots(boolean rest) {
    snapshotsRest = rest;
  }

  /** Ends a window at an acknowledged heartbeat, and says whether it was a new one. */
  public boolean mark(Heartbeat heartbeat, int sent, boolean needsSnapshot) {
    long now = scope.nanoTime();
    boolean due =
        (slots.wantsAScan(sent) && lastCommon <= checkedThrough())
            || (!snapshotsRest && snapshotPeriod.isOver(now - snapshotMarkedAt, copies.values()));
    Window window = new Window(heartbeat, now, sent, needsSnapshot || due);
    window.positionInReply = keeper.facts().part(Chain.NONE).positionInReply(heartbeat).orElse(0L);
    boolean added = add(window, needsSnapshot);
    // A prompt audit of copies that list their commits sees the same, wherever its windows end.
    if (added && (delayNanos > 0 || !layout.copies().stream().allMatch(layout::listsCommits))) {
      WindowEnd end = new WindowEnd(heartbeat, needsSnapshot || due, 0);
      keeper.learn(Facts.of(new WindowEnds(progress.window(), List.of(end))));
    }
    return added;
  }

  /** Takes what readers have seen, to be held against the history. */
  public void judge(List<BalanceChange> changes) {
    reads.add(changes, keeper.facts().part(JudgedChanges.NONE));
    judgeReads();
  }

  /** Whether a reader saw a balance before this window that no history has shown yet. */
  public boolean hasUnjudgedReads(long window) {
    return reads.waitsBefore(window);
  }

  /** Whether the balances are right and the slots are not, and the search for why goes on. */
  public boolean isExaminingSlots() {
    return slots.isExamining() && isQuiet();
  }

  /** Whether every copy's slots have been scanned, and no such scan could be judged yet. */
  public boolean owesAJudgementOfSlots() {
    return isQuiet()
        && slots
            .firstWholeScan()
            .filter(scan -> scan.ordinal() > verifiable().ordinal())
            .isPresent();
  }

  /** Whether there are windows after this one, and all of them still wait out the plan's delay. */
  public boolean holdsBackAllAfter(Window window) {
    return delayNanos > 0 && !delayed.isEmpty() && windows.last().ordinal() == window.ordinal();
  }

  /** Stops waiting out the plan's audit delay, once the load is over. */
  public void hurry() {
    delayNanos = 0;
  }

  /** The checks walk all windows, so with many they wait for the next tick. */
  private void moved() {
    if (windows.areMany()) {
      readOn();
    } else {
      advance();
    }
  }

  /** Starts the reads and joins that may start, and gives the window that every copy has read. */
  private long readOn() {
    while (!delayed.isEmpty() && scope.nanoTime() - delayed.element().markedAt >= delayNanos) {
      windows.add(delayed.remove());
    }
    copies.values().forEach(CopyAudit::advance);
    long readThrough =
        copies.values().stream().mapToLong(CopyAudit::historyThrough).min().orElseThrow();
    ledger.advance(readThrough);
    return readThrough;
  }

  public void advance() {
    pieces.advance(readOn());
    balances.advance(checks::balances);
    limits.advance(checkedThrough(), this::isGathered);
    // What a search may need stays pinned, and nothing past a violation is called verified.
    if (!keeper.facts().hasFailedACheck()) {
      // A suspicion must be in the facts before the progress that a new leader starts from.
      judgeReads();
      verify();
      weighAhead();
      slots.judgeAhead(progress, verifiable());
      doubts.advance(copy -> cleared(copy).ordinal());
    } else if (isQuiet()) {
      Window end = verifiable();
      balanced(end).ifPresent(join -> slots.clear(progress, end));
      slots.judgeAhead(progress, end);
    }
    handover.advance(standing().lagNanos() > USUAL_LAG_NANOS + delayNanos);
  }

  /** Keeps the history after a window for the workers' reads, until it is called again. */
  public void keepHistoryAfter(long window) {
    doubts.keepHistoryAfter(window);
  }

  /** The history before the progress that the store must keep for doubtful reads, if any. */
  public Optional<KeptPast> keptPast() {
    return doubts.keptPast();
  }

  public List<WindowEnd> marksToHandOn() {
    List<Window> all = Stream.concat(windows.unverified().stream(), delayed.stream()).toList();
    int stride = 1 + all.size() / MARKS_HANDED_ON;
    return IntStream.range(0, all.size())
        .filter(i -> i % stride == 0 || all.get(i).snapshot || all.size() - i <= LATEST_MARKS)
        .mapToObj(all::get)
        .map(
            window ->
                new WindowEnd(
                    window.heartbeat,
                    window.snapshot,
                    Duration.ofNanos(scope.nanoTime() - window.markedAt).toMillis()))
        .toList();
  }

  /**
   * The captures that may go. History that has passed its checks can be read again from a copy that
   * keeps its past. Of any other copy, all since the last verified snapshot is kept.
   */
  public Map<String, Released> released() {
    int witnesses = Math.min(2, copies.size());

    Map<String, Released> released = new LinkedHashMap<>();
    for (String copy : copies.keySet()) {

      boolean oldReads = layout.kind(copy).oldReads();
      Window cleared = oldReads ? cleared(copy) : windows.verified();

      Window base =
          windows.reach(
              window ->
                  window.isSound()
                      && window.ordinal() <= cleared.ordinal()
                      && window.histories.values().stream().noneMatch(TalliedRead::isGap),
              window -> window.snapshots.containsKey(copy) && window.snapshots.size() >= witnesses);
      long verified = oldReads ? windows.verified().own(copy) : doubts.keptAfter(copy);
      released.put(
          copy, new Released(oldReads ? cleared.own(copy) : verified, base.own(copy), verified));
    }
    return released;
  }

  /** The last window through which a copy's history has passed every check that can be made. */
  private Window cleared(String copy) {
    long joined = Math.max(ledger.cleared(), ledger.furthest() - UNCLEARED_WINDOWS);
    return windows.reach(
        window ->
            window.failure == null
                && window.histories.size() >= Math.min(2, copies.size())
                && window.ordinal() <= joined,
        window -> window.histories.containsKey(copy));
  }

  /** One common snapshot is owed at a time, so a copy that is slow or away runs up no debt. */
  private boolean add(Window window, boolean common) {
    boolean later =
        window.ordinal() > (delayed.isEmpty() ? windows.last() : delayed.getLast()).ordinal();
    if (later) {
      delayed.add(window);
      doubts.marked(window);
      balances.marked(window);
      reads.marked(window.ordinal(), progress.window());
      if (common) {
        owed = window.ordinal();
        sideChecks.forEach(check -> check.owe(owed));
      }
      window.common = common || (window.snapshot && lastCommon <= checkedThrough());
      lastCommon = window.common ? window.ordinal() : lastCommon;
      slots.marked(window, common, standing().snapshotNanos());
      snapshotMarkedAt = window.snapshot ? window.markedAt : snapshotMarkedAt;
    }
    return later;
  }

  private void addSnapshot(Window window) {
    copies.values().forEach(copy -> copy.oweSnapshot(window));
  }

  private long checkedThrough() {
    return copies.values().stream().mapToLong(CopyAudit::checkedThrough).min().orElseThrow();
  }

  /**
   * Whether no window has failed a check, and nothing has been found but slots that lack a
   * transfer. Those may be damaged, and no commit lost.
   */
  private boolean isQuiet() {
    return keeper.facts().filings().stream()
            .map(Filing::exhibit)
            .allMatch(
                one ->
                    one instanceof LossExhibit loss
                        ? loss.fork() == null
                        : one instanceof SurvivorExhibit)
        && ledger.overdue().isEmpty()
        && windows.unverified().stream().allMatch(Window::isSound);
  }

  private Window verifiable() {
    long checked =
        LongStream.of(
                ledger.cleared(),
                checkedThrough(),
                limits.clearedThrough(),
                sideChecks.stream().allMatch(check -> check.waitingFor().isEmpty())
                    ? Long.MAX_VALUE
                    : owed - 1)
            .min()
            .orElseThrow();
    return windows.reach(
        window -> window.isSound() && window.ordinal() <= checked,
        window -> window.snapshots.size() == copies.size() && ledger.isSavedAt(window));
  }

  /** The ledger check at a window beyond the progress, if the balances there are the log's. */
  private Optional<Join.State> balanced(Window end) {
    return end.ordinal() > progress.window()
        ? ledger.savedAt(end).filter(join -> checks.balances(end, join))
        : Optional.empty();
  }

  /**
   * Only the log can show what went wrong in a gap of every copy. That check must not wait for a
   * snapshot that they all have, as copies that keep dropping their past may never share one.
   */
  private void weighAhead() {
    long checked = checkedThrough();
    Window latest =
        windows.reach(
            window -> window.isSound() && window.ordinal() <= ledger.cleared(),
            window ->
                !window.snapshots.isEmpty()
                    && ledger.isSavedAt(window)
                    && (window.ordinal() <= checked || isGathered(window)));
    if (latest.ordinal() > weighedThrough && latest.snapshots.size() < copies.size() && isQuiet()) {
      weighedThrough = latest.ordinal();
      ledger.savedAt(latest).ifPresent(join -> checks.balances(latest, join));
    }
  }

  private boolean isGathered(Window window) {
    return scope.nanoTime() - window.readAt > GATHERING_NANOS;
  }

  private void verify() {
    Window end = verifiable();
    Join.State join = balanced(end).orElse(null);
    if (join == null) {
      return;
    }
    SlotTotals totals = slots.clear(progress, end).orElse(null);
    if (totals != null) {
      countOperations(end);
      PieceTally bank = end.snapshots.values().iterator().next().total();
      keeper.learn(
          Facts.of(
              checks
                  .coveredThrough(end, join.transfers() - progress.join().transfers())
                  .counted(progress, end.ordinal())));
      progress =
          new Progress(
              end.heartbeat,
              windows.position(end),
              new TreeMap<>(end.positions),
              bank.rows(),
              join,
              totals,
              bank.mix().present());
      lists
          .changedPasts(windows, end, keeper.facts().part(FirstLists.NONE))
          .forEach(found -> keeper.learn(Facts.of(found)));
      windows.verify(end);
      judgeReads();
      keeper.learn(Facts.of(progress));
    }
  }

  /** Another leader may have counted a part of the stretch, and then it is left out. */
  private void countOperations(Window end) {
    OperationCounts before = keeper.facts().part(OperationCounts.NONE);
    if (!shares.isEmpty() && before.through() <= progress.window()) {
      keeper.learn(Facts.of(before.plus(end.ordinal(), shares, kind -> checks.count(kind, end))));
    }
  }

  private void judgeReads() {
    if (!keeper.facts().clean()) {
      return;
    }
    ReadAudit.Judged judged = reads.judge(progress.window());
    judged.suspicions().forEach(one -> keeper.learn(Facts.of(Suspicions.NONE.with(one))));
    judged.handedOn().forEach(part -> keeper.learn(Facts.of(part)));
    if (judged.changes() > 0) {
      keeper.learn(Facts.of(keeper.facts().part(Reading.NONE).judging(judged.changes())));
    }
  }
}
