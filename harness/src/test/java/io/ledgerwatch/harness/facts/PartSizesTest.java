package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Pause;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.borrowed.EarlierAccounts;
import io.ledgerwatch.audit.borrowed.OwnPlace;
import io.ledgerwatch.audit.copy.Notebook;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.SumExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.PartTypes;
import io.ledgerwatch.harness.auditor.FollowerMarks;
import io.ledgerwatch.harness.check.KeptPast;
import io.ledgerwatch.harness.check.LastBalances;
import io.ledgerwatch.harness.check.PassedWindows;
import io.ledgerwatch.harness.check.WindowEnd;
import io.ledgerwatch.harness.check.WindowEnds;
import io.ledgerwatch.harness.reads.AreaReading;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.CallsToWait;
import io.ledgerwatch.harness.reads.FirstLists;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.ListedSums;
import io.ledgerwatch.harness.reads.Reading;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.wire.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every kind of part, after a night in which it has had news so often that any bound is reached.
 * The plan has four copies, and 300 nodes of a role.
 */
class PartSizesTest {
  private static final int NIGHT = 20_000;
  private static final int KB = 1024;
  private static final Setting SETTING =
      new Setting(new Bank(7, 3, 301, 0, 5), List.of("primary"), false, true);
  private static final Reason REASON = new Reason(ReasonCode.LOAD_LOST, "No worker ran.");

  /** The load pauses when the audit is three minutes behind, and a minute later the run ends. */
  private static final int BACKLOG = 1000;

  /** A digest has a hash for each, and goes with every message. */
  private static final int MOST_SLICES = 70;

  /**
   * One kind of part.
   *
   * @param after what it holds after so many pieces of news
   * @param trace the bytes that each piece of news leaves for good
   */
  record Kind(IntFunction<Part<?>> after, int bytes, int trace, int slices) {
    Class<?> type() {
      return after.apply(1).getClass();
    }

    @Override
    public String toString() {
      return type().getSimpleName();
    }
  }

  static Stream<Kind> kinds() {
    return Stream.of(
        kind(KB, n -> Owed.duty(Duty.HISTORY, List.of(copy(n))).merge(Owed.debt(copy(n), REASON))),
        kind(40 * KB, n -> new Markers(Map.of(n % 1000L, new Markers.Written(n, n)))),
        kind(4 * KB, PartSizesTest::reading),
        kind(150 * KB, PartSizesTest::lastBalances),
        kind(KB, CallsToWait::new),
        kind(KB, n -> new Tails(Map.of("primary", "token " + n), beat(n))),
        kind(KB, n -> HeldChecks.of(copy(n), "check " + n % 3, n)),
        kind(KB, PartSizesTest::drops),
        kind(KB, n -> new OperationCounts(n, Map.of("refunds", (long) n), Map.of())),
        kind(KB, n -> Exercise.failed("job " + n % 5, n, "error " + n).part(Exercise.NONE)),
        kind(2 * KB, PartSizesTest::wrongSum),
        kind(KB, n -> new SeenForks(n, n, "example " + n)),
        kind(KB, n -> new Statements(Map.of(copy(n), new Statements.Asked(false, n)))),
        kind(KB, n -> new ComparedTables(n, n)),
        kind(4 * KB, n -> SnapshotOnly.of(copy(n), 9L * n, 9L * n + 1).part(SnapshotOnly.NONE)),
        kind(200 * KB, PartSizesTest::witnesses),
        kind(KB, PartSizesTest::followerMarks),
        kind(KB, n -> new RunEpochs(new EpochRange(0, n, null), true)),
        kind(KB, n -> new LeftAccounts(Map.of(copy(n), new EarlierAccounts(n, BigDecimal.ONE)))),
        kind(KB, n -> new OpeningScans(Map.of(copy(n), (long) n))),
        kind(2200 * KB, PartSizesTest::term),
        kind(500 * KB, n -> new Unanswered(List.of(beat(n)))),
        kind(4 * KB, PartSizesTest::shown),
        kind(8 * KB, PartSizesTest::coverage),
        kind(16 * KB, n -> new Stoppages(List.of(new Pause(9L * n, 5, REASON, false)))),
        kind(40 * KB, n -> new Outages(List.of(new Outage(9L * n, 5, Outage.Cause.STORE)))),
        kind(40 * KB, PartSizesTest::fault),
        kind(KB, n -> new KeptPast(n, Map.of("primary", (long) n))),
        kind(KB, n -> new Overdue(n, List.of(new TransferId(1, n)))),
        kind(KB, PartSizesTest::closeWork),
        // These hold the audit's backlog. The first lists are those of an audit that has stopped.
        kind(120 * KB, PartSizesTest::windowEnd),
        kind(400 * KB, PartSizesTest::passedWindow),
        new Kind(night(PartSizesTest::listing), 4600 * KB, 0, 1030),
        // These remember each process, or each stream, that has ended.
        new Kind(night(PartSizesTest::clearedSuspicion), KB, 50, MOST_SLICES),
        new Kind(night(PartSizesTest::judgedChange), KB, 80, MOST_SLICES),
        new Kind(n -> ProofTest.afterWipes(1 + n / 200), 1100 * KB, 1, 1),
        new Kind(PartSizesTest::survivingSlots, 700 * KB, 0, 1));
  }

