package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.time.Spans.Span;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two transfers are sent at 1 s. The first commits, and the answers to both are there at 4 s. */
class WorkerHealthTest {
  private final World world = new World(1);
  private final SimNode node = world.start("worker-1");
  private final WorkerHealth health = new WorkerHealth(node);
  private final long sentAt = node.nanoTime();
  private final Commits answers = new Commits(2);

  @BeforeEach
  void send() {
    health.ordered(0);
    health.ordered(1000);
    answers.set(0, Commits.Status.COMMITTED, 0);
  }

  @Test
  void aSlowAcknowledgementCountsWhenItCame() {
    answers.set(1, Commits.Status.REFUSED, 0);
    assertThat(dated()).containsExactly(new Span(4000, 4000));
  }

  @Test
  void theFirstOfABatchDoesNotWaitForTheLast() {
    answers.heard(0, sentAt + 2000 * World.MILLISECOND);
    answers.set(1, Commits.Status.COMMITTED, 0);
    assertThat(dated()).containsExactly(new Span(3000, 3000), new Span(4000, 4000));
  }

  @Test
  void wordThatATimeoutHeldUpMayBeOfAnyMomentSinceTheSending() {
    assertThat(dated()).containsExactly(new Span(4000, 1000));
  }

  @Test
  void aTransferThatTheRunItselfHasRefusedShowsThatTheStoreWorks() {
    answers.set(0, Commits.Status.REFUSED, 0);
    answers.set(1, Commits.Status.REFUSED, 0);
    assertThat(dated()).isEmpty();

    answers.confined(1);

    assertThat(dated()).containsExactly(new Span(4000, 4000));
  }

  @Test
  void aRestartedNodeDatesNothingByAnOrderThatHadBeenWaiting() {
    WorkerHealth restarted = new WorkerHealth(node);
    restarted.ordered(5000);
    answers.set(1, Commits.Status.COMMITTED, 0);
    restarted.acknowledged(sentAt, answers, sentAt);
    restarted.ordered(7000);
    world.run(Duration.ofSeconds(1));
    restarted.ordered(8000);

    assertThat(restarted.effort().answers().all()).containsExactly(new Span(7000, 7000));
  }

  private List<Span> dated() {
    health.acknowledged(sentAt, answers, sentAt + 3000 * World.MILLISECOND);
    return health.effort().answers().all();
  }
}
