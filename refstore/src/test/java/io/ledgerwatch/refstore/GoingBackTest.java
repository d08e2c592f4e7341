package io.ledgerwatch.refstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.hosted.Strike;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which the whole store gives up history, and what its record says of them. */
@Execution(ExecutionMode.CONCURRENT)
class GoingBackTest {
  private static final List<String> MEMBERS = RefStoreLayout.COPIES.subList(0, 3);

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void aRestoredBackupLosesWhatTheRecordSaysAlsoOnANodeThatRestarts(String timestamps)
      throws Exception {
    try (Bank bank =
        new Bank(dir, Map.of("timestamps", timestamps, "shared_versions", timestamps))) {
      bank.open(100);
      long kept = bank.commit();
      Map<Long, String> backup = bank.rows("primary");
      bank.arm(Bug.RESTORED_BACKUP, null, 2000, 0);
      bank.acknowledged.clear();
      long firstLost = bank.commit();
      bank.stop("replica-1-1");
      // Each batch is based on the one before, so the first to be refused has met the restore.
      for (Commits last = bank.transfer(3);
          last.status(0) != Status.REFUSED;
          last = bank.transfer(3)) {
        long told = last.version(2);
        Bank.until(() -> bank.newest("primary") >= told);
      }
      Bank.until(() -> struck(bank));
      bank.start("replica-1-1");

      Strike strike = bank.strikes().get(0);
      assertThat(strike.version()).isEqualTo(firstLost);
      assertThat(strike.lost())
          .isEqualTo(
              new Strike.Lost(
                  bank.acknowledged.size(),
                  bank.acknowledged.stream().mapToLong(amount -> amount).sum(),
                  List.of()));
      for (String copy : bank.store.copies()) {
        Bank.until(() -> bank.rows(copy).equals(backup));
      }
      long next = bank.commit();
      assertThat(next == firstLost)
          .as("numbers are used again")
          .isEqualTo(timestamps.equals("false"));
      for (String copy : bank.store.copies()) {
        assertThat(bank.receipts(copy, kept - 1, next)).containsExactly(kept, next);
        assertThat(bank.rows(copy, next - 1)).isEqualTo(backup);
      }
    }
  }

  @Test
  void theFollowerKeepsWhatTheMembersLoseAndThenTheyLoseEverything() throws Exception {
    try (Bank bank = new Bank(dir, Map.of())) {
      bank.open(100);
      Map<Long, String> backup = bank.rows("primary");
      bank.arm(Bug.RESTORED_MEMBERS, null, 1, 0);
      bank.commit();
      Map<Long, String> lost = bank.rows("follower");
      assertThat(bank.transfer(1).status(0)).isEqualTo(Status.REFUSED);
      Bank.until(() -> bank.rows("primary").equals(backup));
      bank.commit(MEMBERS);
      bank.commit(MEMBERS);
      assertThat(bank.rows("follower")).isEqualTo(lost);

      bank.arm(Bug.LOST_EVERYTHING, null, 0, 0);
      bank.transfer(1);
      Bank.until(() -> bank.rows("replica-2").isEmpty() && bank.newest("replica-2") == 0);
      bank.open(7);
      assertThat(bank.commit(MEMBERS)).isEqualTo(2);
    }
  }

  @Test
  void onlyThePrimaryShowsCommitsThatAFailoverTakesBackUntold() throws Exception {
    try (Bank bank = new Bank(dir, Map.of())) {
      bank.open(100);
      bank.commit();
      Map<Long, String> kept = bank.rows("primary");
      bank.arm(Bug.UNTOLD_ROLLBACK, null, 5000, 0);
      assertThat(bank.transfer(1).status(0)).isEqualTo(Status.UNKNOWN);
      Bank.until(() -> !bank.rows("primary").equals(kept));
      assertThat(bank.rows("replica-1")).isEqualTo(kept);

      long next = bank.commit();
      assertThat(bank.acknowledged).hasSize(2);
      for (String copy : bank.store.copies()) {
        assertThat(bank.receipts(copy, 0, next)).hasSize(2);
      }
      assertThat(bank.strikes()).isEmpty();
    }
  }

  @Test
  void servesAgainOnEmptyFoldersWhileTheFollowerKeepsItsHistory() throws Exception {
    try (Bank bank = new Bank(dir, Map.of())) {
      bank.open(100);
      long height = 0;
      for (int i = 0; i < 20; i++) {
        height = bank.commit(List.of());
      }
      bank.commit();
      Map<Long, String> lost = bank.rows("follower");
      List<String> members =
          bank.nodes().stream().filter(node -> !node.startsWith("follower")).toList();
      for (String node : members) {
        bank.stop(node);
        if (Files.exists(bank.folder(node))) {
          Files.move(bank.folder(node), dir.resolve("old-" + node));
        }
      }
      assertThat(Bank.patiently(() -> bank.store.readLatest(new long[] {0}).get()).sources().get(0))
          .isEqualTo(3);
      members.forEach(bank::start);
      bank.store.pins().orElseThrow().pin("audit", height, Duration.ofMinutes(1)).join();

      bank.open(7);
      long first = bank.commit(MEMBERS);
      assertThat(first).isLessThan(height);
      assertThat(bank.rows("follower")).isEqualTo(lost);
      Awaitility.await()
          .during(Duration.ofSeconds(2))
          .until(() -> bank.receipts("primary", 0, first).equals(List.of(first)));
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "RESTORED_BACKUP",
        "RESTORED_MEMBERS",
        "LOST_EVERYTHING",
        "FORKED_HISTORY",
        "UNTOLD_ROLLBACK"
      })
  void theTailTokenChangesWhenCommitsAreTakenBack(Bug bug) throws Exception {
    try (Bank bank = new Bank(dir, Map.of())) {
      bank.open(100);
      bank.commit();
      String before = tail(bank);
      bank.arm(bug, null, bug == Bug.LOST_EVERYTHING ? 0 : 1, 0);
      Bank.until(
          () -> {
            if (tail(bank).equals(before)) {
              bank.transfer(1);
            }
            return !tail(bank).equals(before);
          });

      assertThat(tail(bank)).isNotEqualTo(before);
    }
  }

  @Test
  void theTailTokenChangesWithTheTermOfTheCommitNodes() throws Exception {
    try (Bank bank = new Bank(dir, Map.of())) {
      bank.open(100);
      bank.commit();
      String before = tail(bank);
      String life = bank.store.state("primary").join().life();
      assertThat(tail(bank)).isEqualTo(before);

      bank.stop(bank.leader(1));
      bank.commit();

      assertThat(tail(bank)).isNotEqualTo(before);
      assertThat(bank.store.state("primary").join().life()).isEqualTo(life);
      bank.stop(bank.leader(1));
      assertThat(bank.store.state("primary").join().tail()).as("with no quorum").isEmpty();
    }
  }

  private static String tail(Bank bank) {
    return Bank.patiently(
        () ->
            Optional.of(bank.store.state("primary").get().tail())
                .filter(told -> !told.isEmpty())
                .orElseThrow());
  }

  private static boolean struck(Bank bank) throws IOException {
    return !bank.strikes().isEmpty();
  }
}
