package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.doAnswer;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.never;
import static org.mockito.Mockito.verify;
import static org.mockito.Mockito.when;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.RunClock;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.log.Settlements;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.writer.Courier;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.ToldChanges;
import io.ledgerwatch.harness.sim.engine.SimChanges;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A launcher of one worker node and one log node, each of whose disks knows of one commit. */
class DiskHandInTest {
  private static final String WORKER = "worker-1";
  private static final String LOG = "log-1";
  private static final Facts LOAD = Facts.of(Phase.LOAD, RunClock.ZERO);
  private static final Facts CLOSING = Facts.of(Phase.CLOSING, RunClock.ZERO);

  private record HandIn(Testimony testimony, CompletableFuture<Void> taken) {}

  private final World world = new World(1);
  private final Map<String, List<Testimony>> disks =
      new HashMap<>(Map.of(WORKER, List.of(knows(1, 5, 6)), LOG, List.of(knows(2, 3, 0))));
  private final List<HandIn> handIns = new ArrayList<>();
  private final RunObserver observer = mock(RunObserver.class);
  private final SimChanges changes = new SimChanges();
  private final DiskHandIn hearing;
  private Witnesses told = Witnesses.NONE;

  DiskHandInTest() {
    Courier courier = mock(Courier.class);
    when(courier.spec()).thenReturn(Specs.of(new Bank(7, 3, 301, 0, 5), 1, 1, 2, 1, 1));
    when(courier.loop()).thenReturn(world.start("launcher"));
    when(courier.handIn(any()))
        .then(
            call -> {
              HandIn next = new HandIn(call.getArgument(0), new CompletableFuture<>());
              handIns.add(next);
              return next.taken;
            });

    doAnswer(call -> told = told.merge(call.<Facts>getArgument(0).part(Witnesses.NONE)))
        .when(observer)
        .learn(any());
    hearing = new DiskHandIn(courier, observer, Set.of(WORKER, LOG), disks::get, any -> changes);
  }

  private static Testimony knows(long stream, long sequence, long wholeBelow) {
    Transfer commit = new Transfer(stream, sequence, 0, 1, 1, Outcome.COMMITTED, sequence, false);
    return new Testimony(stream, List.of(commit), wholeBelow);
  }

  private void speakFor(Facts known, String... down) {
    hearing.speakFor(Set.of(down), known);
    world.run(Duration.ofMillis(1));
  }

  private List<Testimony> pending() {
    return handIns.stream().filter(one -> !one.taken.isDone()).map(HandIn::testimony).toList();
  }

  private void logTakesThem() {
    List.copyOf(handIns).forEach(one -> one.taken.complete(null));
  }

  @Test
  void onlyAReadingAfterTheStreamsHaveClosedVouchesAndOnlyForThose() {
    speakFor(CLOSING, WORKER);
    speakFor(CLOSING, WORKER);
    assertThat(handIns).extracting(HandIn::testimony).containsExactly(knows(1, 5, 0));
    assertThat(told.marks()).isEqualTo(knows(1, 5, 0).told());

    disks.put(WORKER, List.of(knows(1, 7, 8), knows(4, 0, 1)));
    logTakesThem();
    assertThat(pending()).containsExactly(knows(1, 7, 8));
    assertThat(told.testified()).isEmpty();

    logTakesThem();
    assertThat(told.testified()).containsExactly(WORKER);
  }

  @Test
  void theLogIsNotHandedItsOwnClosures() {
    Settlements closed = Settlements.of(knows(9, 1, 0).told());
    disks.put(LOG, List.of(knows(2, 3, 0), new Testimony(9, List.of(), 0, closed)));

    speakFor(CLOSING, LOG);

    assertThat(pending()).containsExactly(knows(2, 3, 0));
  }

  @Test
  void theChangesOfBalancesThatANodeHadReadGoToTheAudit() {
    changes.append(List.of(ToldChanges.in(1, null)));

    speakFor(Facts.NONE, WORKER);

    verify(observer).handIn(changes.load());
  }

  @Test
  void soDoThoseThatItGoesOnReadingWhileItIsCutOff() {
    changes.append(List.of(ToldChanges.in(1, null)));
    speakFor(Facts.NONE, WORKER);
    List<BalanceChange> later = List.of(ToldChanges.in(2, null));
    changes.append(later);

    speakFor(Facts.NONE, WORKER);
    verify(observer, never()).handIn(later);
    world.run(Duration.ofSeconds(1));
    speakFor(Facts.NONE, WORKER);
    verify(observer).handIn(later);

    speakFor(Facts.NONE);
    speakFor(Facts.NONE, WORKER);
    verify(observer).handIn(changes.load());
  }

  @Test
  void nobodySpeaksForANodeThatIsUpOrOnAnotherHost() {
    speakFor(CLOSING, "worker-2");
    assertThat(handIns).isEmpty();
    assertThat(told).isEqualTo(Witnesses.NONE);
  }

  @Test
  void whatWasHandedInUnderLoadIsReadAgainAtTheClose() {
    speakFor(LOAD, WORKER, LOG);
    assertThat(pending()).containsExactly(knows(1, 5, 0));
    logTakesThem();
    logTakesThem();
    assertThat(told.testified()).isEmpty();

    speakFor(CLOSING, WORKER, LOG);
    assertThat(pending()).containsExactly(knows(2, 3, 0), knows(1, 5, 0));
  }

  @Test
  void aNodeThatReturnsSpeaksForItselfUntilItIsGoneAgain() {
    speakFor(CLOSING, WORKER);
    speakFor(CLOSING);
    assertThat(pending()).isEmpty();
    assertThat(told.testified()).isEmpty();

    speakFor(CLOSING, WORKER);
    assertThat(pending()).hasSize(1);
  }

  @Test
  void itSpeaksForItsOwnNodesThatHearNothing() {
    speakFor(Witnesses.deaf("worker-2"));
    assertThat(handIns).isEmpty();
    speakFor(Facts.of(Witnesses.NONE.merge(Witnesses.deaf(WORKER).part(Witnesses.NONE))));
    assertThat(pending()).containsExactly(knows(1, 5, 0));
  }

  @Test
  void onceRecordsAreLostEveryLogDiskIsRead() {
    Facts lost = mock(Facts.class);
    when(lost.phase()).thenReturn(Phase.CLOSING);
    when(lost.canCountLosses()).thenReturn(false);
    when(lost.part(Witnesses.NONE)).thenReturn(Witnesses.NONE);
    speakFor(lost);
    assertThat(pending()).containsExactly(knows(2, 3, 0));
  }
}
