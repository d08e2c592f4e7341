package io.ledgerwatch.mariadb.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"port", "Server-Id", "loose_port", "loose-datadir"})
  void theLayoutIsRefusedHoweverItIsSpelt(String name) {
    assertThatThrownBy(() -> ServerOptions.merged(Map.of(), Map.of("port", "1"), Map.of(name, "4")))
        .hasMessageStartingWith("store.settings." + name + " is part of");
  }
}
