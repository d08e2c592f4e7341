package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Anomaly.Blame;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each relation, with a pair that it joins and a near one that it must leave apart. */
class RelationTest {
  private static final List<String> ALL = List.of("a", "b", "c", "sink");
  private static final Setting SETTING =
      new Setting(new Bank(1, 100, 10_000, 0, 5), ALL, false, true, List.of("sink"));
  private static final SearchExtent COVERED =
      new SearchExtent(Map.of("a", 999L, "b", 999L, "c", 999L, "sink", 999L), List.of("a"), 999L);

  /** An event of one account, which should have 100. Copies are written as one word each. */
  private static final class Seen {
    final Kind kind;
    final List<String> copies;
    final long at;
    long after;
    long account = 7;
    Long besides;
    String value = "101";
    long sequence;
    List<String> examined = ALL;
    Blame blame = Blame.OWN;
    List<String> steps = List.of();
    Exhibit exhibit;

    Seen(Kind kind, String copies, long at) {
      this.kind = kind;
      this.copies = List.of(copies.split(" "));
      this.at = at;
      after = at - 1;
      sequence = at;
      exhibit =
          switch (kind) {
            case DAMAGED_ROW -> new RowExhibit(copies, account, List.of());
            case MISSING_COMMIT, MISPLACED_COMMIT, RENUMBERED, ABORTED_COMMIT ->
                new PlacementExhibit(new TransferId(1, at), null, List.of());
            case LOST_HISTORY -> loss(new LossExhibit.Fork(Heartbeat.NONE, Heartbeat.NONE));
            default ->
                new StepExhibit(
                    copies,
                    StepExhibit.Grain.POSITION,
                    at,
                    at,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of());
          };
    }

    Seen in(long other) {
      account = other;
      return this;
    }

    Seen andIn(long other) {
      besides = other;
      return this;
    }

    Seen holding(String other) {
      value = other;
      return this;
    }

    Seen since(long position) {
      after = position;
      examined = copies;
      return this;
    }

    Seen inherited() {
      blame = Blame.INHERITED;
      return this;
    }

    Seen ofTransfer(long other) {
      sequence = other;
      return this;
    }

    Seen withNextHeartbeatAt(long own, long others) {
      List<PlacementExhibit.Shown> shown =
          ALL.stream()
              .map(
                  c ->
                      new PlacementExhibit.Shown(
                          c, true, copies.contains(c) ? own : others, List.of(), List.of()))
              .toList();
      exhibit = new PlacementExhibit(new TransferId(1, at), null, shown);
      return this;
    }

    Seen withReceipts(int count) {
      List<Exhibit.Change> changes =
          LongStream.concat(
                  LongStream.of(account),
                  LongStream.range(0, count).map(slot -> Streams.slotKey(1, slot, 64)))
              .mapToObj(key -> new Exhibit.Change(at, key, null, "1"))
              .toList();
      exhibit =
          new StepExhibit(
              copies.get(0),
              StepExhibit.Grain.POSITION,
              at,
              at,
              List.of(),
              changes,
              List.of(),
              List.of());
      return this;
    }

    Seen withNoFork() {
      exhibit = loss(null);
      return this;
    }

    private static Exhibit loss(LossExhibit.Fork fork) {
      return new LossExhibit(fork, null, 0, 0, 0, new Finding.Lost(1, 1, true), List.of());
    }

    Event event() {
      Transfer transfer =
          new Transfer(1, sequence, account, 50 + at, 1, Outcome.COMMITTED, at, false);
      Map<String, String> actual = copies.stream().collect(Collectors.toMap(c -> c, c -> value));
      List<Finding.Account> accounts =
          Stream.concat(Stream.of(account), Stream.ofNullable(besides))
              .map(one -> new Finding.Account(one, 100L, actual))
              .toList();
      Anomaly anomaly =
          new Anomaly(
              kind, copies, examined, blame, at, after, at, List.of(transfer), accounts, null, "");
      Filing filing = new Filing(exhibit, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, steps);
      return new Event(
          List.of(anomaly),
          List.of(filing),
          Set.copyOf(copies),
          accounts.stream().map(Finding.Account::account).collect(Collectors.toSet()),
          Set.of(TransferId.of(transfer)));
    }
  }

  private static Seen seen(Kind kind, String copies, long at) {
    return new Seen(kind, copies, at);
  }

