package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SlowingSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import io.ledgerwatch.testing.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Beside another user's long transaction, PostgreSQL's scans wade through dead rows. */
class SlowScanSimulationTest {
  private static final Duration SCAN = Duration.ofSeconds(22);
  private static final Duration PROMISED = Duration.ofSeconds(30);

  @Test
  void damageAtRestIsReportedInTimeThoughScansAreSlow() {
    assertThat(Schedules.requireAllHold(2, SlowScans::new)).containsKey("in time");
  }

  /** Two readings in turn would take 46 s, and two at once would each take that long. */
  @Test
  void alsoIfTheyKeepTheCopyBusySoThatOverlappingGainsNothing() {
    assertThat(Schedules.requireAllHold(1, Schedules.withNoMode(seed -> new BusyCopies(seed, 23))))
        .containsKey("in time")
        .doesNotContainKey("warned");
  }

  @Test
  void andIfSuchACopyHasShardsAndCannotReadItsPast() {
    assertThat(
            Schedules.requireAllHold(
                1,
                Schedules.withModes(
                    seed -> new BusyCopies(seed, 23), Mode.NO_OLD_READS, Mode.SHARDS)))
        .containsKey("in time");
  }

  @Test
  @KnownIssue(value = "the first slow snapshot is read whole", failsWith = "in time")
  void andRightAfterScansHaveSuddenlySlowed() {
    assertThat(
            Schedules.requireAllHold(
                1, Schedules.withNoMode(seed -> new BusyCopies(seed, 16).slowingSuddenly())))
        .containsKey("in time");
  }

  @Test
  void soItIsIfScansOfManyPiecesHaveSuddenlySlowed() {
    requireInTime(
        seed ->
            new BusyCopies(seed, 22)
                .slowingSuddenly()
                .inManyPieces()
                .behindTheScan(600, 601, Lost.NOBODY));
  }

  @Test
  void andIfTheAuditorThatHasTheLastSnapshotIsLost() {
    requireInTime(seed -> new BusyCopies(seed, 20).behindTheScan(22_000, 30_000, Lost.READER));
  }

  @Test
  void andIfTheLeadAuditorIsLost() {
    requireInTime(seed -> new BusyCopies(seed, 20).behindTheScan(22_000, 30_000, Lost.LEADER));
  }

  private static void requireInTime(LongFunction<RunSchedule> schedules) {
    Map<String, Integer> markers = Schedules.requireAllHold(2, Schedules.withNoMode(schedules));

    assertThat(markers).containsKey("in time").doesNotContainKey("late");
  }

  @Test
  void oneRefusalNearItsEndDoesNotMakeASlowReadingSeemQuick() {
    assertThat(
            Schedules.requireAllHold(
                1,
                Schedules.withNoMode(
                    seed -> new BusyCopies(seed, 27).inManyPieces().refusingOnce())))
        .containsKey("warned");
  }

  @Test
  void aCopyThatIsTooSlowForThePromiseIsToldOfBeforeTheLoad() {
    assertThat(Schedules.requireAllHold(1, seed -> new BusyCopies(seed, 27))).containsKey("warned");
  }

  /** They happen to quicken just as the rate is lowered. */
  @Test
  void scansThatAreSlowAtAnyRateCostUnderAFifthOfTheLoad() {
    Schedules.requireAllHold(
        1, seed -> SlowingSchedule.withScansOf((copy, passed) -> passed < 0.1 ? 18_700 : 13_000));
  }

  @Test
  void andKeepTheAuditWithinAMinute() {
    Map<String, Long> millis =
        Map.of("primary", 11_300L, "replica-1", 18_700L, "replica-2", 17_000L, "follower", 15_500L);
    Schedules.requireAllHold(
        1, seed -> SlowingSchedule.withScansOf((copy, passed) -> millis.get(copy)));
  }

  private static final class SlowScans extends RunSchedule {
    private boolean slow;
    private Instant due = Instant.MAX;

    SlowScans(long seed) {
      super(seed, false);
      troubled = false;
      reading = false;
      modes.remove(Mode.NO_HISTORY);
      modes.add(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {
      underLoad(1000, 1100, () -> slow = true);
      underLoad(
          7000,
          7500,
          () -> {
            Outcast.move(cluster.copy("replica-2"), spec.bank().accounts() - 1, 5);
            due = Instant.EPOCH.plusNanos(wallNanos()).plus(PROMISED);
          });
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
                      .thenApply(
                          open ->
                              slow
                                  ? new Slow(
                                      open,
                                      range ->
                                          after(node, range.contains(0) ? SCAN : Duration.ZERO))
                                  : open));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().stream().anyMatch(one -> one.reportedAt().isBefore(due)),
          Invariant.RIGHT_FINDING,
          "nothing by " + due,
          report);
      world.mark("in time");
    }
  }

  private enum Lost {
    NOBODY,
    READER,
    LEADER
  }

  /** Each copy reads a fixed number of rows a second, however it is asked for them. */
  private static final class BusyCopies extends RunSchedule {
    /** So many that even a whole reading makes its calls in several waves. */
    private static final int PIECES = 24;

