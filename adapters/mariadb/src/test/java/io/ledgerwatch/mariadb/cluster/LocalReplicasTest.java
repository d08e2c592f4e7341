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
  @Test
  void theOldestReleaseIsToldToApplyCommitsInTheirOrder(@TempDir Path dir) throws IOException {
    Path server = Files.writeString(dir.resolve("mysqld"), "#!/bin/sh\necho mysqld Ver 8.0.26\n");
    assertThat(server.toFile().setExecutable(true)).isTrue();
    StoreSettings settings =
        new StoreSettings(List.of(), "ledgerwatch/", true, Map.of("binary", server.toString()));

    List<LocalCluster.Member> members =
        Throwaway.of(Product.MYSQL)
            .orElseThrow()
            .members(dir, new AtomicInteger()::incrementAndGet, port -> port, settings);

    assertThat(members.get(0).command())
        .contains(
            "--replica_preserve_commit_order=ON", "--loose_replica_parallel_type=LOGICAL_CLOCK");
  }
}
