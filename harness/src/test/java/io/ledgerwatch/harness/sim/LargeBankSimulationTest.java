package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.store.Cluster;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A bank of many pieces, on a store that is read in snapshots and has one feed for a history. */
class LargeBankSimulationTest {
  private static final int PIECES = 16;
  private static final long PIECE_ROWS = 200;
  private static final long LAST = PIECES * PIECE_ROWS - 1;
  private static final String COPY = "replica-1";

  @Test
  void aSoundStorePassesWhateverBefallsItAndTheHarness() {
    assertThat(Schedules.requireAllHold(20, ManyPieces::new)).containsKeys("failover", "copy down");
  }

  @Test
  void everyReaderScansACopyAndOneAloneReadsItsHistory() {
    assertThat(Schedules.requireAllHold(2, Shared::new)).containsEntry("shared", 2);
  }

  @Test
  void damageIsNamedThoughNoAuditorOrCopyHasTheRowAsItWas() {
    assertThat(Schedules.requireAllHold(4, seed -> new Forgotten(seed, LAST)))
        .containsEntry("named", 4);
  }

  @Test
  void twoSuchRowsFailTheRunWithTrueBounds() {
    Schedules.requireAllHold(
        2,
        seed ->
            new Forgotten(seed, LAST - 1, LAST) {
              @Override
              public void judge(RunState report) {
                assertThat(report.findings())
                    .singleElement()
                    .satisfies(
                        entry -> {
                          assertThat(entry.copies()).contains("primary", "replica-1", "replica-2");
                          assertThat(struckAt).isBetween(entry.goodThrough(), entry.badAt());
                        });
              }
            });
  }

  @Test
  @KnownIssue(
      value = "a sound snapshot's tally gives back only one row",
      failsWith = "^2 schedules failed(.*?RIGHT_FINDING: accounts.*?FAIL.*?No account is named){2}")
  void andSoAreTwoSuchRows() {
    Schedules.requireAllHold(2, seed -> new Forgotten(seed, LAST - 1, LAST));
  }

  @Test
  void theCloseWaitsForAComparisonOfPathsWhileItsRowsCome() {
    assertThat(Schedules.requireAllHold(2, LongComparisons::new)).containsEntry("passed", 2);
  }

  @Test
  void andForASnapshotWhileItsPiecesCome() {
    assertThat(Schedules.requireAllHold(2, LongSnapshots::new)).containsEntry("passed", 2);
  }

  @Test
  void theOpeningWaitsForACopyWhileItAppliesTheFill() {
    assertThat(Schedules.requireAllHold(1, SlowToFill::new)).containsKey("passed");
  }

  @Test
  void aLeaderThatStepsDownCancelsItsComparisons() {
    assertThat(Schedules.requireAllHold(2, Deposed::new)).containsEntry("cancelled", 2);
  }

  @Test
  void aComparisonThatBeganJustBeforeTheCloseIsNotWaitedFor() {
    Schedules.requireAllHold(2, LateComparisons::new);
  }

  private static RunSpec large(RunSpec drawn) {
    Bank bank = new Bank(drawn.bank().seed(), LAST + 1, 20 * (LAST + 1), drawn.bank().skew(), 5);
    return Specs.of(bank, drawn.workers(), drawn.rate(), drawn.workerNodes().size(), 1, 4);
  }

  private static class ManyPieces extends SoundSchedule {
    ManyPieces(long seed) {
      this(seed, Duration.ofSeconds(60));
    }

    ManyPieces(long seed, Duration maxPause) {
      super(seed, drawn -> Specs.with(large(drawn), false, maxPause));
      modes.remove(Mode.NO_HISTORY);
      modes.add(Mode.NO_OLD_READS);
    }

    Snapshots.Snapshot opened(SimNode node, String copy, Snapshots.Snapshot snapshot) {
      return snapshot;
    }

    void listed(SimNode node, String copy, KeyRange range) {}

    Duration untilFilled() {
      return Duration.ZERO;
    }

    @Override
    public final Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
          return Futures.after(node, untilFilled()).thenCompose(due -> super.fill(range, value));
        }

        @Override
        public List<KeyRange> partitions() {
          return LongStream.range(0, PIECES)
              .mapToObj(
                  i ->
                      new KeyRange(
                          i * PIECE_ROWS,
                          i + 1 < PIECES ? (i + 1) * PIECE_ROWS : KeyRange.ALL.to()))
              .toList();
        }

        @Override
        public Optional<Snapshots> snapshots() {
          return super.snapshots()
              .map(inner -> copy -> inner.open(copy).thenApply(open -> opened(node, copy, open)));
        }

