package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.WrongAnswerSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One copy reads a wrong balance while another has stopped answering for good. */
class WrongBalanceBesideAnAbsentCopySimulationTest {
  @Test
  void itIsReportedAllTheSame() {
    Schedules.requireAllHold(3, Lying::new);
  }

  private static final class Lying extends RunSchedule {
    private boolean away;
    private boolean lying;

    Lying(long seed) {
      super(seed, false, drawn -> Specs.of(new Bank(seed, 3000, 3_000_000, 0, 5), 2, 14, 2, 1, 3));
      troubled = false;
      reading = true;
      modes.removeAll(List.of(Mode.NO_HISTORY, Mode.STALE_READS));
      modes.add(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {
      underLoad(500, 1000, () -> away = true);
      underLoad(2000, 3000, () -> lying = true);
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().stream().map(Finding::kind).toList().equals(List.of("wrong-read")),
          Broken.Invariant.RIGHT_FINDING,
          "a balance was read wrongly",
          report);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<Snapshots> snapshots() {
          return super.snapshots().map(inner -> copy -> open(inner, copy));
        }
      };
    }

    private CompletableFuture<Snapshots.Snapshot> open(Snapshots inner, String copy) {
      if (away && copy.equals("follower")) {
        return CompletableFuture.failedFuture(
            new StoreException(StoreException.Kind.UNAVAILABLE, "away"));
      }
      boolean lies = lying && copy.equals("replica-1") && WrongAnswerSchedule.isAReaderCalling();
      return inner.open(copy).thenApply(right -> lies ? withAWrongBalance(right) : right);
    }

    private Snapshots.Snapshot withAWrongBalance(Snapshots.Snapshot right) {
      return new Snapshots.Snapshot() {
        @Override
        public boolean isPrefix() {
          return right.isPrefix();
        }

        @Override
        public CompletableFuture<Rows> read(long[] keys) {
          return right.read(keys).thenApply(Lying.this::spoil);
        }

        @Override
        public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
          return right.scan(range, pages);
        }

        @Override
        public void close() {
          right.close();
        }
      };
    }

    private Rows spoil(Rows right) {
      if (!lying || !Text.isAccount(right.keys().get(0))) {
        return right;
      }
      lying = false;
      return new Rows(
          right.version(), right.keys(), WrongAnswerSchedule.with(right.values(), 0, "77777"));
    }
  }
}
