package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A failover takes back a commit that a reader has listed, and no later commit writes its row. */
class HistoryQuestionTest {
  private final World world = new World(1);
  private final MisreadStore store = new MisreadStore(world, new Bank(1, 10, 320, 0, 5));

  @Test
  void aReadIsExcusedOnceHistoryNoLongerListsTheChangeThatItLacked() {
    assertThat(answer(false).clears()).isTrue();
  }

  @Test
  @KnownIssue(
      value = "only the history in which a change was listed can show that it was taken back",
      failsWith = "the read of a sound store")
  void aReadIsExcusedAfterAFailoverThoughThatHistoryHasBeenDropped() {
    assertThat(answer(true).clears()).as("the read of a sound store").isTrue();
  }

  private Answer answer(boolean dropped) {
    long before = store.newest();
    store.commit(Map.of(4L, "27".getBytes(US_ASCII)));
    store.takeBack(before);
    long position = store.commit(Map.of(5L, "30".getBytes(US_ASCII)));
    store.collectedBelow = dropped ? position : 0;
    CopyCalls copy = new CopyCalls(store.connect(world.start("reader")), "primary");
    CompletableFuture<Answer> answer =
        new HistoryQuestion(new Row(How.HISTORY, 4, position, "32", "27"), before, position)
            .ask(copy);
    world.run(Duration.ofSeconds(1));
    return answer.join();
  }
}
