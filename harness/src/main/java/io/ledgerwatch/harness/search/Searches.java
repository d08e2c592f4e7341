package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.judge.SearchExtent;
import io.ledgerwatch.harness.Awaited;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.loss.CopySource;
import io.ledgerwatch.harness.loss.Examiner;
import io.ledgerwatch.harness.loss.KeptHistory;
import io.ledgerwatch.harness.loss.LossExaminer;
import io.ledgerwatch.harness.loss.OffChain;
import io.ledgerwatch.harness.loss.ShardExaminer;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has every failed check examined, and examined again when there is more to see: a copy that has
 * returned, or an outcome that has been settled. The searches still to do follow from the audit's
 * windows, so a new leader, who reads the same windows, carries on with them.
 */
public final class Searches {
  /** Later windows hold mostly the effects of the first anomalies. */
  private static final int MAX_WINDOWS = 12;

  private static final int MAX_SNAPSHOTS_EACH = 2;

  /**
   * Snapshots go on during the close, and a damaged copy fails every one. So many outlast the wrong
   * reads for which the close waits.
   */
  private static final int MAX_SNAPSHOTS_IF_MISREAD = 8;

  private static final int MAX_ATTEMPTS = 5;

  /** Copies report a window within moments of each other, and are best compared all at once. */
  private static final Duration GATHER = Duration.ofMillis(300);

  /** How long a wrong row waits for the members' position, in which its bounds are given. */
  private static final Duration PLACING = Duration.ofSeconds(2);

  private static final long RETRY_NANOS = Duration.ofMillis(600).toNanos();

  /** A leader that is out of date hears of another's progress within this time. */
  private static final Duration UNEXPLAINED = Duration.ofSeconds(15);

  /** Once the log is closed, no transfer can come that would explain a renumbered heartbeat. */
  private static final Duration LAST_WORD = Duration.ofSeconds(5);

  private static final String RESUMED = "audit resumed";

  /** A window's history, or one copy's snapshot at its end. */
  private record Subject(Window window, @Nullable String snapshotOf) {}

  /** What there is to see of a subject. A snapshot can fail before all of it has been read. */
  private record Inputs(Set<String> copies, List<TransferId> suspects) {}

  /** The last search of a subject. {@code attempts} counts those that lacked something. */
  private record Done(
      Inputs inputs, boolean complete, boolean logClosed, int attempts, long at, long slowest) {}

  /** A search that only repeats an earlier result is no progress. */
  private record Result(Subject subject, Set<String> copies, boolean complete, boolean logClosed) {}

  private final Loop loop;
  private final Layout layout;
  private final Audit audit;
  private final FactKeeper keeper;
  private final SlowWork slowWork;
  private final WindowExaminer histories;
  private final SnapshotExaminer snapshots;
  private final LossExaminer losses;
  private final MissedCommits missed;
  private final SecondAnswers secondAnswers;
  private final OffChain offChain;
  private final Rereads rereads;
  private final UpperBounds bounds;
  private final Optional<ShardExaminer> shards;
  private final List<SpareReading> spares;

  /** The examiners that can add a finding. */
  private final List<Examiner> finders = new ArrayList<>();

  /** The examiners that only make a finding more exact. */
  private final List<Examiner> refiners;

  private final Map<Subject, Done> done = new HashMap<>();
  private final Set<Result> results = new HashSet<>();
  private final Set<Subject> running = new HashSet<>();

  /** Waits go by the loop's clock. The wall clock may jump, and is only for the report. */
  private final Map<Subject, Long> owedAt = new HashMap<>();

  private long contradictedAt;
  private @Nullable Instant contradictedSince;
  private @Nullable Long closedAt;
  private final boolean resumed;

  /** Null unless the store has gone back behind a heartbeat. */
  private @Nullable KeptHistory kept;

  private boolean toldOfLostHistory;

