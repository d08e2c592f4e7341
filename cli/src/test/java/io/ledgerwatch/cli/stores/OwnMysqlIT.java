package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A MySQL server that a team runs, and a team's own ledger on MySQL and on MariaDB's replicas. */
class OwnMysqlIT {
  private static final String LEDGER = "ledger/mysql.toml";

  @TempDir Path dir;

  @Test
  void aSecuredServerNeedsOnlyTheStatedPrivileges() throws Exception {
    Path server = tool("mysqld");
    Secured.makeCertificates(dir);
    String script =
        """
        set -e -- --no-defaults --user="$(id -un)" --datadir="$PWD/data" --tmpdir="$PWD" --port="$1" \\
          --ssl-ca="$PWD/ca.pem" --ssl-cert="$PWD/cert.pem" --ssl-key="$PWD/key.pem"
        "$0" "$@" --initialize-insecure
        exec "$0" "$@" --socket=server.sock --bind-address=127.0.0.1 --mysqlx=OFF --gtid-mode=ON \\
          --enforce-gtid-consistency=ON --binlog-transaction-compression=ON --max-execution-time=1
        """;
    try (Ports ports = new Ports()) {
      int port = ports.getAsInt();
      try (Program unused = Program.start(dir, "sh", "-c", script, "" + server, "" + port)) {
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(() -> sql("DO 1").isEmpty());
        sql(
            """
            CREATE USER '%1$s' IDENTIFIED BY '%2$s' REQUIRE X509;
            GRANT SELECT, INSERT, UPDATE, CREATE, DROP, TRIGGER ON ledgerwatch.* TO '%1$s';
            GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO '%1$s'"""
                .formatted(Secured.USER, Secured.PASSWORD));
        Secured secured = new Secured(dir, "mysql", "127.0.0.1:" + port);
        secured.examineAndRun();

        sql("CREATE TABLE ledgerwatch.payroll (id int PRIMARY KEY)");
        secured.isRefusedThenCleans("payroll");
        assertThat(sql("SET max_execution_time = 0; SHOW TABLES FROM ledgerwatch"))
            .isEqualTo("payroll\n");
      }
    }
  }

  @Test
  void aFeeThatIsNotCreditedIsNamedAsMysqlbinlogHasIt() throws Exception {
    Path reader = tool("mysqlbinlog");
    try (Run run =
        Run.light(
            dir,
            LEDGER,
            broken("(number = collector) * fee", "(number = collector AND payer % 100 <> 7) * fee"),
            "--keep-store")) {
      JsonNode violation = run.awaitOnlyViolation();
      String binlog =
          Program.start(
                  dir,
                  "sh",
                  "-c",
                  "\"$0\" --no-defaults -v --base64-output=decode-rows run/data/member-1/data/binlog.0* | grep -a -e GTID_NEXT -e '^###   @[23]=[0-9]*$'",
                  "" + reader)
              .expect(0);
      String first =
          Stream.of(binlog.split("GTID_NEXT= '", -1))
              .filter(commit -> commit.matches("(?s).*@2=1\n###   @3=(\\d+0)?7\n.*"))
              .findFirst()
              .orElseThrow();

      assertThat(violation.get("kind").asString()).isEqualTo("missing-leg");
      assertThat(first).startsWith(violation.get("commit_label").asString() + "'");
    }
  }

  @Test
  void aLostEntryFailsItsCheckOnMariadbWithReplicas() throws Exception {
    Program.assumeInstalled("mariadb-install-db");
    try (Run run =
        Run.light(
            dir,
            LEDGER,
            broken("'credit', payee, amount", "'credit', payee, if(payer % 20 = 7, 0, amount)"),
            "store.kind=mariadb")) {
      assertThat(run.expectViolation().get("kind").asString()).isEqualTo("failed-check");
    }
  }

  private String broken(String right, String wrong) throws Exception {
    String sound = Files.readString(Program.ROOT.resolve("examples/ledger/mysql.sql"));
    return "store.options.setup="
        + Files.writeString(dir.resolve("broken.sql"), sound.replace(right, wrong));
  }

  /** MariaDB has programs of the same names, but none for the keyring. */
  static Path tool(String name) {
    Program.assumeInstalled("mysql_migrate_keyring");
    return Options.onPath("mysql_migrate_keyring").orElseThrow().resolveSibling(name);
  }

  private String sql(String statements) throws Exception {
    List<String> client =
        List.of(
            tool("mysql").toString(),
            "--no-defaults",
            "--user=root",
            "--socket=data/server.sock",
            "--skip-column-names",
            "--execute=" + statements);
    return new Program(dir, Map.of(), client).expect(0);
  }
}