    private final Duration whole;
    private final Map<String, Long> busyUntil = new HashMap<>();
    private Instant due = Instant.MAX;
    private long account;
    private boolean sudden;
    private boolean slow = true;
    private boolean manyPieces;
    private boolean refuses;
    private final Map<String, Integer> scans = new HashMap<>();

    /** Who is lost as the damage comes, if that waits for a scan to pass. */
    private Lost lost;

    private boolean armed;

    BusyCopies(long seed, int seconds) {
      super(
          seed,
          false,
          drawn -> Specs.lasting(Specs.of(quiet(seed), 2, 10, 1, 1, 3), Duration.ofSeconds(40)));
      whole = Duration.ofSeconds(seconds);
      troubled = false;
      reading = false;
      modes.remove(Mode.NO_HISTORY);
    }

    /** A transfer would bring the damage into the history, where it is found at once. */
    private static Bank quiet(long seed) {
      return new Bank(seed, 4000, 400_000, 0, 5);
    }

    BusyCopies slowingSuddenly() {
      sudden = true;
      slow = false;
      return this;
    }

    BusyCopies inManyPieces() {
      manyPieces = true;
      return this;
    }

    BusyCopies refusingOnce() {
      refuses = true;
      return this;
    }

    /** The damage comes at the worst moment: just after its row has been read. */
    BusyCopies behindTheScan(long fromMillis, long toMillis, Lost then) {
      lost = then;
      underLoad(fromMillis, toMillis, () -> armed = true);
      return this;
    }

    @Override
    public void plan() {
      underLoad(1, 2, this::lookForAWarning);
      underLoad(500, 600, () -> slow = true);
      if (lost == null) {
        underLoad(
            sudden ? 3000 : 1000,
            sudden ? 3100 : 35_000,
            () -> damage(world.random().nextLong(spec.bank().accounts())));
      }
    }

    private void strikeBehind(SimNode reader, KeyRange read) {
      damage(read.from());
      if (lost != Lost.NOBODY) {
        faults.kill(
            lost == Lost.LEADER ? leader().orElseThrow() : reader.self(),
            world.nanosBetween(1000, 15_000));
      }
    }

    private void damage(long row) {
      account = row;
      Outcast.move(cluster.copy("replica-2"), account, 5);
      due = Instant.EPOCH.plusNanos(wallNanos()).plus(PROMISED);
    }

    private List<KeyRange> pieces() {
      long rows = spec.bank().accounts() / PIECES;
      return LongStream.range(0, PIECES)
          .mapToObj(
              i -> new KeyRange(i * rows, i + 1 < PIECES ? (i + 1) * rows : KeyRange.ALL.to()))
          .toList();
    }

    private void lookForAWarning() {
      if (states().stream().anyMatch(one -> one.warnings().toString().contains("over 30 s"))) {
        world.mark("warned");
      }
    }

    private CompletableFuture<Void> served(SimNode node, String copy, KeyRange range) {
      long accounts = spec.bank().accounts();
      long rows = Math.min(accounts, range.to()) - range.from();
      if (rows <= 1 || !slow) {
        return CompletableFuture.completedFuture(null);
      }
      if (refuses && scans.merge(copy, 1, Integer::sum) == PIECES - 1) {
        return CompletableFuture.failedFuture(
            new StoreException(StoreException.Kind.UNAVAILABLE, "too many connections"));
      }
      long from = Math.max(world.nowNanos(), busyUntil.getOrDefault(copy, 0L));
      busyUntil.put(copy, from + whole.toNanos() * rows / accounts);
      Duration wait = Duration.ofNanos(busyUntil.get(copy) - world.nowNanos());
      if (armed && copy.equals("replica-2")) {
        armed = false;
        world.after(wait.plusMillis(100).toNanos(), () -> strikeBehind(node, range));
      }
      return after(node, wait);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public List<KeyRange> partitions() {
          return manyPieces ? pieces() : super.partitions();
        }

        @Override
        public CompletableFuture<Void> scan(
            String copy, long version, KeyRange range, Consumer<Rows> pages) {
          return super.scan(copy, version, range, pages)
              .thenCompose(read -> served(node, copy, range));
        }

        @Override
        public Optional<Snapshots> snapshots() {
          return super.snapshots()
              .map(
                  inner ->
                      copy ->
                          inner
                              .open(copy)
                              .thenApply(
                                  open -> new Slow(open, range -> served(node, copy, range))));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      require(
          report.findings().size() == 1
              && report.findings().get(0).copies().contains("replica-2")
              && report.findings().get(0).accounts().get(0).account() == account,
          Invariant.RIGHT_FINDING,
          "account " + account,
          report);
      world.mark(report.findings().get(0).namedAt().isBefore(due) ? "in time" : "late");
    }
  }

  private static CompletableFuture<Void> after(SimNode node, Duration time) {
    CompletableFuture<Void> waited = new CompletableFuture<>();
    node.schedule(time, () -> waited.complete(null));
    return waited;
  }

  private record Slow(Snapshots.Snapshot inner, Function<KeyRange, CompletableFuture<Void>> delay)
      implements Snapshots.Snapshot {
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
      CompletableFuture<Void> waited = delay.apply(range);
      return inner.scan(range, pages).thenCompose(read -> waited);
    }

    @Override
    public void close() {
      inner.close();
    }
  }
}
