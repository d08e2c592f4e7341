package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Style;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class JournalOnMariaIT extends JournalOnServers {
  @BeforeAll
  static void startServers() throws Exception {
    start("mariadb");
  }

  @Test
  void aTransferThatOnlyAReplicaHasIsUndoneUntilThatReplicaGoesOnWithIt() throws Exception {
    open(Style.CONDITIONAL);
    awaitOnReplica("SELECT 1 FROM ledgerwatch.account");
    try (Connection replica = servers.connect(OrdinaryLogin.REPLICA)) {
      OrdinaryLogin.sql(replica, "SET sql_log_bin = 0");
      OrdinaryLogin.sql(replica, "UPDATE ledgerwatch.account SET balance = 90 WHERE id = 0");
      OrdinaryLogin.sql(replica, "INSERT INTO ledgerwatch.journal VALUES (900, '0,100,90')");
    }
    commit("1:100:110");
    awaitOnReplica("SELECT 1 FROM ledgerwatch.account WHERE balance = 110");
    awaitPosition("replica-1", 1);
    try (Snapshots.Snapshot snapshot = snapshot("replica-1")) {
      assertThat(accounts(snapshot)).containsExactly("0:100", "1:100", "2:100");
      heartbeat();
      awaitPosition("replica-1", 3);
      assertThat(accounts(snapshot)).containsExactly("0:90", "1:100", "2:100");
    }
    try (Snapshots.Snapshot later = snapshot("replica-1")) {
      assertThat(later.read(new long[] {0}).join().values().get(0)).asString().isEqualTo("90");
    }
  }

  @Test
  void aLoginThatMayOverrideReadOnlyCommitsNothingThere() throws Exception {
    servers.sql(OrdinaryLogin.PRIMARY, "GRANT READ_ONLY ADMIN ON *.* TO ordinary@'127.0.0.1'");
    try {
      open(Style.CONDITIONAL);
      commit("0:100:90");
      servers.sql(OrdinaryLogin.PRIMARY, "SET GLOBAL read_only = ON");
      assertThat(store.commit(transaction("0:90:80")).join().status(0))
          .isEqualTo(Commits.Status.REFUSED);
      assertThat(servers.sql(OrdinaryLogin.PRIMARY, "SELECT min(balance) FROM ledgerwatch.account"))
          .containsExactly("90");
    } finally {
      servers.sql(OrdinaryLogin.PRIMARY, "SET GLOBAL read_only = OFF");
      servers.sql(OrdinaryLogin.PRIMARY, "REVOKE READ_ONLY ADMIN ON *.* FROM ordinary@'127.0.0.1'");
    }
  }

  @Test
  void aSnapshotFromAMomentAsAReaderNeverLiesBetweenTwoEqualStates() throws Exception {
    open(Style.CONDITIONAL);
    CopyState before = store.state("primary").join();
    servers.sql(OrdinaryLogin.PRIMARY, "SET GLOBAL read_only = ON");
    try (Snapshots.Snapshot snapshot = snapshot("primary")) {
      assertThat(snapshot.isPrefix()).isTrue();
    } finally {
      servers.sql(OrdinaryLogin.PRIMARY, "SET GLOBAL read_only = OFF");
    }
    assertThat(store.state("primary").join().life()).isNotEqualTo(before.life());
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
