package io.ledgerwatch.harness.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.ArgumentMatchers.anyLong;
import static org.mockito.Mockito.doAnswer;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.never;
import static org.mockito.Mockito.verify;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.MixTally;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.SlotTally;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.facts.CopyCoverage;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.HistoryCoverage;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.SnapshotOnly;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tallies of copies a, b and c, after a heartbeat at 100 at which all was verified. */
class ChecksTest {
  private static final Bank BANK = new Bank(1, 10, 1000, 0, 5);
  private static final List<String> COPIES = List.of("a", "b", "c");
  private static final List<Piece> SERVED = List.of(Piece.history("a", KeyRange.ALL, 0, 1));

  /** One transfer, which takes the rows' fingerprint from 1 to 2. */
  private static final TalliedRead HISTORY = history(1, 7, 7);

  private static final TalliedRead SNAPSHOT = snapshot(1000, 2);
  private static final TalliedRead REPLACED = beside(new Hole(101, 105, "a new history", ""));
  private static final TalliedRead LOST = beside(new Hole(101, 105, "", ""));

  private final Layout layout = mock(Layout.class);
  private final FactKeeper keeper = mock(FactKeeper.class);
  private final ReadAudit reads = mock(ReadAudit.class);
  private final PartAudit parts = mock(PartAudit.class);
  private final PieceAudit pieces = mock(PieceAudit.class);
  private final List<Check> suspected = new ArrayList<>();
  private Windows windows;
  private Checks checks;
  private Window first;
  private long now;

  @BeforeEach
  void open() {
    when(layout.copies()).thenReturn(COPIES);
    when(layout.members()).thenReturn(List.of("a", "b"));
    when(layout.split(any())).thenReturn(SERVED);
    when(layout.hasMembersPositions(any())).thenReturn(true);
    when(layout.promisesPositions(any())).thenReturn(true);
    when(layout.isNumbered(any())).thenReturn(true);
    when(keeper.now()).thenReturn(Instant.EPOCH);
    when(keeper.facts()).thenReturn(Facts.of(HistoryCoverage.NONE));
    doAnswer(call -> suspected.add(call.getArgument(0))).when(keeper).suspect(any(), anyLong());
    Map<String, Long> positions = Map.of("a", 100L, "b", 100L, "c", 100L);
    Tally rows = new Tally(10, 1000, 1);
    windows =
        new Windows(
            layout, new Progress(Heartbeat.NONE, 100, positions, rows, Join.State.opening(0)), 0);
    checks = new Checks(BANK, layout, windows, reads, parts, pieces, keeper, () -> ++now);
    first = next();
  }

  @Test
  void soundCopiesAreSuspectedOfNothing() {
    for (String copy : COPIES) {
      checks.history(copy, first, HISTORY);
      checks.snapshot(copy, first, SNAPSHOT);
    }

    assertThat(checks.balances(first, Join.State.opening(0))).isTrue();
    assertThat(suspected).isEmpty();
    assertThat(first.isSound()).isTrue();
    assertThat(first.readAt).isEqualTo(1);
    verify(keeper, never()).learn(any());
    verify(parts, never()).read(any(), any(), any(), any(), any());
  }

  @Test
  void theDriftOfEachCopyStartsAtZero() {
    checks.snapshot("b", first, snapshot(995, 2));

    assertThat(checks.drift()).isEqualTo(Map.of("a", 0L, "b", -5L, "c", 0L));
  }

  @Test
  void readsAndPiecesGoToTheirOwnChecks() {
    checks.history("a", first, HISTORY);
    checks.history("b", first, LOST);
    checks.pieceOfSnapshot("c", first, SNAPSHOT);

    verify(reads).history("a", first.heartbeat, Set.of());
    verify(reads).history("b", first.heartbeat, null);
    verify(pieces).judge("c", first, SNAPSHOT);
  }

