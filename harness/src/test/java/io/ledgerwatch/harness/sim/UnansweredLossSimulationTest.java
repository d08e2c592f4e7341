package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SlowLinks;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Commit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** The first transfers after a backup are still waiting for their reply when it is restored. */
class UnansweredLossSimulationTest {
  @Test
  void theFirstOfThemIsProvenFirstIfTheAuditHadReadIt() {
    play(
        Duration.ZERO,
        (entry, lost) -> {
          assertThat(entry.firstBadCommit()).isEqualTo(lost.get(0).version());
          assertThat(entry.firstProven()).isTrue();
          assertThat(entry.transfers().get(0).id()).isEqualTo(lost.get(0).id().toString());
        });
  }

  @Test
  void noLaterCommitIsProvenFirstIfItHadNot() {
    play(
        Duration.ofSeconds(6),
        (entry, lost) -> {
          assertThat(entry.firstProven()).isFalse();
          assertThat(entry.goodThrough()).isLessThan(lost.get(0).version());
          assertThat(lost).extracting(Commit::version).contains(entry.firstBadCommit());
        });
  }

  @Test
  void aCountThatLacksThemIsNotCalledExact() {
    play(
        Duration.ZERO,
        (entry, lost) -> {
          assertThat(entry.lost().transfers()).isLessThanOrEqualTo(lost.size());
          if (entry.lost().exact()) {
            assertThat(entry.lost().transfers()).as("the exact count").isEqualTo(lost.size());
          }
        });
  }

  private static void play(Duration auditDelay, BiConsumer<Finding, List<Commit>> check) {
    Schedules.requireAllHold(2, Schedules.withNoMode(seed -> new Restore(seed, auditDelay, check)));
  }

  private static final class Restore extends RunSchedule {
    private final BiConsumer<Finding, List<Commit>> check;
    private boolean repliesHang;
    private List<Commit> lost = List.of();

    Restore(long seed, Duration auditDelay, BiConsumer<Finding, List<Commit>> check) {
      super(seed, false, drawn -> Specs.delayed(SlowLinks.nodes(drawn), auditDelay));
      this.check = check;
      troubled = false;
      reading = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(2000, 3000, () -> repliesHang = true);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Commits> commit(Transactions batch) {
          return super.commit(batch)
              .thenCompose(
                  reply -> {
                    if (!repliesHang
                        || !Text.isAccount(batch.keys().get(0))
                        || reply.status(0) != Commits.Status.COMMITTED) {
                      return CompletableFuture.completedFuture(reply);
                    }
                    repliesHang = false;
                    world.after(800 * World.MILLISECOND, () -> restore(reply.version(0) - 1));
                    return Futures.after(node, Duration.ofSeconds(2))
                        .thenApply(timedOut -> new Commits(batch.size()));
                  });
        }
      };
    }

    private void restore(long backup) {
      lost = cluster.transfersAfter(backup);
      cluster.goBackTo(backup, null);
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.findings()).extracting(Finding::kind).containsExactly("lost-history");
      check.accept(report.findings().get(0), lost);
    }
  }
}
