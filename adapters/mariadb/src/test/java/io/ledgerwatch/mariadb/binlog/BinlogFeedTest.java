package io.ledgerwatch.mariadb.binlog;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

class BinlogFeedTest {
  @Test
  void aSubclassOfTheClientPrintsNoProgress() throws ClassNotFoundException {
    Class.forName(BinlogFeed.class.getName());
    BinaryLogClient client = new BinaryLogClient("user", "password") {};

    assertThat(client)
        .extracting("logger")
        .isInstanceOfSatisfying(
            Logger.class, log -> assertThat(log.isLoggable(Level.INFO)).isFalse());
  }
}
