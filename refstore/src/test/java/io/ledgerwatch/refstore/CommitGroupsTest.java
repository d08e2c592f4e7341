package io.ledgerwatch.refstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.feed.Numbers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The whole store, with more than one commit group. */
@Execution(ExecutionMode.CONCURRENT)
class CommitGroupsTest {
  @TempDir Path dir;

  /** The leader still reaches the resolver, so it gets a grant that it cannot fill. */
  @Test
  void aGrantWhoseRowsAreLostWithTheirLeaderIsVoid() throws Exception {
    try (Bank bank = new Bank(dir, Map.of(), 2)) {
      bank.open(100);
      List<Long> told = new ArrayList<>(List.of(bank.commit()));
      List<String> followers = new ArrayList<>(RefStoreLayout.commitNodes(2));
      String leader = bank.leader(2);
      followers.remove(leader);
      bank.cutOff().addAll(followers);
      Commits lost = bank.transfer(3);
      assertThat(lost.status(0)).isNotEqualTo(Status.COMMITTED);
      bank.stop(leader);
      FileUtils.deleteFully(bank.folder(leader));
      bank.cutOff().clear();
      bank.start(leader);
      told.add(bank.commit());
      bank.stop(bank.leader(1));
      told.add(bank.commit());

      for (String copy : bank.store.copies()) {
        assertThat(bank.receipts(copy, told.get(0) - 1, told.get(2))).containsAll(told);
        assertThat(bank.rows(copy)).doesNotContainKey(Bank.SLOT + 1);
        assertThat(total(bank.rows(copy))).isEqualTo(100 * Bank.ACCOUNTS);
      }
    }
  }

  /** The first group cannot commit for a while, so the carriers' questions stay open. */
  @Test
  void everyAnswerIsTrueWhenOpenQuestionsOutliveTheirResolver() throws Exception {
    try (Bank bank = new Bank(dir, Map.of(), 3)) {
      bank.open(100);
      bank.commit();
      Map<Long, CompletableFuture<Commits>> answers = new HashMap<>();
      String resolver = bank.leader(1);
      writeNewRows(bank, answers);
      RefStoreLayout.COMMIT_NODES.stream()
          .filter(node -> !node.equals(resolver))
          .forEach(bank.cutOff()::add);
      writeNewRows(bank, answers);
      bank.stop(resolver);
      bank.cutOff().clear();
      writeNewRows(bank, answers);
      answers.values().forEach(CompletableFuture::join);
      bank.commit();

      for (String copy : bank.store.copies()) {
        Map<Long, String> rows = bank.rows(copy);
        answers.forEach(
            (key, answer) ->
                assertThat(answer.join().status(0))
                    .isIn(
                        Status.UNKNOWN, rows.containsKey(key) ? Status.COMMITTED : Status.REFUSED));
      }
    }
  }

  @Test
  void aCommitThatIsTornAcrossGroupsGetsItsCreditLater() throws Exception {
    try (Bank bank = new Bank(dir, Map.of("shared_versions", "true", "timestamps", "true"), 3)) {
      bank.open(100);
      bank.arm(Bug.TORN_ACROSS_GROUPS, null, 0, 0);
      Bank.until(
          () -> {
            bank.commit();
            Bank.until(() -> total(bank.rows("primary")) == 100 * Bank.ACCOUNTS);
            return !bank.strikes().isEmpty();
          });

      Strike strike = bank.strikes().get(0);
      assertThat(total(bank.rows("primary", strike.version() - 1))).isEqualTo(100 * Bank.ACCOUNTS);
      assertThat(total(bank.rows("primary", strike.version()))).isLessThan(100 * Bank.ACCOUNTS);
    }
  }

  /** Sends one batch after another, and waits for no answer. */
  private static void writeNewRows(Bank bank, Map<Long, CompletableFuture<Commits>> answers) {
    byte[] receipt = Numbers.text("0 0 0 1");
    int enough = answers.size() + 20;
    Bank.until(
        () -> {
          long key = Bank.SLOT + 100 + answers.size();
          Transactions batch = new Transactions(1);
          LatestRows read = bank.store.readLatest(new long[] {key}).get();
          batch.write(key, read, 0, receipt, receipt.length);
          batch.end();
          answers.put(key, bank.store.commit(batch));
          return answers.size() == enough;
        });
  }

  private static long total(Map<Long, String> rows) {
    return rows.entrySet().stream()
        .filter(row -> row.getKey() < Bank.ACCOUNTS)
        .mapToLong(row -> Long.parseLong(row.getValue()))
        .sum();
  }
}
