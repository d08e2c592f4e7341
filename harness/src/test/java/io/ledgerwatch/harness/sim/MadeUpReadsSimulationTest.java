package io.ledgerwatch.harness.sim;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingSnapshot;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.SimCopy;
import io.ledgerwatch.testing.KnownIssue;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** For four seconds workers are given rows that no copy ever held, with no source or position. */
class MadeUpReadsSimulationTest {
  /** Gives what is shown in place of a row's value; null is no row. */
  private interface Lie extends BiFunction<Long, String, String> {}

  private enum Told {
    IN_FRESH_READS(null),
    IN_READS_THAT_MAY_BE_STALE(null),
    IN_A_REPLICAS_SNAPSHOTS("replica-1"),
    IN_A_FOLLOWERS_SNAPSHOTS("follower");

    /** The copy whose snapshots lie, if any do. */
    private final @Nullable String copy;

    Told(@Nullable String copy) {
      this.copy = copy;
    }
  }

  @Test
  void aFreshBalanceIsHeldAgainstHistory() {
    playWithWrongBalances(Told.IN_FRESH_READS);
  }

  @Test
  void soIsASingleOne() {
    Schedules.requireAllHold(6, ToldOnce::new);
  }

  @Test
  void evenIfItsWorkerThenStandsStillForLongerThanTheAuditKeepsHistoryUnasked() {
    Schedules.requireAllHold(
        3,
        seed ->
            new ToldOnce(seed) {
              @Override
              public void plan() {
                underLoad(3000, 3001, () -> lying = true);
                underLoad(3700, 3701, () -> spec.workerNodes().forEach(this::standStill));
              }

              private void standStill(String name) {
                SimNode node = world.node(name);
                node.pause();
                world.after(18_000 * World.MILLISECOND, node::resume);
              }
            });
  }

  @Test
  void aSingleOneBarsAPassIfNoTokenWouldTellOfAFailover() {
    Schedules.requireAllHold(
        3,
        seed ->
            new ToldOnce(seed) {
              @Override
              public Store connect(SimNode node) {
                return new ForwardingStore(super.connect(node)) {
                  @Override
                  public CompletableFuture<CopyState> state(String copy) {
                    return CompletableFuture.completedFuture(CopyState.UNKNOWN);
                  }
                };
              }

              @Override
              public void judge(RunState report) {
                assertThat(report.ending().verdict()).isNotEqualTo(Verdict.PASS);
              }
            });
  }

  @ParameterizedTest
  @ValueSource(longs = {1500, 7000})
  void aFreshReadMayNotGiveTheBalancesOfSomeSecondsAgo(long millis) {
    Schedules.requireAllHold(
        2, Schedules.where(seed -> new Outdated(seed, millis), one -> one.modes.size() == 1));
  }

  @Test
  void oneThatMayBeStaleBarsAPass() {
    Schedules.requireAllHold(
        2,
        seed ->
            new Lying(seed, Told.IN_READS_THAT_MAY_BE_STALE, MadeUpReadsSimulationTest::tooHigh) {
              /** The account may have had that balance before the history that is left. */
              @Override
              public void judge(RunState report) {
                requireUnsettled(report);
              }
            });
  }

  @Test
  void soDoesAFreshOneIfOnlyTheOtherMembersHaveHistory() {
    Schedules.requireAllHold(
        2,
        seed ->
            new WithoutTheFirstHistory(seed, MadeUpReadsSimulationTest::tooHigh) {
              @Override
              public void judge(RunState report) {
                requireUnsettled(report);
              }
            });
  }

