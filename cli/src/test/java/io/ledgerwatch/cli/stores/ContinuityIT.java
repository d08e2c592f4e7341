package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.cli.node.RunConnection;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The tokens of real servers, and what a run makes of gaps in their history. */
class ContinuityIT {
  private final List<Program> restarted = new ArrayList<>();

  @TempDir Path dir;

  @Test
  void anOutageOfEtcdExcusesNoLaterCompaction() throws Exception {
    Program.assumeInstalled("etcd", "etcdctl");
    try (Run run = Run.openEnded(dir, "etcd.toml", "harness.audit_delay=1s")) {
      List<CopyState> states = aroundRestart(run, "replica-1", () -> crashMember2(run));
      assertThat(states.get(1).history()).isEqualTo(states.get(0).history());

      String script =
          "etcdctl compact $(etcdctl put other 1 -w fields | sed -n 's/.Revision. : //p')";
      Program.start(dir, "env", "ETCDCTL_ENDPOINTS=" + run.address(1), "sh", "-c", script)
          .expect(0);
      run.finish().expectLostHistory();
    }
  }

  @Test
  void anOutageOfMongoDbExcusesNoLaterExpiryOnThatMember() throws Exception {
    Program.assumeInstalled("mongod");
    try (Run run = Run.openEnded(dir, "mongodb.toml", "harness.audit_delay=4s")) {
      aroundRestart(run, "replica-1", () -> crashMember2(run));
      MongoIT.command(
          run.mongoUrl(run.address(2)),
          "admin",
          "{setParameter: 1, minSnapshotHistoryWindowInSeconds: 0}");

      run.finish().expectLostHistory();
      assertThat(run.report().at("/reasons/0/text").asString()).startsWith("replica-1");
    }
  }

  @Test
  void galeraDdlThatUsesAPositionAndLogsNothingIsNoGap() throws Exception {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync", "mariadb-binlog");
    try (Run run = Run.openEnded(dir, "mariadb.toml")) {
      run.awaitLoad();
      String create = "CREATE TABLE IF NOT EXISTS other.t (id int PRIMARY KEY);";
      String gtid =
          Program.start(
                  dir,
                  "mariadb",
                  "--no-defaults",
                  "--socket=run/data/member-1/data/server.sock",
                  "--skip-column-names",
                  "--execute=CREATE DATABASE other;"
                      + create.repeat(3)
                      + "SELECT wsrep_last_written_gtid()")
              .expect(0)
              .strip();

      List<CopyState> states = aroundRestart(run, "replica-1", () -> crashMember2(run));

      assertThat(states.get(1).history()).isEqualTo(states.get(0).history());
      assertThat(run.finish().expectPass().get("not_checked").toString())
          .doesNotContain("primary had no");
      String binlog = "mariadb-binlog --no-defaults run/data/member-1/data/binlog.0*";
      assertThat(Program.start(dir, "sh", "-c", binlog).expect(0))
          .as("the GTID %s", gtid)
          .containsOnlyOnce("CREATE TABLE IF NOT EXISTS other.t");
    }
  }

  @Test
  void aRestartOfAGaleraNodeExcusesNoBinlogThatIsDeletedMeanwhile() throws Exception {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync");
    try (Run run = Run.openEnded(dir, "mariadb.toml", "harness.audit_delay=3s")) {
      run.awaitLoad();
      eventually(() -> run.report().at("/transfers/committed").asLong() > 0);
      run.kill(2);
      Program.start(dir, "sh", "-c", "rm run/data/member-2/data/binlog.*").expect(0);
      restarted.add(run.restart(2));

      run.finish().expectLostHistory();
      assertThat(run.report().at("/reasons/0/text").asString()).startsWith("replica-1");
    }
  }

  @Test
  void aFullStateTransferReplacesAGaleraNodesHistory() throws Exception {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync");
    String wipe = "faults=[{at='2s',action='wipe',target='member-2',for='1s'}]";
    try (Run run = Run.openEnded(dir, "mariadb.toml", "harness.audit_delay=1s", wipe)) {
      run.awaitFault();
      assertThat(run.finishAfter(480).expectPass().get("not_checked").toString())
          .contains("replica-1 had no");
    }
  }

