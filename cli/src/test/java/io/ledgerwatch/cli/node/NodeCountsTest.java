package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.wire.ThreadLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCountsTest {
  @Test
  void whatWorkedSinceTheLastPeriodIsSavedAsTheNodeStops(@TempDir Path dir) throws Exception {
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    Store store =
        new ForwardingStore(null) {
          @Override
          public Map<String, Count> spellingCounts() {
            return Map.of("merge", Count.WORKED);
          }
        };
    ThreadLoop neverAgain = new ThreadLoop("counts");
    neverAgain.close();

    new NodeCounts(folder, store, true).follow(() -> {}, neverAgain).close();

    assertThat(CountFiles.SPELLINGS.read(folder)).containsEntry("merge", Count.WORKED);
  }

  @Test
  void aFileThatALossOfPowerHasEmptiedHidesNoOtherCounts(@TempDir Path dir) throws Exception {
    RunFolder folder = new RunFolder(dir);
    Files.createFile(Files.createDirectories(folder.state()).resolve("spellings-0.json"));
    CountFiles.SPELLINGS.write(folder, Map.of("merge", Count.WORKED));

    assertThat(CountFiles.SPELLINGS.read(folder)).containsEntry("merge", Count.WORKED);
  }
}
