package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Weights;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.offchain.CopyStateSearch;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.RunEpochs;
import io.ledgerwatch.harness.reads.Suspicions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Looks at one copy as it is now. What a look finds is filed once the next has found it too. */
final class CopyStateExaminer {
  private static final List<String> STEPS =
      List.of(
          "No heartbeat placed this copy, or no history explained its rows.",
          "Read its slots and rows as they are now, and the end of its own history.",
          "Held them against the log and the last verified snapshot, twice.");

  /** Why a member should be read, even if it tells of nothing amiss. */
  enum Cause {
    NONE,
    /** It is read only if it stands still: one that catches up is audited soon enough. */
    HOLDS_UP_THE_CLOSE,
    /** Its history has given nothing for so long that it may never again. */
    NO_HISTORY,
    FAILED_CHECK
  }

  private final CopySource source;
  private final FactKeeper keeper;
  private final Windows windows;
  private final String copy;
  private List<Exhibit> unconfirmed = List.of();
  private Optional<Heartbeat> shown = Optional.empty();
  private Instant since;

  /** Whether the look under way has got the rows, and whether the last one did. */
  private boolean reading;

  private boolean readRows;
  private boolean inDoubt;
  private volatile boolean hadTheVerifiedRows;

  /** Whether readers, who know when a copy is being filled again, miss an account on this one. */
  private volatile boolean owesAnAccount;

  CopyStateExaminer(CopySource source, String copy) {
    this.source = source;
    this.keeper = source.keeper();
    this.windows = source.audit().windows();
    this.copy = copy;
    since = keeper.now();
  }

  /** Whether all that the last look found is confirmed, and it read the rows if they are owed. */
  boolean isSettled(boolean rowsOwed) {
    return !inDoubt && (readRows || !rowsOwed || !isMember());
  }

  /**
   * Asks the copy what is amiss, and reads it if there is cause. A follower may be in the middle of
   * being loaded again, so it is judged only on its own word, or if it {@link #keepsUp}.
   *
   * @param stalledAt its last window, if it has shown no other for a while
   */
  CompletableFuture<Void> look(@Nullable Window stalledAt, Cause cause) {
    Progress progress = source.audit().progress();
    Window verified = windows.verified();
    reading = false;
    hadTheVerifiedRows = false;
    owesAnAccount = keeper.facts().part(Suspicions.NONE).missAnAccountOf(copy);
    return source
        .mishaps(copy, verified.own(copy))
        .thenApply(
            told ->
                told.map(one -> isAtomic() ? one : new Mishaps(one.halt(), null))
                    .orElse(Mishaps.NONE))
        .thenCompose(
            mishaps ->
                (mishaps.equals(Mishaps.NONE)
                        ? isWanted(cause)
                        : CompletableFuture.completedFuture(true))
                    .thenCompose(
                        wanted ->
                            wanted
                                ? read(mishaps, progress, verified, stalledAt)
                                    .thenComposeAsync(
                                        found ->
                                            found.isEmpty() && needsWeighing(cause)
                                                ? weigh(progress, verified)
                                                : CompletableFuture.completedFuture(found),
                                        source.audit().scope())
                                : CompletableFuture.completedFuture(List.of())))
        .thenAcceptAsync(this::take, source.audit().scope());
  }

  /** After a loss no row can be judged, but the copy may have kept the lost commits to itself. */
  CompletableFuture<Void> askForALocalCommit() {
    long after = source.audit().progress().position();
    return source
        .store()
        .mishaps(copy, windows.verified().own(copy))
        .exceptionally(unanswered -> Mishaps.NONE)
        .thenCompose(
            told ->
                told.local() == null
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.runAsync(
                        () ->
                            keeper.file(
                                List.of(
                                    new CopyStateMismatch(
                                        copy, after, after + 1, told, null, List.of())),
                                Check.LEDGER,
                                keeper.now(),
                                List.of("Asked the copy for commits that it made by itself.")),
                        source.audit().scope()));
  }

  /** If not, it may hold half a commit, so only a row that is missing or no balance is wrong. */
  private boolean isAtomic() {
    return source.auditors().layout().kind(copy).atomic();
  }

  private boolean isMember() {
    return source.auditors().layout().members().contains(copy);
  }

  private CompletableFuture<Boolean> isWanted(Cause cause) {
    if (cause == Cause.NONE || (cause == Cause.FAILED_CHECK && !isMember())) {
      return CompletableFuture.completedFuture(false);
    }
    if (cause != Cause.HOLDS_UP_THE_CLOSE && isMember()) {
      return CompletableFuture.completedFuture(true);
    }
    return source
        .present(copy, false)
        .thenApply(
            now -> {
              Optional<Heartbeat> before = shown;
              shown = now.map(Present::heartbeat);
              return shown.isPresent() && before.isPresent() && shown.equals(before) == isMember();
            });
  }