  /** {@code resumed} if the audit was begun because {@link #needsResuming} said so. */
  public Searches(
      Store store,
      Auditors auditors,
      IntentLogReader ledger,
      Audit audit,
      FactKeeper keeper,
      int slots,
      Executor thread,
      boolean resumed) {
    this.resumed = resumed;
    this.loop = audit.scope();
    this.layout = auditors.layout();
    this.audit = audit;
    this.keeper = keeper;
    slowWork = new SlowWork(thread, loop.nanoTime());
    histories = new WindowExaminer(auditors, ledger, audit, keeper, slots, slowWork);
    snapshots = new SnapshotExaminer(auditors, audit, keeper, slowWork);
    CopySource source = new CopySource(store, auditors, ledger, audit, keeper, slots, slowWork);
    losses = new LossExaminer(source);
    missed = new MissedCommits(auditors, audit, keeper);
    secondAnswers = new SecondAnswers(loop, auditors, keeper);
    offChain = new OffChain(source);
    rereads = new Rereads(source);
    bounds = new UpperBounds(source);
    shards = store.shards().map(logs -> new ShardExaminer(source, logs));
    spares = SpareReading.ofBorrowers(source);
    finders.addAll(List.of(losses, missed, secondAnswers, offChain));
    finders.addAll(spares);
    shards.ifPresent(finders::add);
    refiners = List.of(rereads, bounds);
  }

  /**
   * To be called as a heartbeat is about to be sent. The result takes it once it has its value.
   *
   * @param lacked transfers that workers have found missing from their slots
   */
  public Consumer<Heartbeat> sending(List<TransferId> lacked) {
    return losses.sending(lacked).andThen(offChain::sent).andThen(bounds.sending());
  }

  /** Whether nothing is left to examine, for now. */
  public boolean idle() {
    return hasExamined()
        && !audit.limits().isUndecided()
        && spares.stream().noneMatch(SpareReading::owesASecondReading)
        && refiners.stream().allMatch(Examiner::idle);
  }

  private boolean hasExamined() {
    return running.isEmpty()
        && finders.stream().allMatch(Examiner::idle)
        && !mayShowDamagedSlots()
        && (kept == null || losses.hasLooked())
        && owed().isEmpty();
  }

  /** Slots that seem to have lost transfers may yet turn out to have lost only their receipts. */
  private boolean mayShowDamagedSlots() {
    Facts facts = keeper.facts();
    return audit.isExaminingSlots()
        || (facts.loss().isPresent() && facts.canCountLosses() && audit.owesAJudgementOfSlots());
  }

  /**
   * Whether the store has gone back, the loss is known, and a new audit should now go through what
   * survived and on to the next heartbeats.
   */
  public boolean needsResuming() {
    return kept != null && !hasLostAShard() && knowsLosses() && kept.needsResuming();
  }

  /** Whether an earlier leader has come that far. */
  public static boolean wereResumed(Facts facts) {
    return facts.fork() != null && facts.part(CloseWork.NONE).amount(RESUMED) > 0;
  }

  /** Whether the store has gone back, and no later heartbeat is of use to the search. */
  public boolean endAtAFork() {
    return hasLostAShard()
        || (kept != null
            && (kept.isExamined()
                || (!resumed && !kept.needsResuming() && kept.isRead() && idle())));
  }

  /** Whether the slots have been held against a closed log. */
  public boolean knowsLosses() {
    return hasLostAShard()
        || ((losses.isComplete() || (offChain.hasCountedAMinority() && !losses.maySpread()))
            && offChain.knowsSides()
            && refiners.stream().allMatch(Examiner::idle)
            && shards.stream().allMatch(ShardExaminer::idle));
  }

  private boolean hasLostAShard() {
    return shards.filter(ShardExaminer::hasFoundALoss).isPresent();
  }

