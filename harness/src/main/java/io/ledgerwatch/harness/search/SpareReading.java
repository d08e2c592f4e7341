package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Tallier;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.judge.Anomaly;
import io.ledgerwatch.audit.judge.Lending;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.loss.CopySource;
import io.ledgerwatch.harness.loss.Examiner;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a borrower while the member that lends to it is away, if the others have positions of their
 * own. Its changes and its snapshots are held against those that another member has passed with.
 * This moves no progress: the audit still goes through the same windows once the lender is back.
 *
 * <p>A lender that is at fault makes the borrower's snapshots fail whether they are wrong or not.
 * The borrower's rows are then read again through a sound member, whatever positions that one has.
 */
final class SpareReading implements Examiner {
  private static final Logger LOG = LoggerFactory.getLogger(SpareReading.class);

  /** A member counts as away once another has been read for so many more windows. */
  private static final int AWAY_WINDOWS = 8;

  /**
   * A run that has failed waits for so many tries at reading the borrower through a sound member.
   */
  private static final int TRIES_AFTER_A_FAULT = 4;

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration LIMIT = Duration.ofSeconds(20);

  private final CopySource source;
  private final Loop loop;
  private final Windows windows;
  private final String borrower;
  private final String first;
  private final List<String> spares;

  /** Null while the first member lends. */
  private @Nullable LentReader reader;

  /** The last windows through which its changes were right, and at which its rows were. */
  private long changesRight;

  private long rowsRight;
  private boolean looking;
  private boolean examining;
  private boolean differed;
  private int triesLeft = TRIES_AFTER_A_FAULT;

  private SpareReading(CopySource source, String borrower) {
    this.source = source;
    this.borrower = borrower;
    loop = source.audit().scope();
    windows = source.audit().windows();
    first = source.auditors().layout().source(borrower);
    spares = Copies.spareLenders(source.store());
  }

  static List<SpareReading> ofBorrowers(CopySource source) {
    return Copies.borrowers(source.store()).stream()
        .map(borrower -> new SpareReading(source, borrower))
        .toList();
  }

  /** Whether it is examining no difference. */
  @Override
  public boolean idle() {
    return !examining;
  }

  /** Whether the borrower has yet to be read through a sound member, as its lender is at fault. */
  boolean owesASecondReading() {
    return triesLeft > 0 && !differed && soundMember().isPresent();
  }

  /** Starts a look, if one is due. */
  void advance() {
    if (looking || differed) {
      return;
    }
    Optional<CompletableFuture<Void>> look =
        soundMember().map(this::readAgain).or(() -> chooseLender().map(this::look));
    if (look.isEmpty() && spares.isEmpty()) {
      return;
    }
    looking = true;
    loop.when(
        look.orElse(completedFuture(null)),
        (done, failure) -> {
          Futures.crashOn(failure);
          loop.schedule(PAUSE, () -> looking = false);
        });
  }

  /** A sound member to read through, if a lender's fault may have spoiled a snapshot. */
  private Optional<String> soundMember() {
    if (windows.unverified().stream()
        .noneMatch(one -> one.failedSnapshots().containsKey(borrower))) {
      return Optional.empty();
    }
    List<Anomaly> anomalies =
        source.keeper().facts().filings().stream()
            .flatMap(filing -> source.keeper().judge().anomalies(filing.exhibit()).stream())
            .toList();
    return anomalies.stream()
            .noneMatch(
                one ->
                    !Collections.disjoint(
                        one.copies(), source.keeper().judge().setting().lenders()))
        ? Optional.empty()
        : Copies.likeTheFirstMember(source.store()).stream()
            .filter(member -> Lending.isSound(member, anomalies))
            .max(Comparator.comparingLong(this::lastRead));
  }

  /** Holds the borrower's rows against the member's latest snapshot that both have reached. */
  private CompletableFuture<Void> readAgain(String member) {
    long reached = lastRead(borrower);
    Window right = windows.verified();
    Window end =
        last(
            windows.unverified().stream(),
            one -> one.ordinal() <= reached && one.snapshots().containsKey(member));
    CompletableFuture<Void> compared =
        end.ordinal() <= Math.max(right.ordinal(), rowsRight)
            ? completedFuture(null)
            : compareRows(new LentReader(source, borrower, member), right, end);
    return compared.thenRun(() -> triesLeft = rowsRight == end.ordinal() ? 0 : triesLeft - 1);
  }

  /** A lender stays until it is away too, as a new one's history must be opened first. */
  private Optional<LentReader> chooseLender() {
    if (spares.isEmpty()) {
      return Optional.empty();
    }
    String furthest = spares.stream().max(Comparator.comparingLong(this::lastRead)).orElseThrow();
    Predicate<String> isAway = member -> lastRead(furthest) - lastRead(member) >= AWAY_WINDOWS;
    if (!isAway.test(first)) {
      reader = null;
    } else if (reader == null || isAway.test(reader.lender())) {
      LOG.info("{} is away, so {} is held against {}", first, borrower, furthest);
      reader = new LentReader(source, borrower, furthest);
    }
    return Optional.ofNullable(reader);
  }

  private long lastRead(String copy) {
    return last(windows.unverified().stream(), one -> one.readOn().contains(copy)).ordinal();
  }

