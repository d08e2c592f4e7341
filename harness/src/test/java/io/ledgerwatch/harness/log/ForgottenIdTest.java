package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ForgottenIdTest {
  @Test
  @ExpectedToFail(
      value = "the random skip of epochs can end on a forgotten id",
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
