package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        rig.await(rig.startWorker(Rig.WORKER).open(0, StreamIds.freeIn(store, EpochRange.ALL, 64)));

    assertThat(asked).hasSize(2);
    assertThat(writer.stream()).isGreaterThan(asked.get(0));
  }

  @Test
  @ExpectedToFail(
      value = "the random skip of epochs can end on an id of which the store has no slot",
      withExceptions = AssertionError.class)
  void noIdComesTwiceHoweverOftenTheLogAndAWorkerGoBackTogether() {
    Rig rig = new Rig();
    Map<String, Map<Long, byte[]>> backups = new HashMap<>();
    rig.disks.forEach((node, disk) -> backups.put(node, disk.backup()));
    Set<Long> ids = new HashSet<>();
    for (int time = 0; time < 200; time++) {
      backups.forEach(rig::restore);
      rig.log = rig.startWorker(Rig.WORKER);
      rig.run(1);
      long stream = rig.open().stream();
      assertThat(ids).doesNotContain(stream);
      ids.add(stream);
    }
  }
}
