package io.ledgerwatch.cli.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.PlanFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemadeFolderTest {
  @Test
  void aRunWritesNothingIntoAFolderThatTookItsName(@TempDir Path dir) throws IOException {
    RunFolder named = new RunFolder(dir.resolve("run"));
    try (Deployment deployment = new Deployment(PlanFile.quick().plan(), named.root(), null)) {
      PathUtils.deleteDirectory(named.root());
      Files.createDirectories(named.state());

      assertThatIOException().isThrownBy(deployment.space()::reserve);
      assertThatIOException().isThrownBy(deployment::connect);

      assertThat(named.reserve()).doesNotExist();
      assertThat(named.planted()).doesNotExist();
    }
  }
}
