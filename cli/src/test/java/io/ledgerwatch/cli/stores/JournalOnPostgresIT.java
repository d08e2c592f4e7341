package io.ledgerwatch.cli.stores;

import org.junit.jupiter.api.BeforeAll;

class JournalOnPostgresIT extends JournalOnServers {
  @BeforeAll
  static void startServers() throws Exception {
    start("postgresql");
  }
}
