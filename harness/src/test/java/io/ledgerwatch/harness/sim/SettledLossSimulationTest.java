package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Commit;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first commits after a backup get no reply, in a store whose reads do not date their rows. */
class SettledLossSimulationTest {
  @Test
  void theFirstIsNamedIfTheAuditHadReadIt() {
    assertThat(
            Schedules.requireAllHold(
                6, Schedules.withNoMode(seed -> new Restore(seed, Duration.ZERO, null))))
        .containsKey("named");
  }

  @Test
  void theFirstIsNamedIfOnlyAFollowerListsIt() {
    assertThat(
            Schedules.requireAllHold(
                6,
                Schedules.withNoMode(seed -> new Restore(seed, Duration.ofSeconds(6), "follower"))))
        .containsKey("named");
  }

  @Test
  void noLaterOneIsNamedIfNothingKnowsItsPlace() {
    Schedules.requireAllHold(
        2,
        Schedules.withNoMode(
            seed ->
                new Restore(seed, Duration.ofSeconds(6), null) {
                  @Override
                  public void judge(RunState report) {
                    require(
                        report.findings().size() == 1,
                        Invariant.RIGHT_FINDING,
                        "not one entry",
                        report);
                    Finding entry = report.findings().get(0);
                    Long named = entry.firstBadCommit();
                    require(
                        named == null
                            ? entry.goodThrough() < first() && first() <= entry.badAt()
                            : named.equals(first()),
                        Invariant.RIGHT_FINDING,
                        "lost from " + first() + ", not from " + named,
                        report);
                  }
                }));
  }

  @Test
  @KnownIssue(
      value = "a transfer that is settled as committed is not placed while the store still has it",
      failsWith = "lost from \\d+\\s.*lost-history-\\S+ commit null")
  void theFirstIsNamedThoughTheAuditHadNotReadIt() {
    Schedules.requireAllHold(
        1, Schedules.withNoMode(seed -> new Restore(seed, Duration.ofSeconds(6), null)));
  }

  private static class Restore extends RunSchedule {
    private final String staying;
    private List<Commit> lost = List.of();

    Restore(long seed, Duration auditDelay, String staying) {
      super(seed, false, spec -> Specs.delayed(spec, auditDelay));
      this.staying = staying;
      troubled = false;
      cluster.datesRows = false;
      truth.distrustStore();
    }

    @Override
    public void plan() {
      underLoad(300, 2000, this::backUp);
    }

    private void backUp() {
      long last = cluster.version();
      cluster.unanswered = commit -> commit.isTransfer() && commit.version() <= last + 20;
      world.after(
          3000 * World.MILLISECOND,
          () -> {
            cluster.unanswered = commit -> false;
            lost = cluster.goBackTo(last, staying);
          });
    }

    Long first() {
      return lost.stream().filter(Commit::isTransfer).findFirst().orElseThrow().version();
    }

    @Override
    public void judge(RunState report) {
      Long first = first();
      require(
          report.findings().size() == 1 && first.equals(report.findings().get(0).firstBadCommit()),
          Invariant.RIGHT_FINDING,
          "lost from " + first,
          report);
      world.mark("named");
    }
  }
}
