package io.ledgerwatch.harness.check;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.reads.Question;
import io.ledgerwatch.harness.reads.ReadDoubt;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A worker meant to take account 1 from 997 to 998, and has read 997 beside its receipt. */
class DoubtAuditTest {
  private static final long SLOT = Streams.slotKey(Streams.id(0, 1), 0, 8);

  private final Changes history = new Changes(4);
  private final Changes peers = new Changes(4);
  private final Changes earlier = new Changes(4);
  private KeptPast inherited = KeptPast.NONE;
  private List<WrongReads.Row> further = List.of();
  private boolean mayBeStale;
  private boolean usual = true;
  private boolean copyAnswers = true;
  private boolean hasALaterGap;
  private boolean sampled;
  private boolean servesHistory = true;
  private boolean hasAPeer;
  private Heartbeat shown = new Heartbeat(2, 2, 2);
  private CopyState state = CopyState.UNKNOWN;

  @Test
  void theReadIsWrongIfItsCommitMadeThatChange() {
    change(5, 1, "997", "998");
    change(5, SLOT, null, "0 2 1 1");
    assertThat(isFiled()).isTrue();
  }

  @Test
  void theReadIsRightIfItsCommitMetAnotherBalanceAndALaterOneMadeThatChange() {
    change(4, 1, "997", "996");
    change(5, 1, "996", "997");
    change(5, SLOT, null, "0 2 1 1");
    change(6, 1, "997", "998");
    assertThat(isFiled()).isFalse();
  }

  @Test
  void aGapAfterTheReadLeavesTheHistoryThatClearsIt() {
    hasALaterGap = true;
    change(5, 1, "997", "998");
    change(5, SLOT, null, "0 2 1 1");
    change(6, 1, "998", "997");

    assertThat(open()).isEmpty();
  }

  @Test
  void aGapAfterTheReadLeavesTheHistoryThatProvesItWrong() {
    hasALaterGap = true;

    theReadIsWrongIfItsCommitMadeThatChange();
  }

  private void change(long version, long key, String before, String after) {
    change(history, version, key, before, after);
  }

  private static void change(Changes of, long version, long key, String before, String after) {
    of.add(
        version, key, before == null ? null : before.getBytes(US_ASCII), after.getBytes(US_ASCII));
  }

  @Test
  void aDoubtStaysOpenIfItsTransferIsBeforeTheHistoryThatIsLeft() {
    change(8, 1, "998", "999");

    assertThat(open()).singleElement().matches(one -> one.stage() instanceof ReadDoubt);
  }

  @Test
  void aSampledBalanceStaysInDoubtIfItsTransferIsBeforeTheHistoryThatIsLeft() {
    sampled = true;

    aDoubtStaysOpenIfItsTransferIsBeforeTheHistoryThatIsLeft();
  }

  @Test
  void aSampledBalanceStaysInDoubtHoweverOftenItsHistoryIsAskedForInVain() {
    sampled = true;
    servesHistory = false;

    assertThat(open()).singleElement().matches(one -> one.stage() instanceof ReadDoubt);
  }

  @Test
  void anotherMembersHistoryClearsAReadThatItsOwnCopyCannotAndNeverConvictsIt() {
    hasAPeer = true;
    servesHistory = false;
    change(peers, 5, 1, "997", "998");
    change(peers, 5, SLOT, null, "0 2 1 1");
    assertThat(open()).singleElement().matches(one -> one.stage() instanceof ReadDoubt);

    change(peers, 6, 1, "998", "997");
    assertThat(open()).isEmpty();

    mayBeStale = true;
    assertThat(open()).as("a balance with no receipt beside it").isEmpty();
  }

  @Test
  void suchAHistoryStillClearsItIfItHasTheBalanceThatWasRead() {
    change(8, 1, "997", "998");

    assertThat(open()).isEmpty();
  }

  @Test
  void aHeartbeatOfAnotherBranchClearsItOnlyIfNoTokenCouldShowAFailover() {
    shown = new Heartbeat(2, 99, 2);
    assertThat(open()).isEmpty();

    state = new CopyState("first", "1", "", 0);
    assertThat(open())
        .singleElement()
        .matches(one -> one.stage() instanceof Question.UnlessRestarted);
  }

