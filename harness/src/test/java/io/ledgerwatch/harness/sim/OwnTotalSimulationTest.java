package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.BugSchedule;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.SoundSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Whole runs on a store that sums its accounts by itself. */
class OwnTotalSimulationTest {
  private static RunSchedule summing(RunSchedule schedule) {
    schedule.cluster.summing =
        (copy, answer) -> {
          boolean right = answer.sum().longValue() == schedule.spec.bank().total();
          schedule.world.mark(right ? "right sum" : "wrong sum");
          return answer;
        };
    return schedule;
  }

  private static long eitherSign(long seed) {
    return seed % 3 == 0 ? -seed : seed;
  }

  @Test
  void aSoundStorePasses() {
    assertThat(Schedules.requireAllHold(8, seed -> summing(new SoundSchedule(eitherSign(seed)))))
        .containsKey("right sum");
  }

  @Test
  void aSumThatShowsTheLastHeartbeatBeforeThatIsAcknowledgedIsAskedForAgain() {
    Schedules.requireAllHold(
        2,
        seed ->
            summing(
                new SoundSchedule(seed) {
                  @Override
                  public void plan() {
                    troubled = false;
                  }

                  @Override
                  public Store connect(SimNode node) {
                    return new ForwardingStore(super.connect(node)) {
                      @Override
                      public CompletableFuture<Commits> commit(Transactions batch) {
                        return super.commit(batch)
                            .thenCompose(
                                reply ->
                                    Futures.after(node, Duration.ofMillis(500))
                                        .thenApply(late -> reply));
                      }
                    };
                  }
                }));
  }

  @Test
  void aBugThatChangesTheTotalIsStillOneExactEntry() {
    assertThat(Schedules.requireAllHold(12, seed -> summing(new BugSchedule(eitherSign(seed)))))
        .containsKey("wrong sum");
  }

  @ParameterizedTest
  @EnumSource(Strike.class)
  void oneOddSumIsJudgedByItsCause(Strike strike) {
    assertThat(Schedules.requireAllHold(2, seed -> new Odd(seed, strike))).containsKey("struck");
  }