  /** Each entry as its kind and its copies. */
  private static List<String> entries(Seen... all) {
    return findings(all).stream()
        .map(one -> one.kind() + " " + String.join(" ", one.copies()))
        .toList();
  }

  private static List<Finding> findings(Seen... all) {
    List<Event> events = Stream.of(all).map(Seen::event).toList();
    return Grouping.entries(SETTING, events, COVERED).stream()
        .map(Grouping.Entry::finding)
        .toList();
  }

  private static void joins(Relation relation, Seen... all) {
    List<Event> events = new ArrayList<>(Stream.of(all).map(Seen::event).toList());
    Event last = events.remove(events.size() - 1);
    Set<String> diverged = new HashSet<>(relation == Relation.DIVERGED ? ALL : List.of());
    Group group = new Group(SETTING, COVERED, diverged, events.remove(0));
    events.forEach(event -> group.add(event, Relation.REPEAT));
    assertThat(relation.holds(group, last)).isTrue();
    assertThat(entries(all)).hasSize(1);
  }

  private static Seen[] recurring(Kind kind, String copies, int times, Seen then) {
    return Stream.concat(
            Stream.iterate(10L, at -> at + 1).limit(times).map(at -> seen(kind, copies, at).in(at)),
            Stream.of(then))
        .toArray(Seen[]::new);
  }

  @Test
  void aWrongReadIsAnEffectOfATransferThatItsOwnCopyLacks() {
    Seen lacked = seen(Kind.MISSING_COMMIT, ALL.get(0), 30).in(30);

    assertThat(entries(seen(Kind.WRONG_READ, ALL.get(0), 20), lacked))
        .containsExactly("missing-commit " + ALL.get(0));
    assertThat(entries(seen(Kind.WRONG_READ, ALL.get(1), 20), lacked)).hasSize(2);
  }

  @Test
  void sameDamageListsEveryCopy() {
    Seen first = seen(Kind.DAMAGED_ROW, "a", 10).since(5);
    joins(Relation.SAME_DAMAGE, first, seen(Kind.DAMAGED_ROW, "b", 20).since(5));
    assertThat(entries(first, seen(Kind.DAMAGED_ROW, "b", 20).since(5)))
        .containsExactly("damaged-row a b");
    assertThat(entries(first, seen(Kind.DAMAGED_ROW, "b", 20).since(5).in(8))).hasSize(2);
  }

  @Test
  void copiesThatDifferedAlreadyJoinTheEntryOfEitherSide() {
    Seen rot = seen(Kind.DAMAGED_ROW, "a", 10).since(5);
    joins(
        Relation.DIFFERED_ALREADY, rot, seen(Kind.WRONG_AMOUNT, "b c sink", 20).in(8).inherited());
    joins(Relation.DIFFERED_ALREADY, rot, seen(Kind.MISSING_COMMIT, "a", 20).in(8).inherited());
    assertThat(entries(rot, seen(Kind.WRONG_AMOUNT, "b", 20).in(8).inherited())).hasSize(2);
  }

  @Test
  void damageComesBeforeTheSlipThatItCauses() {
    assertThat(
            entries(
                seen(Kind.DAMAGED_ROW, "b", 90).since(5),
                seen(Kind.MISPLACED_COMMIT, "b", 20).ofTransfer(21).in(9),
                seen(Kind.MISSING_COMMIT, "b", 20).in(8).inherited(),
                seen(Kind.RENUMBERED, "b", 30).in(10)))
        .containsExactly("damaged-row b");
  }

  @Test
  void aCopyThatHasDivergedExplainsOnlyWhatSetsItApart() {
    Seen slip = seen(Kind.RENUMBERED, "a", 10);
    joins(Relation.DIVERGED, slip, seen(Kind.ABORTED_COMMIT, "b c sink", 20).in(8));
    assertThat(entries(slip, seen(Kind.MISSING_COMMIT, "b", 20).in(8))).hasSize(2);
    assertThat(entries(slip, seen(Kind.STRAY_WRITE, "b", 20).in(8))).hasSize(2);
    assertThat(entries(slip, seen(Kind.MISSING_COMMIT, "a b c sink", 20).in(8))).hasSize(2);
  }

