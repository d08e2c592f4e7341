package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.process.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LentPortTest {
  @Test
  void aNodeWaitsForItsPortOnlyWhileItsLauncherKeepsIt(@TempDir Path dir) throws Exception {
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    LentPort port = new LentPort(folder, "log-1");
    port.keep();
    new LentPort(folder, "log-2").take();
    assertThat(port.isWanted()).isFalse();

    FutureTask<Boolean> node =
        new FutureTask<>(
            () -> {
              port.take();
              return port.isWanted();
            });
    new Thread(node).start();
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    assertThat(Shell.await(port::isWanted, deadline)).isTrue();
    port.giveBack();
    assertThat(node.get()).as("the launcher still had the port").isFalse();

    port.take();
    assertThat(folder.state()).isEmptyDirectory();
  }
}