  /** Adds what keeps it from being {@link #idle}, and from {@link #knowsLosses}. */
  public Awaited addTo(Awaited awaited) {
    Stream.concat(finders.stream(), refiners.stream())
        .forEach(one -> awaited.unless(one.idle(), one.getClass().getSimpleName()));
    return offChain
        .addTo(awaited)
        .unless(running.isEmpty(), running.size() + " searches under way")
        .unless(owed().isEmpty(), owed().size() + " searches owed")
        .unless(!audit.limits().isUndecided(), "a judgement of a shared limit")
        .unless(!mayShowDamagedSlots(), "a judgement of the slots")
        .unless(losses.isComplete(), "a look at every copy's slots with the log closed");
  }

  /** Adds how far they have got. */
  public void tell(WorkDone work) {
    work.add("searches", results.size())
        .add("long steps of searches", slowWork.steps())
        .add(RESUMED, resumed ? 1 : 0);
    Stream.concat(finders.stream(), refiners.stream()).forEach(one -> one.tell(work));
  }

  /** Whether an earlier leader has left a look that needs nothing of the audit. */
  public boolean hasInheritedALook() {
    return losses.hasInheritedALook();
  }

  /**
   * Starts what is due.
   *
   * @param closed whether the log will not change any more
   * @param stuck whether the close stands still, as it does if the store has lost commits
   * @param lacked transfers that workers have found missing from their slots
   */
  public void advance(
      LossExhibit.@Nullable Fork fork,
      List<Dispute> disputes,
      boolean closed,
      boolean stuck,
      List<TransferId> lacked) {
    // One look through millions of transfers can take longer than the close may stand still.
    slowWork.count(loop.nanoTime(), () -> !idle());
    losses.saveOverdue(lacked);
    boolean hint = stuck || !lacked.isEmpty() || losses.hasInheritedALook();
    kept = fork == null ? null : new KeptHistory(audit, keeper, fork.builtOn(), resumed);
    closedAt = closed ? Objects.requireNonNullElse(closedAt, loop.nanoTime()) : null;
    boolean contradicted =
        failedWindows().findAny().isPresent()
            || !audit.ledger().overdue().isEmpty()
            || !disputes.isEmpty();
    contradictedAt = contradictedSince == null ? loop.nanoTime() : contradictedAt;
    contradictedSince =
        contradicted ? Objects.requireNonNullElse(contradictedSince, keeper.now()) : null;
    LossExaminer.Known known =
        new LossExaminer.Known(
            fork, disputes, keeper.facts().part(Witnesses.NONE).marks(), logClosed(), contradicted);
    spares.forEach(SpareReading::advance);
    rereads.advance();
    bounds.advance();
    shards.ifPresent(ShardExaminer::advance);
    boolean unseen = audit.windows().failedUnseenByMembers();
    offChain.advance(known, copy -> unseen || unexplained(copy).isPresent());
    if (!contradicted && !hint && keeper.facts().clean()) {
      losses.rest();
      return;
    }
    if (fork == null && !hint && !contradicted && audit.isExaminingSlots()) {
      // Damaged slots would look like a loss.
      return;
    }
    losses.advance(known, Objects.requireNonNullElse(contradictedSince, keeper.now()));
    owed().stream().filter(this::mayStart).forEachOrdered(this::start);
    secondAnswers.advance();
    tellOfLostHistory();

    if (kept == null) {
      missed.advance();
    } else {
      kept.narrowTheLoss();
    }
    if (!keeper.facts().filings().isEmpty() && running.isEmpty() && owed().isEmpty()) {
      Window accounted =
          audit.limits().judgeUpToTheFindings(audit.standing().accounted(losses.hasCounted()));
      if (hasExamined() && losses.hasLooked()) {
        Map<String, Long> examined = new TreeMap<>();
        layout.copies().forEach(copy -> examined.put(copy, position(examinedThrough(copy))));
        keeper.learn(
            Facts.of(Heartbeat.NONE, new SearchExtent(examined, List.of(), position(accounted))));
      }
    }
    if (contradictedSince != null
        && keeper.facts().filings().isEmpty()
        && idle()
        && hasPassed(logClosed() ? LAST_WORD : UNEXPLAINED, contradictedAt)) {
      histories.fileNumberings(contradictedSince);
      if (keeper.facts().filings().isEmpty()
          && losses.hasLookedIntoIt()
          && !losses.hasCandidate()
          && hasPassed(UNEXPLAINED, contradictedAt)) {
        keeper.ruleOutPass(
            new Reason(
                ReasonCode.RECORDS_LOST,
                "The log and the store's history differ after version %d, and no rows show that the store is wrong."
                    .formatted(audit.progress().position())));
      }
    }
  }

