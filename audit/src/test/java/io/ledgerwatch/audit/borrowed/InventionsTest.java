package io.ledgerwatch.audit.borrowed;

import static io.ledgerwatch.audit.borrowed.BorrowedHistoryTest.departures;
import static io.ledgerwatch.audit.borrowed.BorrowedHistoryTest.follow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.copy.BlindSpots;
import io.ledgerwatch.audit.copy.Model;
import io.ledgerwatch.audit.copy.Notebook;
import io.ledgerwatch.audit.copy.Source;
import io.ledgerwatch.audit.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Followers whose rows arrive in any order. */
class InventionsTest {
  private static final CopyKind ROWS = new CopyKind(CopyKind.History.NONE, false, false, true);
  private static final CopyKind MIRROR = new CopyKind(CopyKind.History.OWN, true, false, true);
  private static final long HOT = new Workload(Source.BANK).accountOfRank(0);
  private static final long QUIET = new Workload(Source.BANK).accountOfRank(299);

  /** A balance of an earlier run, which the copy's history still has. */
  private static final String LEFTOVER = "777777";

  private final Map<Long, String> leftovers = new TreeMap<>();
  private Model model;
  private Store store;

  /** Opens the bank, and lets it run for a while with the accounts a second behind. */
  private void start(int seed, CopyKind kind) {
    model = new Model(seed, 512, kind);
    leftovers.forEach(model::write);
    model.write(HOT, LEFTOVER);
    model.write(HOT, "1000");
    model.source.loaded = false;
    model.source.opensAt = Long.MAX_VALUE;
    model.feedByTable(table -> table == Keys.ACCOUNTS ? 1000 : 1);
    store = model.uniform();
    audit(600);
    model.source.opensAt = 0;
    model.clock.pass(300);
    model.source.loaded = true;
    audit(2000);
  }

  private long audit(int millis) {
    model.clock.pass(millis);
    long heartbeat = model.source.lastHeartbeat();
    follow(model, store, heartbeat);
    return heartbeat;
  }

  private List<String> found() {
    return departures(model, store, audit(1000));
  }

  /** Goes on as an auditor that has read nothing, with the history before this point collected. */
  private long changeAuditor() {
    long heartbeat = model.source.lastHeartbeat();
    model.lentFrom = Math.min(heartbeat, model.mark.through());
    store = model.uniform();
    return heartbeat;
  }

  private String listedAfter(long position) {
    return listedAfter(position, key -> key == HOT);
  }

  private String listedAfter(long position, LongPredicate accounts) {
    model.clock.pass(1500);
    Changes all =
        model
            .listed(store, Source.BANK.keys(), position, model.source.lastHeartbeat())
            .orElseThrow();
    return IntStream.range(0, all.size())
        .filter(i -> accounts.test(all.keys().get(i)))
        .filter(
            i ->
                !Model.text(all.after(), i)
                    .equals(model.source.at(all.versions().get(i), all.keys().get(i))))
        .mapToObj(i -> Model.text(all.after(), i))
        .collect(Collectors.joining(" "));
  }

  private void replayFromTheStart() {
    Map<Long, String> now = new TreeMap<>(model.rows);
    now.keySet().forEach(key -> model.write(key, null));
    List.copyOf(model.source.commits).forEach(commit -> commit.after().forEach(model::write));
    now.forEach(model::write);
  }

  @Test
  void aBalanceThatTheStoreNeverHadIsFoundInTheCopysHistoryThoughItHeals() {
    for (String value : List.of("999999999", "77", "NaN")) {
      start(value.length(), MIRROR);
      model.write(HOT, value);
      assertThat(found()).singleElement().asString().endsWith(" " + HOT + " " + value);
    }
  }

  @Test
  void soIsOneBetweenTwoThatTheAccountHad() {
    start(1, MIRROR);
    model.source.loaded = false;
    model.clock.pass(1100);
    long account =
        LongStream.range(0, Source.BANK.accounts())
            .filter(key -> Long.parseLong(model.rows.get(key)) > 1001)
            .filter(
                key ->
                    model.source.commits.stream()
                        .noneMatch(one -> "1001".equals(one.after().get(key))))
            .filter(key -> key != HOT)
            .max()
            .orElseThrow();
    model.write(account, "1001");
    assertThat(found()).singleElement().asString().endsWith(" " + account + " 1001");
  }

