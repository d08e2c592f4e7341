package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Cells;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AreaTest {
  private static final Bank BANK = new Bank(1, 40_000, 4_000_000, 0.9, 5);

  private static Store store(int shards) {
    List<KeyRange> all = new ArrayList<>();
    for (int table : List.of(Keys.ACCOUNTS, Keys.RECEIPTS)) {
      long width = BANK.accounts() / shards;
      for (int i = 0; i < shards; i++) {
        all.add(new KeyRange(Keys.of(table, i * width), Keys.of(table, (i + 1) * width)));
      }
    }
    all.add(KeyRange.table(Keys.MARKERS));
    World world = new World(1);
    return new ForwardingStore(new MisreadStore(world, BANK).connect(world.start("any"))) {
      @Override
      public List<KeyRange> partitions() {
        return all;
      }
    };
  }

  private static String first(Area area) {
    return Collections.min(area.readers().entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  @ParameterizedTest
  @CsvSource({"1,1,1", "2,1,3", "8,4,13", "12,12,81", "40,16,349", "40,1,2"})
  void everyPartitionOfEveryCopyIsInOneArea(int shards, int groups, int auditors) {
    Store store = store(shards);
    List<Area> areas = Area.of(Specs.of(BANK, 400, 1000, 16, groups, auditors), store);

    for (String copy : store.copies()) {
      assertThat(areas)
          .filteredOn(area -> area.copy().equals(copy))
          .flatMap(Area::partitions)
          .containsExactlyInAnyOrderElementsOf(store.partitions());
    }
  }

  @Test
  void inAFleetEachShardOfACopyHasAReaderOfItsOwnInItsCellOrANeighbour() {
    RunSpec spec = Specs.of(BANK, 400, 1000, 400, 16, 349);
    Cells cells = new Cells(spec);
    List<Area> areas = Area.of(spec, store(40));

    assertThat(areas).hasSize(80).extracting(AreaTest::first).doesNotHaveDuplicates();
    for (Area area : areas) {
      int cell = cells.ofKey(area.partitions().get(0).from());
      assertThat(cells.helpers(Math.max(0, cell - 1)).limit(3L * cells.crew(0).size()))
          .contains(first(area));
      assertThat(area.readers().values()).hasSize(11).doesNotHaveDuplicates();
      Roster.of(spec)
          .candidates()
          .forEach(node -> assertThat(area.readers().getOrDefault(node, 50)).isGreaterThan(49));
    }
  }

  @Test
  void aSmallStoreIsReadWholeAndTheLikelyLeaderIsSpared() {
    List<Area> areas = Area.of(Specs.of(BANK, 4, 1000, 2, 1, 9), store(4));

    assertThat(areas).hasSize(2).allMatch(Area::wholeCopy);
    assertThat(areas).extracting(area -> area.readers().get("auditor-1")).containsOnly(8);
  }
}
