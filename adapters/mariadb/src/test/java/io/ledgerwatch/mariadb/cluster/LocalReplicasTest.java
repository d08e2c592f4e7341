package io.ledgerwatch.mariadb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.mariadb.server.Product;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalReplicasTest {
  @TempDir Path dir;

  private List<LocalCluster.Member> group(Path binary) {
    Map<String, String> options = Map.of("replication", "group", "binary", binary.toString());
    return Throwaway.of(Product.MYSQL)
        .orElseThrow()
        .members(
            dir,
            new AtomicInteger(1000)::incrementAndGet,
            port -> port,
            new StoreSettings(List.of(), "ledgerwatch/", true, options));
  }

  @Test
  void aGroupThatIsLaidOutAgainForAnUpgradeIsTheSameGroup() throws IOException {
    Path binary =
        Files.writeString(
            dir.resolve("mysqld"),
            "#!/bin/sh\necho 'mysqld  Ver 8.4.2 for Linux on x86_64 (MySQL Community Server)'\n");
    assertThat(binary.toFile().setExecutable(true)).isTrue();

    assertThat(group(binary)).isEqualTo(group(binary));
  }
}