  @Test
  void anEmptySumWithNoPositionIsWrongThoughTheMembersShareTheirPositions() {
    Schedules.requireAllHold(
        2,
        Schedules.where(
            seed -> new Odd(seed, Strike.NO_MARKER_AND_NO_POSITIONS),
            one -> !one.modes.contains(Mode.OWN_POSITIONS)));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, false"})
  void aMemberThatReplaysItsLogPassesThoughItsSumsHaveNoPositions(
      boolean routed, boolean hasTokens) {
    playARestart(routed, hasTokens, Restart.EMPTY);
  }

  @Test
  void soDoesOneThatComesByAnEarlierRunWithAnotherBank() {
    playARestart(false, true, Restart.AT_AN_EARLIER_RUN);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aRestartExcusesNoEmptySumOfACopyWhoseRowsAreThere(boolean routed, boolean hasTokens) {
    playARestart(routed, hasTokens, Restart.WITH_ITS_ROWS);
  }

  private static void playARestart(boolean routed, boolean hasTokens, Restart how) {
    assertThat(
            Schedules.requireAllHold(
                1, Schedules.withNoMode(seed -> new Restarting(seed, routed, hasTokens, how))))
        .containsKey("odd sum");
  }

  @Test
  void aSumThatOutlastsTheLoadIsAwaited() {
    Schedules.requireAllHold(1, seed -> new Slow(seed, 0));
    Schedules.requireAllHold(1, seed -> new Slow(seed, 1));
  }

  @Test
  void theStoreKeepsTheVersionOfASumThatIsSlowerThanTheAudit() {
    Schedules.requireAllHold(2, Schedules.withNoMode(Paged::new));
  }

  enum Strike {
    TORN(true),
    TORN_AND_ITS_LEADER_DIES(true),
    TORN_AS_LOAD_ENDS(true),
    ROWS_LEFT_OUT(true),
    TORN_AFTER_THE_LOAD(true),
    TORN_WHILE_ANOTHER_COPY_IS_DOWN(true),
    NO_MARKER(true),
    NO_MARKER_AND_NO_POSITIONS(true),
    SHORT_LONG_BEFORE_A_REPLACEMENT(true),
    CLONE_SHORT_LONG_BEFORE_A_REPLACEMENT(true),
    SHORT_AT_A_REPLACEMENT_AND_THEN_TORN(true),
    FOLLOWER_ALWAYS_SHORT(true),
    ALWAYS_SHORT_AFTER_A_REPLACEMENT(true),
    MEMBER_REPLAYS_ITS_LOG(false),
    MEMBER_REPLACED(false),
    FOLLOWER_RELOADED(false),
    FOLLOWER_NOT_ATOMIC(false),
    REFUSED(false);

    final boolean fails;

    Strike(boolean fails) {
      this.fails = fails;
    }
  }

  private static final class Odd extends RunSchedule {
    private final Strike strike;
    private final String victim;
    private boolean armed;
    private final List<Long> positions = new ArrayList<>();

    Odd(long seed, Strike strike) {
      super(
          strike == Strike.FOLLOWER_NOT_ATOMIC ? -seed : seed,
          false,
          spec ->
              strike.name().contains("LONG_BEFORE")
                  ? Specs.delayed(spec, Duration.ofSeconds(8))
                  : spec);
      this.strike = strike;
      troubled = false;
      victim = strike.name().startsWith("FOLLOWER") ? "follower" : "replica-1";
      modes.add(Mode.DOWNSTREAM);
      if (strike == Strike.FOLLOWER_NOT_ATOMIC) {
        modes.add(Mode.ROW_BY_ROW);
        world.mark("struck");
      }
    }

    @Override
    public void plan() {
      long at = strike == Strike.TORN_AS_LOAD_ENDS ? Specs.LOAD.toMillis() - 600 : 2000;
      underLoad(at, at + 100, () -> armed = true);
      if (strike == Strike.TORN_WHILE_ANOTHER_COPY_IS_DOWN) {
        underLoad(500, 600, () -> cluster.copy("replica-2").goDown(3_600_000 * World.MILLISECOND));
      }
      armed = strike == Strike.REFUSED;
      cluster.summing =
          (copy, right) -> given(armed && isDue() && copy.equals(victim) ? odd(right) : right);
    }

    private OwnTotal.Answer given(OwnTotal.Answer sum) {
      return strike == Strike.NO_MARKER_AND_NO_POSITIONS
          ? new OwnTotal.Answer(sum.query(), 0, sum.accounts(), sum.sum(), sum.marker())
          : sum;
    }

    private boolean isDue() {
      return strike != Strike.TORN_AFTER_THE_LOAD
          || states().stream().anyMatch(state -> state.phase() == RunState.Phase.CLOSING);
    }

    private OwnTotal.Answer odd(OwnTotal.Answer right) {
      world.mark("struck");
      if (strike == Strike.REFUSED) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, "permission denied");
      } else if (strike == Strike.MEMBER_REPLAYS_ITS_LOG) {
        armed = false;
        return new OwnTotal.Answer(right.query(), 0, 0, BigDecimal.ZERO, null);
      } else if (strike == Strike.MEMBER_REPLACED
          || strike == Strike.FOLLOWER_RELOADED
          || (strike == Strike.ALWAYS_SHORT_AFTER_A_REPLACEMENT && positions.isEmpty())) {
        cluster.copy(victim).reseed(500 * World.MILLISECOND);
      } else if (strike == Strike.SHORT_AT_A_REPLACEMENT_AND_THEN_TORN && positions.isEmpty()) {
        cluster.copy(victim).reseed(100 * World.MILLISECOND);
        cluster.copy(victim).stall(1500 * World.MILLISECOND);
      } else if (strike == Strike.SHORT_LONG_BEFORE_A_REPLACEMENT) {
        world.after(
            4000 * World.MILLISECOND, () -> cluster.copy(victim).reseed(500 * World.MILLISECOND));
      } else if (strike == Strike.CLONE_SHORT_LONG_BEFORE_A_REPLACEMENT && positions.isEmpty()) {
        cluster.copy(victim).reseed(500 * World.MILLISECOND);
        world.after(
            5000 * World.MILLISECOND,
            () -> {
              armed = false;
              cluster.copy(victim).reseed(500 * World.MILLISECOND);
            });
      } else if (strike == Strike.TORN_AND_ITS_LEADER_DIES) {
        world.after(300 * World.MILLISECOND, world.node(leader().orElseThrow())::kill);
      }

      boolean twice = strike == Strike.SHORT_AT_A_REPLACEMENT_AND_THEN_TORN;
      armed =
          strike.name().contains("ALWAYS_SHORT")
              || strike.name().startsWith("CLONE")
              || (twice && positions.isEmpty());
      positions.add(cluster.copy("primary").positionOf(cluster.copy(victim).version()));
      boolean torn =
          strike.name().startsWith("TORN")
              || strike == Strike.FOLLOWER_NOT_ATOMIC
              || (twice && !armed);
      return new OwnTotal.Answer(
          right.query(),
          right.version(),
          right.accounts() - (torn ? 0 : 1),
          right.sum().subtract(BigDecimal.ONE),
          strike.name().startsWith("NO_MARKER") ? null : right.marker());
    }

    @Override
    public void judge(RunState report) {
      if (strike == Strike.REFUSED) {
        assertThat(report.ending().reasons())
            .extracting(Reason::code)
            .containsExactly(ReasonCode.CLOSING_INCOMPLETE);
        assertThat(report.ending().reasons())
            .extracting(Reason::text)
            .singleElement()
            .asString()
            .endsWith("it waited for replica-1 (to give its own total: permission denied).");
        return;
      }
      if (!strike.fails) {
        requirePass(report);
        assertThat(report.checkedThrough()).containsKey(Check.SUM);
        assertThat(report.notChecked()).noneMatch(line -> line.contains("total that replica-1"));
        return;
      }

      assertThat(report.findings()).hasSize(1);
      Finding found = report.findings().get(0);
      assertThat(found.kind()).isEqualTo("wrong-read");
      assertThat(found.copies()).containsExactly(victim);
      assertThat(positions).anyMatch(at -> at > found.goodThrough() && at <= found.badAt());
    }
  }

