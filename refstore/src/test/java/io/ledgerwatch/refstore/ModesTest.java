package io.ledgerwatch.refstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Transactions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What each mode promises, on the whole store. */
@Execution(ExecutionMode.CONCURRENT)
class ModesTest {
  @TempDir Path dir;

  @Test
  void sharedTimestampsFollowTheClockAndHoldWholeCommits() throws Exception {
    try (Bank bank = new Bank(dir, Map.of("shared_versions", "true", "timestamps", "true"))) {
      bank.open(100);
      long before = bank.commit();
      Commits commits = bank.transfer(4);
      long shared = commits.version(0);
      assertThat(commits.version(3)).isEqualTo(shared).isGreaterThan(before);
      assertThat(shared / 1_000_000)
          .isBetween(Instant.now().getEpochSecond() - 60, Instant.now().getEpochSecond());
      for (String copy : bank.store.copies()) {
        Bank.until(() -> bank.newest(copy) > shared + 100_000);
        assertThat(bank.receipts(copy, before, bank.newest(copy)))
            .containsExactly(shared, shared, shared, shared);
        assertThat(bank.rows(copy, shared - 1)).isEqualTo(bank.rows(copy, before));
        assertThat(bank.rows(copy, shared)).isEqualTo(bank.rows(copy)).hasSize(Bank.ACCOUNTS + 4);
      }
    }
  }

  @Test
  void ownPositionsDifferAndArePinnedEachInItsOwnNumbers() throws Exception {
    try (Bank bank = new Bank(dir, Map.of("own_positions", "true", "fresh_reads", "true"))) {
      assertThat(bank.store.promises())
          .containsExactly(Promise.FRESH_READS, Promise.HISTORY_LISTS_EVERY_WRITE);
      bank.open(100);
      assertThat(bank.commit()).as("the position in a reply").isZero();
      long early = bank.newest("replica-2");
      bank.commit();
      Map<String, Long> pinned = new HashMap<>();
      bank.store.copies().forEach(copy -> pinned.put(copy, bank.newest(copy)));
      Map<Long, String> rows = bank.rows("primary");
      assertThat(pinned.values()).doesNotHaveDuplicates();

      bank.arm(Bug.TORN_COMMIT, null, 0, 0);
      bank.commit();
      Bank.until(() -> !bank.strikes().isEmpty());
      assertThat(bank.receipts("primary", pinned.get("primary"), bank.newest("primary")))
          .containsExactly(bank.strikes().get(0).version());

      bank.store.pins().orElseThrow().pin("audit", pinned, Duration.ofMinutes(1)).join();
      Bank.until(
          () ->
              bank.store
                  .read("replica-2", early, new long[] {0})
                  .handle((read, failure) -> failure != null)
                  .join());
      pinned.forEach((copy, position) -> assertThat(bank.rows(copy, position)).isEqualTo(rows));

      LatestRows latest = bank.store.readLatest(new long[] {Bank.SLOT}).join();
      assertThat(latest.sources().get(0)).isZero();
      assertThat(latest.readAt().get(0)).isGreaterThan(pinned.get("primary"));
    }
  }

  @Test
  void aFreshReadShowsTheLastCommitUntilTheBugStrikes() throws Exception {
    try (Bank bank = new Bank(dir, Map.of("fresh_reads", "true"))) {
      bank.open(100);
      for (int i = 0; i < 50; i++) {
        long told = bank.commit(List.of());
        assertThat(bank.store.readLatest(new long[] {Bank.SLOT}).join().writtenAt().get(0))
            .isEqualTo(told);
      }
      bank.arm(Bug.STALE_READS, null, 60_000, 1);
      Bank.until(
          () -> {
            long told = bank.transfer(1).version(0);
            return bank.store.readLatest(new long[] {Bank.SLOT}).join().writtenAt().get(0) < told;
          });
      Bank.until(() -> bank.strikes().size() == 1);
    }
  }

  @Test
  void aSnapshotNeverChangesAndOnlyThePrimarysMayHaveAHole() throws Exception {
    try (Bank bank = new Bank(dir, Map.of("old_reads", "false"))) {
      bank.open(100);
      bank.commit();
      assertThatThrownBy(() -> bank.rows("primary", 1)).hasMessageContaining("old_reads");
      Snapshots snapshots = bank.store.snapshots().orElseThrow();
      Snapshots.Snapshot standby = snapshots.open("replica-1").join();
      Map<Long, String> first = Bank.rows(standby);

      Bank.until(
          () -> {
            CompletableFuture<Snapshots.Snapshot> opening = snapshots.open("primary");
            bank.transfer(2);
            bank.transfer(2);
            Map<Long, String> rows = Bank.rows(opening.join());
            assertThat(
                    LongStream.range(0, Bank.ACCOUNTS)
                        .map(key -> Long.parseLong(rows.get(key)))
                        .sum())
                .isEqualTo(100 * Bank.ACCOUNTS);
            boolean hole = sequence(rows.get(Bank.SLOT)) != sequence(rows.get(Bank.SLOT + 1)) - 1;
            assertThat(hole && opening.join().isPrefix()).isFalse();
            return hole;
          });
      assertThat(standby.isPrefix()).isTrue();
      assertThat(Bank.rows(standby)).isEqualTo(first);
    }
  }

  @Test
  void aSnapshotThatLeavesOutADeleteStillHasItsRows() throws Exception {
    // One is in the midst of a scan's rows, and the other after them all.
    long[] deleted = {Bank.ACCOUNTS, Bank.SLOT + 9};
    long[] later = {Bank.SLOT + 3, Bank.SLOT + 4};
    try (Bank bank = new Bank(dir, Map.of("old_reads", "false"))) {
      bank.open(100);
      Snapshots snapshots = bank.store.snapshots().orElseThrow();
      Bank.until(
          () -> {
            write(bank, later, false);
            write(bank, deleted, true);
            CompletableFuture<Snapshots.Snapshot> opening = snapshots.open("primary");
            write(bank, deleted, false);
            write(bank, later, true);
            List<Long> scanned = new ArrayList<>();
            opening
                .join()
                .scan(
                    KeyRange.ALL,
                    page -> LongStream.of(page.keys().toArray()).forEach(scanned::add))
                .join();
            boolean there = !opening.join().read(deleted).join().values().isAbsent(0);
            assertThat(scanned).isSorted();
            assertThat(LongStream.of(deleted)).allMatch(key -> scanned.contains(key) == there);
            return there && scanned.contains(later[0]);
          });
    }
  }

  /** Inserts or deletes some rows in one commit. */
  private static void write(Bank bank, long[] keys, boolean present) {
    LatestRows read = bank.store.readLatest(keys).join();
    Transactions batch = new Transactions(keys.length);
    for (int i = 0; i < keys.length; i++) {
      if (present) {
        batch.write(keys[i], read, i, new byte[] {'1'}, 1);
      } else {
        batch.delete(keys[i], read, i);
      }
    }
    batch.end();
    bank.store.commit(batch).join();
  }

  private static long sequence(String receipt) {
    return Long.parseLong(receipt.substring(0, receipt.indexOf(' ')));
  }
}
