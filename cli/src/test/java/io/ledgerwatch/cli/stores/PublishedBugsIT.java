package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.api.kit.Release;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Published bugs that bundled ingredients must go on catching. docs/found.md has them all. */
class PublishedBugsIT {
  @TempDir Path dir;

  @Test
  void etcdAppliesARefusedTransferThatReadsACompactedRevision() throws Exception {
    Program.assumeInstalled("etcd");
    assumeTrue(Release.ask("etcd", "--version").contains("3.4.23"), "needs etcd 3.4.23");
    try (Run run =
        Run.openEnded(dir, "etcd.toml", "ingredients.use=['read-the-past', 'compact']")) {
      assertThat(run.expectViolation().get("copies")).isNotEmpty();
    }
  }

  @Test
  void mysqlPullsALaterCommitIntoASnapshotThatWrites() throws Exception {
    Program.assumeInstalled("mysql_migrate_keyring");
    try (Run run =
        Run.openEnded(
            dir, "mysql.toml", "ingredients.use=['read-around-a-write']", "bank.accounts=10")) {
      assertThat(run.expectViolation().get("kind").asString()).isEqualTo("wrong-statement");
    }
  }
}
