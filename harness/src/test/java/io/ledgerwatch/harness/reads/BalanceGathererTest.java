package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.ReadCounts.LeftOut;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every account has 100 on the members, and workers are given other balances. */
class BalanceGathererTest {
  private static final RunSpec SPEC = Specs.of(new Bank(1, 10_000, 500_000, 0, 5), 4, 30, 1, 1, 1);
  private static final SuspicionBook.Moment BEFORE =
      new SuspicionBook.Moment(5, 5, Map.of("a", "tail", "b", "tail"));

  private final World world = new World(1);
  private final SimNode node = world.start("worker-1");
  private final SuspicionBook book = new SuspicionBook("worker-1", Suspicions.NONE, saved -> {});
  private final Members store = new Members();
  private BalanceGatherer gatherer = gatherer(SPEC);

  BalanceGathererTest() {
    book.hear(Suspicions.NONE, BEFORE);
  }

  @Test
  void onlyWhatNoCommitProvesAndTheMemberLacksGoesToTheAudit() {
    give(Commits.Status.COMMITTED, 101, 1);
    give(Commits.Status.REFUSED, 100, 2);
    give(Commits.Status.REFUSED, 102, 3);
    give(Commits.Status.UNKNOWN, 103, 4);
    assertThat(gatherer.isBusy()).isTrue();
    run(1100);

    assertThat(raised()).extracting(Row::key).containsExactly(3L, 4L);
    assertThat(gatherer.leftOut()).isEqualTo(LeftOut.NONE);
  }

  @Test
  void aBalanceThatTheMemberGivesTooIsSuspectedOnceTheMemberChangesItsWord() {
    giveOneThatTheMemberHas();
    run(10_000);
    assertThat(raised()).isEmpty();
    store.balance = "100";
    run(1100);

    assertThat(raised()).extracting(Row::got, Row::right).containsExactly(tuple("101", "100"));
    assertThat(gatherer.leftOut()).isEqualTo(LeftOut.NONE);
  }

  @Test
  void itIsProvenByALookAfterALaterSnapshotIsVerified() {
    giveOneThatTheMemberHas();
    store.heartbeat = new Heartbeat(20, 1, 20);
    book.hear(Suspicions.NONE, new SuspicionBook.Moment(10, 10, BEFORE.tails()));
    run(3000);
    assertThat(gatherer.isBusy()).as("that snapshot may be older than the read").isTrue();
    book.hear(Suspicions.NONE, new SuspicionBook.Moment(11, 11, BEFORE.tails()));
    run(1100);

    assertThat(gatherer.isBusy()).isFalse();
    assertThat(raised()).isEmpty();
    assertThat(gatherer.leftOut()).isEqualTo(LeftOut.NONE);
  }

  @Test
  void itIsCountedIfTheLoadEndsFirst() {
    giveOneThatTheMemberHas();
    gatherer.tick(true);
    world.run(Duration.ofMillis(100));

    assertThat(gatherer.isBusy()).isFalse();
    assertThat(gatherer.leftOut()).isEqualTo(new LeftOut(1, 0));
  }

  @Test
  void soAreThoseBeyondTwoBatchesThatWaitForASnapshot() {
    for (int second = 0; second < 3; second++) {
      long from = second * 2048L;
      give(Commits.Status.REFUSED, 100, LongStream.range(from, from + 2048).toArray());
      run(1100);
    }
    run(1000);

    assertThat(gatherer.leftOut()).isEqualTo(new LeftOut(2048, 0));
  }

  @Test
  void aCommitThatAddsTheDifferenceProvesNothing() {
    gatherer = gatherer(SPEC.writing(true));
    give(Commits.Status.COMMITTED, 101, 1);
    run(1100);

    assertThat(raised()).extracting(Row::got).containsExactly("101");
  }

  @Test
  void whatExceedsABatchIsCounted() {
    give(Commits.Status.REFUSED, 101, LongStream.range(0, 3000).toArray());
    run(1100);

    assertThat(raised()).hasSize(2048);
    assertThat(gatherer.leftOut()).isEqualTo(new LeftOut(3000 - 2048, 0));
  }