  @Test
  void aBalanceThatMayBeStaleIsLookedForInAllHistoryThatTheCopyHas() {
    mayBeStale = true;
    assertThat(open()).singleElement().matches(one -> one.stage() instanceof ReadDoubt);

    earlier.add(1, 1, "997".getBytes(US_ASCII), "998".getBytes(US_ASCII));
    assertThat(open()).as("a balance from a cache").isEmpty();
  }

  @Test
  void soItIsBesideAHeartbeatThatIsOlderThanTheAuditsHistory() {
    shown = new Heartbeat(1, 1, 1);
    usual = false;

    aBalanceThatMayBeStaleIsLookedForInAllHistoryThatTheCopyHas();
  }

  @Test
  void aNewLeaderLooksForABalanceInTheHistoryThatItsPredecessorKept() {
    shown = new Heartbeat(1, 1, 1);
    inherited = new KeptPast(0, Map.of("a", 1L));
    mayBeStale = true;

    assertThat(open()).as("a balance that was never held").hasSize(1);

    earlier.add(1, 1, "997".getBytes(US_ASCII), "998".getBytes(US_ASCII));
    assertThat(open()).as("a balance that was held before the new leader began").isEmpty();
  }

  @Test
  void aBalanceStaysInDoubtIfThatHistoryWasNotKept() {
    shown = new Heartbeat(1, 1, 1);
    mayBeStale = true;

    assertThat(open()).as("the balance that nobody could look up").hasSize(1);
  }

  @Test
  @KnownIssue(
      value = "nobody keeps an account's balances from before the store's history",
      failsWith = "a balance from a cache")
  void itMayBeOlderStill() {
    mayBeStale = true;

    assertThat(open()).as("a balance from a cache").isEmpty();
  }

  @Test
  void aDoubtOfSeveralBalancesStaysOpenForThoseThatHistoryLacks() {
    mayBeStale = true;
    WrongReads.Row madeUp = new WrongReads.Row(WrongReads.How.NOT_IN_HISTORY, 1, 0, "5", "998");
    further = List.of(madeUp);
    change(5, 1, "997", "998");

    assertThat(open())
        .singleElement()
        .matches(one -> one.stage() instanceof ReadDoubt left && left.read().equals(madeUp));
  }

  @Test
  void itStaysOpenWhileThatHistoryCannotBeRead() {
    mayBeStale = true;
    copyAnswers = false;

    assertThat(open()).hasSize(1);
  }

  @Test
  void anOpenDoubtKeepsItsHistoryWhileALateAuditCatchesUpAndNotForEver() {
    SimNode node = new World(1).start("auditor-1");
    FactKeeper keeper = keeper(node);
    Windows windows = mock(Windows.class);
    when(windows.verified()).thenReturn(window(1));
    DoubtAudit doubts = new DoubtAudit(node, mock(Auditors.class), windows, keeper);
    LongStream.rangeClosed(2, 100).forEach(ordinal -> doubts.marked(window(ordinal)));
    Suspicion doubt = new Suspicion("worker", 1, "a", 0, ofAStaleRead(window(60).heartbeat));
    keeper.learn(Facts.of(Suspicions.NONE.with(doubt)));
    doubts.marked(window(101));

    when(windows.verified()).thenReturn(window(101));
    doubts.marked(window(102));
    assertThat(doubts.keptAfter("a")).isLessThan(60);

    LongStream.rangeClosed(103, 200).forEach(ordinal -> doubts.marked(window(ordinal)));
    when(windows.verified()).thenReturn(window(200));
    doubts.marked(window(201));
    assertThat(doubts.keptAfter("a")).isGreaterThan(101);
  }

  private static Window window(long ordinal) {
    Window window = new Window(new Heartbeat(ordinal, ordinal, ordinal), 0, 1, true);
    window.positions.put("a", ordinal);
    return window;
  }

  private static FactKeeper keeper(SimNode node) {
    FactKeeper.Shelf shelf = mock(FactKeeper.Shelf.class);
    when(shelf.save(any())).thenReturn(completedFuture(true));
    Setting setting = new Setting(new Bank(7, 3, 3000, 0, 5), List.of("a"), false, true);
    return new FactKeeper(node, setting, shelf, Clock.systemUTC());
  }

