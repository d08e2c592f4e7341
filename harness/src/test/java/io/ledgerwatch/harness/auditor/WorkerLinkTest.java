package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.anyBoolean;
import static org.mockito.Mockito.doAnswer;
import static org.mockito.Mockito.mock;

import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.reads.MemoryBook;
import io.ledgerwatch.harness.reads.SuspicionBook;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkerLinkTest {
  private final World world = new World(1);
  private final SimNode auditor = world.start("auditor-1");
  private boolean readersBehind;
  private boolean hasALeader = true;
  private boolean waits;

  WorkerLinkTest() {
    auditor.serve(
        WorkerLink.CHECK_IN, (from, body) -> CompletableFuture.supplyAsync(this::answer, auditor));
    Load load = mock(Load.class);
    doAnswer(call -> waits = call.getArgument(0)).when(load).waitForReaders(anyBoolean());
    SimNode worker = world.start("worker-1");
    new WorkerLink(
        Specs.of(new Bank(1, 100, 1000, 0, 5), 1, 10, 1, 1, 3),
        worker,
        worker,
        load,
        new MemoryBook().open("worker-1"));
  }

  @Test
  void theLoadWaitsWhileReadersAreBehind() {
    assertThat(waitsAfter(1000)).isFalse();
    readersBehind = true;
    assertThat(waitsAfter(300)).isTrue();
    readersBehind = false;
    assertThat(waitsAfter(300)).isFalse();
  }

  @Test
  void itWaitsWithinASecondOnceNoNodeAnswersThatCouldRead() {
    assertThat(waitsAfter(1000)).isFalse();
    auditor.pause();
    assertThat(waitsAfter(900)).isTrue();
    auditor.resume();
    assertThat(waitsAfter(500)).isFalse();
  }

  @Test
  void readersNeedNoLeader() {
    hasALeader = false;
    assertThat(waitsAfter(2000)).isFalse();
  }

  private boolean waitsAfter(long millis) {
    world.run(Duration.ofMillis(millis));
    return waits;
  }

  private Out answer() {
    if (!hasALeader) {
      throw CallException.refusal(0, "no leader");
    }
    return new Out()
        .json(
            new WorkerLink.Answer(
                new Load.Order(Load.Mode.RUN, 10),
                null,
                new SuspicionBook.Moment(0, 0, Map.of()),
                readersBehind));
  }
}
