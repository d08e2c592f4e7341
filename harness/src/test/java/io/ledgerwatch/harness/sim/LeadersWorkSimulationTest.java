package io.ledgerwatch.harness.sim;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.IntentLogKeeper.LogStatus;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.harness.log.format.Unheard;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The leader's loop is charged for each settlement and each window that it looks at. */
class LeadersWorkSimulationTest {
  /** A real one takes 20 to 100 on a small machine. */
  private static final long VISIT_NANOS = 200;

  @Test
  void unansweredTransfersAreGoneThroughOnlyForTheProof() {
    Schedules.requireAllHold(1, Schedules.withNoMode(ManyUnanswered::new));
  }

  @Test
  void catchingUpIsNotQuadraticInTheBacklog() {
    Schedules.requireAllHold(1, Schedules.withNoMode(LongBacklog::new));
  }

  /** Workers that are long gone have left 300,000 transfers with no reply. */
  private static final class ManyUnanswered extends RunSchedule {
    private static final int STREAMS = 30;
    private static final int EACH = 10_000;

    private long entries;

    ManyUnanswered(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {}

    @Override
    public IntentLogKeeper tended(SimNode node, IntentLogKeeper log) {
      node.chargeForVisits(VISIT_NANOS);
      List<Unheard> gone = IntStream.range(0, STREAMS).mapToObj(i -> unheard(node, i)).toList();
      return (IntentLogKeeper)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {IntentLogKeeper.class},
              (proxy, method, arguments) ->
                  method.getName().equals("status")
                      ? log.status().thenApply(status -> with(status, gone))
                      : method.invoke(log, arguments));
    }

    private Unheard unheard(SimNode node, int worker) {
      long stream = Streams.id(1000 + worker, 1);
      List<Transfer> transfers =
          new AbstractList<>() {
            @Override
            public Transfer get(int sequence) {
              entries++;
              node.visited();
              return new Transfer(stream, sequence, 1, 2, 3, Outcome.ABORTED, 0, true);
            }

            @Override
            public int size() {
              return EACH;
            }
          };
      Closure closure =
          new Closure(stream, Stint.FIRST, 1, bySequence(transfers), Map.of(), 0, null);
      return new Unheard(closure.excuse(), transfers, EACH - 1);
    }

    private static Map<Long, Transfer> bySequence(List<Transfer> transfers) {
      return new AbstractMap<>() {
        @Override
        public Set<Entry<Long, Transfer>> entrySet() {
          return new AbstractSet<>() {
            @Override
            public Iterator<Entry<Long, Transfer>> iterator() {
              return transfers.stream().map(one -> Map.entry(one.sequence(), one)).iterator();
            }

            @Override
            public int size() {
              return transfers.size();
            }
          };
        }
      };
    }

    private static LogStatus with(LogStatus status, List<Unheard> more) {
      return new LogStatus(
          status.whole(),
          status.counts(),
          status.wholeGroups(),
          status.openStreams(),
          status.unanswered(),
          status.fenced(),
          status.ends(),
          Stream.concat(status.unheard().stream(), more.stream()).toList(),
          status.answered(),
          status.losses(),
          status.disputes());
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      require(entries < 2L * STREAMS * EACH, Invariant.SETTLES, entries + " entries", report);
    }
  }

  /** A copy is down for two minutes, and then all those windows are read of it. */
  private static final class LongBacklog extends RunSchedule {
    private static final Duration AWAY = Duration.ofMinutes(2);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final int WINDOWS = 480;

    private SimNode leader;
    private long mostInATick;

    LongBacklog(long seed) {
      super(seed, false, drawn -> Specs.with(drawn, false, AWAY.multipliedBy(2)));
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          1001,
          () -> {
            leader = world.node(leader().orElseThrow());
            leader.chargeForVisits(VISIT_NANOS);
            cluster.copy("replica-1").goDown(AWAY.toNanos());
            world.after(AWAY.toNanos(), this::weigh);
          });
    }

    private void weigh() {
      long before = leader.visits();
      world.after(
          TICK.toNanos(),
          () -> {
            mostInATick = Math.max(mostInATick, leader.visits() - before);
            weigh();
          });
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      long walks = mostInATick / WINDOWS;
      require(walks > 0 && walks < 125, Invariant.SETTLES, walks + " walks in a tick", report);
    }
  }
}
