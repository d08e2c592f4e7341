package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.report.WorkerRecords.Extent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerFilesTest {
  @TempDir Path dir;

  @Test
  void aCopyOfOneHostDoesNotStandInForAnother() throws IOException {
    RunFolder first = host("first", "worker-1");
    assertThat(WorkerFiles.collected(List.of(first, host("copy", "worker-1")), 2).extent())
        .isEqualTo(Extent.TOO_FEW_WORKERS);
    assertThat(WorkerFiles.collected(List.of(first, host("second", "worker-2")), 2).extent())
        .isEqualTo(Extent.ALL_WORKERS);
  }

  private RunFolder host(String name, String node) throws IOException {
    RunFolder folder = new RunFolder(dir.resolve(name));
    Files.createDirectories(folder.state());
    Files.createFile(folder.tenths(node));
    return folder;
  }
}
