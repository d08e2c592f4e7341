package io.ledgerwatch.harness.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DispatcherTest {
  private static final Method WORK = new Method("work");
  private static final String FIRST = "auditor-2";
  private static final String SECOND = "auditor-1";
  private static final Cells CELLS = new Cells(Specs.of(new Bank(1, 8, 80, 0, 5), 1, 10, 1, 1, 2));
  private static final List<String> AUDITORS = List.of(FIRST, SECOND);

  private final World world = new World(1);
  private final SimNode leader = world.start("leader");
  private final Dispatcher dispatcher =
      new Dispatcher(leader, leader, CELLS, new Owners(), new Retries(leader));
  private final List<String> asked = new ArrayList<>();
  private List<String> up = AUDITORS;

  DispatcherTest() {
    for (String name : AUDITORS) {
      world
          .start(name)
          .serve(
              WORK,
              (from, body) -> {
                asked.add(name);
                return CompletableFuture.completedFuture(new Out());
              });
    }
    dispatcher.review(up, Set.copyOf(up));
    leader.every(Duration.ofMillis(50), () -> dispatcher.review(up, Set.copyOf(up)));
  }

  @Test
  void aCallGoesToTheNodeThatHasItsCapture() {
    assertThat(await(send(SECOND, false), 1).node()).isEqualTo(SECOND);
  }

  @Test
  void aCallDoesNotWaitForAnAuditorThatIsGone() {
    world.node(FIRST).pause();
    CompletableFuture<Dispatcher.Answer> answer = send(FIRST, true);
    up = List.of(SECOND);

    assertThat(await(answer, 1).node()).isEqualTo(SECOND);
  }

  @Test
  void aSlowCallGoesToAnotherAuditorToo() {
    world.node(FIRST).pause();

    assertThat(await(send(null, false), 15).node()).isEqualTo(SECOND);
  }

  @Test
  void aScanOfUnknownLengthIsGivenLongerBeforeAnotherAuditorRepeatsIt() {
    world.node(FIRST).pause();
    CompletableFuture<Dispatcher.Answer> answer =
        dispatcher.send(
            new Dispatcher.Call(WORK, Out::new, "kind", 0, 0, 0, null, null, false, true));
    world.run(Duration.ofSeconds(29));

    assertThat(asked).isEmpty();
    assertThat(await(answer, 15).node()).isEqualTo(SECOND);
  }

  @Test
  void aLostCallForOneFeedGoesToItsReaderAgainAndToNoOther() {
    world.cut("leader", SECOND);
    CompletableFuture<Dispatcher.Answer> answer = send(null, true);
    world.heal("leader", SECOND);

    await(answer, 15);
    assertThat(asked).containsExactly(SECOND);
  }

  @Test
  void theStoresRefusalIsPassedOnAndNotTriedElsewhere() {
    int code = CaptureCalls.KINDS.indexOf(StoreException.Kind.COLLECTED);
    world
        .node(FIRST)
        .serve(
            WORK,
            (from, body) -> CompletableFuture.failedFuture(CallException.refusal(code, "gone")));
    CompletableFuture<StoreException> failure =
        send(null, false).handle((answer, cause) -> StoreException.of(cause));

    assertThat(await(failure, 1).kind()).isEqualTo(StoreException.Kind.COLLECTED);
    assertThat(asked).isEmpty();
  }

  @Test
  void noAuditorOfAFleetGetsTwoHistoriesWhileAThirdAreAway() {
    RunSpec spec = Specs.of(new Bank(1, 8, 80, 0, 5), 24, 10, 24, 10, 99);
    Dispatcher fleet =
        new Dispatcher(leader, leader, new Cells(spec), new Owners(), new Retries(leader));
    List<String> able = new ArrayList<>(Roster.of(spec).relayed());
    Collections.shuffle(able, new Random(1));
    able.subList(0, 30).clear();
    fleet.review(List.copyOf(able), Set.copyOf(able));

    List<String> histories = firstChoices(fleet, 4);
    assertThat(histories).doesNotHaveDuplicates().isSubsetOf(able);
    List<String> all = firstChoices(fleet, 9);
    assertThat(able).allMatch(node -> Collections.frequency(all, node) <= 2);

    String lost = histories.get(7);
    able.remove(lost);
    fleet.review(List.copyOf(able), Set.copyOf(able));
    histories.set(7, firstChoices(fleet, 4).get(7));
    assertThat(firstChoices(fleet, 4))
        .as("after one more is lost")
        .isEqualTo(histories)
        .doesNotContain(lost);
  }

  /** For the first turns of each of ten cells. */
  private static List<String> firstChoices(Dispatcher fleet, int turns) {
    List<String> nodes = new ArrayList<>();
    for (int i = 0; i < 10 * turns; i++) {
      nodes.add(
          fleet.first(
              new Dispatcher.Call(
                  WORK, Out::new, "kind", i / turns, i % turns, 0, null, null, false, false)));
    }
    return nodes;
  }

  private CompletableFuture<Dispatcher.Answer> send(String holder, boolean alone) {
    return dispatcher.send(
        new Dispatcher.Call(
            WORK, Out::new, "kind", 0, 0, 0, holder, alone ? "primary" : null, false, false));
  }

  private <T> T await(CompletableFuture<T> future, int simulatedSeconds) {
    assertThat(world.runUntil(future::isDone, Duration.ofSeconds(simulatedSeconds))).isTrue();
    return future.join();
  }
}
