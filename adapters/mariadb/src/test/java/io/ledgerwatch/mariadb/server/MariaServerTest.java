package io.ledgerwatch.mariadb.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MariaServerTest {
  /** One variable that a server does not know would fail every connection. */
  @Test
  void aSessionSetsNothingThatLaterReleasesRemoveOrDeprecate() {
    assertThat(String.join(";", MariaServer.SESSION))
        .doesNotContain("big_tables", "tx_read_only", "tx_isolation");
  }
}