  @Test
  void theSoundCopiesAreNotBlamedForWhatOneThatLacksCommitsAcknowledgedAlone() {
    Seen skip = seen(Kind.MISSING_COMMIT, "a", 10);
    joins(Relation.ACKNOWLEDGED_ALONE, skip, seen(Kind.LOST_HISTORY, "b c sink", 20).withNoFork());
    assertThat(entries(skip, seen(Kind.MISSING_COMMIT, "b c sink", 20).in(8).inherited()))
        .containsExactly("missing-commit a");
    assertThat(entries(skip, seen(Kind.MISSING_COMMIT, "b c sink", 20).in(8))).hasSize(2);
    assertThat(entries(skip, seen(Kind.LOST_HISTORY, "b c sink", 20))).hasSize(2);
  }

  @Test
  void aSkipThatLeavesNoHoleInTheNumbersHasMadeItsCopyDiverge() {
    Seen alone = seen(Kind.MISSING_COMMIT, "b c sink", 20).in(8);
    assertThat(entries(seen(Kind.MISSING_COMMIT, "a", 10).withNextHeartbeatAt(14, 15), alone))
        .containsExactly("missing-commit a");
    assertThat(entries(seen(Kind.MISSING_COMMIT, "a", 10).withNextHeartbeatAt(15, 15), alone))
        .hasSize(2);
  }

  @Test
  void oneTransferIsOneEntryForEachSetOfCopies() {
    Seen torn = seen(Kind.MISSING_LEG, "b", 10);
    joins(Relation.SAME_COMMIT, torn, seen(Kind.REPEATED_COMMIT, "b", 20).ofTransfer(10).in(8));
    assertThat(entries(torn, seen(Kind.REPEATED_COMMIT, "c", 20).ofTransfer(10))).hasSize(2);
  }

  @Test
  void aRepeatOnCopiesThatTheFirstClearedIsAnotherEntry() {
    Seen torn = seen(Kind.MISSING_LEG, "b c", 10);
    joins(Relation.REPEAT, torn, seen(Kind.MISSING_LEG, "b c", 20).in(8));
    assertThat(entries(torn, seen(Kind.MISSING_LEG, "a b c sink", 20).in(8))).hasSize(2);
  }

  @Test
  void anAccountJoinsNothingAcrossCopies() {
    Seen skip = seen(Kind.MISSING_COMMIT, "a", 10);
    joins(Relation.SAME_ACCOUNT, skip, seen(Kind.STRAY_WRITE, "a", 11));
    assertThat(entries(seen(Kind.MISSING_COMMIT, "b sink", 10), seen(Kind.STRAY_WRITE, "a", 11)))
        .containsExactly("missing-commit b sink", "stray-write a");
    assertThat(entries(skip, seen(Kind.STRAY_WRITE, "b", 11))).hasSize(2);
  }

  @Test
  void aSharedVersionThatCarriesAnErrorCanHaveAFaultOfItsOwn() {
    Seen torn = seen(Kind.MISSING_LEG, "a", 10);
    Seen both = seen(Kind.WRONG_AMOUNT, "a", 20).andIn(8);
    assertThat(entries(torn, both)).containsExactly("missing-leg a", "wrong-amount a");
    assertThat(entries(torn, seen(Kind.STRAY_WRITE, "a", 15).in(8), both))
        .containsExactly("missing-leg a", "stray-write a");
  }

  @Test
  void anotherCopysEntryOfTheSameAccountDoesNotHideThatFault() {
    Seen torn = seen(Kind.MISSING_LEG, "a", 10);
    Seen elsewhere = seen(Kind.STRAY_WRITE, "c", 15).in(8);
    assertThat(entries(torn, elsewhere, seen(Kind.WRONG_AMOUNT, "a", 20).andIn(8)))
        .containsExactly("missing-leg a", "stray-write c", "wrong-amount a");
  }

  @Test
  void aRowThatGoesOnFromACommitWhichItsHistoryLacksIsNotDamaged() {
    Seen missing = seen(Kind.MISSING_COMMIT, "b", 26);
    Seen row = seen(Kind.DAMAGED_ROW, "b", 27).since(15);
    assertThat(entries(missing, row)).hasSize(2);
    assertThat(entries(missing, row.holding("100"))).containsExactly("missing-commit b");
  }

  @Test
  void anEffectOfTwoEntriesIsInTheEvidenceOfNeither() {
    Seen torn = seen(Kind.MISSING_LEG, "a", 10);
    Seen stray = seen(Kind.STRAY_WRITE, "a", 15).in(8);
    Seen both = seen(Kind.WRONG_AMOUNT, "a", 20).andIn(8);
    List<Event> events = Stream.of(torn, stray, both).map(Seen::event).toList();
    assertThat(Grouping.entries(SETTING, events, COVERED))
        .hasSize(2)
        .allSatisfy(entry -> assertThat(entry.filings()).hasSize(1));
  }