  @Test
  void oneKilledBackendChangesPostgresTailAndADroppedSlotLosesNoHistory() throws Exception {
    Program.assumeInstalled("psql", "pg_config");
    try (Run run = Run.openEnded(dir, "postgresql.toml")) {
      run.awaitLoad();
      String started = psql(run.address(1), "SELECT pg_postmaster_start_time()");
      String backend = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'";
      long pid = Long.parseLong(psql(run.address(1), backend));

      // The launcher would elect another primary if the recovery took over 1.5 s.
      run.signalLauncher("STOP");
      List<CopyState> states;
      try {
        states =
            aroundRestart(
                run, "primary", () -> ProcessHandle.of(pid).orElseThrow().destroyForcibly());
        String standbys =
            "SELECT count(*) FROM pg_stat_replication WHERE application_name LIKE 'member-_' AND state = 'streaming'";
        eventually(() -> psql(run.address(1), standbys).equals("2"));
      } finally {
        run.signalLauncher("CONT");
      }

      assertThat(psql(run.address(1), "SELECT pg_postmaster_start_time()")).isEqualTo(started);
      assertThat(states.get(1).history()).isEqualTo(states.get(0).history());

      // Readers stream from temporary copies. The lock keeps them from copying the slot back.
      psql(
          run.address(1),
          "SELECT pg_advisory_lock(hashtext(pubname), 2) FROM pg_publication",
          "DO 'BEGIN LOOP BEGIN PERFORM pg_drop_replication_slot(pubname) FROM pg_publication; EXIT;"
              + " EXCEPTION WHEN object_in_use THEN NULL; END; END LOOP; END'",
          "SELECT pg_terminate_backend(active_pid, 30000) FROM pg_replication_slots WHERE temporary");
      List<String> gone = List.of(states.get(1).history(), "");
      try (RunConnection connection = connect();
          Store store = connection.openStore()) {
        eventually(() -> !gone.contains(store.state("primary").join().history()));
      }
      run.finish().expectPass();
    }
  }

  @Test
  void aWriteThatHealsJustAfterASubscriberIsLoadedAnewIsFound() throws Exception {
    Program.assumeInstalled("psql", "pg_config");
    try (Run run =
        Run.openEnded(
            dir,
            "postgresql.toml",
            "faults=[{at='1s',action='wipe',target='follower-1',for='1s'}]")) {
      run.awaitLoad();
      String subscriber = run.node("follower-1").get("address").asString();
      eventually(() -> !run.report().get("faults").isEmpty());
      eventually(
          () ->
              !psql(
                      subscriber,
                      "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL")
                  .isEmpty());
      String edit = "UPDATE ledgerwatch.account SET balance = balance %s 5 WHERE id = 1999";
      psql(subscriber, edit.formatted("+"), edit.formatted("-"));

      JsonNode violation = run.finish().expectViolation();
      assertThat(violation.get("kind").asString()).isEqualTo("stray-write");
      assertThat(Run.texts(violation.get("copies"))).containsExactly("follower");
    }
  }

  @AfterEach
  void stopRestarted() {
    restarted.forEach(Program::close);
  }

  private boolean crashMember2(Run run) throws Exception {
    run.kill(2);
    return restarted.add(run.restart(2));
  }

  /** A copy's state before a crash, which must be steady, and once it serves again. */
  private List<CopyState> aroundRestart(Run run, String copy, Callable<?> crash) throws Exception {
    run.awaitLoad();
    try (RunConnection connection = connect();
        Store store = connection.openStore()) {
      CopyState before = answer(() -> store.state(copy).join());
      assertThat(List.of(before.life(), before.tail(), before.history())).doesNotContain("");
      assertThat(store.state(copy).join().life()).isEqualTo(before.life());
      crash.call();
      eventually(() -> !store.state(copy).join().life().equals(before.life()));
      long newest = answer(() -> store.newest(copy).join());
      eventually(() -> store.newest(copy).join() > newest);
      CopyState after = store.state(copy).join();
      assertThat(after.tail()).isNotEqualTo(before.tail());
      return List.of(before, after);
    }
  }

  private RunConnection connect() {
    RunFolder folder = new RunFolder(dir.resolve("run"));
    return RunConnection.client(folder, Wiring.read(folder));
  }

  private static <T> T answer(Callable<T> question) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(question, Objects::nonNull);
  }

  private static void eventually(Callable<Boolean> holds) {
    await().atMost(Duration.ofMinutes(1)).ignoreExceptionsMatching(any -> true).until(holds);
  }

  private String psql(String address, String... statements) throws Exception {
    String password = Files.readString(dir.resolve("run/data/postgresql/password")).strip();
    List<String> command =
        new ArrayList<>(List.of("psql", "-XAtq", "postgresql://admin@" + address + "/postgres"));
    List.of(statements).forEach(statement -> command.add("--command=" + statement));
    return new Program(dir, Map.of("PGPASSWORD", password), command).expect(0).strip();
  }
}
