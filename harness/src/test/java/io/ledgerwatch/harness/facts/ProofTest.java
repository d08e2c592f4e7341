package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState.Ending;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.log.Settlements;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Unheard;
import io.ledgerwatch.wire.Json;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A night in which one worker has lost its disk again and again, with many transfers open. */
class ProofTest {
  private static final Setting SETTING =
      new Setting(new Bank(7, 3, 301, 0, 5), List.of("primary"), false, true);
  private static final int OPEN = 10_000;
  private static final int WIPES = 60;
  private static final long OLDEST = Streams.id(0, 1);
  private static final long NOT_RETIRED = Streams.id(0, 2);
  private static final long LATEST = Streams.id(0, WIPES);

  private final Saved passed = passed(afterWipes(WIPES));

  /** Odd transfers have committed, and those before the hundredth had replies. */
  private static Transfer settled(long stream, long sequence) {
    boolean odd = sequence % 2 == 1;
    Outcome outcome = odd ? Outcome.COMMITTED : Outcome.ABORTED;
    return new Transfer(stream, sequence, 1, 2, 3, outcome, odd ? 1000 * sequence : 0, true);
  }

  private static List<Transfer> settlements(long stream) {
    return new AbstractList<>() {
      @Override
      public Transfer get(int index) {
        return settled(stream, 100 + index);
      }

      @Override
      public int size() {
        return OPEN;
      }
    };
  }

  static Proof afterWipes(int wipes) {
    Map<Long, Long> ends = new HashMap<>();
    List<Unheard> unheard = new ArrayList<>();
    for (int epoch = 1; epoch <= wipes; epoch++) {
      long stream = Streams.id(0, epoch);
      Closure closure = Closure.none(stream);
      ends.put(stream, 100L + OPEN);
      unheard.add(
          new Unheard(
              stream == NOT_RETIRED ? closure : closure.retire(Cursor.START),
              settlements(stream),
              0));
    }
    return Proof.of(90, ends, unheard);
  }