  private Window last(Stream<Window> some, Predicate<Window> test) {
    return some.filter(test).reduce(windows.verified(), (earlier, later) -> later);
  }

  /** The lender's windows, up to the first in which any check has failed. */
  private Stream<Window> sound(String lender) {
    return windows.unverified().stream()
        .takeWhile(one -> one.failure() == null && one.failedSnapshots().isEmpty())
        .filter(one -> one.readOn().contains(lender));
  }

  private CompletableFuture<Void> look(LentReader lent) {
    String lender = lent.lender();
    long checked = Math.max(changesRight, lastRead(borrower));
    Window start =
        last(sound(lender), one -> one.ordinal() <= checked || one.history(lender).isGap());
    long after = start.own(lender);
    // An empty stretch tells a borrowed history where to begin.
    return inTime(
            lent.read(Piece.history(borrower, KeyRange.ALL, after, after))
                .thenCompose(begun -> lent.newest(borrower)))
        .thenCompose(
            shown -> {
              Window end = last(sound(lender), one -> one.own(lender) <= shown.orElse(after));
              return end.ordinal() <= start.ordinal() || isVerified(start)
                  ? completedFuture(null)
                  : compareChanges(lent, start, end).thenCompose(done -> compareRows(lent));
            });
  }

  /** Whether the audit has passed a window meanwhile, and dropped it. */
  private boolean isVerified(Window window) {
    return window.ordinal() < windows.verified().ordinal();
  }

  private CompletableFuture<Void> compareChanges(LentReader lent, Window start, Window end) {
    String lender = lent.lender();
    TalliedRead due = windows.between(start, end, lender);
    if (due.isGap()) {
      return completedFuture(null);
    }
    Piece piece = Piece.history(borrower, KeyRange.ALL, start.own(lender), end.own(lender));
    return inTime(lent.read(piece).thenApplyAsync(this::tallied, source.slowWork()))
        .thenCompose(
            answer -> {
              if (answer.isEmpty()) {
                return completedFuture(null);
              }
              PieceTally is = answer.get().tally;
              if (is.transfers().equals(due.total().transfers())
                  && is.rows().equals(due.total().rows())) {
                changesRight = end.ordinal();
                return completedFuture(null);
              }
              return examine(end, () -> examiner(lent).changes(start, end, answer.get().capture));
            });
  }

  /** Takes the lender's latest snapshot. */
  private CompletableFuture<Void> compareRows(LentReader lent) {
    String lender = lent.lender();
    Window end =
        last(
            sound(lender),
            one -> one.ordinal() <= changesRight && one.snapshots().containsKey(lender));
    Window right =
        last(
            sound(lender),
            one -> one.ordinal() == rowsRight || one.snapshots().containsKey(borrower));
    return differed || end.ordinal() <= right.ordinal()
        ? completedFuture(null)
        : compareRows(lent, right, end);
  }

  /** Goes piece by piece, so that one is in memory at a time. */
  private CompletableFuture<Void> compareRows(LentReader lent, Window right, Window end) {
    CompletableFuture<Boolean> same = completedFuture(true);
    for (Piece due : Objects.requireNonNull(end.snapshots().get(lent.lender())).pieces()) {
      same =
          same.thenCompose(
              soFar -> soFar ? compareRows(lent, right, end, due) : completedFuture(false));
    }
    return same.thenAccept(all -> rowsRight = all ? end.ordinal() : rowsRight);
  }

  private CompletableFuture<Boolean> compareRows(
      LentReader lent, Window right, Window end, Piece due) {
    KeyRange range = due.range();
    CompletableFuture<Optional<Capture>> differing =
        lent.read(Piece.snapshot(borrower, range, due.through()))
            .thenApplyAsync(this::tallied, source.slowWork())
            .thenCombine(
                source.auditors().parts(List.of(due), range, new long[] {range.from()}),
                (is, theirs) ->
                    Optional.of(is.capture).filter(any -> !is.tally.rows().equals(theirs.get(0))));
    return inTime(differing)
        .thenCompose(
            answer ->
                answer.isEmpty() || answer.get().isEmpty()
                    ? completedFuture(answer.isPresent())
                    : examine(end, () -> examiner(lent).rows(right, end, range, answer.get().get()))
                        .thenApply(done -> false));
  }

  /** From here on the run cannot pass, whatever the search finds. */
  private CompletableFuture<Void> examine(Window end, Supplier<CompletableFuture<?>> search) {
    differed = true;
    examining = true;
    source.keeper().suspect(Check.AGREEMENT, windows.position(end));
    return search.get().thenRun(() -> examining = false);
  }

  private SpareExaminer examiner(LentReader lent) {
    return new SpareExaminer(source, borrower, lent);
  }

  private record Tallied(Capture capture, PieceTally tally) {}

  private Tallied tallied(Capture capture) {
    Tallier tallier = new Tallier(source.bank());
    capture.rows().forEach(tallier::add);
    capture.changes().forEach(tallier::add);
    return new Tallied(capture, tallier.result());
  }

  private <T> CompletableFuture<Optional<T>> inTime(CompletableFuture<T> answer) {
    return source.auditors().patience().within(loop, LIMIT, answer);
  }
}