  @Test
  void everyKindOfPartIsListed() {
    Stream<Class<?>> known =
        Arrays.stream(PartTypes.Names.class.getAnnotation(JsonSubTypes.class).value())
            .map(JsonSubTypes.Type::value);

    assertThat(kinds().<Class<?>>map(Kind::type))
        .containsExactlyInAnyOrderElementsOf(known.toList());
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aSecondNightAddsNothingBeyondItsTrace(Kind kind) {
    int one = size(kind.after.apply(NIGHT));
    Part<?> longer = kind.after.apply(2 * NIGHT);

    assertThat(one).isLessThan(kind.bytes + kind.trace * NIGHT);
    assertThat(size(longer) - one).isLessThan(kind.bytes / 20 + kind.trace * NIGHT);
    assertThat(longer.slices().size()).isLessThanOrEqualTo(kind.slices);
  }

  @Test
  void exhibitsOfOneKindAreBoundedToo() {
    List<Filing> filings = IntStream.rangeClosed(1, 2000).mapToObj(PartSizesTest::wrong).toList();

    assertThat(size(saved(Facts.filed(filings)).facts())).isLessThan(8 * KB);
  }

  @Test
  void theReportSaysIfHeartbeatsWereLetGo() {
    for (IntFunction<Part<?>> after :
        List.of(night(PartSizesTest::term), night(n -> new Unanswered(List.of(beat(n)))))) {
      assertThat(saved(Facts.of(after.apply(9999))).state(false).notChecked()).isEmpty();
      assertThat(saved(Facts.of(after.apply(10_001))).state(false).notChecked()).hasSize(1);
    }
  }

  @Test
  void firstListsSayWhenTheyAreFull() {
    IntFunction<Part<?>> after = night(PartSizesTest::listing);

    assertThat(((FirstLists) after.apply(4 * BACKLOG)).isFull()).isFalse();
    assertThat(((FirstLists) after.apply(NIGHT)).isFull()).isTrue();
  }

  private static Saved saved(Facts facts) {
    return new Saved(SETTING, Facts.NONE, LeaderView.NONE, Instant.EPOCH).learn(facts);
  }

  private static int size(Object fact) {
    return Json.MAPPER.writeValueAsBytes(fact).length;
  }

  private static <P extends Part<P>> Kind kind(int bytes, IntFunction<P> news) {
    return new Kind(night(news), bytes, 0, MOST_SLICES);
  }

  private static <P extends Part<P>> IntFunction<Part<?>> night(IntFunction<P> news) {
    return count -> merged(news, 1, count);
  }

  private static <P extends Part<P>> P merged(IntFunction<P> news, int first, int last) {
    int middle = (first + last) / 2;
    return first == last
        ? news.apply(first)
        : merged(news, first, middle).merge(merged(news, middle + 1, last));
  }

  private static String copy(int n) {
    return "copy-" + n % 4;
  }

  private static String process(int n) {
    return "auditor-" + n % 300 + " " + Long.toHexString(Long.MIN_VALUE + n);
  }

  private static Heartbeat beat(long n) {
    return new Heartbeat(n, n, n);
  }

  private static Reading reading(int n) {
    List<AreaReading.Stretch> sweep = List.of(new AreaReading.Stretch(9000L * n, 9000L * n, 1));
    AreaReading area = new AreaReading("primary", sweep, 0, n, n, n, 0, n, 0, n, 0, n, 0, null, 0);
    return new Reading(List.of(area, area, area, area), n, 0);
  }

  private static LastBalances lastBalances(int n) {
    return new LastBalances(new TreeMap<>(Map.of(n / 1000L, List.of(n * 1_000_003))));
  }

  private static DropCounts drops(int n) {
    return new DropCounts(
        Map.of(copy(n), new DropCounts.Seen(0, n, n)),
        Map.of(copy(n), new DropCounts.Refusal(n, "error " + n)));
  }

  private static OwnSums wrongSum(int n) {
    SumExhibit sum = new SumExhibit(copy(n), "sum", n, 3, "" + n, n, n);
    return OwnSums.of(copy(n), new OwnSums.Wrong(sum, n, "token " + n, false, true))
        .part(OwnSums.NONE);
  }

  private static Witnesses witnesses(int n) {
    Transfer mark = new Transfer(Streams.id(n % 400, n), n, 1, 2, 3, Outcome.COMMITTED, n, false);
    List<String> node = List.of("worker-" + n % 300);
    return new Witnesses(n, List.of(TransferId.of(mark)), List.of(mark), node, node);
  }

  private static FollowerMarks followerMarks(int n) {
    OwnPlace place = new OwnPlace("history " + n, n, n, null, null);
    return new FollowerMarks(new TreeMap<>(Map.of(copy(n), new Notebook.Mark(n, "", place))));
  }

  private static Chain term(int n) {
    return new Chain(List.of(new Chain.Term(n, beat(n - 1), beat(n), null, (long) n, null, false)));
  }

  private static Shown shown(int n) {
    return new Shown(Map.of(copy(n), new Shown.Through(beat(n), n)), Map.of("life " + n, (long) n));
  }

  private static HistoryCoverage coverage(int n) {
    CopyCoverage known =
        CopyCoverage.covering(new CopyCoverage.Point(n - 4, n), new CopyCoverage.Point(n, n))
            .merge(CopyCoverage.serving("history " + n, n))
            .merge(CopyCoverage.refused(n, "error " + n))
            .merge(CopyCoverage.of(new CopyCoverage.Replaced(n, n, List.of("history " + n))));
    return new HistoryCoverage(Map.of(copy(n), known), Map.of((long) n, (long) n));
  }

  private static FaultRecords fault(int n) {
    return FaultRecords.of(
        List.of(FaultRecord.begun(n % 8, n, "worker-" + n % 300, n, n).seen("")));
  }

  private static CloseWork closeWork(int n) {
    return CloseWork.NONE.naming(beat(n), n, 0).with(new WorkDone(n).add("list " + n, n), n);
  }

  private static WindowEnds windowEnd(int n) {
    return new WindowEnds(n - BACKLOG, List.of(new WindowEnd(beat(n), false, 0)));
  }

  private static PassedWindows passedWindow(int n) {
    String heartbeat = Json.MAPPER.writeValueAsString(beat(n));
    return Json.MAPPER.readValue(
        """
        {"part": "passed-windows", "verified": %d,
         "windows": [{"heartbeat": %s, "snapshot": true, "common": true, "tallies": "%s"}],
         "ledgers": [{"heartbeat": %s, "json": "{}", "checkpoint": false}]}
        """
            .formatted(n - BACKLOG, heartbeat, "A".repeat(200), heartbeat),
        PassedWindows.class);
  }

  private static FirstLists listing(int n) {
    int window = 1 + n / 4;
    FirstLists.Stretch stretch =
        new FirstLists.Stretch(copy(n), 1, n, n + 4L, beat(window - 1), beat(window));
    return new FirstLists(
        0, List.of(new FirstLists.Listing(stretch, 0, new ListedSums(n, null), true)));
  }

  private static Suspicions clearedSuspicion(int n) {
    return new Suspicions(Map.of(process(n), (long) n), List.of());
  }

  private static JudgedChanges judgedChange(int n) {
    return JudgedChanges.of(List.of(new BalanceChange.Serial(process(n) + " " + copy(n), 1)));
  }

  private static SurvivingSlots survivingSlots(int n) {
    long[] ring = new long[3 * n];
    Arrays.fill(ring, 1_000_000_000);
    return SurvivingSlots.of(1, true, Map.of(), Map.of(1L, ring));
  }

  private static Filing wrong(int at) {
    Exhibit.Change change = new Exhibit.Change(at, 1, "100", "104");
    Exhibit exhibit = new ListingExhibit("primary", at - 1, at, List.of(), List.of(change));
    return new Filing(exhibit, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of());
  }
}
