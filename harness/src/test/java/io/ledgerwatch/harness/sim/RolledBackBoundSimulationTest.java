package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A copy with no old reads is damaged after a snapshot's position, and before it is read. */
class RolledBackBoundSimulationTest {
  private static final long KEY = 0;

  @Test
  void aMembersWrongRowIsNotDatedBeforeItsDamage() {
    play(seed -> new LateDamage(seed, "replica-2"));
  }

  @Test
  void norIsABorrowers() {
    play(seed -> new LateDamage(-seed, "follower"));
  }

  /** Where members share their positions, the report's are the simulated store's versions. */
  private static void play(LongFunction<RunSchedule> schedules) {
    Schedules.requireAllHold(
        4,
        Schedules.where(
            schedules,
            one ->
                one.modes.contains(Mode.NO_OLD_READS) && !one.modes.contains(Mode.OWN_POSITIONS)));
  }

  /**
   * The damage comes with a scan as the load ends, so a later change of the row seldom dates it.
   */
  private static final class LateDamage extends RunSchedule {
    private final String name;
    private boolean armed;
    private long damagedAt;

    LateDamage(long seed, String name) {
      super(seed, false);
      this.name = name;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {
      long late = Specs.LOAD.toMillis() - 300;
      underLoad(late, late + 1, () -> world.after(400 * World.MILLISECOND, () -> armed = true));
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Optional<Snapshots> snapshots() {
          Snapshots inner = super.snapshots().orElseThrow();
          return Optional.of(
              copy ->
                  inner
                      .open(copy)
                      .thenApply(open -> copy.equals(name) ? damagedByItsScan(open) : open));
        }
      };
    }

    /**
     * A row that has changed since the snapshot waits for the next: this scan would not meet it.
     */
    private Snapshots.Snapshot damagedByItsScan(Snapshots.Snapshot open) {
      SimCopy copy = cluster.copy(name);
      String inTheSnapshot = copy.value(KEY);
      return new Scanned(
          open,
          () -> {
            if (armed && damagedAt == 0 && copy.value(KEY).equals(inTheSnapshot)) {
              copy.rot(KEY, "7777777");
              damagedAt = copy.version();
            }
          });
    }

    @Override
    public void judge(RunState report) {
      require(damagedAt > 0, Invariant.RIGHT_FINDING, "no scan followed the load", report);
      require(
          report.findings().size() == 1 && report.findings().get(0).copies().equals(List.of(name)),
          Invariant.RIGHT_FINDING,
          "no entry for the row",
          report);
      Finding entry = report.findings().get(0);
      require(
          entry.goodThrough() <= damagedAt, Invariant.RIGHT_FINDING, "good for too long", report);
      require(
          entry.badAt() >= damagedAt,
          Invariant.RIGHT_FINDING,
          "bad_at %d is before the damage at %d".formatted(entry.badAt(), damagedAt),
          report);
    }
  }

  private record Scanned(Snapshots.Snapshot inner, Runnable before) implements Snapshots.Snapshot {
    @Override
    public boolean isPrefix() {
      return inner.isPrefix();
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      return inner.read(keys);
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      if (range.contains(KEY)) {
        before.run();
      }
      return inner.scan(range, pages);
    }

    @Override
    public void close() {
      inner.close();
    }
  }
}
