package io.ledgerwatch.mariadb.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.mariadb.server.Product;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalGaleraTest {
  @ParameterizedTest
  @ValueSource(strings = {"it's", "a`b", "a\\b"})
  void aPathThatAShellWouldReadAsCodeIsRefused(String name, @TempDir Path dir) {
    LocalCluster galera = Throwaway.of(Product.MARIADB).orElseThrow();
    StoreSettings settings = new StoreSettings(List.of(), "ledgerwatch/", true, Map.of());

    assertThatThrownBy(() -> galera.members(dir.resolve(name), () -> 1, port -> port, settings))
        .hasMessageContaining("choose another --out");
  }
}
