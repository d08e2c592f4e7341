package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.harness.facts.Facts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SurvivorsTest {
  @Test
  void aFileThatALiveRunCannotReadForAMomentBarsNoPass(@TempDir Path root) throws IOException {
    RunFolder folder = new RunFolder(root);
    // Reading a directory fails with an I/O error, as reading a disk with no power does.
    Files.createDirectories(folder.data().resolve("worker-1/suspicions.json"));

    assertThat(Survivors.suspicions(List.of(folder))).isEqualTo(Facts.NONE);
  }
}
