package io.ledgerwatch.cli.stores;

import org.junit.jupiter.api.BeforeAll;

class JournalOnMariaIT extends JournalOnServers {
  @BeforeAll
  static void startServers() throws Exception {
    start("mariadb");
  }
}
