package io.ledgerwatch.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host whose run never comes must not be left waiting for the next night's. */
class LateHostIT {
  @TempDir Path dir;

  @Test
  void itGivesWayToItsNextFolderAndARestartDoesNotRenewItsWait() throws Exception {
    try (Ports ports = new Ports()) {
      Files.writeString(
          dir.resolve("plan.toml"),
          """
          bank.accounts = 100
          load = {workers = 4, rate = 100}
          fleet = {hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"], base_port = %d}
          """
              .formatted(ports.getAsInt()));
      try (Program late = waiting("monday");
          Program next = waiting("tuesday")) {
        assertThat(late.status()).isEqualTo(2);
        assertThat(late.errors()).contains("started again", "tuesday");
        assertThat(dir.resolve("monday/report.json")).content().contains("inconclusive");
        assertThat(next.process().isAlive()).isTrue();
        next.process().destroy();
        assertThat(next.status()).isEqualTo(3);
      }
      Files.writeString(
          dir.resolve("tuesday/state/arrived"),
          Instant.now().minus(Duration.ofHours(1)).toString());
      try (Program again = waiting("tuesday")) {
        assertThat(again.status()).isEqualTo(2);
        assertThat(again.errors()).contains("must not join a later one");
      }
    }
  }

  private Program waiting(String folder) throws Exception {
    Program host = Program.start(dir, "run plan.toml --host 127.0.0.3 --out " + folder);
    await()
        .atMost(Program.PATIENCE)
        .until(
            () ->
                Files.exists(dir.resolve(folder + "/state/arrived")) || !host.process().isAlive());
    return host;
  }
}
