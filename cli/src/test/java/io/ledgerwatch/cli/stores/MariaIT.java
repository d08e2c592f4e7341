package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** MariaDB Galera: a short pass, a short fail, and a server that the user runs. */
class MariaIT {
  private static final String DATABASE = "night `run`'s";

  @AutoClose final Ports ports = new Ports();
  @TempDir Path dir;

  @BeforeAll
  static void installed() {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync", "mariadb-binlog", "openssl");
  }

  @Test
  void aClusterThatSyncsPassesThoughAllOfItsNodesCrash() throws Exception {
    try (Run run =
        Run.light(
            Files.createDirectory(dir.resolve("03:00")), // A colon separates the items of a list.
            "mariadb.toml",
            "duration=8s",
            "pass.min_load=0.1",
            "faults=[{at=\"2s\",action=\"kill\",target=\"member\",for=\"1s\"}]")) {
      JsonNode report = run.expectPass();
      assertThat(report.get("faults")).hasSize(1);
      assertThat(report.get("verified_through").propertyNames()).hasSize(3);
    }
  }

  @Test
  void aLostUpdateIsNamedAsTheBinlogHasIt() throws Exception {
    try (Run run = new Run(dir, "mariadb-lost-update.toml", "harness.worker_nodes=1")) {
      String label = run.expectViolation().get("commit_label").asString();
      String binlog = "mariadb-binlog --no-defaults -v run/data/member-1/data/binlog.0*";
      assertThat(firstCommitThatChangesTheTotal(Program.start(dir, "sh", "-c", binlog).expect(0)))
          .isEqualTo(label);
    }
  }

  @Test
  void aSecuredServerNeedsOnlyTheStatedPrivileges() throws Exception {
    Secured.makeCertificates(dir);
    int port = ports.getAsInt();
    String quoted = "`" + DATABASE.replace("`", "``") + "`";
    try (Program server = startServer(port)) {
      await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> sql("DO 1").isEmpty());
      String user = "'" + Secured.USER + "'@'127.0.0.1'";
      sql(
          """
          CREATE USER %1$s IDENTIFIED BY '%2$s' REQUIRE X509;
          GRANT SELECT, INSERT, UPDATE, CREATE, DROP ON %3$s.* TO %1$s;
          GRANT REPLICATION SLAVE, BINLOG MONITOR ON *.* TO %1$s"""
              .formatted(user, Secured.PASSWORD, quoted));
      Secured secured = new Secured(dir, "mariadb", "127.0.0.1:" + port);
      Path plan = dir.resolve("plan.toml");
      Files.writeString(
          plan,
          Files.readString(plan).replace("[store]\n", "[store]\nprefix = \"" + DATABASE + "\"\n"));
      secured.examineAndRun();

      String gtid =
          sql("UPDATE "
                  + quoted
                  + ".account SET balance = 4711 WHERE id = 3;"
                  + " SELECT wsrep_last_written_gtid()")
              .strip();
      assertThat(lookUp(port, Long.parseLong(gtid.replace("7-9-", ""))))
          .containsOnlyOnce("\tGTID ")
          .contains("GTID " + gtid, "@2=4711");
      assertThat(lookUp(port, 0)).contains("4711");

      sql("CREATE TABLE " + quoted + ".payroll (id int PRIMARY KEY)");
      secured.isRefusedThenCleans("payroll");
      assertThat(sql("SHOW TABLES FROM " + quoted)).isEqualTo("payroll\n");

      // With no TLS in the plan, the SQL and the binlog both use what the server offers.
      sql("DROP DATABASE " + quoted + "; ALTER USER " + user + " REQUIRE SSL");
      Files.writeString(
          dir.resolve("plain.toml"), Files.readString(plan).replaceAll("(?m)^\\w+_file = .*", ""));
      secured.doctor("plain.toml", "store.options.in_flight=4").expect(0);
      assertThat(secured.doctor("plain.toml", "store.options.tls=false").expect(2))
          .contains("Access denied");
      assertThat(server.alive()).isTrue();
    }
  }

  private String lookUp(int port, long position) throws Exception {
    Map<String, String> options = new HashMap<>(Secured.tlsOptions(dir));
    options.put("user_file", Files.writeString(dir.resolve("user"), Secured.USER).toString());
    options.put("password_file", dir + "/password");
    StoreSettings settings =
        new StoreSettings(List.of("127.0.0.1:" + port), DATABASE, false, options);
    List<String> command =
        new AdapterLoader(List.of(Program.ROOT.resolve("cli/target/lib/adapters/mariadb.jar")))
            .adapter("mariadb")
            .lookup(settings, "primary", position, 3)
            .orElseThrow();
    assertThat(String.join(" ", command)).doesNotContain(Secured.PASSWORD);
    return new Program(dir, Map.of(), command).expect(0);
  }

  private Program startServer(int port) throws Exception {
    String user = System.getProperty("user.name");
    String script =
        """
        set -e
        mkdir tmp
        TMPDIR=$PWD/tmp mariadb-install-db --no-defaults --datadir="$PWD/data" --skip-test-db \\
          --auth-root-socket-user="$0"
        PATH=$PATH:/usr/sbin exec mariadbd --no-defaults --user="$0" --datadir="$PWD/data" \\
          --tmpdir="$PWD/tmp" --socket=server.sock --bind-address=127.0.0.1 --port=$1 \\
          --skip-name-resolve --ssl-ca="$PWD/ca.pem" --ssl-cert="$PWD/cert.pem" \\
          --ssl-key="$PWD/key.pem" --log-bin=binlog --log-slave-updates --binlog-format=ROW \\
          --server-id=9 --wsrep-on --wsrep-gtid-mode --wsrep-gtid-domain-id=7 \\
          --wsrep-provider=/usr/lib/galera/libgalera_smm.so --wsrep-cluster-address=gcomm:// \\
          --wsrep-node-address=127.0.0.1:$2 \\
          --wsrep-provider-options="gmcast.listen_addr=tcp://127.0.0.1:$2;gcache.size=8M"
        """;
    return Program.start(dir, "sh", "-c", script, user, "" + port, "" + ports.getAsInt());
  }

  private String sql(String statements) throws Exception {
    try (Program client =
        Program.start(
            dir,
            "mariadb",
            "--no-defaults",
            "--socket=data/server.sock",
            "--skip-column-names",
            "--execute=" + statements)) {
      return client.expect(0);
    }
  }

  private static String firstCommitThatChangesTheTotal(String binlog) {
    Pattern update =
        Pattern.compile("`account`\n### WHERE\n.*\n###   @2=(\\d+)\n### SET\n.*\n###   @2=(\\d+)");
    return Stream.of(binlog.split("\tGTID ", -1))
        .filter(
            commit ->
                update
                        .matcher(commit)
                        .results()
                        .mapToLong(
                            row -> Long.parseLong(row.group(2)) - Long.parseLong(row.group(1)))
                        .sum()
                    != 0)
        .map(commit -> commit.substring(0, commit.indexOf(' ')))
        .findFirst()
        .orElseThrow();
  }
}
