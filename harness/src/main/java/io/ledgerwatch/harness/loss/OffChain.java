package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.harness.Awaited;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.loss.CopyStateExaminer.Cause;
import io.ledgerwatch.harness.search.ChangedReceipts;
import io.ledgerwatch.harness.search.Looks;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the copies that heartbeats no longer place: one that answers and shows no more of them, one
 * on a history of its own, and one whose wrong rows no history explains. It decides when to look.
 * Each look stands alone, so a new leader just looks again.
 */
public final class OffChain implements Examiner {
  private static final long STALLED_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long NO_HISTORY_NANOS = Duration.ofSeconds(6).toNanos();

  /** A run that can still pass may only be overloaded, and reading every row would add to that. */
  private static final long NO_HISTORY_YET_NANOS = Duration.ofSeconds(20).toNanos();

  private static final int MISSED_WINDOWS = 8;
  private static final long STUCK_MILLIS = 3000;

  private final CopySource source;
  private final Loop loop;
  private final Audit audit;
  private final FactKeeper keeper;
  private final BranchExaminer branches;
  private final Map<String, Watch> watches = new LinkedHashMap<>();

  /** The copies that may hold half a commit. They are looked at only once they stand still. */
  private final Map<String, Watch> rowByRow = new LinkedHashMap<>();

  private final Looks branchLooks;
  private final MemberRollbackExaminer lapses;
  private final Looks lapseLooks;
  private final SurvivorExaminer survivors;
  private final List<VanishedTransfers> vanished;
  private final List<ChangedReceipts> receipts;
  private final List<HistoryOmissions> unlisted;

  /** One copy, and since when its history has been checked through the same window. */
  private final class Watch {
    final CopyStateExaminer examiner;
    final Looks looks;
    long window;
    long since = loop.nanoTime();
    boolean unexplained;

    Watch(String copy) {
      examiner = new CopyStateExaminer(source, copy);
      looks = new Looks(loop, "the rows of " + copy, keeper);
    }

    void note(Window read) {
      // A copy cannot be behind while the plan's delay holds every window back.
      if (read.ordinal() != window || audit.holdsBackAllAfter(read)) {
        window = read.ordinal();
        since = loop.nanoTime();
      }
    }

    boolean isStalled() {
      return loop.nanoTime() - since > STALLED_NANOS;
    }
  }

  public OffChain(CopySource source) {
    this.source = source;
    audit = source.audit();
    loop = audit.scope();
    keeper = source.keeper();
    branches = new BranchExaminer(source);
    branchLooks = new Looks(loop, "branches", keeper);
    lapses = new MemberRollbackExaminer(source);
    lapseLooks = new Looks(loop, "rollbacks", keeper);
    survivors = new SurvivorExaminer(source);
    vanished =
        source.auditors().layout().copies().stream()
            // With no known order, a row that went back is only late.
            .filter(copy -> source.store().kind(copy).ordered())
            .map(copy -> new VanishedTransfers(source, copy))
            .toList();
    unlisted =
        source.writers().stream()
            // Only such a history is a log beside the rows.
            .filter(
                copy ->
                    source.store().kind(copy).history() == CopyKind.History.OWN
                        && !source.store().kind(copy).oldReads()
                        && source.store().promises().contains(Promise.SAME_POSITIONS))
            .map(copy -> new HistoryOmissions(source, copy))
            .toList();
    receipts =
        source.auditors().layout().copies().stream()
            .filter(source.auditors().layout()::hasOwnSlots)
            .filter(copy -> !keeper.judge().setting().listsCommits())
            .map(copy -> new ChangedReceipts(source, copy))
            .toList();
    for (String copy : source.auditors().layout().copies()) {
      (source.auditors().layout().kind(copy).atomic() ? watches : rowByRow)
          .put(copy, new Watch(copy));
    }
  }

  public void sent(Heartbeat heartbeat) {
    branches.sent(heartbeat);
  }

  /** Whether no look is owed that could still change a finding. */
  @Override
  public boolean idle() {
    return hasLookedAtSides()
        && survivors.idle()
        && receipts.stream().allMatch(ChangedReceipts::idle)
        && unlisted.stream().allMatch(HistoryOmissions::idle)
        && vanished.stream().allMatch(VanishedTransfers::idle)
        && (!judgesRows()
            || watches.values().stream()
                .noneMatch(
                    watch ->
                        watch.looks.isOwed(() -> watch.examiner.isSettled(watch.unexplained))));
  }

  /** Whether it is known, as far as it can be, which members had a loss, and what it left. */
  public boolean knowsSides() {
    return hasLookedAtSides() && survivors.idle() && !branches.awaitsAMember();
  }

  /** Adds what keeps it from {@link #knowsSides}. */
  public Awaited addTo(Awaited awaited) {
    return awaited
        .unless(hasLookedAtSides(), "the looks at the members' sides")
        .unless(survivors.idle(), "the weighing of what a loss left")
        .unless(!branches.awaitsAMember(), "a member that can decide a split");
  }

  /** Whether the loss of a minority is counted. Such members leave the others' count open. */
  public boolean hasCountedAMinority() {
    return lapses.hasCountedAMinority();
  }

  @Override
  public void tell(WorkDone done) {
    survivors.tell(done);
    lapses.tell(done);
    if (!keeper.facts().clean()) {
      branchLooks.tell(done);
      lapseLooks.tell(done);
      watches.values().forEach(watch -> watch.looks.tell(done));
    }
  }

  private boolean hasLookedAtSides() {
    return !lapses.isConfirming()
        && (!maySplit()
            || (!branchLooks.isOwed(branches::isComplete)
                && !lapseLooks.isOwed(lapses::isComplete)));
  }

