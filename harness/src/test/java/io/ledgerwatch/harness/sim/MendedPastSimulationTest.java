package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.sim.engine.Broken;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.schedule.WrongAnswerSchedule;
import io.ledgerwatch.harness.sim.store.Mode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member's history lacks a transfer, or one leg, for every reader. The audit is given all of it.
 */
class MendedPastSimulationTest {
  /** With more auditors than copies, several share each copy of six shards. */
  enum Setup {
    ONE_READER(3),
    NO_TOKENS(3),
    /** The copy is filled anew before the audit gets there, which then has a gap. */
    REPLACED(3),
    TWO_READERS(9),
    /** The copy's other reader gets no lists around then. */
    ONE_OF_TWO_READERS(9),
    /** Nor do the readers of other copies. */
    ONE_READER_OF_ALL(9),
    A_FLEET(18);

    private final int auditors;

    Setup(int auditors) {
      this.auditors = auditors;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRunCannotPass(boolean wholeTransfer) {
    Schedules.requireAllHold(4, seed -> new MendedPast(seed, wholeTransfer, Setup.ONE_READER));
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_TOKENS", "REPLACED", "TWO_READERS", "A_FLEET"})
  void norCanItHoweverTheCopyIsRead(Setup setup) {
    Schedules.requireAllHold(2, seed -> new MendedPast(seed, seed % 2 == 0, setup));
  }

  @Test
  void norIfAnotherAreaOfTheCopyWentUnlisted() {
    Schedules.requireAllHold(2, seed -> new MendedPast(seed, false, Setup.ONE_OF_TWO_READERS));
  }

  @Test
  void norIfTheOtherCopiesDidToo() {
    Schedules.requireAllHold(1, seed -> new MendedPast(seed, false, Setup.ONE_READER_OF_ALL));
  }

  private static final class MendedPast extends RunSchedule {
    private final boolean wholeTransfer;
    private final Setup setup;
    private boolean armed;
    private long unlistedUntil;
    private long position;
    private long account;

    MendedPast(long seed, boolean wholeTransfer, Setup setup) {
      super(
          seed,
          false,
          drawn ->
              Specs.delayed(
                  Specs.of(new Bank(seed, 3000, 3_000_000, 0, 5), 2, 14, 2, 1, setup.auditors),
                  Duration.ofSeconds(setup == Setup.REPLACED ? 15 : 0)));
      this.setup = setup;
      if (setup == Setup.NO_TOKENS) {
        cluster.telling = state -> CopyState.UNKNOWN;
      }
      this.wholeTransfer = wholeTransfer;
      troubled = false;
      reading = true;
      modes.retainAll(List.of(Mode.OWN_POSITIONS, Mode.TIMESTAMPS, Mode.DOWNSTREAM));
    }

    @Override
    public void plan() {
      underLoad(
          2000,
          Specs.LOAD.toMillis() - 2000,
          () -> {
            armed = true;
            if (setup == Setup.ONE_OF_TWO_READERS || setup == Setup.ONE_READER_OF_ALL) {
              unlistedUntil = world.nowNanos() + 2500 * World.MILLISECOND;
            }
            if (setup == Setup.REPLACED) {
              world.after(
                  1500 * World.MILLISECOND,
                  () -> cluster.copy("replica-1").reseed(500 * World.MILLISECOND));
            }
          });
    }

    @Override
    public void judge(RunState report) {
      require(
          report.ending().reasons().stream()
              .anyMatch(
                  why ->
                      why.text().startsWith("replica-1 first listed other changes")
                          || isOfOneArea(why.text())),
          Broken.Invariant.PASS_EARNED,
          "the past has changed",
          report);
    }

    private boolean isOfOneArea(String reason) {
      return unlistedUntil > 0 && reason.matches(".*replica-1.* first listed different changes.*");
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(super.connect(node)) {
        @Override
        public List<KeyRange> partitions() {
          return setup.auditors == Setup.ONE_READER.auditors
              ? super.partitions()
              : LongStream.range(0, 6)
                  .mapToObj(n -> new KeyRange(500 * n, n < 5 ? 500 * (n + 1) : KeyRange.ALL.to()))
                  .toList();
        }

        @Override
        public Optional<RowHistory> history() {
          return super.history()
              .map(
                  inner ->
                      (copy, range, after, through, pages) -> {
                        boolean toAReader = armed && WrongAnswerSchedule.isAReaderCalling();
                        boolean aimed = toAReader && copy.equals("replica-1");
                        return toAReader && isUnlisted(copy, range)
                            ? CompletableFuture.failedFuture(new IllegalStateException("no list"))
                            : inner.changes(
                                copy,
                                range,
                                after,
                                through,
                                aimed ? page -> pages.accept(spoil(page)) : pages);
                      });
        }
      };
    }

    private boolean isUnlisted(String copy, KeyRange range) {
      return world.nowNanos() < unlistedUntil
          && (copy.equals("replica-1")
              ? range.from() >= 1500 && Text.isAccount(range.from())
              : setup == Setup.ONE_READER_OF_ALL);
    }

    private Changes spoil(Changes right) {
      for (int i = 0; position == 0 && i < right.size(); i++) {
        account = right.keys().get(i);
        position = Text.isAccount(account) ? right.versions().get(i) : 0;
      }
      Changes rest = new Changes(right.size());
      IntStream.range(0, right.size())
          .filter(
              i ->
                  right.versions().get(i) != position
                      || !(wholeTransfer || right.keys().get(i) == account))
          .forEach(i -> rest.add(right, i));
      return rest;
    }
  }
}