  /** A finding stops the progress, and only a gap behind that is given as a reason. */
  private void tellOfLostHistory() {
    if (!toldOfLostHistory && !keeper.facts().filings().isEmpty()) {
      Optional<String> refusal = audit.windows().firstRefusal();
      toldOfLostHistory = refusal.isPresent();
      refusal.ifPresent(
          why ->
              keeper.ruleOutPass(
                  new Reason(
                      ReasonCode.HISTORY_LOST,
                      "Some commits could not be read. The store said: " + why)));
    }
  }

  /** A copy's first snapshot to fail, if it has been searched and showed nothing. */
  private Optional<Window> unexplained(String copy) {
    return audit.windows().unverified().stream()
        .filter(end -> end.failedSnapshots().containsKey(copy))
        .findFirst()
        .filter(
            end ->
                Stream.ofNullable(done.get(new Subject(end, copy)))
                    .anyMatch(last -> !last.complete));
  }

  /** A copy's last snapshot, unless what came before it may hide a cause. */
  private Window examinedThrough(String copy) {
    return Stream.of(
            unexplained(copy).stream(),
            failedWindows().filter(one -> one.failsBesideAGapOf(copy) || histories.isUnread(one)),
            audit.windows().gapBeforeAFailure(copy).stream(),
            Stream.ofNullable(kept).flatMap(some -> some.unusable(copy)))
        .flatMap(some -> some)
        .min(Comparator.comparingLong(Window::ordinal))
        .map(end -> audit.windows().lastSnapshot(end, copy))
        .orElseGet(() -> audit.standing().lastSnapshot(copy));
  }

  private long position(Window examined) {
    return kept == null ? audit.windows().position(examined) : kept.position(examined);
  }

  private boolean logClosed() {
    return closedAt != null && audit.ledger().polledWholeSince(closedAt);
  }

  /** While the load stands still, windows of heartbeats alone could take every place. */
  private Stream<Window> failedWindows() {
    List<Window> failed =
        audit.windows().unverified().stream().filter(window -> window.failure() != null).toList();
    return Stream.of(
            failed.stream().limit(MAX_WINDOWS),
            failed.stream().filter(Window::hasTransfers).limit(1),
            new Renumbered(layout, audit.windows(), keeper).withANewSlip(failed))
        .flatMap(some -> some)
        .distinct();
  }

  /** Wrong reads can spoil the first few, so a copy that misreads has a later one searched too. */
  private Stream<Window> failedSnapshots(String copy) {
    List<Window> failed =
        audit.windows().unverified().stream()
            .filter(end -> end.failedSnapshots().containsKey(copy))
            .limit(MAX_SNAPSHOTS_IF_MISREAD)
            .toList();
    boolean latestToo = failed.size() > MAX_SNAPSHOTS_EACH && rereads.misreads(copy);
    return Stream.concat(
        failed.stream().limit(MAX_SNAPSHOTS_EACH),
        latestToo ? Stream.of(failed.get(failed.size() - 1)) : Stream.empty());
  }

