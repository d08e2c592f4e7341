package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Promise;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A transfer took account 7 from 100 to 95. Beside its receipt, the replica reads 100 each time.
 */
class SamePositionTest {
  private static final long ACCOUNT = 7;
  private static final long SLOT = Streams.slotKey(Streams.id(0, 1), 0, 8);

  private final World world = new World(1);
  private final MisreadStore store = new MisreadStore(world, new Bank(1, 100, 10_000, 0, 5));
  private final CopyCalls replica =
      new CopyCalls(store.connect(world.start("worker")), "replica-1");
  private long position =
      store.commit(Map.of(ACCOUNT, Decimal.bytes(95), SLOT, "0 7 1 5".getBytes(US_ASCII)));

  @Test
  void thatIsRightIfAnotherTransferPutTheBalanceBack() {
    position = store.commit(Map.of(ACCOUNT, Decimal.bytes(100)));

    assertThat(answer().clears()).isTrue();
  }

  @Test
  void ifAnotherMemberHasTheLegThereTheReadOutlivesAReplacement() {
    leaveTheLegOut();
    assertThat(answer()).as("while they may be on two branches").isEqualTo(Answer.Plain.NONE_YET);

    beat();

    assertThat(answer()).isInstanceOf(Answer.ForTheAudit.class);
  }

  @Test
  void soItDoesWhereMembersHaveTheirOwnPositions() {
    store.promises.remove(Promise.SAME_POSITIONS);
    leaveTheLegOut();
    beat();

    assertThat(answer().clears()).as("the wrong row is forgotten").isFalse();
  }

  @Test
  void thereTooAnotherTransferMayHavePutTheBalanceBack() {
    store.promises.remove(Promise.SAME_POSITIONS);
    IntStream.range(0, 5).forEach(i -> beat());

    thatIsRightIfAnotherTransferPutTheBalanceBack();
  }

  @Test
  @KnownIssue(
      value = "a missing leg is excused once its position is collected",
      failsWith = "the missing leg is excused")
  void aMissingLegStaysInDoubtOnceItsPositionIsGone() {
    store.collectedBelow = store.commit(Map.of(ACCOUNT, Decimal.bytes(90)));

    assertThat(answer().clears()).as("the missing leg is excused").isFalse();
  }

  private void leaveTheLegOut() {
    store.misread = (copy, key, asked) -> copy.equals("replica-1") && key == ACCOUNT ? 1 : asked;
  }

  private void beat() {
    store.commit(Map.of(Heartbeat.KEY, new Heartbeat(5, 5, 1).bytes()));
  }

  private Answer answer() {
    CompletableFuture<Answer> answer =
        new Question.SamePosition(
                new Row(How.SECOND_READ, ACCOUNT, position, "100", "95"),
                new ReadDoubt.Slot(SLOT, 1))
            .ask(replica);
    world.runUntil(answer::isDone, Duration.ofSeconds(1));
    return answer.join();
  }
}