  private ReadDoubt ofAStaleRead(Heartbeat shown) {
    WrongReads.Row row = new WrongReads.Row(WrongReads.How.NOT_IN_HISTORY, 1, 0, "997", "998");
    return new ReadDoubt(WrongReads.one("a", row), shown, shown, null, usual, true, null)
        .ofRows(Stream.concat(Stream.of(row), further.stream()).toList());
  }

  private boolean isFiled() {
    List<Suspicion> open = open();
    assertThat(open).allMatch(one -> one.stage() instanceof Suspicion.Proven);
    return !open.isEmpty();
  }

  private CompletableFuture<Capture> captured(List<Piece> pieces) {
    if (pieces.isEmpty()) {
      return completedFuture(new Capture(List.of(), List.of()));
    }
    boolean own = pieces.get(0).copy().equals("a");
    return own && !servesHistory
        ? CompletableFuture.failedFuture(new StoreException(StoreException.Kind.COLLECTED, "gone"))
        : completedFuture(new Capture(List.of(), List.of(own ? history : peers)));
  }

  /** The first question for the history fails. */
  private List<Suspicion> open() {
    World world = new World(1);
    SimNode node = world.start("auditor-1");
    FactKeeper keeper = keeper(node);
    Layout layout = mock(Layout.class);
    when(layout.listsCommits(any())).thenReturn(true);
    when(layout.members()).thenReturn(hasAPeer ? List.of("a", "b") : List.of("a"));
    when(layout.kind("a")).thenReturn(CopyKind.MEMBER);
    Auditors auditors = mock(Auditors.class);
    when(auditors.layout()).thenReturn(layout);
    when(auditors.captured(any(), any(KeyRange.class)))
        .thenReturn(
            CompletableFuture.failedFuture(
                new StoreException(StoreException.Kind.UNAVAILABLE, "away")))
        .then(call -> captured(call.getArgument(0)));
    when(auditors.state("a"))
        .thenReturn(
            copyAnswers
                ? completedFuture(CopyState.UNKNOWN)
                : CompletableFuture.failedFuture(new IllegalStateException("away")));
    when(auditors.read(any()))
        .thenReturn(completedFuture(new Capture(List.of(), List.of(earlier))));
    Window start = new Window(new Heartbeat(1, 1, 1), 0, 1, true);
    start.positions.put("a", 2L);
    when(layout.split(any())).then(call -> List.of(call.<Piece>getArgument(0)));
    keeper.learn(Facts.of(inherited));
    Window end = new Window(new Heartbeat(2, 2, 2), 0, 2, true);
    end.histories.put(
        "a", new TalliedRead(List.of(Piece.history("a", KeyRange.ALL, 2, 9)), PieceTally.ZERO));
    end.histories.put(
        "b", new TalliedRead(List.of(Piece.history("b", KeyRange.ALL, 2, 9)), PieceTally.ZERO));
    Windows windows = mock(Windows.class);
    when(windows.verified()).thenReturn(start, end);

    DoubtAudit doubts = new DoubtAudit(node, auditors, windows, keeper);
    doubts.marked(end);
    if (hasALaterGap) {
      Window gap = new Window(new Heartbeat(3, 3, 9), 0, 10, true);
      gap.histories.put("a", TalliedRead.GAP);
      doubts.marked(gap);
    }
    WrongReads.Row row = new WrongReads.Row(WrongReads.How.RECEIPT, 1, 0, "997", "998");
    WrongReads reads = new WrongReads("a", 1, 0, List.of(row));
    ReadDoubt doubt =
        new ReadDoubt(reads, end.heartbeat, shown, new ReadDoubt.Slot(SLOT, 1), sampled).in(state);
    keeper.learn(
        Facts.of(
            Suspicions.NONE.with(
                new Suspicion("worker", 1, "a", 0, mayBeStale ? ofAStaleRead(shown) : doubt))));
    node.every(
        Duration.ofMillis(100), () -> doubts.advance(copy -> mayBeStale || hasALaterGap ? 4 : 2));
    world.run(Duration.ofSeconds(5));
    return keeper.facts().part(Suspicions.NONE).open();
  }
}