  private List<Subject> owed() {
    Windows windows = audit.windows();
    Stream<Subject> ofSnapshots =
        layout.copies().stream()
            .flatMap(
                copy ->
                    failedSnapshots(copy)
                        .filter(
                            end ->
                                !histories.isWithdrawn(
                                    copy, windows.lastSnapshot(end, copy).ordinal(), end.ordinal()))
                        .map(end -> new Subject(end, copy)));
    return Stream.concat(failedWindows().map(window -> new Subject(window, null)), ofSnapshots)
        .filter(one -> kept == null || kept.maySearch(one.window, one.snapshotOf != null))
        .filter(this::isOwed)
        .toList();
  }

  private boolean isOwed(Subject subject) {
    Done last = done.get(subject);
    return last == null
        || !last.inputs.equals(inputs(subject))
        || (!last.complete
            && (last.attempts < attemptsAllowed(last) || last.logClosed != logClosed()));
  }

  /** Half are kept for when the slowest copy moves: it may have been out of reach until then. */
  private int attemptsAllowed(Done last) {
    return last.slowest == slowest() ? MAX_ATTEMPTS : 2 * MAX_ATTEMPTS;
  }

  private long slowest() {
    return audit.windows().unverified().stream()
        .filter(window -> window.readOn().size() == layout.copies().size())
        .count();
  }

  private boolean hasPassed(Duration time, long since) {
    return loop.nanoTime() - since > time.toNanos();
  }

  private boolean mayStart(Subject subject) {
    long since = owedAt.computeIfAbsent(subject, first -> loop.nanoTime());
    Done last = done.get(subject);
    if (running.contains(subject)
        || (last != null && !last.complete && loop.nanoTime() - last.at < RETRY_NANOS)) {
      return false;
    }
    Window window = subject.window;
    String copy = subject.snapshotOf;
    if (copy == null) {
      return running.stream().allMatch(other -> other.snapshotOf != null)
          && (window.readOn().size() == layout.copies().size() || hasPassed(GATHER, since));
    }
    if (!audit.windows().isPlaced(window) && !hasPassed(PLACING, since)) {
      return false;
    }
    // A wrong listing also makes the next snapshot look wrong, so the windows go first.
    return failedWindows()
        .filter(earlier -> earlier.ordinal() <= window.ordinal() && earlier.readOn().contains(copy))
        .map(earlier -> done.get(new Subject(earlier, null)))
        .allMatch(search -> search != null && search.inputs.copies.contains(copy));
  }

  private Inputs inputs(Subject subject) {
    return subject.snapshotOf == null
        ? new Inputs(
            Set.copyOf(subject.window.readOn()), audit.ledger().suspects(subject.window.ordinal()))
        : new Inputs(
            subject.window.snapshots().containsKey(subject.snapshotOf)
                ? Set.of(subject.snapshotOf)
                : Set.of(),
            List.of());
  }

  private void start(Subject subject) {
    Window window = subject.window;
    String copy = subject.snapshotOf;
    Inputs inputs = inputs(subject);
    boolean logClosed = logClosed();
    running.add(subject);
    loop.when(
        copy == null
            ? histories.examine(window, Objects.requireNonNull(window.failure()))
            : snapshots.examine(
                window, copy, Objects.requireNonNull(window.failedSnapshots().get(copy))),
        (complete, failure) -> {
          Futures.crashOn(failure);
          running.remove(subject);
          results.add(new Result(subject, inputs.copies, complete, logClosed));
          Done last = done.get(subject);
          // The search of a window builds on what those of earlier windows found.
          if (copy == null
              && last != null
              && (!last.inputs.copies.equals(inputs.copies) || (complete && !last.complete))) {
            done.keySet()
                .removeIf(
                    other -> other.snapshotOf == null && other.window.ordinal() > window.ordinal());
          }
          done.put(
              subject,
              new Done(
                  inputs,
                  complete,
                  logClosed,
                  last == null ? 1 : last.attempts + 1,
                  loop.nanoTime(),
                  slowest()));
        });
  }
}
