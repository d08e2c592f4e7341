package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Style;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class JournalOnMariaIT extends JournalOnServers {
  @BeforeAll
  static void startServers() throws Exception {
    start("mariadb");
  }

  @Test
  void aWriterThatBecomesAReaderWithNoRestartBeginsANewLife() throws Exception {
    open(Style.CONDITIONAL);
    String writing = store.state("primary").join().life();
    servers.sql(OrdinaryLogin.PRIMARY, "SET GLOBAL read_only = ON");
    try {
      assertThat(store.state("primary").join().life()).isNotEmpty().isNotEqualTo(writing);
    } finally {
      servers.sql(OrdinaryLogin.PRIMARY, "SET GLOBAL read_only = OFF");
    }
  }
}
