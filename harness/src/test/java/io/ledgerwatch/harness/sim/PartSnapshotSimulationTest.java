package io.ledgerwatch.harness.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica serves the first piece of one snapshot, and says that the rest is collected. */
class PartSnapshotSimulationTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRunPassesOnlyIfThatPieceIsRight(boolean wrong) {
    assertThat(Schedules.requireAllHold(2, seed -> new HalfCollected(seed, wrong, false)))
        .containsKeys("served", "collected");
  }

  @Test
  void aRightPiecePassesIfNoCopyServesThatSnapshotWhole() {
    assertThat(Schedules.requireAllHold(2, seed -> new HalfCollected(seed, false, true)))
        .containsKeys("served", "collected");
  }

  @Test
  void aWrongPieceDoesNot() {
    assertThat(Schedules.requireAllHold(4, seed -> new HalfCollected(seed, true, true)))
        .containsKey("wrong row served");
  }

  @Test
  void aPieceWithNoPastIsHeldAgainstAnotherCopysPast() {
    assertThat(Schedules.requireAllHold(4, seed -> new Stranded(seed, true, List.of("replica-1"))))
        .containsKey("named by the log");
    Schedules.requireAllHold(4, seed -> new Stranded(seed, false, List.of("replica-1")));
  }

  @Test
  void oneWhosePastEveryCopyLostIsHeldAgainstTheLog() {
    assertThat(Schedules.requireAllHold(8, seed -> new Stranded(seed, true, Cluster.COPIES)))
        .containsKey("named by the log");
  }

  @Test
  void aRightOneThenBarsNothing() {
    assertThat(Schedules.requireAllHold(8, seed -> new Stranded(seed, false, Cluster.COPIES)))
        .containsKey("served");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aWrongPieceBarsThePassThoughItsAuditorDies(int atRefusal) {
    assertThat(Schedules.requireAllHold(6, seed -> new Orphaned(seed, atRefusal)))
        .containsKey("barred");
  }

  /**
   * The auditor with the wrong piece dies once the leader has its tally, and no copy has the rows.
   */
  private static final class Orphaned extends HalfCollected {
    private final int atRefusal;
    private SimNode reader;
    private int refusals;
    private boolean killed;

    Orphaned(long seed, int atRefusal) {
      super(seed, true, true);
      this.atRefusal = atRefusal;
    }

    @Override
    boolean serves(String copy, KeyRange range) {
      return !killed && copy.equals("replica-1") && range.contains(0);
    }

    @Override
    void servedTo(SimNode node) {
      reader = node;
    }

    @Override
    CompletableFuture<Void> refuse(SimNode node, String copy) {
      return Futures.after(node, Duration.ofMillis(300))
          .thenCompose(
              due -> {
                if (copy.equals("replica-1")
                    && ++refusals == atRefusal
                    && reader != null
                    && !reader.self().equals(leader().orElseThrow())) {
                  killed = true;
                  world.after(atRefusal == 1 ? 0 : 600 * World.MILLISECOND, reader::kill);
                  world.after(
                      500 * World.MILLISECOND,
                      () -> cluster.copy(copy).reseed(300 * World.MILLISECOND));
                }
                return super.refuse(node, copy);
              });
    }

    @Override
    public void judge(RunState report) {
      require(
          !killed || report.ending().verdict() != Verdict.PASS,
          Broken.Invariant.PASS_EARNED,
          "a wrong row was read",
          report);
      if (killed) {
        world.mark("barred");
      }
    }
  }

  /** Only the replica serves any of that snapshot, and some copies then lose their history. */
  private static final class Stranded extends HalfCollected {
    private final List<String> replaced;
    private int refusals;

    Stranded(long seed, boolean wrong, List<String> replaced) {
      super(seed, wrong, true);
      this.replaced = replaced;
    }

    @Override
    boolean serves(String copy, KeyRange range) {
      // The second request for the rest comes after the piece has been served.
      if (copy.equals("replica-1") && !range.contains(0) && ++refusals == 2) {
        replaced.forEach(one -> cluster.copy(one).reseed(300 * World.MILLISECOND));
      }
      return copy.equals("replica-1") && range.contains(0);
    }

    @Override
    public void judge(RunState report) {
      if (report.findings().toString().contains("the intent log give")) {
        world.mark("named by the log");
      }
      if (!world.markers().containsKey("wrong row served")) {
        // The replica may be gone before it has answered.
        requirePass(report);
      } else {
        super.judge(report);
      }
    }
  }

  private static class HalfCollected extends RunSchedule {
    final boolean wrong;
    private final boolean everywhere;
    private boolean armed;
    private final Map<String, Long> struck = new HashMap<>();

    HalfCollected(long seed, boolean wrong, boolean everywhere) {
      super(seed, false);
      this.wrong = wrong;
      this.everywhere = everywhere;
      troubled = false;
      reading = false;
      modes.remove(Mode.NO_HISTORY);
      modes.remove(Mode.NO_OLD_READS);
      modes.add(Mode.SHARDS);
    }

    @Override
    public void plan() {
      underLoad(100, 200, () -> armed = true);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Void> scan(
            String copy, long version, KeyRange range, Consumer<Rows> pages) {
          boolean victim = copy.equals("replica-1");
          boolean accounts = (victim || everywhere) && Keys.table(range.from()) == Keys.ACCOUNTS;
          if (!accounts || !armed || struck.computeIfAbsent(copy, first -> version) != version) {
            return super.scan(copy, version, range, pages);
          }
          boolean served = serves(copy, range);
          world.mark(served ? "served" : "collected");
          if (!served) {
            return refuse(node, copy);
          }
          servedTo(node);
          return super.scan(copy, version, range, page -> pages.accept(victim ? told(page) : page));
        }
      };
    }

    void servedTo(SimNode node) {}

    CompletableFuture<Void> refuse(SimNode node, String copy) {
      return CompletableFuture.failedFuture(
          new StoreException(StoreException.Kind.COLLECTED, "too old"));
    }

    boolean serves(String copy, KeyRange range) {
      return range.contains(0);
    }

    private Rows told(Rows page) {
      Rows rows = new Rows(page.version(), page.size());
      for (int i = 0; i < page.size(); i++) {
        long key = page.keys().get(i);
        if (wrong && key == 0) {
          world.mark("wrong row served");
        }
        rows.add(key, wrong && key == 0 ? "987654321".getBytes(UTF_8) : page.values().get(i));
      }
      return rows;
    }

    @Override
    public void judge(RunState report) {
      if (wrong) {
        boolean passed = report.ending().verdict() == Verdict.PASS;
        require(!passed, Broken.Invariant.PASS_EARNED, "a wrong row was read", report);
        require(
            report.findings().stream()
                .map(one -> one.kind() + " on " + one.copies())
                .toList()
                .equals(List.of("wrong-read on [replica-1]")),
            Broken.Invariant.RIGHT_FINDING,
            "not one wrong read",
            report);
      } else {
        requirePass(report);
      }
    }
  }
}