  @Test
  void theSecondOfSixteenNodesTakesEverySecondTurn() {
    gatherer = gatherer(Specs.of(SPEC.bank(), 16, 30, 16, 1, 1));
    for (int account = 1; account <= 4; account++) {
      give(Commits.Status.REFUSED, 101, account);
      run(1100);
    }

    assertThat(raised()).extracting(Row::key).containsExactly(2L, 4L);
    assertThat(gatherer.leftOut().count()).isEqualTo(2);
  }

  @Test
  void anotherMemberIsAskedIfOneIsAwayAndTheTimeWithNoneIsMeasured() {
    store.away.add("a");
    give(Commits.Status.REFUSED, 101, 1);
    run(1500);
    store.away.add("b");
    for (int second = 0; second < 4; second++) {
      give(Commits.Status.REFUSED, 101, 2);
      run(1000);
    }
    run(5000);

    assertThat(raised()).extracting(Row::key).containsExactly(1L);
    assertThat(gatherer.leftOut().count()).isEqualTo(4);
    assertThat(gatherer.leftOut().longestMillis()).isBetween(3000L, 3100L);
  }

  @Test
  void aBalanceThatTheMemberHasAtASecondLookWasRight() {
    give(Commits.Status.REFUSED, 101, 1);
    run(1100);
    GivenBalances given = (GivenBalances) book.all().open().get(0).stage();
    Question question = ((Question.UnlessAnyWentBack) given.about(given.rows())).question();
    CopyCalls member = new CopyCalls(store, "a");
    store.heartbeat = new Heartbeat(20, 1, 20);

    assertThat(question.ask(member).join()).isInstanceOf(Answer.ForTheAudit.class);
    store.balance = "101";
    assertThat(question.ask(member).join()).isEqualTo(Answer.Plain.STORED);
  }

  private void giveOneThatTheMemberHas() {
    store.balance = "101";
    give(Commits.Status.REFUSED, 101, 1);
    run(1100);
  }

  private BalanceGatherer gatherer(RunSpec spec) {
    return new BalanceGatherer(spec, "worker-2", new UnplacedReads(node, store, book));
  }

  private void give(Commits.Status outcome, long balance, long... accounts) {
    LatestRows read = new LatestRows(accounts.length);
    Transactions built = new Transactions(accounts.length);
    for (int row = 0; row < accounts.length; row++) {
      read.add(("" + balance).getBytes(US_ASCII), 0, 0);
      built.write(accounts[row], read, row, new byte[] {'7'}, 1);
    }
    built.end();
    Commits answers = new Commits(1);
    answers.set(0, outcome, 0);
    gatherer.take(new WorkerReads.Sent(BEFORE, node.nanoTime()), accounts, read, built, answers);
  }

  private void run(long millis) {
    for (long passed = 0; passed < millis; passed += 10) {
      world.run(Duration.ofMillis(10));
      gatherer.tick(false);
    }
  }

  private List<Row> raised() {
    return book.all().open().stream()
        .flatMap(one -> ((GivenBalances) one.stage()).rows().stream())
        .toList();
  }

  private static final class Members extends ForwardingStore {
    final Set<String> away = new HashSet<>();
    Heartbeat heartbeat = new Heartbeat(9, 1, 9);
    String balance = "100";

    Members() {
      super(null);
    }

    @Override
    public List<String> copies() {
      return List.of("a", "b");
    }

    @Override
    public Set<Promise> promises() {
      return Set.of(Promise.FRESH_READS);
    }

    @Override
    public List<KeyRange> partitions() {
      return List.of(KeyRange.ALL);
    }

    @Override
    public CopyKind kind(String copy) {
      return CopyKind.MEMBER;
    }

    @Override
    public CompletableFuture<Long> newest(String copy, List<KeyRange> partitions) {
      return away.contains(copy)
          ? CompletableFuture.failedFuture(new IllegalStateException("away"))
          : completedFuture(9L);
    }

    @Override
    public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
      Rows rows = new Rows(version, keys.length);
      for (long key : keys) {
        rows.add(key, key == Heartbeat.KEY ? heartbeat.bytes() : balance.getBytes(US_ASCII));
      }
      return completedFuture(rows);
    }

    @Override
    public CompletableFuture<LatestRows> readLatest(long[] keys) {
      LatestRows rows = new LatestRows(1);
      rows.add(heartbeat.bytes(), 0, 0);
      return completedFuture(rows);
    }
  }
}