  @Test
  void aTransferCarriesTheSameErrorFromACopyThatIsRead() {
    Seen everywhere = seen(Kind.WRONG_AMOUNT, "a b c sink", 20);
    joins(Relation.READ_AND_WRITTEN, seen(Kind.MISSING_LEG, "a", 10), everywhere);
    assertThat(entries(seen(Kind.MISSING_LEG, "a", 10).holding("102"), everywhere)).hasSize(2);
    assertThat(entries(seen(Kind.MISSING_LEG, "b", 10), everywhere)).hasSize(2);
  }

  @Test
  void aFollowerThatTookTheWrongRowIsListed() {
    Seen edit = seen(Kind.STRAY_WRITE, "a b c", 10);
    joins(Relation.REPLICATED, edit, seen(Kind.STRAY_WRITE, "sink", 20).since(9));
    assertThat(entries(edit, seen(Kind.STRAY_WRITE, "sink", 20).since(9)))
        .containsExactly("stray-write a b c sink");
  }

  @Test
  void aCopyThatListsNothingHasOneEntry() {
    Seen leg = seen(Kind.MISSING_LEG, "sink", 10);
    joins(Relation.UNLISTED_COPY, leg, seen(Kind.MALFORMED_ROW, "sink", 20).in(8));
    assertThat(entries(seen(Kind.MISSING_LEG, "b", 10), seen(Kind.MALFORMED_ROW, "b", 20).in(8)))
        .hasSize(2);
  }

  @Test
  void aSkipThatABorrowersSlotsShowIsNoEffectOfItsWrongRow() {
    Seen row = seen(Kind.DAMAGED_ROW, "sink", 10).since(5);
    Seen skip = seen(Kind.MISSING_COMMIT, "sink", 20).in(8);

    assertThat(entries(row, skip)).containsExactly("damaged-row sink", "missing-commit sink");
    assertThat(entries(skip, seen(Kind.DAMAGED_ROW, "sink", 30).since(25))).hasSize(2);
    assertThat(entries(skip, seen(Kind.DAMAGED_ROW, "sink", 30).since(25).in(8))).hasSize(1);
    joins(Relation.UNLISTED_COPY, row, seen(Kind.MALFORMED_ROW, "sink", 20).in(8));
    joins(Relation.UNLISTED_COPY, seen(Kind.MISSING_LEG, "sink", 10), skip);
  }

  @Test
  void withNoHistoryASkipJoinsTheWrongRowOfItsCopy() {
    Setting byReads = new Setting(SETTING.bank(), ALL, false, false);
    Group row = new Group(byReads, COVERED, Set.of(), seen(Kind.DAMAGED_ROW, "b", 10).event());

    assertThat(Relation.UNLISTED_COPY.holds(row, seen(Kind.MISSING_COMMIT, "b", 20).in(8).event()))
        .isTrue();
  }

  @Test
  void anErrorMayBeCarriedOnInAnotherSizeWhereTransfersShareAPosition() {
    Group source = new Group(SETTING, COVERED, Set.of(), seen(Kind.WRONG_AMOUNT, "a", 10).event());
    Predicate<Seen> follows = later -> Relation.READ_WITHIN_A_STEP.holds(source, later.event());

    assertThat(follows.test(seen(Kind.WRONG_AMOUNT, "a b c", 11).withReceipts(2))).isTrue();
    assertThat(follows.test(seen(Kind.WRONG_AMOUNT, "a b c", 11).withReceipts(1))).isFalse();
    assertThat(follows.test(seen(Kind.WRONG_AMOUNT, "b c", 11).in(8).withReceipts(2))).isFalse();
    assertThat(follows.test(seen(Kind.DAMAGED_ROW, "b", 11))).isFalse();
  }

  @Test
  void aFaultThatRecursExplainsAnyBalanceOnItsOwnCopies() {
    joins(
        Relation.UNKEPT_STRIKE,
        recurring(Kind.MISSING_LEG, "b", 2, seen(Kind.STRAY_WRITE, "b", 30)));
    assertThat(entries(recurring(Kind.MISSING_LEG, "a", 9, seen(Kind.STRAY_WRITE, "b", 30))))
        .hasSize(2);
  }