  /** Whether a follower that shows new heartbeats has every account and every transfer too. */
  private boolean keepsUp(CopyStateSearch search) {
    return search.log().lackedBy(search.copy()) == 0
        && search.copy().accounts().stream().mapToLong(Rows::size).sum() >= source.bank().size();
  }

  /** It takes another scan, which a run that may still pass is spared while its load runs. */
  private boolean needsWeighing(Cause cause) {
    boolean over = !keeper.facts().clean() || keeper.facts().phase() == RunState.Phase.CLOSING;
    return !hadTheVerifiedRows
        && isMember()
        && over
        && (cause == Cause.NO_HISTORY || cause == Cause.FAILED_CHECK);
  }

  /** Judges all balances together, which takes neither the verified rows nor room for these. */
  private CompletableFuture<List<Exhibit>> weigh(Progress progress, Window verified) {
    long placed = placed(progress);
    return source
        .weighed(copy)
        .thenCompose(
            read ->
                search(read.map(CopySource.Weighed::now), progress, verified)
                    .thenApplyAsync(
                        found ->
                            found.map(
                                one ->
                                    one.weigh(
                                        progress.join().weight(), read.orElseThrow().weight())),
                        source.slowWork()))
        .thenComposeAsync(
            weighing -> {
              reading |= weighing.isPresent();
              return newest(placed)
                  .thenApply(
                      through ->
                          new CopyStateMismatch(
                              copy,
                              progress.position(),
                              through,
                              Mishaps.NONE,
                              null,
                              List.of(),
                              List.of(),
                              weighing.orElse(null)));
            },
            source.audit().scope())
        .thenApply(found -> keeper.judge().anomalies(found).isEmpty() ? List.of() : List.of(found));
  }

  /** A position that the members have reached. */
  private long placed(Progress progress) {
    return Math.max(progress.position() + 1, windows.latestPosition());
  }

  private CompletableFuture<List<Exhibit>> read(
      Mishaps mishaps, Progress progress, Window verified, @Nullable Window stalledAt) {
    boolean withAccounts = source.fitsInMemory();
    long placed = placed(progress);
    CompletableFuture<HistoryTail> tail =
        stalledAt == null
            ? CompletableFuture.completedFuture(HistoryTail.NONE)
            : source.tail(copy, KeyRange.ALL, stalledAt.own(copy));
    LongUnaryOperator position = positions(Objects.requireNonNullElse(stalledAt, verified));
    CompletableFuture<Optional<CopyStateSearch>> search =
        source
            .present(copy, withAccounts)
            .thenCompose(now -> search(now, progress, verified))
            .thenApply(
                found ->
                    isMember() || !mishaps.equals(Mishaps.NONE)
                        ? found
                        : found.filter(this::keepsUp));
    CompletableFuture<List<CopyStateMismatch.Balance>> balances =
        search.thenCompose(
            found ->
                found.isPresent() && withAccounts
                    ? (isAtomic()
                            ? source.rows(verified)
                            : CompletableFuture.completedFuture(Optional.<Capture>empty()))
                        .thenApplyAsync(
                            rows -> {
                              hadTheVerifiedRows = rows.isPresent();
                              return found.get().wrongBalances(rows);
                            },
                            source.slowWork())
                        .thenApplyAsync(this::haveRead, source.audit().scope())
                    : CompletableFuture.completedFuture(List.of()));
    CompletableFuture<List<Transfer>> skipped =
        balances.thenComposeAsync(
            wrong ->
                wrong.isEmpty() || mishaps.halt().isEmpty()
                    ? CompletableFuture.completedFuture(List.of())
                    : skipped(search.join().orElseThrow(), verified),
            source.audit().scope());
    CompletableFuture<Long> bound = skipped.thenCompose(read -> newest(placed));
    return bound.thenCombineAsync(
        tail,
        (through, end) -> {
          List<CopyStateMismatch.Balance> wrong = balances.join();
          CopyStateMismatch.Kept kept =
              search.join().filter(any -> isAtomic()).map(found -> found.kept(end)).orElse(null);
          List<Exhibit> all =
              new ArrayList<>(end.wrongSteps(keeper.judge(), copy, position, wrong));
          all.add(
              new CopyStateMismatch(
                  copy, progress.position(), through, mishaps, kept, wrong, skipped.join(), null));
          all.removeIf(exhibit -> keeper.judge().anomalies(exhibit).isEmpty());
          return all;
        },
        source.slowWork());
  }

