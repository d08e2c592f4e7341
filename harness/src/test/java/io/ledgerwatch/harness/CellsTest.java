package io.ledgerwatch.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.log.protocol.Epochs;
import io.ledgerwatch.harness.sim.engine.Specs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CellsTest {
  private final Cells cells = new Cells(Specs.of(new Bank(1, 100, 1000, 0, 5), 10, 50, 5, 3, 7));

  @Test
  void anEvenSplitOfAStoreFallsOnTheEdgesOfTheCells() {
    for (int cell = 0; cell < 3; cell++) {
      assertThat(cells.ofKey(100L * cell / 3)).isEqualTo(cell);
      assertThat(cells.ofKey(100L * (cell + 1) / 3 - 1)).isEqualTo(cell);
      assertThat(cells.ofKey(Streams.slotKey(Streams.id(10 * cell / 3, 1), 0, 64))).isEqualTo(cell);
    }
  }

  @Test
  void everyKeyAndEveryStreamHasACellEvenIfTheStoreMadeItUp() {
    assertThat(cells.ofKey(5000)).isEqualTo(2);
    assertThat(cells.ofKey(Heartbeat.KEY)).isZero();
    assertThat(cells.ofKey(KeyRange.ALL.to() - 1)).isBetween(0, 2);
    assertThat(cells.ofStream(Streams.id(4, 0))).isZero();
    assertThat(cells.ofStream(new Epochs(3).next(4, 2, 0, 1, 17, 99))).isEqualTo(2);
  }

  @Test
  void aLargeRunGivesEachRelayedAuditorTheSameNumberOfTurns() {
    Cells large = new Cells(Specs.of(new Bank(1, 100, 1000, 0, 5), 10, 50, 5, 3, 27));
    Map<String, Integer> turns = new HashMap<>();
    for (int i = 0; i < 3 * 12; i++) {
      turns.merge(large.helpers(i / 12, i % 12).findFirst().orElseThrow(), 1, Integer::sum);
    }

    assertThat(turns).hasSize(18).doesNotContainKey("auditor-9");
    assertThat(turns.values()).containsOnly(2);
  }

  @Test
  void theNextCrewAndThenAStandInTakeOverACell() {
    assertThat(cells.crew(0)).containsExactly("auditor-7", "auditor-4", "auditor-1");
    assertThat(cells.deputy(0, List.of("auditor-4", "auditor-5"))).contains("auditor-4");
    assertThat(cells.deputy(0, List.of("auditor-3", "auditor-2"))).contains("auditor-2");
    assertThat(cells.deputy(1, List.of("log-1", "worker-1"))).contains("worker-1");
    assertThat(cells.deputy(1, List.of())).isEmpty();
  }
}