  @Test
  void anEntryNamesTheCopiesThatItOnlyPresumesToBeEffects() {
    Seen elsewhere = seen(Kind.WRONG_AMOUNT, "b c sink", 30);
    Seen[] many = recurring(Kind.MISSING_LEG, "a", 6, elsewhere);
    joins(Relation.READ_OF_AN_UNKEPT_STRIKE, many);
    assertThat(findings(many).get(0).summary())
        .contains("wrong on b, c and sink too, first at version 30");
    assertThat(entries(recurring(Kind.MISSING_LEG, "a", 2, elsewhere))).hasSize(2);
  }

  @Test
  void anAmountThatIsWrongOnItsSourceTooComesOnlyOfWhatHealsThere() {
    Seen everywhere = seen(Kind.WRONG_AMOUNT, "a b c sink", 30);
    assertThat(entries(recurring(Kind.MISSING_LEG, "a", 6, everywhere))).hasSize(2);
    joins(Relation.READ_OF_AN_UNKEPT_STRIKE, recurring(Kind.WRONG_READ, "a", 2, everywhere));
    Seen[] late = recurring(Kind.MISSING_LEG, "a", 6, everywhere);
    late[5] = seen(Kind.STRAY_WRITE, "a", 15).in(10);
    joins(Relation.READ_OF_AN_UNKEPT_STRIKE, late);
  }

  @Test
  void aTransferThatOneCopySkippedAndThatCarriedItsErrorBlamesNoOtherCopy() {
    Setting unlisted = new Setting(SETTING.bank(), ALL, false, false, List.of());
    List<Event> events =
        List.of(
            seen(Kind.MISSING_COMMIT, "a", 10).event(),
            seen(Kind.WRONG_BALANCE, "b", 11).ofTransfer(10).since(10).holding("105").event(),
            seen(Kind.WRONG_BALANCE, "c", 13).ofTransfer(10).since(12).holding("105").event());

    assertThat(Grouping.entries(unlisted, events, COVERED))
        .singleElement()
        .satisfies(entry -> assertThat(entry.finding().copies()).containsExactly("a"));
  }

  @Test
  void withNoRowHistoryAnErrorMayChangeItsSizeWithinAStep() {
    Setting unlisted = new Setting(SETTING.bank(), ALL, false, false, List.of());
    Event skip = seen(Kind.MISSING_COMMIT, "a", 10).event();
    Seen spread = seen(Kind.WRONG_BALANCE, "b c", 11).holding("105");

    assertThat(Grouping.entries(unlisted, List.of(skip, spread.event()), COVERED))
        .singleElement()
        .satisfies(entry -> assertThat(entry.finding().summary()).contains("wrong on b and c too"));
    assertThat(Grouping.entries(SETTING, List.of(skip, spread.event()), COVERED)).hasSize(2);
    assertThat(Grouping.entries(unlisted, List.of(skip, spread.in(8).event()), COVERED)).hasSize(1);
    Event alone = seen(Kind.WRONG_BALANCE, "b", 11).in(8).event();
    assertThat(Grouping.entries(unlisted, List.of(skip, alone), COVERED)).hasSize(2);
  }

  @Test
  void withNoRowHistoryOneWrongValueAtTwoCommitsIsOneEntry() {
    Seen early = seen(Kind.WRONG_BALANCE, "b", 10);
    assertThat(byReads(early, seen(Kind.WRONG_BALANCE, "c", 15)))
        .containsExactly("wrong-balance b c");
    assertThat(byReads(early, seen(Kind.WRONG_BALANCE, "c", 15).holding("105"))).hasSize(2);
  }

  @Test
  void withNoRowHistoryAWrongCommitExplainsNoDamageOnAnotherCopy() {
    Seen commit = seen(Kind.WRONG_BALANCE, "b", 10);
    commit.examined = commit.copies;
    assertThat(byReads(commit, seen(Kind.DAMAGED_ROW, "b", 20).since(5).in(8)))
        .containsExactly("wrong-balance b");
    assertThat(byReads(commit, seen(Kind.DAMAGED_ROW, "b c", 20).since(5).in(8)))
        .containsExactly("damaged-row b c");
  }

