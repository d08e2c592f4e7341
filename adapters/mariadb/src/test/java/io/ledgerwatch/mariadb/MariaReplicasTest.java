package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.cluster.TendedCluster;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MariaReplicasTest extends LedgersOnServers {
  MariaReplicasTest() {
    super(Product.MARIADB, new MariaAdapter());
  }

  @Test
  void rowsThatASavepointUndidAreNoChanges() {
    sql(0, "CREATE TABLE shop.trail (line int) ENGINE = MyISAM");
    long before = newest(0);
    String trail = "INSERT INTO shop.trail VALUES (1)";
    sql(0, "BEGIN", "SAVEPOINT first", EDIT, trail, "ROLLBACK TO first", "COMMIT");
    String gtid =
        sql(
            0,
            "BEGIN",
            EDIT,
            "SAVEPOINT a",
            EDIT,
            "SAVEPOINT b",
            EDIT,
            trail,
            "ROLLBACK TO A",
            "COMMIT");

    assertThat(history(0, before)).containsExactly(gtid + " 100 101");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ", mail text UNIQUE)",
        ") WITH SYSTEM VERSIONING",
        ", mail text UNIQUE) WITH SYSTEM VERSIONING",
        ", s timestamp(6) AS ROW START, e timestamp(6) AS ROW END, PERIOD FOR SYSTEM_TIME (s, e)) WITH SYSTEM VERSIONING"
      })
  void hiddenColumnsAndRowsAreNoBalances(String rest) throws IOException {
    assertAnEditIsRead("(id bigint PRIMARY KEY, balance bigint" + rest, "ADD note int");
  }

  @Test
  void aCommitThatOneMemberLostFromAVersionedTableIsMissingFromItsHistoryAlone() throws Exception {
    sql(0, "ALTER TABLE ledgerwatch.account ADD SYSTEM VERSIONING");
    try {
      assertALossShows(List.of(), List.of(EDIT));
    } finally {
      sql(0, "ALTER TABLE ledgerwatch.account DROP SYSTEM VERSIONING");
    }
  }

  @Test
  void aBinlogThatIsResetIsReadFromItsNewStart() {
    String[] reset = {
      "STOP SLAVE",
      "SET @state = @@gtid_binlog_state",
      "RESET MASTER",
      "SET GLOBAL gtid_binlog_state = @state",
      "START SLAVE"
    };
    long start = newest(2);
    sql(2, reset);
    // A feed remembers the place after each thousandth commit.
    sql(0, EDIT, "SET gtid_seq_no = " + (start / 10_000 / 1000 + 2) * 1000, EDIT, EDIT);
    assertThat(history(2, start)).hasSize(3);
    long before = newest(2);
    String token = store.state("replica-2").join().history();
    sql(
        2,
        "SET @id = (SELECT max(id) FROM information_schema.processlist WHERE command = 'Binlog Dump')",
        "KILL @id");
    TendedCluster.await("the reset", () -> catchThrowable(() -> sql(2, reset)) == null);
    String gtid = sql(0, EDIT);

    TendedCluster.await("the history", () -> catchThrowable(() -> history(2, before)) == null);
    assertThat(history(2, before)).containsExactly(gtid + " 103 104");
    assertThat(store.state("replica-2").join().history()).isNotEqualTo(token);
  }

  @Test
  void positionsRiseThoughAResetForgetsAnEarlierSource() {
    assertPositionsRiseThroughAReset(() -> {});
  }

  @Test
  @KnownIssue(
      value = "a new process cannot see a reset once the first file is purged",
      failsWith = "the start after the reset.*greater than or equal")
  void soTheyDoOnceTheFirstFileIsPurged() {
    assertPositionsRiseThroughAReset(() -> purge(2));
  }

  private void assertPositionsRiseThroughAReset(Runnable then) {
    sql(0, "SET server_id = 77", EDIT);
    release();
    claim();
    long before = newest(2);
    resetReplica("");
    try {
      sql(2, "DO master_gtid_wait('" + sql(0, EDIT) + "')");
      then.run();

      assertThat(store.state("replica-2").join().historyStart())
          .as("the start after the reset")
          .isGreaterThanOrEqualTo(before);
      assertThat(store.newest("replica-2").join()).isGreaterThan(before);
    } finally {
      resetReplica(variable(0, "gtid_binlog_state"));
    }
  }

  @Test
  void aGtidThatIsLoggedTwiceIsAnEditUnlessTheTablesAreYoungerThanItsCommit() {
    long before = newest(2);
    String gtid = sql(0, EDIT);
    newest(2);
    String again =
        "SET server_id = %s, gtid_seq_no = %d, timestamp = unix_timestamp() "
            .formatted(variable(0, "server_id"), Gtid.ofMariadb(gtid).number());
    String strict = variable(2, "gtid_strict_mode");
    sql(2, "SET GLOBAL gtid_strict_mode = OFF");
    try {
      sql(2, again + "- 3600", EDIT);
      String next = sql(0, EDIT.replace("+ 1", "+ 5"));
      assertThat(history(2, before)).hasSize(2).last().asString().startsWith(next);

      sql(2, again + "+ 3600", EDIT);
      sql(0, EDIT.replace("+ 1", "+ 9"));
      assertThatThrownBy(() -> history(2, before)).hasMessageContaining("logged twice");
    } finally {
      sql(2, "SET GLOBAL gtid_strict_mode = " + strict);
    }
  }

  private String variable(int member, String name) {
    return cluster.admin(member).once(LIMIT, on -> Sql.text(on, "SELECT @@" + name)).orElseThrow();
  }

  private void resetReplica(String state) {
    String[] reset = {
      "STOP SLAVE", "RESET MASTER", "SET GLOBAL gtid_binlog_state = '" + state + "'", "START SLAVE"
    };
    TendedCluster.await("the reset", () -> catchThrowable(() -> sql(2, reset)) == null);
    store.close();
    store = adapter.open(settings);
  }

  @Test
  void theBinlogIsReadWithAnEd25519Login(@TempDir Path dir) throws IOException {
    sql(
        0,
        "SET sql_log_bin = 0",
        "INSTALL SONAME 'auth_ed25519'",
        "CREATE USER curve@'127.0.0.1' IDENTIFIED VIA ed25519 USING PASSWORD('%s')"
            .formatted(cluster.admin(0).login().password()),
        "GRANT SELECT, REPLICATION SLAVE, BINLOG MONITOR ON *.* TO curve@'127.0.0.1'");
    store.close();
    store =
        adapter.open(
            settings.withOptions(
                Map.of("user_file", Files.writeString(dir.resolve("user"), "curve").toString())));
    long before = newest(0);
    String gtid = sql(0, EDIT);

    assertThat(history(0, before)).containsExactly(gtid + " 100 101");
  }
}
