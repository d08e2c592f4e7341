package io.ledgerwatch.cli.stores;

import static io.ledgerwatch.cli.stores.SharedGalera.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An asynchronous replica of a Galera cluster, whose history it borrows from the first node. */
class GaleraFollowerIT {
  @TempDir Path servers;
  @TempDir Path dir;

  @Test
  void aWrongBalanceIsReportedThoughItIsMendedBeforeTheFirstNodeIsBack() throws Exception {
    Program.assumeInstalled("mariadb-install-db", "wsrep_sst_rsync");
    try (SharedGalera cluster = new SharedGalera(servers)) {
      cluster.start();
      cluster.sql(REPLICA, "STOP SLAVE; SET GLOBAL replicate_ignore_db = ''; START SLAVE");
      Visitor visitor = new Visitor(dir, "mariadb", cluster.endpoints(), cluster.password);
      Files.writeString(
          dir.resolve("plan.toml"),
          """
          [[followers]]
          name = "copy"
          kind = "mariadb"
          endpoints = ["%s"]
          options = { atomic = true, %s }
          """
              .formatted(cluster.endpoint(REPLICA), visitor.login()),
          StandardOpenOption.APPEND);

      try (Program run = visitor.loadedRun("bank.accounts=5000", "load.rate=50")) {
        cluster.stop(0);
        long committed = committed(visitor);
        await().atMost(Duration.ofMinutes(1)).until(() -> committed(visitor) > committed + 300);
        assertThat(visitor.report().path("violations")).isEmpty();

        cluster.sql(
            REPLICA, "UPDATE ledgerwatch.account SET balance = balance + 900000 WHERE id < 50");
        await()
            .atMost(Duration.ofSeconds(30))
            .untilAsserted(() -> assertThat(visitor.report().path("violations")).isNotEmpty());
        cluster.sql(
            REPLICA,
            "UPDATE ledgerwatch.account SET balance = balance - 900000 WHERE balance >= 900000");
        cluster.start(0);
        run.expect(1);
      }
      JsonNode report = visitor.report();
      assertThat(report.path("violations"))
          .singleElement()
          .satisfies(
              one -> {
                assertThat(one.path("copies").toString()).isEqualTo("[\"copy\"]");
                assertThat(one.path("first_bad_commit").isNull()).isTrue();
              });
      assertThat(report.path("not_checked").toString())
          .contains("kept out of that log")
          .doesNotContain("was away");
    }
  }

  private static long committed(Visitor visitor) {
    return visitor.report().at("/transfers/committed").asLong();
  }
}
