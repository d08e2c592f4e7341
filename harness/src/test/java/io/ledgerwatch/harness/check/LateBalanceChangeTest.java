package io.ledgerwatch.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Watched;
import io.ledgerwatch.harness.facts.Part;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.Question;
import io.ledgerwatch.harness.reads.ReadDoubt;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.ToldChanges;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Account 7 goes from 100 to 103 in window 5. A reader tells the leader late what it saw then. */
class LateBalanceChangeTest {
  private static final BalanceChange RIGHT = shown(1, 103);
  private static final BalanceChange WRONG = shown(2, 42);

  private LastBalances lastBalances = LastBalances.NONE;
  private JudgedChanges judgedChanges = JudgedChanges.NONE;
  private long verified = 1;
  private ReadAudit audit = newLeader();
  private Set<Long> inOtherWindows = Set.of(Watched.state(8, 100));

  @ParameterizedTest
  @ValueSource(longs = {50, 400, 4000})
  void itIsJudgedByItsOwnWindows(long toldAt) {
    verifyThrough(toldAt);

    assertThat(tell(RIGHT)).isEmpty();
    assertThat(tell(WRONG)).singleElement().isInstanceOf(ReadDoubt.class);
  }

  @Test
  void itBarsAPassOnceThoseNoLongerFitInMemory() {
    inOtherWindows = LongStream.range(0, 50_000).boxed().collect(Collectors.toSet());
    verifyThrough(120);

    assertThat(tell(WRONG)).singleElement().isInstanceOf(Question.Unanswerable.class);
  }

  @Test
  void aNewLeaderKnowsTheBalancesOfTheLastMinute() {
    verifyThrough(12);
    audit = newLeader();
    verifyThrough(200);
    audit = newLeader();
    verifyThrough(240);

    assertThat(tell(RIGHT)).isEmpty();
    assertThat(tell(WRONG)).singleElement().isInstanceOf(Question.Unanswerable.class);
  }

  @Test
  void andWhichOlderOnesWereJudged() {
    verifyThrough(1000);
    tell(RIGHT);
    audit = newLeader();
    verifyThrough(1010);

    assertThat(tell(RIGHT)).isEmpty();
    assertThat(tell(WRONG)).singleElement().isInstanceOf(Question.Unanswerable.class);
  }

  private ReadAudit newLeader() {
    return new ReadAudit(verified, lastBalances, copy -> false, found -> found.accept(List.of()));
  }

  private void verifyThrough(long last) {
    Set<Long> change = Set.of(Watched.state(7, 100), Watched.state(7, 103));
    while (verified < last) {
      audit.marked(verified + 1, verified);
      verified++;
      audit.history("primary", heartbeat(verified), verified == 5 ? change : inOtherWindows);
      judge();
    }
  }

  private List<Suspicion.Stage> tell(BalanceChange change) {
    audit.add(List.of(change), judgedChanges);
    return judge().suspicions().stream().map(Suspicion::stage).toList();
  }

  private ReadAudit.Judged judge() {
    ReadAudit.Judged judged = audit.judge(verified);
    judged.handedOn().forEach(this::learn);
    return judged;
  }

  private void learn(Part<?> part) {
    if (part instanceof JudgedChanges more) {
      judgedChanges = judgedChanges.merge(more);
    } else {
      lastBalances = lastBalances.merge((LastBalances) part);
    }
  }

  private static BalanceChange shown(long number, long balance) {
    return ToldChanges.of(number, "primary", 100, balance, heartbeat(4), heartbeat(7), null);
  }

  private static Heartbeat heartbeat(long ordinal) {
    return new Heartbeat(ordinal, ordinal, ordinal * 10);
  }
}