  @Test
  void theFirstCheckThatFailsOnAWindowIsKept() {
    checks.history("a", first, new TalliedRead(SERVED, tally(Tally.ZERO, 5, Tally.ZERO, 0)));
    checks.history("b", first, HISTORY);

    assertThat(suspected).containsExactly(Check.COMMITS, Check.AGREEMENT);
    assertThat(first.failure().check()).isEqualTo(Check.COMMITS);
  }

  @Test
  void copiesMustAgreeOnRowsReceiptsAndPositions() {
    assertThat(disagree(HISTORY, history(2, 7, 7), 0)).isTrue();
    assertThat(disagree(HISTORY, history(1, 8, 7), 0)).isTrue();
    assertThat(disagree(HISTORY, history(1, 7, 8), 0)).isTrue();
    assertThat(disagree(HISTORY, HISTORY, 1)).isTrue();
  }

  @Test
  void positionsBindOnlyTwoCopiesThatBothPromiseThem() {
    for (String own : List.of("a", "b")) {
      when(layout.promisesPositions(any())).thenAnswer(call -> !own.equals(call.getArgument(0)));
      when(layout.isNumbered(any())).thenAnswer(call -> !own.equals(call.getArgument(0)));

      assertThat(disagree(HISTORY, history(1, 7, 8), 1)).isFalse();
    }
  }

  @Test
  void besideAGapOnlyTheHeartbeatsPositionAndWhatBothServeAreCompared() {
    assertThat(disagree(HISTORY, LOST, 0)).isFalse();
    assertThat(disagree(LOST, HISTORY, 0)).isFalse();
    assertThat(disagree(HISTORY, LOST, 1)).isTrue();
    assertThat(partsDisagree(HISTORY, history(1, 7, 8))).isTrue();
    assertThat(partsDisagree(HISTORY, HISTORY)).isFalse();
    assertThat(partsDisagree(HISTORY, TalliedRead.GAP)).isFalse();
    assertThat(partsDisagree(TalliedRead.GAP, HISTORY)).isFalse();

    when(layout.isNumbered("a")).thenReturn(false);
    assertThat(partsDisagree(HISTORY, history(2, 7, 7))).isFalse();
  }

  @Test
  void onlyAReplacedHistoryIsSaidToBeCheckedBySnapshot() {
    checks.history("a", first, LOST);
    checks.history("b", first, REPLACED);

    verify(keeper).learn(any());
    verify(keeper).learn(SnapshotOnly.of("b", 100, 110));
  }

  @Test
  void aSnapshotMustFollowFromTheLastOneAndTheHistory() {
    COPIES.forEach(copy -> checks.history(copy, first, HISTORY));
    checks.snapshot("a", first, snapshot(1000, 3));
    checks.snapshot("b", first, snapshot(995, 2));
    checks.snapshot("c", first, SNAPSHOT);

    assertThat(suspected).containsExactly(Check.CONTINUITY, Check.TOTAL);
    assertThat(first.failedSnapshots()).containsOnlyKeys("a", "b");
  }

  @Test
  void withNoHistoryItMustHaveTheTotalAndEqualTheOthers() {
    checks.snapshot("a", first, SNAPSHOT);
    checks.snapshot("b", first, SNAPSHOT);
    assertThat(suspected).isEmpty();

    checks.snapshot("c", first, snapshot(995, 3));
    assertThat(suspected).containsExactly(Check.AGREEMENT, Check.AGREEMENT, Check.AGREEMENT);

    Window second = next();
    checks.snapshot("a", second, snapshot(995, 2));
    assertThat(second.failedSnapshots().get("a").check()).isEqualTo(Check.TOTAL);
  }

  @Test
  void toEqualASnapshotThatHasFailedClearsNoCopy() {
    checks.history("a", first, HISTORY);
    checks.snapshot("a", first, snapshot(1000, 3));
    checks.snapshot("b", first, snapshot(1000, 3));

    assertThat(first.failedSnapshots().get("b").check()).isEqualTo(Check.AGREEMENT);
  }

