package io.ledgerwatch.postgresql;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives each class of tests a server of its own. */
abstract class OnASharedServer {
  @TempDir static Path dir;
  static SharedServer server;

  @BeforeAll
  static void start() throws Exception {
    server = new SharedServer(dir);
  }

  @AfterAll
  static void stop() throws SQLException {
    if (server != null) {
      server.close();
      server = null;
    }
  }
}