  private static Saved passed(Proof proof) {
    Proof sent = Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(proof), Proof.class);
    return new Saved(SETTING, Facts.of(sent), LeaderView.NONE, Instant.EPOCH)
        .learn(Facts.of(Ending.of(List.of(), List.of(), true)));
  }

  private static Testimony toldOfACommit(long stream, long sequence) {
    Transfer told = new Transfer(stream, sequence, 1, 2, 3, Outcome.COMMITTED, 50, false);
    return new Testimony(stream, List.of(told), 0);
  }

  private static Testimony closure(long stream) {
    return new Testimony(stream, List.of(), 0, Settlements.of(settlements(stream)));
  }

  private static Saved heard(Saved before, Testimony... disks) {
    return before.hear(() -> List.of(disks));
  }

  private static List<ReasonCode> reasons(Saved saved) {
    return saved.state(false).ending().reasons().stream().map(Reason::code).toList();
  }

  @Test
  void furtherUnansweredTransfersTakeNoRoom() {
    int more =
        Json.MAPPER.writeValueAsBytes(afterWipes(5 * WIPES)).length
            - Json.MAPPER.writeValueAsBytes(afterWipes(WIPES)).length;

    assertThat(more / (4 * WIPES)).as("bytes for each stream of 10,000").isLessThan(40);
  }

  @Test
  void theLikeliestRepliesNeedNoOtherDisk() {
    for (long stream : List.of(NOT_RETIRED, LATEST)) {
      assertThat(reasons(heard(passed, toldOfACommit(stream, 101)))).isEmpty();
      assertThat(reasons(heard(passed, toldOfACommit(stream, 102))))
          .containsExactly(ReasonCode.VIOLATION);
    }
  }

  @Test
  void aReplyThatTheLogHasOnRecordNeedsNoOtherDisk() {
    assertThat(reasons(heard(passed, toldOfACommit(OLDEST, 99)))).isEmpty();
  }

  @Test
  void anyOtherReplyIsHeldAgainstTheClosureOnALogNodesDisk() {
    assertThat(reasons(heard(passed, toldOfACommit(OLDEST, 101), closure(OLDEST)))).isEmpty();
    assertThat(reasons(heard(passed, toldOfACommit(OLDEST, 102), closure(OLDEST))))
        .containsExactly(ReasonCode.VIOLATION);
  }

  @Test
  void withoutThatDiskItBarsAPassUntilBothAreCollected() {
    Testimony sound = toldOfACommit(OLDEST, 101);
    Saved onItsHost = heard(passed, sound, closure(LATEST));

    assertThat(reasons(onItsHost)).containsExactly(ReasonCode.UNKNOWN_OUTCOMES);
    assertThat(reasons(heard(onItsHost, closure(OLDEST))))
        .containsExactly(ReasonCode.UNKNOWN_OUTCOMES);
    assertThat(reasons(heard(onItsHost, toldOfACommit(OLDEST, 103), closure(OLDEST))))
        .containsExactly(ReasonCode.UNKNOWN_OUTCOMES);
    assertThat(reasons(heard(onItsHost, sound, closure(OLDEST)))).isEmpty();
  }

  @Test
  void anOutlineOfScatteredTransfersIsShortAndLacksNone() {
    List<Transfer> scattered =
        settlements(OLDEST).stream().filter(one -> one.sequence() % 3 == 0).toList();
    Settlements outline = Settlements.within(0, List.of(scattered));
    Settlements.Finder finder = outline.finder();

    assertThat(outline.byStream().get(OLDEST)).hasSizeLessThan(60);
    assertThat(scattered).allMatch(finder::isLeftOut);
    assertThat(finder.isLeftOut(settled(OLDEST, 103))).isFalse();
  }

  @Test
  void aClosureDoesNotAnswerForATransferThatItLacks() {
    for (int size : List.of(3, 16, 17, 40)) {
      List<Transfer> all =
          IntStream.range(0, size).mapToObj(i -> settled(OLDEST, 101 + 4L * i)).toList();
      Saved outlined =
          passed(new Proof(90, Map.of(OLDEST, 100L + OPEN), Settlements.within(0, List.of(all))));
      for (Transfer lacked : all) {
        Transfer refused =
            new Transfer(OLDEST, lacked.sequence(), 1, 2, 3, Outcome.ABORTED, 0, false);
        Testimony reply = new Testimony(OLDEST, List.of(refused), 0);
        List<Transfer> others = all.stream().filter(one -> !one.equals(lacked)).toList();
        Testimony most = new Testimony(OLDEST, List.of(), 0, Settlements.of(others));
        Testimony rest = new Testimony(OLDEST, List.of(), 0, Settlements.of(List.of(lacked)));

        assertThat(reasons(heard(outlined, reply, most)))
            .as("without %d of %d", lacked.sequence(), size)
            .containsExactly(ReasonCode.UNKNOWN_OUTCOMES);
        assertThat(reasons(heard(outlined, reply, most, rest)))
            .containsExactly(ReasonCode.VIOLATION);
        assertThat(reasons(heard(outlined, toldOfACommit(OLDEST, 163), most, rest))).isEmpty();
      }
    }
  }

  @Test
  void aWholeClosureAlsoAnswersForTheGapsOfAnOutline() {
    List<Transfer> scattered =
        settlements(OLDEST).stream().filter(one -> one.sequence() % 3 == 0).toList();
    Saved outlined =
        passed(
            new Proof(90, Map.of(OLDEST, 100L + OPEN), Settlements.within(0, List.of(scattered))));
    Testimony onRecord = toldOfACommit(OLDEST, 9001);
    Testimony whole = new Testimony(OLDEST, List.of(), 0, Settlements.of(scattered));
    Testimony earlier =
        new Testimony(OLDEST, List.of(), 0, Settlements.of(scattered.subList(0, 9)));

    assertThat(reasons(heard(outlined, onRecord, earlier, whole))).isEmpty();
    assertThat(reasons(heard(outlined, onRecord, earlier)))
        .containsExactly(ReasonCode.UNKNOWN_OUTCOMES);
    assertThat(reasons(heard(outlined, toldOfACommit(OLDEST, 9000), whole)))
        .containsExactly(ReasonCode.VIOLATION);
  }
}
