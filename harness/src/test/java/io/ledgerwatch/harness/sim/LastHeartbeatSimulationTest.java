package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.BankStatement.Answer;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.auditor.RunObserver;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every side check sees the store as it is at the last heartbeat, and needs no intent log. */
class LastHeartbeatSimulationTest {
  private static final long SECOND = 1000 * World.MILLISECOND;

  @ParameterizedTest
  @EnumSource(names = {"STATEMENT", "SUM", "TABLES"})
  void theDamageOfAFaultThatEndsLongAfterTheLoadIsFound(Check check) {
    Schedules.requireAllHold(
        2,
        seed ->
            new Damaged(seed, check) {
              @Override
              public void plan() {
                super.plan();
                underLoad(5000, 6000, () -> applyAFault(12 * SECOND));
              }
            });
  }

  @ParameterizedTest
  @EnumSource(names = {"STATEMENT", "SUM", "TABLES"})
  void damageIsFoundThoughALogGroupNeverHasItsQuorumAgain(Check check) {
    Schedules.requireAllHold(
        2,
        seed ->
            new Damaged(seed, check) {
              @Override
              public void plan() {
                super.plan();
                underLoad(
                    5000,
                    6000,
                    () -> {
                      spec.logGroups().get(0).stream().limit(2).forEach(this::stop);
                      damage();
                    });
              }

              private void stop(String node) {
                world.node(node).kill();
              }
            });
  }

  /** Only one check can see the damage. */
  private static class Damaged extends RunSchedule {
    private final Check check;
    private boolean damaged;

    Damaged(long seed, Check check) {
      super(seed, true, spec -> Specs.with(spec, new Terms(true, 0.1, 0, 1)));
      this.check = check;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      cluster.teller.showsTables = true;
      cluster.summing =
          (copy, right) ->
              new OwnTotal.Answer(
                  right.query(),
                  right.version(),
                  right.accounts(),
                  right.sum().add(shows(Check.SUM, copy) ? BigDecimal.ONE : BigDecimal.ZERO),
                  right.marker());
    }

    private boolean shows(Check by, String copy) {
      return damaged && check == by && copy.equals("replica-1");
    }

    final void damage() {
      damaged = true;
      if (check == Check.TABLES) {
        cluster.teller.damaged.put("replica-1", cluster.version());
      }
    }

    /** A launcher says for so long that it is at a fault, whose last step does the damage. */
    final void applyAFault(long nanos) {
      SimNode node = world.start("second-launcher");
      RunObserver launcher = new RunObserver(spec, node, false, world::nowNanos);
      FaultRecords[] told = {FaultRecords.NONE};
      node.every(
          Duration.ofMillis(200),
          () -> {
            told[0] = damaged ? told[0] : told[0].beat();
            launcher.learn(Facts.of(told[0]));
            launcher.poll();
          });
      world.after(nanos, this::damage);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public List<BankStatement> statements() {
          return List.of(
              new BankStatement(
                  "rule",
                  "replica-1",
                  true,
                  (each, unwanted) ->
                      Futures.after(node, Duration.ofMillis(20)).thenApply(due -> reply(each))));
        }
      };
    }

    /** Only the close asks it of the subject that is damaged. */
    private BankStatement.Reply reply(boolean ofEachSubject) {
      boolean wrong = ofEachSubject && shows(Check.STATEMENT, "replica-1");
      return new BankStatement.Reply(
          cluster.copy("replica-1").value(Heartbeat.KEY),
          List.of(new Answer("by a scan", "7"), new Answer("by the index", wrong ? "6" : "7")));
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.findings()).extracting(Finding::check).containsExactly(check);
    }
  }
}