  @Test
  void aReceiptThatWasNeverDrawnOrWasAbortedIsFound() {
    for (boolean drawn : List.of(false, true)) {
      start(2, MIRROR);
      Transfer aborted =
          model.source.log.values().stream()
              .filter(one -> one.outcome() == Outcome.ABORTED)
              .min(Comparator.comparingLong(Transfer::sequence).thenComparing(Transfer::stream))
              .orElseThrow();
      long slot = Streams.slotKey(aborted.stream(), aborted.sequence(), 512);
      String text = drawn ? aborted.receipt().text() : aborted.sequence() + " 1 2 500";
      model.write(slot, text);
      assertThat(found()).singleElement().asString().endsWith(" " + slot + " " + text);
    }
  }

  @Test
  void withoutHistoryASnapshotShowsTheInventedBalanceAndWaitsForAnOldOne() {
    start(3, ROWS);
    model.source.loaded = false;
    long heartbeat = audit(1500);
    Map<Long, String> due = model.source.at(heartbeat);
    assertThat(due.get(HOT)).isNotEqualTo("1000");
    model.rows.put(HOT, "1000");
    model.rows.remove(5L);
    assertThat(model.scanned(store, heartbeat)).isEmpty();

    model.rows.put(HOT, "999999999");
    due.put(HOT, "999999999");
    assertThat(model.scanned(store, heartbeat)).contains(due);
  }

  @Test
  void withoutHistoryAnInventedReceiptDoesNotPassForTheRealOne() {
    start(4, ROWS);
    model.clock.pass(500);
    Source.Commit last =
        model.source.commits.stream()
            .filter(
                commit ->
                    commit.transfer() != null && commit.position() < model.source.lastHeartbeat())
            .reduce((one, next) -> next)
            .orElseThrow();
    long slot = Streams.slotKey(last.transfer().stream(), last.transfer().sequence(), 512);
    model.rows.put(slot, "99999 1 2 3");
    assertThat(found()).anyMatch(line -> line.endsWith(slot + " 99999 1 2 3"));
  }

  @Test
  void anEarlierRunsReceiptThatComesLateIsNoInventionAndExcusesNone() {
    long earlier = Streams.slotKey(Streams.id(0, Model.EARLIER_EPOCH), 0, 512);
    leftovers.put(earlier, "0 1 2 3");
    for (CopyKind kind : List.of(MIRROR, ROWS)) {
      start(15, kind);
      model.write(earlier + 1, "1 4 5 6");
      assertThat(found()).isEmpty();
      model.source.listeners.add(
          commit ->
              commit.after().keySet().stream()
                  .filter(key -> Keys.table(key) == Keys.RECEIPTS)
                  .forEach(key -> model.clock.after(2, () -> model.write(key, "99999 1 2 3"))));
      assertThat(found()).anyMatch(line -> line.endsWith(" 99999 1 2 3"));
    }
  }

  @Test
  void aReceiptOfAStreamThatNeitherTheStoreNorTheLogHasIsAnEarlierRuns() {
    long stream = Streams.id(1, 2026);
    long slot = Streams.slotKey(stream, 50, 512);
    String receipt = new Workload(Source.BANK).draw(stream, 50).text();
    for (CopyKind kind : List.of(MIRROR, ROWS)) {
      start(15, kind);
      model.write(slot, receipt);
      assertThat(found()).isEmpty();
      model.source.loaded = false;
      long heartbeat = audit(1500);
      assertThat(model.scanned(store, heartbeat)).contains(model.source.at(heartbeat));
      assertThat(model.strangers).isEmpty();
      assertThat(BlindSpots.of(model))
          .anyMatch(text -> text.contains("exactly as this run's seed draws it"));
    }
  }

  @Test
  void oneOfAnotherSeedAndRingAccusesNobodyButOneThatNoWorkerWritesDoes() {
    long stream = Streams.id(1, 2026);
    for (CopyKind kind : List.of(MIRROR, ROWS)) {
      start(15, kind);
      model.write(Streams.slotKey(stream, 100, 64), "100 4000 2 3");
      assertThat(found()).isEmpty();
      model.source.loaded = false;
      audit(1500);
      assertThat(found()).isEmpty();
    }
    for (String junk : List.of("7 1 2 3", "5 2 2 3", "five")) {
      start(15, MIRROR);
      model.write(Streams.slotKey(stream, 5, 512), junk);
      assertThat(found()).singleElement().asString().endsWith(junk);
    }
  }

