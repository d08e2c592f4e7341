package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What would have refused a plan at its start comes about during the load. */
class LateRefusalIT {
  @Test
  void aRunWhosePasswordFileGoesAwayKeepsItsFolderAndSaysWhy(@TempDir Path dir) throws Exception {
    Program.assumeInstalled("psql", "pg_config");
    SharedPostgres servers = new SharedPostgres(dir);
    try {
      servers.start();
      Path home = Files.createDirectory(dir.resolve("visitor"));
      Visitor visitor =
          new Visitor(home, "postgresql", List.of(servers.endpoint(0)), servers.password);
      try (Program run = visitor.loadedRun()) {
        Files.delete(home.resolve("password"));
        visitor.finish();
        run.expect(3);
      }
      assertThat(visitor.report().get("reasons").toString()).contains("password_file");
      assertThat(visitor.report().at("/transfers/verified").asLong()).isPositive();
    } finally {
      servers.stop();
    }
  }
}