  @Test
  void theBalancesMustHaveTheTotalAndTheLogsWeightOnEveryCopy() {
    assertThat(balance(0, snapshot(995, 2), snapshot(995, 2))).isFalse();
    assertThat(balance(9, SNAPSHOT, SNAPSHOT)).isFalse();
    assertThat(balance(0, SNAPSHOT, snapshot(1000, 3))).isFalse();
    assertThat(suspected).containsExactly(Check.LEDGER, Check.LEDGER, Check.LEDGER);
    assertThat(windows.last().unbalanced).isTrue();
  }

  @Test
  void aFailureCastsDoubtOnEarlierWindowsThatWereServedInPart() {
    Window whole = first;
    Window unserved = next();
    Window partial = next();
    Window failing = next();
    Window later = next();
    checks.history("a", whole, HISTORY);
    checks.history("a", unserved, TalliedRead.GAP);
    checks.history("a", partial, LOST);
    checks.history("a", later, LOST);
    checks.snapshot("a", failing, snapshot(995, 2));

    assertThat(windows.unverified())
        .filteredOn(one -> one.failure() != null)
        .containsExactly(partial);

    checks.history("a", next(), new TalliedRead(SERVED, tally(Tally.ZERO, 5, Tally.ZERO, 0)));
    assertThat(partial.failure().check()).isEqualTo(Check.TOTAL);
    assertThat(later.failure().check()).isEqualTo(Check.COMMITS);
  }

  @Test
  void historyIsCoveredUpToASnapshotAndNeverAcrossALoss() {
    Window unread = next();
    Window lost = next();
    Window closed = next();
    Window open = next();
    Window later = next();
    checks.history("a", first, HISTORY);
    checks.history("a", lost, LOST);
    List.of(closed, open, later).forEach(window -> checks.history("a", window, HISTORY));
    List.of(unread, closed, later).forEach(window -> window.snapshots.put("a", SNAPSHOT));

    CopyCoverage coverage = checks.coveredThrough(open, 4).on("a");

    assertThat(coverage.covered())
        .extracting(one -> one.after().version() + " to " + one.through().version())
        .containsExactly("130 to 140");
    assertThat(coverage.replaced()).isEqualTo(CopyCoverage.NONE.replaced());
  }

  @Test
  void theStoresWordsForALossAreKept() {
    List<Hole> holes =
        List.of(new Hole(101, 102, "new", "reloaded"), new Hole(103, 104, "", "purged"));
    checks.history("a", first, new TalliedRead(SERVED, PieceTally.ZERO, holes));
    checks.history("b", first, LOST);

    assertThat(checks.coveredThrough(first, 0).on("a").refusals()).isEqualTo(Map.of(1L, "purged"));
  }

  @Test
  void transfersThatAReplacementHidAreCountedOnce() {
    checks.history("a", first, REPLACED);
    checks.history("b", first, HISTORY);
    CopyCoverage.Replaced counted = checks.coveredThrough(first, 9).on("a").replaced();
    assertThat(counted).isEqualTo(new CopyCoverage.Replaced(1, 9, List.of("a new history")));

    when(keeper.facts()).thenReturn(Facts.of(HistoryCoverage.of("a", CopyCoverage.of(counted))));
    assertThat(checks.coveredThrough(first, 9).on("a").replaced().unread()).isZero();
  }

  @Test
  void aReplacedHistoryIsCoveredOnlyIfMembersShowedEveryCommit() {
    TalliedRead later = beside(new Hole(105, 108, "a crash", ""));

    assertThat(isCovered(REPLACED, HISTORY)).isTrue();
    assertThat(isCovered(REPLACED, later)).isTrue();
    assertThat(isCovered(REPLACED, beside(new Hole(104, 108, "a crash", "")))).isFalse();
    assertThat(isCovered(REPLACED, LOST)).isFalse();
    assertThat(checks.coveredThrough(windows.last(), 1).on("a").refusals())
        .containsValue(CopyCoverage.UNSHOWN);
    assertThat(checks.coveredThrough(windows.last(), 1).on("b").refusals())
        .containsEntry(windows.last().ordinal(), "");
    assertThat(checks.coveredThrough(windows.last(), 1).on("c").refusals()).isEmpty();
    when(layout.isNumbered("b")).thenReturn(false);
    assertThat(isCovered(REPLACED, later)).isFalse();
    assertThat(isCovered(REPLACED, HISTORY)).isTrue();
    assertThat(checks.coveredThrough(windows.last(), 1).on("a").covered()).hasSize(2);
  }

