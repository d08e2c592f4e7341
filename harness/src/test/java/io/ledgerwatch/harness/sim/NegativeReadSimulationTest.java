package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.WrongAnswerSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * One read of a replica has a balance below zero, which no commit stored. It looks like the right
 * read of an overdraft, so only the audit can prove it wrong.
 */
class NegativeReadSimulationTest {
  @Test
  void theAuditProvesItWrongAndBlamesOnlyThatReplica() {
    Schedules.requireAllHold(3, ShowsAnOverdraft::new);
  }

  private static final class ShowsAnOverdraft extends RunSchedule {
    private static final String COPY = "replica-1";

    private boolean armed;

    ShowsAnOverdraft(long seed) {
      super(seed, false);
      troubled = false;
      reading = true;
      modes.removeAll(List.of(Mode.NO_HISTORY, Mode.STALE_READS));
      modes.add(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {
      underLoad(2000, 3000, () -> armed = true);
    }

    @Override
    public void judge(RunState report) {
      List<String> found =
          report.findings().stream().map(one -> one.kind() + " " + one.copies()).toList();
      require(
          found.equals(List.of("wrong-read [" + COPY + "]")),
          Broken.Invariant.RIGHT_FINDING,
          "found " + found,
          report);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<Snapshots> snapshots() {
          Snapshots inner = super.snapshots().orElseThrow();
          return Optional.of(
              copy -> inner.open(copy).thenApply(open -> copy.equals(COPY) ? struck(open) : open));
        }
      };
    }

    private Snapshots.Snapshot struck(Snapshots.Snapshot open) {
      return new ForwardingSnapshot(open) {
        @Override
        public CompletableFuture<Rows> read(long[] keys) {
          if (!armed || !Text.isAccount(keys[0]) || !WrongAnswerSchedule.isAReaderCalling()) {
            return super.read(keys);
          }
          armed = false;
          return super.read(keys)
              .thenApply(
                  rows ->
                      new Rows(
                          rows.version(),
                          rows.keys(),
                          WrongAnswerSchedule.with(rows.values(), 0, "-2")));
        }
      };
    }
  }
}
