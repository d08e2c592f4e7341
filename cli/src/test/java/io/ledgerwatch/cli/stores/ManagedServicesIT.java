package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.OrdinaryLogin.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers that are made to answer as managed services are documented to. */
class ManagedServicesIT {
  @TempDir Path dir;
  private OrdinaryLogin servers;

  @AfterEach
  void stop() throws Exception {
    servers.stop();
  }

  @Test
  void aPostgresqlThatHidesItsWalAsAuroraDoesIsToldToKeepAJournalAndThenPasses() throws Exception {
    Visitor visitor = start("postgresql");
    servers.sql(
        PRIMARY,
        "ALTER ROLE ordinary REPLICATION; CREATE FUNCTION pg_catalog.aurora_version() RETURNS text RETURN '15.4'");
    failCalls("pg_last_wal_replay_lsn", "pg_lsn");
    failCalls("pg_current_wal_lsn", "pg_lsn");

    assertThat(visitor.doctor(2)).contains("an Aurora reader", "store.options.journal = true");
    visitor.run("store.options.journal=true").expect(0);
  }

  @Test
  void aServerThatKeepsNoBinlogAsRdsDoesByDefaultIsRefusedWithTheRemedy() throws Exception {
    Visitor visitor = start("mariadb");
    for (String statement :
        List.of(
            "CREATE PROCEDURE mysql.rds_show_configuration() SELECT 'binlog retention hours' AS name, NULL AS value",
            "GRANT EXECUTE ON PROCEDURE mysql.rds_show_configuration TO ordinary@'127.0.0.1'",
            "GRANT REPLICATION SLAVE, REPLICATION CLIENT, SLAVE MONITOR ON *.* TO ordinary@'127.0.0.1'")) {
      servers.sql(PRIMARY, statement);
    }

    assertThat(visitor.doctor(2, "store.options.replication=async"))
        .contains("CALL mysql.rds_set_configuration('binlog retention hours', 1)");
  }

  private void failCalls(String function, String type) throws Exception {
    servers.sql(
        PRIMARY,
        """
        ALTER FUNCTION %1$s RENAME TO former_%1$s;
        CREATE FUNCTION pg_catalog.%1$s() RETURNS %2$s LANGUAGE plpgsql
          AS 'BEGIN RAISE feature_not_supported; END'"""
            .formatted(function, type));
  }

  private Visitor start(String kind) throws Exception {
    servers = new OrdinaryLogin(dir, kind);
    servers.start();
    return servers.visitor(Files.createDirectory(dir.resolve("visitor")), kind);
  }
}