  @Test
  void aWellFormedReceiptOfAStreamThatNeverWasBarsThePass() {
    for (CopyKind kind : List.of(MIRROR, ROWS)) {
      start(15, kind);
      model.write(Streams.slotKey(Streams.id(1, 2026), 5, 512), "5 1 2 3");
      model.source.loaded = false;
      long closing = audit(1500);
      assertThat(model.scanned(store, closing)).contains(model.source.at(closing));
      assertThat(found()).isEmpty();
      assertThat(model.strangers).contains("5 1 2 3");
    }
  }

  @Test
  void aReceiptThatIsAsDrawnExcusesNoOtherOfItsStream() {
    long stream = Streams.id(1, 2026);
    start(15, MIRROR);
    model.write(
        Streams.slotKey(stream, 50, 512), new Workload(Source.BANK).draw(stream, 50).text());
    assertThat(found()).isEmpty();
    model.write(Streams.slotKey(stream, 5, 512), "5 1 2 3");
    model.write(Streams.slotKey(stream, 6, 512), "six");
    assertThat(found()).singleElement().asString().endsWith(" six");
    assertThat(model.strangers).containsOnly("5 1 2 3");
  }

  @Test
  void aNewAuditorTakesNoIdleStreamOfThisRunForAnEarlierRuns() {
    start(15, MIRROR);
    model.source.loaded = false;
    audit(2500);
    long position = changeAuditor();
    long stream = model.source.log.values().iterator().next().stream();
    long slot = Streams.slotKey(stream, 99999, 512);
    String right = model.rows.get(slot);
    model.write(slot, "99999 1 2 3");
    model.write(slot, right);
    model.clock.pass(1500);

    assertThat(
            model
                .listed(store, KeyRange.single(slot), position, model.source.lastHeartbeat())
                .orElseThrow()
                .size())
        .isOne();
  }

  @Test
  void aReloadAndAReplayOfTheWholeRunAreLegalAlsoForANewAuditorAndAcrossAGap() {
    start(5, MIRROR);
    replayFromTheStart();
    assertThat(found()).isEmpty();

    long position = changeAuditor();
    replayFromTheStart();
    assertThat(listedAfter(position)).isEmpty();
    assertThat(model.untraced).isEmpty();

    model.clock.pass(5000);
    position = model.source.lastHeartbeat();
    model.lentFrom = position;
    store = model.uniform();
    replayFromTheStart();
    assertThat(listedAfter(position)).isEmpty();
    assertThat(model.losses).isEmpty();

    model.write(HOT, "299999");
    assertThat(listedAfter(position)).isEqualTo("299999");
  }

  @Test
  void aNewAuditorChecksTheWritesThatCameWhileNobodyLooked() {
    start(6, MIRROR);
    model.write(HOT, "5000");
    model.clock.pass(1500);
    assertThat(listedAfter(changeAuditor())).isEqualTo("5000");
    assertThat(listedAfter(changeAuditor())).as("and so does the next").isEqualTo("5000");
  }

  @Test
  void aFollowerThatIsAheadOfTheLenderInventsNothing() {
    start(7, MIRROR);
    model.clock.pass(300);
    model.lentThrough = model.source.newest();
    // Its heartbeat stays one that the lender has, while its balances run on.
    long heartbeat = model.source.lastHeartbeat();
    String shown = model.source.at(heartbeat, Source.HEARTBEAT);
    model.source.locked.add(Source.HEARTBEAT);
    model.clock.pass(3000);
    assertThat(model.rows).containsEntry(Source.HEARTBEAT, shown);
    assertThat(model.listed(store, KeyRange.ALL, 1, heartbeat)).isEmpty();

    model.source.locked.clear();
    model.lentThrough = Long.MAX_VALUE;
    assertThat(found()).isEmpty();
  }

  @Test
  void writesThatTheFollowerDroppedUncheckedAreReported() {
    start(8, MIRROR);
    model.clock.pass(300);
    model.compact();
    audit(300);
    model.clock.pass(300);
    model.compact();
    model.token = "second";
    audit(300);
    model.clock.pass(300);
    model.compact();
    audit(300);
    assertThat(model.losses).containsExactly("collected", "replaced", "collected");
  }

  private void inventAndHeal() {
    String right = model.rows.get(HOT);
    model.write(HOT, "999999999");
    model.write(HOT, right);
  }

