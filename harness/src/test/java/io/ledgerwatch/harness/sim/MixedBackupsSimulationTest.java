package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every copy is restored, and not all from the same backup. */
class MixedBackupsSimulationTest {
  @Test
  void everyMemberThatLostCommitsIsBlamed() {
    Schedules.requireAllHold(3, Schedules.withNoMode(seed -> new MixedBackups(seed, false)));
  }

  @Test
  void alsoIfTheStoreGoesOnFromTheOlderBackup() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new MixedBackups(seed, true)));
  }

  private static final class MixedBackups extends RunSchedule {
    private final boolean fromTheOlder;
    private long older;
    private long newer;

    MixedBackups(long seed, boolean fromTheOlder) {
      super(seed, false);
      this.fromTheOlder = fromTheOlder;
      troubled = false;
      truth.distrustStore();
    }

    @Override
    void plan() {
      underLoad(500, 1000, () -> older = cluster.version());
      underLoad(2000, 2500, () -> newer = cluster.version());
      underLoad(4000, 4500, this::restore);
    }

    private void restore() {
      if (fromTheOlder) {
        new Outcast(cluster, "replica-2").restore(newer);
        cluster.goBackTo(older, "replica-2");
        return;
      }
      cluster.goBackTo(newer, null);
      for (String copy : List.of("replica-1", "replica-2")) {
        Outcast member = new Outcast(cluster, copy);
        member.restore(older);
        member.applyWhatFits();
      }
    }

    @Override
    void judge(RunState report) {
      require(
          report.findings().stream()
              .flatMap(one -> one.copies().stream())
              .toList()
              .containsAll(Cluster.COPIES),
          Broken.Invariant.RIGHT_FINDING,
          "a member that went back to %d or %d is not blamed".formatted(older, newer),
          report);
    }
  }
}