  /**
   * Each sum of the primary takes longer than a close may stand still, so the first is under way
   * when the load ends.
   */
  private static final class Slow extends RunSchedule {
    private final List<CompletionStage<?>> asked = new ArrayList<>();
    private final long error;

    Slow(long seed, long error) {
      super(seed, false);
      this.error = error;
      troubled = false;
      reading = false;
    }

    @Override
    public void plan() {}

    @Override
    public Store connect(SimNode node) {
      Supplier<OwnTotal.Answer> sum =
          () ->
              new OwnTotal.Answer(
                  "sum",
                  0,
                  spec.bank().accounts(),
                  BigDecimal.valueOf(spec.bank().total() + error),
                  cluster.copy("primary").value(Heartbeat.KEY));
      return new ForwardingStore(super.connect(node)) {
        @Override
        public List<OwnTotal> ownTotals() {
          return List.of(
              new OwnTotal(
                  "primary",
                  unwanted -> {
                    asked.add(unwanted);
                    OwnTotal.Answer answer = sum.get();
                    return Futures.after(node, Duration.ofSeconds(70)).thenApply(due -> answer);
                  }));
        }
      };
    }

    @Override
    public void judge(RunState report) {
      if (error != 0) {
        assertThat(report.findings()).extracting(Finding::kind).containsExactly("wrong-read");
        return;
      }
      requirePass(report);
      assertThat(asked)
          .extracting(one -> one.toCompletableFuture().isDone())
          .containsExactly(false, false);
    }
  }

  /** A sum is made page by page, and fails if the pin lets its version go meanwhile. */
  private static final class Paged extends RunSchedule {
    private long pinned;
    private int failed;

    Paged(long seed) {
      super(seed, false);
      troubled = false;
      cluster.summing = (copy, answer) -> answer;
    }

    @Override
    public void plan() {}

    @Override
    public Store connect(SimNode node) {
      Store store = super.connect(node);
      OwnTotal.Query quick = store.ownTotals().get(0).query();
      return new ForwardingStore(store) {
        @Override
        public List<OwnTotal> ownTotals() {
          return List.of(
              new OwnTotal(
                  "primary", unwanted -> quick.ask(unwanted).thenCompose(sum -> paged(node, sum))));
        }

        @Override
        public Optional<Pins> pins() {
          return store.pins().map(Paged.this::watched);
        }
      };
    }

