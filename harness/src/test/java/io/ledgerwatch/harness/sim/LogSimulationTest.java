package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.harness.log.LogSabotage;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.schedule.LogSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.StintSchedule;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogSimulationTest {
  private static final int SCHEDULES = 5000;

  @Test
  void everyInvariantHoldsInEverySchedule() {
    Map<String, Integer> markers = Schedules.requireAllHold(SCHEDULES, LogSchedule::new);
    assertThat(markers)
        .containsKeys(
            "settled as COMMITTED",
            "settled as ABORTED",
            "late transfer stopped by its fence",
            "fence lost to its transfer",
            "stale read",
            "slot reused",
            "stream replaced",
            "ledger not whole",
            "segment trimmed",
            "streams retired",
            "exact loss",
            "bounded loss",
            "replies lost",
            "torn write",
            "write to a full disk",
            "old disk",
            "empty disk");
  }

  @Test
  void everyInvariantHoldsWhileStreamsAreTakenUpAgain() {
    assertThat(Schedules.requireAllHold(300, StintSchedule::new))
        .containsKeys("stream resumed", "streams retired", "old disk", "empty disk", "exact loss");
  }

  @Test
  void aSeedGivesTheSameScheduleEveryTime() {
    for (long seed = 1; seed <= 20; seed++) {
      Schedule first = new LogSchedule(seed);
      Schedule again = new LogSchedule(seed);
      first.play();
      again.play();
      assertThat(again.world.random().nextLong()).isEqualTo(first.world.random().nextLong());
    }
  }

  @Test
  void withoutTheFenceAnAbortedTransferCommits() {
    assertThat(Schedules.anyBreaks(Invariant.OUTCOMES_TRUE, SCHEDULES, Unfenced::new)).isTrue();
  }

  @Test
  void withoutTheSealAnAnswerIsWrong() {
    assertThat(Schedules.anyBreaks(Invariant.ANSWERS_TRUE, SCHEDULES, Unsealed::new)).isTrue();
  }

  @Test
  void withoutCatchUpAnAnswerIsWrong() {
    assertThat(Schedules.anyBreaks(Invariant.ANSWERS_TRUE, SCHEDULES, NotCaughtUp::new)).isTrue();
  }

  /** Fences are never sent, so "no receipt" is taken for "aborted". */
  private static final class Unfenced extends LogSchedule {
    Unfenced(long seed) {
      super(seed);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          if (batch.endWrite(0) > 1) {
            return super.commit(batch);
          }
          Commits pretended = new Commits(batch.size());
          for (int i = 0; i < batch.size(); i++) {
            pretended.set(i, Commits.Status.COMMITTED, 1);
          }
          return CompletableFuture.completedFuture(pretended);
        }
      };
    }
  }

  private static final class Unsealed extends LogSchedule {
    Unsealed(long seed) {
      super(seed);
    }

    @Override
    public void boot(String name) {
      super.boot(name);
      if (disk(name) != null) {
        LogSabotage.ignoreSeals(world.node(name));
      }
    }
  }

  private static final class NotCaughtUp extends LogSchedule {
    NotCaughtUp(long seed) {
      super(seed);
    }

    @Override
    public void boot(String name) {
      super.boot(name);
      if (disk(name) != null) {
        LogSabotage.skipCatchUp(world.node(name));
      }
    }
  }
}
