package io.ledgerwatch.harness.capture;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One ring is full, and lies in two partitions. The auditor's tallying never gets to a task. */
class ReachedSlotsTest {
  private static final long STREAM = Streams.id(0, 1);

  private final World world = new World(1);
  private final Bank bank = new Bank(1, 100, 10_007, 0.9, 5);
  private final RunSpec spec = Specs.of(bank, 1, 10, 1, 1, 2);
  private final Auditors auditors;
  private final Piece slots;

  ReachedSlotsTest() {
    SimStore rows = new SimStore(world);
    for (long sequence = 0; sequence < spec.slots(); sequence++) {
      rows.put(key(sequence), (sequence + " 1 2 1").getBytes(US_ASCII));
    }
    SimNode leader = world.start("auditor-1");
    Store store =
        new ForwardingStore(rows.connect(leader)) {
          @Override
          public List<KeyRange> partitions() {
            return List.of(
                new KeyRange(KeyRange.ALL.from(), key(3)), new KeyRange(key(3), KeyRange.ALL.to()));
          }
        };
    CaptureServers.start(spec, store, world.start("auditor-2"), task -> {});
    auditors =
        new Auditors(
            leader, leader, new Layout(store, bank), new Cells(spec), AuditorRoom.OF_THIS_HEAP);
    auditors.review(List.of("auditor-2"), Set.of("auditor-2"));
    slots = Piece.snapshot(store.copies().get(0), KeyRange.table(Keys.RECEIPTS), rows.newest());
  }

  @Test
  void theRingComesWhole() {
    CompletableFuture<Map<Long, long[]>> rings = auditors.reached(slots);
    world.run(Duration.ofSeconds(1));

    assertThat(rings.getNow(Map.of())).containsOnlyKeys(STREAM);
    assertThat(rings.join().get(STREAM))
        .containsExactly(LongStream.rangeClosed(1, spec.slots()).toArray());
  }

  @Test
  void aFewRowsDoNotWaitBehindTheTallies() {
    CompletableFuture<Capture> row = auditors.read(slots.within(KeyRange.single(key(5))));
    world.run(Duration.ofSeconds(1));

    assertThat(row.getNow(new Capture()).rowsIn(KeyRange.ALL).size()).isEqualTo(1);
  }

  private long key(long sequence) {
    return Streams.slotKey(STREAM, sequence, spec.slots());
  }
}