    private CompletableFuture<OwnTotal.Answer> paged(SimNode node, OwnTotal.Answer sum) {
      return Futures.after(node, Duration.ofSeconds(8))
          .thenApply(
              due -> {
                if (pinned > sum.version()) {
                  failed++;
                  throw new StoreException(StoreException.Kind.COLLECTED, "collected");
                }
                return sum;
              });
    }

    private Pins watched(Pins pins) {
      return new Pins() {
        @Override
        public CompletableFuture<Double> pin(String name, long version, Duration lease) {
          return pins.pin(name, version, lease);
        }

        @Override
        public CompletableFuture<Double> pin(String name, Map<String, Long> at, Duration lease) {
          pinned = Math.max(pinned, at.get("primary"));
          return pins.pin(name, at, lease);
        }

        @Override
        public CompletableFuture<Void> unpin(String name) {
          return pins.unpin(name);
        }
      };
    }

    @Override
    public void judge(RunState report) {
      assertThat(failed).isZero();
      assertThat(pinned).isPositive();
      requirePass(report);
    }
  }

  /** What a replica's reads show for a second after it has restarted. */
  private enum Restart {
    EMPTY,
    AT_AN_EARLIER_RUN,
    WITH_ITS_ROWS
  }

  /**
   * A replica restarts, and its next sums lack the bank. With {@code routed}, they name no copy.
   */
  private static final class Restarting extends RunSchedule {
    private static final String EARLIER_RUN = "7000 500000000000000000 90000";

    private final boolean routed;
    private final boolean hasTokens;
    private final Restart how;
    private boolean restarted;
    private boolean odd;

    Restarting(long seed, boolean routed, boolean hasTokens, Restart how) {
      super(seed, false);
      this.routed = routed;
      this.hasTokens = hasTokens;
      this.how = how;
      troubled = false;
    }

    @Override
    public void plan() {
      underLoad(
          2000,
          2100,
          () -> {
            restarted = true;
            odd = true;
          });
      underLoad(3000, 3100, () -> odd = false);
      cluster.summing =
          (copy, right) -> {
            if (odd) {
              world.mark("odd sum");
              return new OwnTotal.Answer(right.query(), 0, 0, BigDecimal.ZERO, marker());
            }
            return new OwnTotal.Answer(
                right.query(), 0, right.accounts(), right.sum(), right.marker());
          };
    }

    private String marker() {
      return how == Restart.AT_AN_EARLIER_RUN ? EARLIER_RUN : null;
    }

    private boolean isBack(String copy) {
      return odd && how != Restart.WITH_ITS_ROWS && copy.equals("replica-1");
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public List<OwnTotal> ownTotals() {
          return super.ownTotals().stream()
              .filter(one -> "replica-1".equals(one.copy()))
              .map(one -> routed ? new OwnTotal(null, one.query()) : one)
              .toList();
        }

        @Override
        public CompletableFuture<Long> newest(String copy) {
          return super.newest(copy).thenApply(newest -> isBack(copy) ? 0 : newest);
        }

        @Override
        public CompletableFuture<Rows> read(String copy, long position, long[] keys) {
          if (position > 0) {
            return super.read(copy, position, keys);
          }
          Rows rows = new Rows(0, keys.length);
          for (long key : keys) {
            String value = key == Heartbeat.KEY ? marker() : null;
            rows.add(key, value == null ? null : value.getBytes(StandardCharsets.US_ASCII));
          }
          return CompletableFuture.completedFuture(rows);
        }

        @Override
        public CompletableFuture<CopyState> state(String copy) {
          String again = restarted && copy.equals("replica-1") ? "-again" : "";
          return super.state(copy)
              .thenApply(
                  state ->
                      hasTokens
                          ? new CopyState(
                              state.life() + again,
                              state.tail(),
                              state.history(),
                              state.historyStart())
                          : CopyState.UNKNOWN);
        }
      };
    }

    @Override
    public void judge(RunState report) {
      if (how == Restart.WITH_ITS_ROWS) {
        assertThat(report.findings()).extracting(Finding::kind).containsExactly("wrong-read");
      } else {
        requirePass(report);
      }
    }
  }
}