  /** Where replies give no order, the first member's history does. Completes on the loop. */
  private CompletableFuture<List<Transfer>> skipped(CopyStateSearch search, Window verified) {
    String first = source.auditors().layout().members().get(0);
    boolean byReplies = source.auditors().layout().repliesHavePositions();
    CompletableFuture<HistoryTail> order =
        byReplies
            ? CompletableFuture.completedFuture(HistoryTail.NONE)
            : source.tail(first, KeyRange.table(Keys.RECEIPTS), verified.own(first));
    return order
        .thenApplyAsync(listed -> search.skipped(listed, byReplies), source.slowWork())
        .thenApplyAsync(found -> found, source.audit().scope());
  }

  /** A copy with the members' positions gives its own bound, also if no history has heartbeats. */
  private CompletableFuture<Long> newest(long placed) {
    return source.auditors().layout().hasMembersPositions(copy)
        ? source
            .auditors()
            .newest(copy)
            .handle((at, away) -> away == null && at >= placed ? at : Finding.UNBOUNDED)
        : CompletableFuture.completedFuture(Finding.UNBOUNDED);
  }

  private CompletableFuture<Optional<CopyStateSearch>> search(
      Optional<Present> now, Progress progress, Window verified) {
    return now.isEmpty() || mayLackTheVerifiedRows(now.get(), progress)
        ? CompletableFuture.completedFuture(Optional.empty())
        : source
            .log(progress)
            .thenCombine(
                source.slots(verified, copy),
                (log, slots) ->
                    log.map(
                            one ->
                                slots
                                    .map(then -> one.withKeptBy(now.get(), then.rows()))
                                    .orElse(one))
                        .map(one -> new CopyStateSearch(source.bank(), one, ofThisRun(now.get()))));
  }

  /** A follower may have receipts from earlier runs, which this run's log rightly lacks. */
  private Present ofThisRun(Present now) {
    return isMember() ? now : now.without(keeper.facts().part(RunEpochs.NONE)::mayBeLeftOver);
  }

  /**
   * One that is being filled again or has gone back may. One that has only lost its heartbeat's row
   * is neither, and its slots show that the answer is not just empty.
   */
  private boolean mayLackTheVerifiedRows(Present now, Progress progress) {
    boolean lostItsMarker =
        owesAnAccount && now.heartbeat().equals(Heartbeat.NONE) && !now.reached().isEmpty();
    return now.heartbeat().lacks(progress.heartbeat()) && !lostItsMarker;
  }

  private List<CopyStateMismatch.Balance> haveRead(List<CopyStateMismatch.Balance> wrong) {
    reading = true;
    return wrong;
  }

  /** The members' position for each of the copy's own above a window. */
  private LongUnaryOperator positions(Window after) {
    long heartbeat = windows.position(after);
    return source.auditors().layout().hasMembersPositions(copy) ? own -> own : own -> heartbeat;
  }

  private void take(List<Exhibit> found) {
    List<Exhibit> confirmed =
        found.stream()
            .filter(one -> unconfirmed.stream().anyMatch(last -> agree(one, last)))
            .toList();
    since = unconfirmed.isEmpty() ? keeper.now() : since;
    inDoubt = confirmed.size() < found.size();
    unconfirmed = found;
    readRows = reading;
    keeper.file(confirmed, Check.CONTINUITY, since, STEPS);
  }

  /** A row that load still writes has another value each time, and is off by the same amount. */
  private static boolean agree(Exhibit one, Exhibit other) {
    if (one instanceof CopyStateMismatch now && other instanceof CopyStateMismatch before) {
      return now.mishaps().equals(before.mishaps())
          && Objects.equals(now.kept(), before.kept())
          && errors(now).equals(errors(before))
          && agree(now.weighing(), before.weighing());
    }
    return one.equals(other);
  }

  private static boolean agree(
      CopyStateMismatch.@Nullable Weighing one, CopyStateMismatch.@Nullable Weighing other) {
    return (one == null || other == null)
        ? Objects.equals(one, other)
        : Weights.plus(one.weight(), other.expected())
            == Weights.plus(other.weight(), one.expected());
  }

  private static Set<List<Long>> errors(CopyStateMismatch remains) {
    return remains.balances().stream()
        .map(
            row ->
                Text.balance(row.is()) == Decimal.MALFORMED
                    ? List.of(row.key())
                    : List.of(
                        row.key(), Text.balance(row.is()) - row.moved() - Text.balance(row.was())))
        .collect(Collectors.toSet());
  }
}
