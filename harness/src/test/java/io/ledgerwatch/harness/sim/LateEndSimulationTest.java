package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.AdditionalAnswers.delegatesTo;
import static org.mockito.ArgumentMatchers.argThat;
import static org.mockito.Mockito.doAnswer;
import static org.mockito.Mockito.mock;

import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.log.writer.QuorumLog;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.harness.worker.Workers;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Workers keep to the plan's rate, so a report must not give a much higher one. */
class LateEndSimulationTest {
  private static final int RATE = 100;

  @Test
  void theRateIsThePlans() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new ShortLoad(seed, 0)));
  }

  @Test
  void alsoIfTheLeaderIsLateToEndTheLoad() {
    Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new ShortLoad(seed, 1500)));
  }

  @Test
  void orTheOrderToStopIsLate() {
    Schedules.requireAllHold(
        1,
        Schedules.withNoMode(
            seed ->
                new ShortLoad(seed, 0) {
                  @Override
                  public void boot(String node) {
                    if (!spec.workerNodes().contains(node)) {
                      super.boot(node);
                      return;
                    }
                    SimNode own = world.start(node);
                    bootLeadership(
                        own,
                        slowToStop(
                            own,
                            new Workers(
                                spec,
                                node,
                                own,
                                connect(own),
                                new QuorumLog(spec, own, own),
                                replyDisk(node),
                                book(own))));
                  }
                }));
  }

  private static Load slowToStop(SimNode node, Load workers) {
    Load slow = mock(Load.class, delegatesTo(workers));
    doAnswer(
            call -> {
              node.schedule(Duration.ofSeconds(1), () -> workers.direct(call.getArgument(0)));
              return null;
            })
        .when(slow)
        .direct(argThat(order -> order.mode() == Load.Mode.STOP));
    return slow;
  }

  private static class ShortLoad extends RunSchedule {
    private final long pauseMillis;

    ShortLoad(long seed, long pauseMillis) {
      super(
          seed,
          false,
          drawn ->
              Specs.lasting(
                  Specs.of(new Bank(1, 400, 400_000, 0, 5), 2, RATE, 1, 1, 2),
                  Duration.ofSeconds(3)));
      this.pauseMillis = pauseMillis;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(1000, 1100, this::pauseJustBeforeTheEnd);
    }

    private void pauseJustBeforeTheEnd() {
      if (cluster.transfers() < RATE * spec.duration().toSeconds() * 4 / 5) {
        world.after(World.MILLISECOND, this::pauseJustBeforeTheEnd);
      } else {
        spec.auditors().forEach(node -> faults.pause(node, pauseMillis * World.MILLISECOND));
      }
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      assertThat(report.counts().committed() * 1000 / report.loadMillis())
          .as("transfers a second")
          .isLessThan(RATE * 115 / 100);
    }
  }
}