  private void assertFoundTheInvention() {
    assertThat(found()).singleElement().asString().endsWith(" " + HOT + " 999999999");
  }

  @Test
  void whatIsStillServedAfterAGapIsChecked() {
    Map.of("second", "replaced", "first", "collected", "", "collected")
        .forEach(
            (token, loss) -> {
              start(9, MIRROR);
              model.clock.pass(300);
              model.compact();
              model.token = token;
              inventAndHeal();
              assertFoundTheInvention();
              assertThat(model.losses).as("token '%s'", token).containsExactly(loss);
            });
  }

  @Test
  void aWipedFollowerIsCheckedFromItsFirstWriteThoughItHasPassedItsOldPosition() {
    for (String token : List.of("first", "second", "")) {
      for (boolean passes : List.of(false, true)) {
        start(10, MIRROR);
        int reached = model.ownPosition();
        Map<Long, String> now = new TreeMap<>(model.rows);
        model.restore(0);
        model.token = token;
        model.write(HOT, "999999999");
        do {
          now.forEach(model::write);
        } while (passes && model.ownPosition() <= reached);
        assertFoundTheInvention();
        assertThat(model.losses).containsExactly("replaced");
      }
    }
  }

  @Test
  void aRestoredFollowerIsCheckedAgainButNotWhatAnEarlierRunLeftInIt() {
    start(11, MIRROR);
    int backup = model.ownPosition();
    audit(2000);
    Map<Long, String> now = new TreeMap<>(model.rows);
    model.restore(backup);
    inventAndHeal();
    now.forEach(model::write);
    assertFoundTheInvention();
    assertThat(model.losses).containsExactly("replaced");
  }

  @Test
  void aNewTokenOnAHistoryThatWasKeptChangesNothing() {
    start(12, MIRROR);
    model.token = "second";
    assertThat(found()).isEmpty();
    assertThat(model.losses).isEmpty();
  }

  /** Writes a balance to the quietest account, puts it right, and lists what was found. */
  private String listedOfQuiet(long position, long balance) {
    String right = model.rows.get(QUIET);
    model.write(QUIET, Long.toString(balance));
    model.write(QUIET, right);
    return listedAfter(position, key -> key == QUIET);
  }

  @Test
  void aNewAuditorKnowsEachAccountsLowestAndHighest() {
    start(13, MIRROR);
    model.source.loaded = false;
    audit(1500);
    long highest =
        model.source.commits.stream()
            .flatMap(commit -> Stream.ofNullable(commit.after().get(QUIET)))
            .mapToLong(Long::parseLong)
            .reduce(1000, Math::max);
    assertThat(listedOfQuiet(changeAuditor(), highest + 1)).isEqualTo("" + (highest + 1));
  }

  @Test
  void aGapWidensAnAccountOnlyByItsOwnTransfers() {
    start(14, MIRROR);
    model.clock.pass(3000);
    long position = model.source.lastHeartbeat();
    model.lentFrom = position;
    store = model.uniform();
    replayFromTheStart();
    assertThat(listedOfQuiet(position, 1200)).isEqualTo("1200");
    assertThat(listedAfter(position, key -> key != QUIET)).isEmpty();
  }

  @Test
  void aBalanceThatOnlyAGapCouldExplainBarsAPassAndAccusesNobody() {
    start(14, MIRROR);
    model.clock.pass(3000);
    model.source.loaded = false;
    model.clock.pass(1500);
    // The last auditor had checked all the follower's writes, and had handed on no balance since.
    model.mark =
        new Notebook.Mark(
            model.mark.through(),
            model.mark.bounds(),
            model.mark.own().through(model.ownPosition()));
    long position = model.source.lastHeartbeat();
    model.lentFrom = position;
    store = model.uniform();
    String right = model.rows.get(HOT);
    model.write(HOT, right);
    assertThat(listedAfter(position)).isEmpty();
    assertThat(model.untraced).isEmpty();

    long madeUp =
        1
            + model.source.commits.stream()
                .flatMap(commit -> Stream.ofNullable(commit.after().get(HOT)))
                .mapToLong(Long::parseLong)
                .max()
                .orElseThrow();
    model.write(HOT, Long.toString(madeUp));
    model.write(HOT, right);

    assertThat(listedAfter(model.source.lastHeartbeat())).isEmpty();
    assertThat(model.untraced).containsOnly(madeUp);
  }
}
