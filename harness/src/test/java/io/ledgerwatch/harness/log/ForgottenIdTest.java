package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.RunEpochs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ForgottenIdTest {
  @Test
  void aSkipThatEndsOnAStreamOfWhichTheStoreHasASlotGoesOn() {
    Rig rig = new Rig();
    rig.commit(rig.open(), 3);
    for (String node : rig.spec.logGroups().get(0)) {
      rig.kill(node);
      rig.start(node);
    }
    rig.run(1);
    List<Long> asked = new ArrayList<>();
    Store store = mock(Store.class);
    when(store.readLatest(any()))
        .then(
            call -> {
              long[] keys = call.getArgument(0);
              asked.add(Streams.ofSlotKey(keys[0]));
              LatestRows ring = new LatestRows(keys.length);
              for (int slot = 0; slot < keys.length; slot++) {
                ring.add(asked.size() == 1 && slot == 7 ? new byte[] {'7'} : null, 0, 0);
              }
              return CompletableFuture.completedFuture(ring);
            });

    StreamWriter writer =
        rig.await(
            rig.startWorker(Rig.WORKER)
                .open(0, StreamIds.freeIn(store, EpochRange.ALL, 64, StreamIds.ANY.busy())));

    assertThat(asked).hasSize(2);
    assertThat(writer.stream()).isGreaterThan(asked.get(0));
  }

  @Test
  void noIdComesTwiceHoweverOftenTheLogAndAWorkerGoBackTogether() {
    Rig rig = new Rig();
    Map<String, Map<Long, byte[]>> backups = new HashMap<>();
    rig.disks.forEach((node, disk) -> backups.put(node, disk.backup()));
    Set<Long> ids = new HashSet<>();
    Store store = mock(Store.class);
    for (int time = 0; time < 200; time++) {
      backups.forEach(rig::restore);
      rig.log = rig.startWorker(Rig.WORKER);
      rig.run(1);
      EpochRange epochs =
          Objects.requireNonNull(RunEpochs.of(store, remembering(ids), EpochRange.ALL));
      long stream =
          rig
              .await(
                  rig.log.open(
                      0,
                      new StreamIds(
                          epochs,
                          StreamIds.ANY.isUsed(),
                          StreamIds.ANY.busy(),
                          StreamIds.ANY.rings())))
              .stream();
      assertThat(ids).doesNotContain(stream);
      ids.add(stream);
    }
  }

  /** Only the audit's progress knows of these streams. */
  private static Facts remembering(Set<Long> ids) {
    Map<Long, Long> retired = new HashMap<>();
    ids.forEach(id -> retired.put(id, 1L));
    Join.State join = new Join.State(Map.of(), retired, 0, 0);
    return Facts.of(new Progress(Heartbeat.NONE, 0, Map.of(), Tally.ZERO, join));
  }
}
