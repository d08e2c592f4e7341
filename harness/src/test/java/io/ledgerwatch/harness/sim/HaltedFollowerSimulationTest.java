package io.ledgerwatch.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.schedule.RunSchedule;
import io.ledgerwatch.harness.sim.schedule.Schedules;
import io.ledgerwatch.harness.sim.store.Mode;
import io.ledgerwatch.harness.sim.store.Outcast;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A follower with no history and no old reads, like MariaDB's, has a wrong row and says that it has
 * halted.
 */
class HaltedFollowerSimulationTest {
  private static final String FOLLOWER = "follower";

  private static final String PASSWORD = "Wq4-halted-9z";

  @BeforeAll
  static void knowThePassword(@TempDir Path dir) throws IOException {
    KnownSecrets.ofProcess().watch(Files.writeString(dir.resolve("login"), PASSWORD));
  }

  @Test
  void anAtomicOneIsBlamed() {
    play(true);
  }

  @Test
  void soIsAnyOther() {
    play(false);
  }

  @Test
  void aWrongBalanceIsFoundBesideAReceiptThatAnEarlierRunLeft() {
    Schedules.requireStillHold(
        Schedules.withModes(
            seed ->
                new Halt(seed, true) {
                  @Override
                  public void plan() {
                    long stream = Streams.id(0, 1);
                    cluster
                        .copy(FOLLOWER)
                        .keepFromBefore(
                            Streams.slotKey(stream, 0, spec.slots()),
                            new Workload(spec.bank()).draw(stream, 0).text());
                    super.plan();
                  }

                  @Override
                  String damaged() {
                    return "" + (Long.parseLong(cluster.copy(FOLLOWER).value(0)) + 1);
                  }
                },
            Mode.DOWNSTREAM,
            Mode.NO_OLD_READS),
        1);
  }

  private static void play(boolean atomic) {
    Schedules.requireStillHold(
        Schedules.withModes(seed -> new Halt(seed, atomic), Mode.DOWNSTREAM, Mode.NO_OLD_READS), 1);
  }

  private static class Halt extends RunSchedule {
    private final boolean atomic;
    private final Outcast outcast = new Outcast(cluster, FOLLOWER);

    Halt(long seed, boolean atomic) {
      super(seed, false);
      this.atomic = atomic;
      troubled = false;
      reading = false;
    }

    @Override
    public Store connect(SimNode node) {
      return new ForwardingStore(outcast.connect(node, super.connect(node))) {
        @Override
        public CopyKind kind(String copy) {
          return copy.equals(FOLLOWER)
              ? new CopyKind(CopyKind.History.NONE, false, atomic, true)
              : super.kind(copy);
        }

        @Override
        public CompletableFuture<Mishaps> mishaps(String copy, long after) {
          return super.mishaps(copy, after)
              .thenApply(
                  told -> told.halt().isEmpty() ? told : new Mishaps("denied " + PASSWORD, null));
        }
      };
    }

    @Override
    public void plan() {
      underLoad(
          1000,
          2000,
          () -> {
            outcast.leave();
            world.after(
                3000 * World.MILLISECOND,
                () -> {
                  cluster.copy(FOLLOWER).rot(0, damaged());
                  outcast.halt();
                });
          });
    }

    @Nullable String damaged() {
      return null;
    }

    @Override
    public void judge(RunState report) {
      boolean blamed =
          report.findings().size() == 1
              && report.findings().get(0).copies().equals(List.of(FOLLOWER));
      require(blamed, Invariant.RIGHT_FINDING, "the follower has a wrong row", report);
      assertThat(report.findings().toString()).contains("denied [hidden]").doesNotContain(PASSWORD);
    }
  }
}
