package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replies give no position, and the store loses commits that the audit has not read yet. */
class UnreadLossSimulationTest {
  private enum OldLog {
    WHOLE,
    /** It is rewound after the first reading. */
    READ_ONCE,
    SLOW,
    LACKS_THE_FIRST
  }

  @ParameterizedTest
  @EnumSource
  void theOldLeadersLogNamesTheFirstOnlyIfItHasThemAll(OldLog log) {
    Schedules.requireAllHold(
        3, Schedules.withModes(seed -> new Failover(seed, log), Mode.NO_OLD_READS));
  }

  private static final class Failover extends RunSchedule {
    private final OldLog log;
    private Changes abandoned = new Changes(0);
    private long first;

    Failover(long seed, OldLog log) {
      super(seed, false, spec -> Specs.delayed(spec, Duration.ofSeconds(6)));
      this.log = log;
      troubled = false;
      reading = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(
          300,
          2000,
          () -> {
            long fork = cluster.version();
            world.after(2000 * World.MILLISECOND, () -> failOver(fork));
          });
    }

    private void failOver(long fork) {
      first = cluster.transfersAfter(fork).get(0).version();
      SimCopy leader = cluster.copy("primary");
      abandoned =
          leader.changes(
              KeyRange.table(Keys.RECEIPTS),
              log == OldLog.LACKS_THE_FIRST ? first : fork,
              leader.newest());
      cluster.goBackTo(fork, null);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Set<Promise> promises() {
          return Set.of(Promise.SAME_POSITIONS);
        }

        @Override
        public Optional<AbandonedLogs> abandonedLogs() {
          return Optional.of(
              (range, after, pages) -> {
                assertThat(after).isLessThan(first);
                pages.accept(abandoned);
                abandoned = log == OldLog.READ_ONCE ? new Changes(0) : abandoned;
                return Futures.after(node, Duration.ofSeconds(log == OldLog.SLOW ? 12 : 0));
              });
        }
      };
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.findings()).extracting(Finding::kind).containsExactly("lost-history");
      Finding entry = report.findings().get(0);
      assertThat(entry.firstBadCommit())
          .isEqualTo(log == OldLog.LACKS_THE_FIRST ? null : Long.valueOf(first));
      assertThat(first).isBetween(entry.goodThrough() + 1, entry.badAt());
    }
  }
}
