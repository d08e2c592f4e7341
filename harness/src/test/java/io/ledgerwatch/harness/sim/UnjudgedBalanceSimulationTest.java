package io.ledgerwatch.harness.sim;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import io.ledgerwatch.testing.KnownIssue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The primary promises fresh reads, and gives a worker one wrong balance, with no source. */
class UnjudgedBalanceSimulationTest {
  private static final String PASSED = "the verdict on a wrong balance.*PASS";
  private static final long SECOND = 1000 * World.MILLISECOND;

  private enum Trouble {
    NONE,
    WORKER_DIES,
    WORKER_STANDS_STILL,
    REPLICA_CRASHES,
    /** The balance is not made up, but is the one that the account had before its last change. */
    IT_IS_ONLY_STALE
  }

  @Test
  void itBarsAPass() {
    play(Trouble.NONE);
  }

  @Test
  @KnownIssue(value = "balances wait in the worker's memory", failsWith = PASSED)
  void alsoIfThatWorkerIsKilled() {
    play(Trouble.WORKER_DIES);
  }

  @Test
  @KnownIssue(value = "history is kept for a silent worker for only 30 s", failsWith = PASSED)
  void alsoIfThatWorkerStandsStillForFortySeconds() {
    play(Trouble.WORKER_STANDS_STILL);
  }

  @Test
  @KnownIssue(value = "any member's crash excuses a read with no source", failsWith = PASSED)
  void alsoIfAReplicaThatGaveNoReadCrashes() {
    play(Trouble.REPLICA_CRASHES);
  }

  @Test
  @KnownIssue(value = "only verified commits bound a fresh read's age", failsWith = PASSED)
  void alsoIfItWasTheRightBalanceUntilOverASecondBefore() {
    play(Trouble.IT_IS_ONLY_STALE);
  }

  private static void play(Trouble trouble) {
    Schedules.requireAllHold(
        4, Schedules.where(seed -> new Told(seed, trouble), one -> one.modes.size() == 1));
  }

  private static final class Told extends RunSchedule {
    private final Trouble trouble;
    private long secondsAgo;
    private long secondAgo;
    private boolean due;
    private boolean told;

    Told(long seed, Trouble trouble) {
      super(seed, false, drawn -> Specs.of(new Bank(seed, 200, 2_000_000, 0, 500), 4, 30, 2, 1, 3));
      this.trouble = trouble;
      troubled = false;
      modes.add(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {
      underLoad(3000, 3001, () -> secondsAgo = cluster.copy("primary").newest());
      underLoad(4000, 4001, () -> secondAgo = cluster.copy("primary").newest());
      underLoad(5000, 5001, () -> due = true);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Set<Promise> promises() {
          return Set.of(Promise.FRESH_READS);
        }

        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          return super.readLatest(keys).thenApply(right -> shown(node, keys, right));
        }
      };
    }

    /** The store refuses the transfer that builds on the wrong balance, so it leaves no trace. */
    private LatestRows shown(SimNode node, long[] keys, LatestRows right) {
      boolean forTransfers = spec.workerNodes().contains(node.self()) && Text.isAccount(keys[0]);
      LatestRows rows = new LatestRows(keys.length);
      for (int i = 0; i < keys.length; i++) {
        byte[] wrong = due && !told && forTransfers && keys.length > 1 ? wrong(keys[i]) : null;
        if (wrong == null) {
          rows.add(right.values().get(i), right.stamps().get(i), 0);
        } else {
          rows.add(wrong, -1, 0);
          told = true;
          world.after(200 * World.MILLISECOND, () -> strike(node));
        }
      }
      return rows;
    }

    private byte @Nullable [] wrong(long key) {
      if (!Text.isAccount(key)) {
        return null;
      }
      if (trouble != Trouble.IT_IS_ONLY_STALE) {
        return "31337".getBytes(US_ASCII);
      }
      SimCopy primary = cluster.copy("primary");
      Changes past = primary.changes(KeyRange.single(key), secondsAgo, secondAgo);
      return past.size() > 0 ? past.before().get(0) : null;
    }

    private void strike(SimNode worker) {
      switch (trouble) {
        case WORKER_DIES -> {
          worker.kill();
          world.after(SECOND, () -> boot(worker.self()));
        }
        case WORKER_STANDS_STILL -> {
          spec.workerNodes().forEach(name -> world.node(name).pause());
          world.after(
              40 * SECOND, () -> spec.workerNodes().forEach(name -> world.node(name).resume()));
        }
        case REPLICA_CRASHES -> cluster.copy("replica-2").goDown(SECOND / 2);
        case NONE, IT_IS_ONLY_STALE -> {}
      }
    }

    @Override
    public void judge(RunState report) {
      assertThat(told).as("whether a wrong balance was given").isTrue();
      assertThat(report.ending().verdict())
          .as("the verdict on a wrong balance")
          .isNotEqualTo(Verdict.PASS);
    }
  }
}