  @Test
  void aBreakThatHidesNoTransferIsCoveredThoughEveryMemberHasIt() {
    Hole crash = new Hole(104, 105, "a crash", "");
    TalliedRead broken = new TalliedRead(SERVED, HISTORY.total(), List.of(crash));

    COPIES.forEach(copy -> checks.history(copy, first, broken));
    first.snapshots.put("a", SNAPSHOT);
    checks.history("a", next(), HISTORY);
    assertThat(checks.coveredThrough(first, 1).on("a").covered()).hasSize(1);
    assertThat(checks.coveredThrough(first, 2).on("a").covered()).isEmpty();
    TalliedRead wide = new TalliedRead(SERVED, HISTORY.total(), REPLACED.holes());
    COPIES.forEach(copy -> checks.history(copy, first, wide));
    assertThat(checks.coveredThrough(first, 1).on("a").covered()).isEmpty();
  }

  /** The follower c has all of the window, which excuses no member. */
  private boolean isCovered(TalliedRead onA, TalliedRead onB) {
    Window window = next();
    checks.history("a", window, onA);
    checks.history("b", window, onB);
    checks.history("c", window, HISTORY);
    window.snapshots.put("a", SNAPSHOT);
    return checks.coveredThrough(window, 1).on("a").covered().stream()
        .anyMatch(one -> one.through().window() == window.ordinal());
  }

  private boolean disagree(TalliedRead onA, TalliedRead onB, long slip) {
    Window window = next();
    window.positions.merge("b", slip, Long::sum);
    suspected.clear();
    checks.history("a", window, onA);
    checks.history("b", window, onB);
    return suspected.contains(Check.AGREEMENT) && window.contradicted;
  }

  private boolean partsDisagree(TalliedRead mine, TalliedRead theirs) {
    doAnswer(
            call -> {
              call.<BiConsumer<TalliedRead, TalliedRead>>getArgument(4).accept(mine, theirs);
              return null;
            })
        .when(parts)
        .read(any(), any(), any(), any(), any());
    return disagree(HISTORY, LOST, 0);
  }

  private boolean balance(long weight, TalliedRead onA, TalliedRead onB) {
    Window window = next();
    window.snapshots.put("a", onA);
    window.snapshots.put("b", onB);
    return checks.balances(window, Join.State.opening(weight));
  }

  /** Heartbeats are ten versions apart. */
  private Window next() {
    long ordinal = windows.last().ordinal() + 1;
    Window window = new Window(new Heartbeat(ordinal, 7, 0), 0, 1, true);
    COPIES.forEach(copy -> window.positions.put(copy, 100 + 10 * ordinal));
    windows.add(window);
    return window;
  }

  private static TalliedRead history(long rows, long receipts, long placed) {
    return new TalliedRead(
        SERVED, tally(new Tally(0, 0, rows), 0, new Tally(1, 5, receipts), placed));
  }

  private static TalliedRead snapshot(long sum, long fingerprint) {
    return new TalliedRead(SERVED, tally(new Tally(10, sum, fingerprint), 0, Tally.ZERO, 0));
  }

  private static TalliedRead beside(Hole hole) {
    return new TalliedRead(SERVED, PieceTally.ZERO, List.of(hole));
  }

  private static PieceTally tally(Tally rows, long unreceipted, Tally transfers, long placed) {
    return new PieceTally(
        rows,
        0,
        unreceipted,
        0,
        transfers,
        placed,
        0,
        Set.of(),
        Map.of(),
        SlotTally.ZERO,
        MixTally.ZERO);
  }
}