  @Test
  void suchAStorePassesIfItsReadsAreRight() {
    Schedules.requireAllHold(
        4,
        seed ->
            new WithoutTheFirstHistory(seed, (key, value) -> value) {
              @Override
              public void judge(RunState report) {
                requirePass(report);
              }
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifNoMemberHasHistoryTheirPastIsSearched(boolean lies) {
    Schedules.requireAllHold(
        4,
        seed ->
            new Lying(
                seed, Told.IN_FRESH_READS, (key, value) -> lies ? tooHigh(key, value) : value) {
              {
                modes.removeAll(List.of(Mode.NO_OLD_READS, Mode.DOWNSTREAM));
                modes.add(Mode.NO_HISTORY);
              }

              @Override
              public void judge(RunState report) {
                assertThat(report.ending().verdict() == Verdict.PASS).isEqualTo(!lies);
              }
            });
  }

  @Test
  @KnownIssue(
      value = "a stale read may be of any age, so no search of the past is complete",
      failsWith = "the verdict")
  void soItIsIfReadsMayBeStale() {
    Schedules.requireAllHold(
        2,
        seed ->
            new Lying(
                seed,
                Told.IN_READS_THAT_MAY_BE_STALE,
                (key, value) -> key == 1 ? "" + (Long.parseLong(value) + 7) : value) {
              {
                modes.removeAll(List.of(Mode.NO_OLD_READS, Mode.DOWNSTREAM));
                modes.add(Mode.NO_HISTORY);
              }

              @Override
              public void judge(RunState report) {
                assertThat(report.ending().verdict()).as("the verdict").isNotEqualTo(Verdict.PASS);
              }
            });
  }

  @Test
  void oneInAWorkersSnapshotIsHeldAgainstHistory() {
    playWithWrongBalances(Told.IN_A_REPLICAS_SNAPSHOTS);
  }

  @Test
  void alsoIfEveryAccountKeepsChanging() {
    Schedules.requireStillHold(
        seed -> new Lying(seed, Told.IN_A_REPLICAS_SNAPSHOTS, MadeUpReadsSimulationTest::tooHigh),
        3);
  }

  @Test
  void aMadeUpBalanceInAFollowersSnapshotFailsTheRunThoughEveryAccountKeepsChanging() {
    Schedules.requireStillHold(
        Schedules.withModes(
            seed ->
                new Lying(seed, Told.IN_A_FOLLOWERS_SNAPSHOTS, MadeUpReadsSimulationTest::tooHigh),
            Mode.DOWNSTREAM),
        10,
        12,
        18);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMadeUpBalanceIsFoundThoughTheLeadAuditorDiesBeforeItHasJudgedIt(boolean hurry) {
    Schedules.requireAllHold(
        12,
        seed -> {
          Lying schedule =
              new Lying(seed, Told.IN_FRESH_READS, MadeUpReadsSimulationTest::tooHigh) {
                @Override
                public void plan() {
                  underLoad(5000, 5001, () -> lying = true);
                  underLoad(5600, 5601, () -> lying = false);
                  underLoad(7000, 7001, () -> leader().ifPresent(name -> world.node(name).kill()));
                }
              };
          return hurry ? schedule.hurrying() : schedule;
        });
  }

  private static void requireUnsettled(RunState report) {
    assertThat(report.findings()).isEmpty();
    assertThat(report.ending().reasons())
        .extracting(Reason::code)
        .containsExactly(ReasonCode.UNSETTLED_READ);
  }

  private static void playWithWrongBalances(Told where) {
    play(where, MadeUpReadsSimulationTest::tooHigh);
  }

  private static String tooHigh(long key, String value) {
    return Text.isAccount(key) && key % 2 == 1 ? "" + (Long.parseLong(value) + 77) : value;
  }

  @ParameterizedTest
  @EnumSource(names = {"IN_FRESH_READS", "IN_READS_THAT_MAY_BE_STALE"})
  void aReceiptIsHeldAgainstItsIntent(Told where) {
    play(
        where,
        (key, value) ->
            Text.isSlot(key) && value != null && !Text.receipt(key, value).fences()
                ? value + "0"
                : value);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"999999999999", "-5"})
  void anAccountBesideItsReceiptHasAPossibleBalance(String shown) {
    play(Told.IN_A_REPLICAS_SNAPSHOTS, (key, value) -> Text.isAccount(key) ? shown : value);
  }

  private static void play(Told where, Lie lie) {
    Schedules.requireAllHold(2, seed -> new Lying(seed, where, lie));
  }

  /** One read of one worker has one wrong balance. */
  private static class ToldOnce extends Lying {
    ToldOnce(long seed) {
      this(seed, new AtomicBoolean());
    }

    private ToldOnce(long seed, AtomicBoolean told) {
      super(
          seed,
          Told.IN_FRESH_READS,
          (key, value) ->
              Text.isAccount(key) && !told.getAndSet(true)
                  ? "" + (Long.parseLong(value) + 777)
                  : value);
    }
  }

  /** Six reads on which transfers are built have old balances. No read-back has. */
  private static final class Outdated extends RunSchedule {
    private final long millis;
    private long position;
    private int left;

    Outdated(long seed, long millis) {
      super(
          seed, false, drawn -> Specs.of(new Bank(seed, 200, 20_000_000, 0, 5000), 2, 30, 1, 1, 3));
      this.millis = millis;
      troubled = false;
      modes.add(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {
      underLoad(7400 - millis, 7401 - millis, () -> position = cluster.copy("primary").newest());
      underLoad(7400, 7401, () -> left = 6);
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
          return super.readLatest(keys).thenApply(right -> outdated(keys, right));
        }
      };
    }

    private LatestRows outdated(long[] keys, LatestRows right) {
      SimCopy primary = cluster.copy("primary");
      boolean lies = Text.isAccount(keys[0]) && keys.length > 1 && left > 0;
      boolean lied = false;
      LatestRows rows = new LatestRows(keys.length);
      for (int i = 0; i < keys.length; i++) {
        Changes past = primary.changes(KeyRange.single(keys[i]), position, primary.newest());
        boolean old = lies && Text.isAccount(keys[i]) && past.size() > 0;
        lied |= old;
        rows.add(
            old ? past.before().get(0) : right.values().get(i),
            old ? -1 : right.stamps().get(i),
            0);
      }
      left -= lied ? 1 : 0;
      return rows;
    }

    @Override
    public void judge(RunState report) {
      assertThat(report.findings()).extracting(Finding::kind).containsOnly("wrong-read");
    }
  }

  /** The first member, beside whose reads the workers' are sampled, lists no changes. */
  private static class WithoutTheFirstHistory extends Lying {
    WithoutTheFirstHistory(long seed, Lie lie) {
      super(seed, Told.IN_FRESH_READS, lie);
      modes.remove(Mode.NO_OLD_READS);
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public CopyKind kind(String copy) {
          CopyKind kind = super.kind(copy);
          return copy.equals(copies().get(0)) ? kind.with(CopyKind.History.NONE) : kind;
        }
      };
    }
  }

  private static class Lying extends RunSchedule {
    private final Told where;
    private final Lie lie;
    boolean lying;

    Lying(long seed, Told where, Lie lie) {
      super(seed, false);
      this.where = where;
      this.lie = lie;
      troubled = false;
      reading = true;
      modes.removeAll(List.of(Mode.NO_HISTORY, Mode.STALE_READS));
      modes.add(Mode.NO_OLD_READS);
    }

    @Override
    public void plan() {
      underLoad(3000, 3100, () -> lying = true);
      underLoad(7000, 7100, () -> lying = false);
    }

    private boolean liesTo(SimNode node) {
      return lying && spec.workerNodes().contains(node.self());
    }

    /** The store refuses a transfer that builds on a lie, so none leaves a trace. */
    private LatestRows shown(SimNode node, long[] keys, LatestRows right) {
      Values values = shown(node, keys, right.values());
      Longs stamps = new Longs(keys.length);
      for (int i = 0; i < keys.length; i++) {
        stamps.add(values.same(i, right.values(), i) ? right.stamps().get(i) : -1);
      }
      return new LatestRows(values, stamps, right.writtenAt());
    }

    private Values shown(SimNode node, long[] keys, Values right) {
      if (!liesTo(node)) {
        return right;
      }
      Values values = new Values(keys.length);
      for (int i = 0; i < keys.length; i++) {
        String text = lie.apply(keys[i], Text.of(right, i));
        values.add(text == null ? null : text.getBytes(US_ASCII));
      }
      return values;
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public Set<Promise> promises() {
          Set<Promise> promises = new HashSet<>(super.promises());
          promises.remove(Promise.FRESH_READS);
          if (where == Told.IN_FRESH_READS) {
            promises.add(Promise.FRESH_READS);
          }
          return promises;
        }

        @Override
        public CompletableFuture<LatestRows> readLatest(long[] keys) {
          return super.readLatest(keys)
              .thenApply(read -> where.copy != null ? read : shown(node, keys, read));
        }

        @Override
        public Optional<Snapshots> snapshots() {
          Snapshots inner = super.snapshots().orElseThrow();
          return Optional.of(
              copy ->
                  inner
                      .open(copy)
                      .thenApply(open -> copy.equals(where.copy) ? struck(node, open) : open));
        }
      };
    }

    private Snapshots.Snapshot struck(SimNode node, Snapshots.Snapshot open) {
      return new ForwardingSnapshot(open) {
        @Override
        public CompletableFuture<Rows> read(long[] keys) {
          return super.read(keys)
              .thenApply(
                  rows -> new Rows(rows.version(), rows.keys(), shown(node, keys, rows.values())));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      List<String> kinds = report.findings().stream().map(Finding::kind).distinct().toList();
      require(
          kinds.equals(List.of("wrong-read")),
          Broken.Invariant.RIGHT_FINDING,
          "found " + kinds,
          report);
    }
  }
}