        @Override
        public Optional<RowHistory> history() {
          return super.history()
              .map(
                  inner ->
                      (copy, range, after, through, pages) -> {
                        listed(node, copy, range);
                        return inner.changes(copy, range, after, through, pages);
                      });
        }
      };
    }
  }

  /** Nothing befalls it but what a subclass plans. */
  private static class Calm extends ManyPieces {
    Calm(long seed) {
      super(seed, Duration.ofSeconds(10));
      troubled = false;
      reading = false;
      modes.retainAll(Set.of(Mode.NO_OLD_READS, Mode.OWN_POSITIONS, Mode.DOWNSTREAM));
    }

    @Override
    public void plan() {}

    @Override
    public void judge(RunState report) {
      super.judge(report);
      world.mark("passed");
    }
  }

  /** The fill takes 10 s, and one copy needs longer for it than an opening may stand still. */
  private static final class SlowToFill extends Calm {
    private static final long FILL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long APPLY_NANOS =
        RunSpec.ONE_MACHINE_START_UP.multipliedBy(4).dividedBy(3).toNanos();

    SlowToFill(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      cluster
          .copy(COPY)
          .applyAt(at -> at < FILL_NANOS ? at * (APPLY_NANOS / FILL_NANOS) : APPLY_NANOS);
    }

    @Override
    Duration untilFilled() {
      return Duration.ofNanos(Math.max(0, FILL_NANOS - world.nowNanos()));
    }
  }

  private static final class Shared extends Calm {
    private final Set<String> scanning = new HashSet<>();
    private final Set<String> listing = new HashSet<>();

    Shared(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      underLoad(1000, 1100, () -> List.of(scanning, listing).forEach(Set::clear));
    }

    @Override
    Snapshots.Snapshot opened(SimNode node, String copy, Snapshots.Snapshot snapshot) {
      return new ForwardingSnapshot(snapshot) {
        @Override
        public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
          if (copy.equals(COPY) && range.from() <= LAST) {
            scanning.add(node.self());
          }
          return super.scan(range, pages);
        }
      };
    }

    @Override
    void listed(SimNode node, String copy, KeyRange range) {
      if (copy.equals(COPY)) {
        listing.add(node.self());
      }
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      assertThat(scanning).hasSize(spec.auditors().size() - 1);
      assertThat(listing).hasSize(1);
      world.mark("shared");
    }
  }

  /** Every reader restarts just as some balances change on every copy. */
  private static class Forgotten extends Calm {
    private final List<Long> accounts;
    long struckAt;

    Forgotten(long seed, Long... accounts) {
      super(seed);
      this.accounts = List.of(accounts);
    }

    @Override
    public void plan() {
      underLoad(
          5000,
          6000,
          () -> {
            struckAt = cluster.version();
            for (long account : accounts) {
              Cluster.COPIES.forEach(copy -> Outcast.move(cluster.copy(copy), account, 7));
            }
            spec.auditors().stream()
                .filter(node -> !leader().equals(Optional.of(node)))
                .toList()
                .forEach(node -> faults.kill(node, Duration.ofMillis(300).toNanos()));
          });
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().stream()
              .flatMap(finding -> finding.accounts().stream())
              .map(Finding.Account::account)
              .distinct()
              .sorted()
              .toList()
              .equals(accounts),
          Broken.Invariant.RIGHT_FINDING,
          "accounts " + accounts,
          report);
      world.mark("named");
    }
  }

  /** Each takes longer than the close may stand still. */
  private static class LongComparisons extends Calm {
    private static final Duration TAKES = Duration.ofSeconds(20);

    final Map<String, List<CompletableFuture<?>>> begun = new HashMap<>();
    boolean slow = true;

    LongComparisons(long seed) {
      super(seed);
    }

    @Override
    final Snapshots.Snapshot opened(SimNode node, String copy, Snapshots.Snapshot snapshot) {
      long openedAt = node.nanoTime();
      CompletableFuture<List<Snapshots.Mismatch>> done = new CompletableFuture<>();
      return new ForwardingSnapshot(snapshot) {
        @Override
        public CompletableFuture<List<Snapshots.Mismatch>> comparePaths() {
          if (!slow) {
            return CompletableFuture.completedFuture(List.of());
          }
          begun.computeIfAbsent(node.self(), first -> new ArrayList<>()).add(done);
          node.schedule(TAKES, () -> done.complete(List.of()));
          return done;
        }

        @Override
        public long rowsCompared() {
          return node.nanoTime() - openedAt;
        }

        @Override
        public void cancel() {
          done.completeExceptionally(new StoreException(StoreException.Kind.UNAVAILABLE, "ended"));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      super.judge(report);
      // The comparisons that were under way when the load ended are not waited for.
      assertThat(world.nowNanos()).isLessThan(TAKES.multipliedBy(2).toNanos());
    }
  }

  private static final class LateComparisons extends LongComparisons {
    LateComparisons(long seed) {
      super(seed);
      slow = false;
    }

    @Override
    public void plan() {
      underLoad(7000, 7100, () -> slow = true);
    }
  }

  private static final class Deposed extends LongComparisons {
    private String deposed;

    Deposed(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      underLoad(
          3000,
          3500,
          () -> {
            deposed = leader().orElseThrow();
            faults.pause(deposed, Duration.ofSeconds(4).toNanos());
          });
    }

    @Override
    public void judge(RunState report) {
      requirePass(report);
      assertThat(begun.get(deposed).subList(0, Cluster.COPIES.size()))
          .allMatch(CompletableFuture::isCompletedExceptionally);
      world.mark("cancelled");
    }
  }

  /** From the end of the load, one copy gives a piece a second, in the order of their keys. */
  private static final class LongSnapshots extends Calm {
    private static final long PIECE_NANOS = Duration.ofSeconds(1).toNanos();
    private long slowFrom = -PIECES * PIECE_NANOS;

    LongSnapshots(long seed) {
      super(seed);
    }

    @Override
    public void plan() {
      underLoad(7800, 7900, () -> slowFrom = world.nowNanos());
    }

    @Override
    Snapshots.Snapshot opened(SimNode node, String copy, Snapshots.Snapshot snapshot) {
      return new ForwardingSnapshot(snapshot) {
        @Override
        public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
          boolean slow = copy.equals(COPY) && range.from() <= LAST;
          long due = slow ? slowFrom + (1 + range.from() / PIECE_ROWS) * PIECE_NANOS : 0;
          return Futures.after(node, Duration.ofNanos(Math.max(0, due - world.nowNanos())))
              .thenCompose(turn -> super.scan(range, pages));
        }
      };
    }
  }
}
