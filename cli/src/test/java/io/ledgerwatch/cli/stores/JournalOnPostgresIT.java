package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.OrdinaryLogin.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class JournalOnPostgresIT extends JournalOnServers {
  @BeforeAll
  static void startServers() throws Exception {
    start("postgresql");
  }

  @Test
  void aPublicationThatWouldSendTheTablesOnIsRefusedUnlessThePlanNamesIt() throws Exception {
    StoreSettings settings = servers.settings(Style.CONDITIONAL, "postgresql");
    servers.adapter.remove(settings);
    servers.sql(PRIMARY, "CREATE PUBLICATION everything FOR ALL TABLES");
    try {
      assertThatThrownBy(() -> servers.adapter.claim(settings, NEEDS))
          .hasMessageContaining("the publication everything");
      assertThat(servers.sql(PRIMARY, "SELECT 1 FROM pg_namespace WHERE nspname = 'ledgerwatch'"))
          .isEmpty();
      servers.adapter.claim(settings.withOptions(Map.of("downstream", "everything")), NEEDS);
    } finally {
      servers.sql(PRIMARY, "DROP PUBLICATION everything");
    }
  }
}
