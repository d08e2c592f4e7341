package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.mariadb.server.Product;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MariaReplicasTest extends LedgersOnServers {
  MariaReplicasTest() {
    super(Product.MARIADB, new MariaAdapter());
  }

  @Test
  void theBinlogIsReadWithAnEd25519Login(@TempDir Path dir) throws IOException {
    sql(
        0,
        "SET sql_log_bin = 0",
        "INSTALL SONAME 'auth_ed25519'",
        "CREATE USER curve@'127.0.0.1' IDENTIFIED VIA ed25519 USING PASSWORD('%s')"
            .formatted(cluster.admin(0).login().password()),
        "GRANT SELECT, REPLICATION SLAVE, BINLOG MONITOR ON *.* TO curve@'127.0.0.1'");
    store.close();
    store =
        adapter.open(
            settings.withOptions(
                Map.of("user_file", Files.writeString(dir.resolve("user"), "curve").toString())));
    long before = newest(0);
    String gtid = sql(0, EDIT);

    assertThat(history(0, before)).containsExactly(gtid + " 100 101");
  }
}