  @Test
  void withNoRowHistoryACommitThatMetADamagedRowIsNotItsCause() {
    Seen damage = seen(Kind.DAMAGED_ROW, "b", 20).since(5);
    assertThat(byReads(stepFrom("101"), damage)).containsExactly("damaged-row b");
    assertThat(byReads(stepFrom(), damage)).containsExactly("damaged-row b");
    assertThat(byReads(stepFrom("100"), damage)).containsExactly("wrong-balance b");
    Seen later = seen(Kind.WRONG_BALANCE, "b", 12).in(8);
    assertThat(byReads(stepFrom("101"), damage.since(9), later)).containsExactly("damaged-row b");
  }

  @Test
  void theVeryNextCommitAfterDamageIsNotItsCause() {
    Seen next = seen(Kind.WRONG_AMOUNT, "b", 10).holding("90");
    next.exhibit = stepFrom("101").exhibit;
    assertThat(entries(next, seen(Kind.DAMAGED_ROW, "b", 10).since(9)))
        .containsExactly("damaged-row b");
  }

  /** Only the second copy's step has a peer that was read before the damage. */
  @Test
  void withNoRowHistoryOneWrongStepOnTwoCopiesBlamesBoth() {
    Setting unlisted = new Setting(SETTING.bank(), ALL, false, false, List.of());
    StepExhibit.Peer early = new StepExhibit.Peer("c", new Exhibit.Change(10, 8, "100", "103"));
    List<Filing> filings = List.of(wrongCredit("a"), wrongCredit("b", early));
    assertThat(Grouping.entries(new Judge(unlisted), filings, COVERED))
        .extracting(entry -> entry.finding().copies())
        .containsExactly(List.of("a", "b"));
  }

  private static Filing wrongCredit(String copy, StepExhibit.Peer... peers) {
    List<Exhibit.Change> changes =
        List.of(
            new Exhibit.Change(10, Streams.slotKey(1, 0, 64), null, "0 7 8 3"),
            new Exhibit.Change(10, 7, "100", "97"),
            new Exhibit.Change(10, 8, "100", "90"));
    Exhibit step =
        new StepExhibit(
            copy, StepExhibit.Grain.READS, 10, 10, List.of(8L), changes, List.of(peers), List.of());
    return new Filing(step, Check.COMMITS, Instant.EPOCH, Instant.EPOCH, List.of());
  }

  private static Seen stepFrom(String... before) {
    Seen step = seen(Kind.WRONG_BALANCE, "b", 10).holding("90");
    List<Exhibit.Change> changes =
        Stream.of(before).map(value -> new Exhibit.Change(10, 7, value, "90")).toList();
    step.exhibit =
        new StepExhibit(
            "b", StepExhibit.Grain.READS, 10, 10, List.of(7L), changes, List.of(), List.of());
    return step;
  }

  private static List<String> byReads(Seen... all) {
    Setting unlisted = new Setting(SETTING.bank(), ALL, false, false, List.of());
    return Grouping.entries(unlisted, Stream.of(all).map(Seen::event).toList(), COVERED).stream()
        .map(Grouping.Entry::finding)
        .map(one -> one.kind() + " " + String.join(" ", one.copies()))
        .toList();
  }

  @Test
  void aSecondSightOfACarriedErrorBlamesNoMoreThanTheFirst() {
    Seen cause = seen(Kind.WRONG_BALANCE, "a", 10);
    Seen carried = seen(Kind.WRONG_BALANCE, "b c", 20);
    Seen later = seen(Kind.WRONG_BALANCE, "sink", 25).ofTransfer(20);
    carried.examined = List.of("a", "b", "c");
    later.examined = List.of("a", "sink");
    assertThat(entries(cause, carried, later)).containsExactly("wrong-balance a");
  }

  @Test
  void aCommitThatOnlyReplacedADamagedRowIsNotNamed() {
    Seen damage = seen(Kind.DAMAGED_ROW, "sink", 20).since(5);
    Seen commit = seen(Kind.WRONG_AMOUNT, "sink", 20).inherited();
    assertThat(findings(commit, damage))
        .extracting(Finding::firstBadCommit, Finding::goodThrough)
        .containsExactly(tuple(null, 5L));
  }

  @Test
  void aCommitThatIsWrongInItselfMayHaveComeBeforeALossWithWideBounds() {
    Seen loss = seen(Kind.LOST_HISTORY, "a b c sink", 30).since(5);
    assertThat(entries(loss, seen(Kind.MISSING_LEG, "a", 20).in(8))).hasSize(2);
  }

