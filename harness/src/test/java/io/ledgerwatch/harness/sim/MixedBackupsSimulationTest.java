package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Every copy is restored, and not all from the same backup. */
class MixedBackupsSimulationTest {
  @Test
  void everyMemberThatLostCommitsIsBlamed() {
    assertThat(
            Schedules.requireAllHold(
                8, Schedules.withNoMode(seed -> new MixedBackups(seed, false))))
        .containsKey("all blamed");
  }

  @Test
  void alsoIfTheStoreGoesOnFromTheOlderBackup() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new MixedBackups(seed, true)));
  }

  private static final class MixedBackups extends RunSchedule {
    private final boolean fromTheOlder;
    private final Map<String, Outcast> behind = new TreeMap<>();
    private long older;
    private long newer;

    MixedBackups(long seed, boolean fromTheOlder) {
      super(seed, false);
      this.fromTheOlder = fromTheOlder;
      troubled = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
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
        behind.put(copy, member);
      }
    }

    private boolean looksAboutToCatchUp(String copy) {
      return behind.containsKey(copy)
          && behind.get(copy).ownCommits().values().stream().noneMatch(Commit::isTransfer);
    }

    @Override
    public void judge(RunState report) {
      List<String> told = new ArrayList<>();
      for (Finding entry : report.findings()) {
        told.addAll(entry.copies());
        entry.unexamined().stream().filter(this::looksAboutToCatchUp).forEach(told::add);
      }
      if (behind.keySet().stream().noneMatch(this::looksAboutToCatchUp)) {
        world.mark("all blamed");
      }
      require(
          told.containsAll(Cluster.COPIES),
          Broken.Invariant.RIGHT_FINDING,
          "a member that went back to %d or %d is not blamed".formatted(older, newer),
          report);
    }
  }
}
