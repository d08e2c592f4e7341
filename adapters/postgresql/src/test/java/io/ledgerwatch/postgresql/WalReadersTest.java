package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.Bank.soon;
import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.history.WalSource;
import io.ledgerwatch.sql.Sql;
import io.ledgerwatch.testing.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Readers of the WAL stay out of the way of a server's other work. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WalReadersTest {
  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Connection admin;
  private static Members members;
  private static WalSource source;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(dir, "ledgerwatch/", Map.of("max_replication_slots", "12"));
    admin = cluster.asSuperuser(0);
    ADAPTER.claim(cluster.settings, TestCluster.NEEDS);
    members = new Members(cluster.settings);
    source = new WalSource(members, false);
  }

  @AfterAll
  static void stop() throws SQLException {
    if (cluster != null) {
      source.close();
      members.close();
      admin.close();
      cluster.close();
    }
  }

  /** A shutdown waits for each reader that the server has not dropped. */
  @Test
  @Order(1)
  void aReaderThatIsPausedIsSoonDropped() throws SQLException {
    String readers = "SELECT 1 FROM pg_stat_replication WHERE application_name ~ '^ledgerwatch'";
    try (Feed unused = source.feed(source.newest())) {
      soon().atMost(Duration.ofSeconds(8)).until(() -> Sql.text(admin, readers).isEmpty());
    }
  }

  @Test
  @Order(2)
  void manyReadersLeaveSlotsToOthers() throws SQLException {
    List<Feed> feeds = new ArrayList<>();
    try {
      // So that none is dropped for its silence, however slowly the others open.
      members.primary().noteBusySender();
      assertThatThrownBy(
              () -> {
                while (feeds.size() < 12) {
                  feeds.add(source.feed(source.newest()));
                }
              })
          .hasMessageContaining("too little of max_replication_slots");
      assertThat(feeds).hasSizeGreaterThanOrEqualTo(4);
      String spare = "SELECT 1 FROM pg_replication_slots HAVING count(*) <= 10";
      soon().until(() -> Sql.text(admin, spare).isPresent());
    } finally {
      feeds.forEach(Feed::close);
    }
  }

  /** It is shown on the subscriber, so that the primary is left for the next test. */
  @Test
  @Order(3)
  @KnownIssue(
      value = "a server does not shut down until each reader has answered or is dropped",
      failsWith = "(?s)the shutdown's log.*not to contain:\\s+\"replication timeout")
  void aReaderThatIsPausedHoldsUpNoShutdown() throws Exception {
    Path pidFile = cluster.data(TestCluster.SUBSCRIBER).resolve("postmaster.pid");
    Path log = dir.resolve(TestCluster.SUBSCRIBER + ".log");
    try (Members alone = new Members(cluster.follower());
        WalSource own = new WalSource(alone, false)) {
      // So that it is not dropped before the shutdown begins.
      alone.primary().noteBusySender();
      try (Feed unused = own.feed(own.newest())) {
        String postmaster = Files.readAllLines(pidFile).get(0);
        int logged = Files.readString(log).length();
        new ProcessBuilder("sh", "-c", "kill -INT " + postmaster).start().waitFor();

        assertThat(
                soon()
                    .until(
                        () -> Files.readString(log).substring(logged),
                        said -> said.contains("system is shut down")))
            .as("the shutdown's log")
            .doesNotContain("replication timeout");
      }
    }
  }

  @Test
  @Order(4)
  void aReaderWhoseAuditIsBehindLetsAServerShutDown() throws Exception {
    try (Feed feed = source.feed(source.newest())) {
      String postmaster = Files.readAllLines(cluster.data(0).resolve("postmaster.pid")).get(0);
      Sql.execute(admin, "SELECT pg_logical_emit_message(true, '', '')");
      new ProcessBuilder("sh", "-c", "kill -INT " + postmaster).start().waitFor();

      assertThat(soon().until(() -> catchThrowable(feed::idle), Objects::nonNull))
          .hasMessageContaining("is shutting down");
    }
  }
}
