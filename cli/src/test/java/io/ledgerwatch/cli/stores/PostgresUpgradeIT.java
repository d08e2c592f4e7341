package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.testing.KnownIssue;
import io.ledgerwatch.testing.OtherPostgresql;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From release 17, {@code pg_upgrade} looks at the old cluster's logical slots. */
class PostgresUpgradeIT {
  @TempDir Path dir;
  private ServerFolder folder;

  @Test
  @KnownIssue(
      value = "pg_upgrade refuses a cluster that has a live run's slot",
      failsWith = "logical replication slots that cannot be upgraded")
  void aClusterCanBeUpgradedInMidRun() throws Exception {
    folder = new ServerFolder(dir);
    shell("for data in old new; do initdb -NUtester -Atrust -c wal_level=logical $data; done");
    try (Ports ports = new Ports()) {
      int port = ports.getAsInt();
      String start = "pg_ctl start -D old -l log -o \"-k '' -h 127.0.0.1 -p " + port + "\"";
      shell(start);
      Visitor visitor = new Visitor(dir, "postgresql", List.of("127.0.0.1:" + port), "unasked");
      try (Program run = visitor.loadedRun()) {
        String said =
            shell(
                "pg_ctl stop -D old && pg_upgrade --check -Utester -b \"$0\" -d old -D new;"
                    + start);
        run.interrupt();
        run.expect(3);

        assertThat(said).contains("Clusters are compatible");
      } finally {
        shell("pg_ctl stop -mimmediate -D old");
      }
    }
  }

  private String shell(String commands) throws Exception {
    return folder
        .start(
            List.of(
                "sh", "-c", "PATH=\"$0:$PATH\"; " + commands, OtherPostgresql.bin(18).toString()))
        .expect(0);
  }
}