  @Test
  void aLossExplainsALaterTornCommitOnlyIfThatWasListedJustOnce() {
    Seen loss = seen(Kind.LOST_HISTORY, "a b c sink", 30);
    Seen torn = seen(Kind.MISSING_LEG, "a", 40).in(8);
    assertThat(entries(loss, torn)).containsExactly("lost-history a b c sink", "missing-leg a");
    torn.steps = List.of(Filing.UNCONFIRMED);
    assertThat(entries(loss, torn)).hasSize(1);
  }

  @Test
  void aStrikeThatCopiesPlaceApartCountsOnce() {
    Seen early = seen(Kind.MALFORMED_ROW, "a b c sink", 20).in(8);
    Seen late = seen(Kind.MALFORMED_ROW, "a b c sink", 24).in(8).ofTransfer(20);
    assertThat(findings(seen(Kind.MALFORMED_ROW, "a b c sink", 10), early, late))
        .extracting(Finding::count)
        .containsExactly(2L);
  }

  @Test
  void damageToTwoRowsOfEveryCopyIsOneEntry() {
    assertThat(
            entries(
                seen(Kind.DAMAGED_ROW, "a", 10).since(5),
                seen(Kind.DAMAGED_ROW, "b c sink", 21).since(6),
                seen(Kind.DAMAGED_ROW, "a b c sink", 20).since(6).in(8)))
        .hasSize(1);
  }

  /** The first member has exact positions, so only there the row is seen to go back by a commit. */
  @Test
  void aRowThatIsSetBackOnEveryCopyIsOneEntry() {
    assertThat(
            entries(
                seen(Kind.UNDONE_COMMIT, "a", 10), seen(Kind.DAMAGED_ROW, "b c sink", 21).since(6)))
        .containsExactly("damaged-row a b c sink");
    Seen another = seen(Kind.UNDONE_COMMIT, "a", 10).in(8);
    assertThat(entries(another, seen(Kind.DAMAGED_ROW, "a b c", 21).since(6))).hasSize(1);
    assertThat(entries(another, seen(Kind.DAMAGED_ROW, "a", 21).since(6))).hasSize(2);
  }

  /** The other half is in the next window, which a search that began anew has yet to reach. */
  @Test
  void halfOfASwapJoinsItsEntry() {
    assertThat(
            entries(
                seen(Kind.MISPLACED_COMMIT, "sink", 10), seen(Kind.MISSING_COMMIT, "a b c", 11)))
        .containsExactly("misplaced-commit sink");
  }

  @Test
  void aLossExplainsAllButACommitThatIsWrongInItselfOnAnotherCopy() {
    Seen loss = seen(Kind.LOST_HISTORY, "a b", 10);
    joins(Relation.UNSETTLED, loss, seen(Kind.DAMAGED_ROW, "c", 20).since(5).in(8));
    assertThat(entries(loss, seen(Kind.STRAY_WRITE, "c", 20).in(8))).hasSize(2);
  }

  @Test
  void aHalfThatComesFirstLeavesTheSwapUnproven() {
    assertThat(
            findings(
                seen(Kind.MISSING_COMMIT, "a b sink", 8), seen(Kind.MISPLACED_COMMIT, "c", 10)))
        .extracting(Finding::copies, Finding::firstProven, Finding::goodThrough)
        .containsExactly(tuple(List.of("c"), false, 7L));
    assertThat(
            entries(
                seen(Kind.MISPLACED_COMMIT, "c", 10), seen(Kind.MISSING_COMMIT, "a b", 11).in(8)))
        .hasSize(2);
  }

  @Test
  void whatOnlyABorrowerShowsIsNotProvenFirst() {
    assertThat(findings(seen(Kind.MISSING_COMMIT, "sink", 10)).get(0).firstProven()).isFalse();
    assertThat(findings(seen(Kind.MISSING_COMMIT, "a sink", 10)).get(0).firstProven()).isTrue();
  }

  @Test
  void manyDamagedRowsOnOneCopyAndOthersOnAnotherAreTwoEntries() {
    assertThat(
            entries(
                LongStream.range(0, 8)
                    .mapToObj(
                        row ->
                            seen(Kind.DAMAGED_ROW, row < 4 ? "b" : "c", 20 + row).since(5).in(row))
                    .toArray(Seen[]::new)))
        .hasSize(2);
  }
}