  /**
   * Starts the looks that are due.
   *
   * @param unexplained whether a check has failed that a copy's history cannot explain
   */
  public void advance(LossExaminer.Known known, Predicate<String> unexplained) {
    lapses.noteWhatIsShown();
    // A fleet's looks take seconds, and once the log is closed there is no load to spare.
    boolean hurry = known.logClosed() && source.auditors().cells().areMany();
    branchLooks.hurry(hurry && !branches.isComplete());
    lapseLooks.hurry(hurry && !lapses.isComplete());
    if (maySplit()) {
      branchLooks.start(known.logClosed(), () -> branches.look(known));
    }
    if (maySplit() || watches.values().stream().anyMatch(Watch::isStalled)) {
      lapseLooks.start(
          List.of(known.logClosed() && maySplit(), lapses.accusations()), () -> lapses.look(known));
    }
    survivors.advance();
    receipts.forEach(ChangedReceipts::advance);
    unlisted.forEach(HistoryOmissions::advance);
    vanished.forEach(copy -> copy.advance(known, judgesRows()));
    rowByRow.forEach(
        (copy, watch) -> {
          watch.note(lastRead(copy));
          if (watch.isStalled() && keeper.facts().clean()) {
            watch.looks.start(false, () -> watch.examiner.look(null, Cause.NONE));
          }
        });
    Facts facts = keeper.facts();
    boolean stuck =
        facts.phase() == RunState.Phase.CLOSING && facts.clock().stalledMillis() > STUCK_MILLIS;
    // A check has failed, and whatever is known of the cause was read here.
    boolean noCause =
        facts.suspicion() != null
            && (stuck || !facts.filings().isEmpty())
            && facts.filings().stream().allMatch(one -> one.exhibit() instanceof CopyStateMismatch);
    watches.forEach(
        (copy, watch) -> {
          Window read = lastRead(copy);
          watch.note(read);
          boolean stalled = watch.isStalled();
          watch.unexplained = noCause || unexplained.test(copy);
          Cause cause = cause(watch, stuck);
          if (stalled || !facts.clean()) {
            watch.looks.start(
                watch.unexplained, () -> look(copy, watch, stalled ? read : null, cause));
          }
        });
  }

  /** A fleet that is behind on every copy alike would only be held up further by a look. */
  private Cause cause(Watch watch, boolean stuck) {
    if (watch.unexplained) {
      return Cause.FAILED_CHECK;
    }
    if (source.auditors().cells().areMany() && isTooMuchToList() && allGoOn()) {
      return Cause.NONE;
    }
    if (hasNoHistory(watch)) {
      return Cause.NO_HISTORY;
    }
    return stuck && watch.isStalled() ? Cause.HOLDS_UP_THE_CLOSE : Cause.NONE;
  }

  /**
   * Heartbeats commit, and no member's history has shown one for long. One member that is behind is
   * left to catch up, as the others' checks go on.
   */
  private boolean hasNoHistory(Watch watch) {
    long limit = keeper.facts().clean() ? NO_HISTORY_YET_NANOS : NO_HISTORY_NANOS;
    return audit.windows().unverified().stream()
            .anyMatch(one -> one.ordinal() > watch.window + MISSED_WINDOWS)
        && source.auditors().layout().members().stream()
            .map(watches::get)
            .allMatch(one -> one == null || loop.nanoTime() - one.since > limit);
  }

  private CompletableFuture<Void> look(
      String copy, Watch watch, @Nullable Window stalledAt, Cause cause) {
    if (stalledAt != null
        && watches.values().stream().anyMatch(other -> other.window > watch.window)) {
      branches.stalled(copy, stalledAt.heartbeat());
    }
    if (judgesRows()) {
      return watch.examiner.look(stalledAt, cause);
    }
    return source.mayKeepALoss(copy)
        ? watch.examiner.askForALocalCommit()
        : CompletableFuture.completedFuture(null);
  }

  /** After a loss, a copy may lack the verified snapshot itself. */
  private boolean judgesRows() {
    return !hasFiled(one -> one.showsALoss() || one instanceof MemberRollback);
  }

  private Window lastRead(String copy) {
    return audit.windows().unverified().stream()
        .filter(window -> window.readOn().contains(copy))
        .reduce(audit.windows().verified(), (earlier, later) -> later);
  }

  private boolean maySplit() {
    return someLackAWrite() && (!isTooMuchToList() || !allGoOn() || oneKeepsALoss());
  }

  /** The run may end before that member has fallen far behind, and the others would be blamed. */
  private boolean oneKeepsALoss() {
    return source.writers().stream().anyMatch(source::mayKeepALoss);
  }

  /** A look goes through every unverified transfer, on the leader. */
  private boolean isTooMuchToList() {
    return source.unverified() > source.auditors().room().listed();
  }

  /** Whether every copy shows about the same heartbeats, and none of those has been lost. */
  private boolean allGoOn() {
    LongSummaryStatistics read =
        watches.values().stream().mapToLong(one -> one.window).summaryStatistics();
    return read.getMax() - read.getMin() <= 4 * MISSED_WINDOWS
        && keeper.facts().loss().map(LossExhibit::fork).isEmpty();
  }

  /** Whether something shows that some member lacks an acknowledged write. */
  private boolean someLackAWrite() {
    return !audit.ledger().overdue().isEmpty()
        || source.hasFound(Kind.MISSING_COMMIT)
        || hasFiled(
            one ->
                one.showsALoss()
                    || one instanceof MemberRollback
                    || one instanceof ReadsExhibit
                    || one instanceof DisputeExhibit
                    || one instanceof BranchExhibit);
  }

  private boolean hasFiled(Predicate<Exhibit> test) {
    return keeper.facts().filings().stream().map(Filing::exhibit).anyMatch(test);
  }
}
