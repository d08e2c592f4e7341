package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.harness.sim.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A row has looked wrong for half a minute, so it is asked about only every two seconds. */
class SuspectsTest {
  private static final WrongReads.Row READ =
      new WrongReads.Row(WrongReads.How.HISTORY, 1, 5, "1", "2");

  private final World world = new World(1);
  private final List<WrongReads> found = new ArrayList<>();
  private final Suspects suspects = new Suspects("a", world.start("auditor"), found::add, () -> {});
  private Suspects.Answer answer = Suspects.Open.STILL_WRONG;
  private long askedAt;

  SuspectsTest() {
    suspects.suspect(
        READ,
        () -> {
          askedAt = world.nowNanos();
          return CompletableFuture.completedFuture(answer);
        });
    world.runUntil(() -> askedAt > 32_000 * World.MILLISECOND, Duration.ofMinutes(1));
  }

  @Test
  void theLastCallAsksAgainAtOnce() {
    answer = new Suspects.Contradicted(READ);
    CompletableFuture<Boolean> settled = suspects.settle();
    world.run(Duration.ofMillis(100));

    assertThat(settled).isCompletedWithValue(true);
    assertThat(found).hasSize(1);
  }

  @Test
  void itGivesUpBeforeTheLeaderDoes() {
    CompletableFuture<Boolean> settled = suspects.settle();
    world.run(Duration.ofSeconds(3));

    assertThat(settled).isCompletedWithValue(false);
    assertThat(found).isEmpty();
  }
}
