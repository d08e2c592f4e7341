package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads;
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
  private static final RunSpec SPEC =
      Specs.of(new Bank(1, 400_000, 20_000_000, 0, 5), 4, 30, 1, 1, 1);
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
  void onlyWhatTheMemberLacksGoesToTheAudit() {
    give(100, 2);
    give(102, 3);
    give(103, 4);
    assertThat(gatherer.isBusy()).isTrue();
    run(1100);

    assertThat(raised()).extracting(Row::key).containsExactly(3L, 4L);
  }

  @Test
  void aBalanceThatTheMemberGivesTooIsSuspectedOnceTheMemberChangesItsWord() {
    giveOneThatTheMemberHas();
    run(10_000);
    assertThat(raised()).isEmpty();
    assertThat(gatherer.historyNeeded().min()).hasValue(BEFORE.window());

    store.balance = "100";
    verify(11);

    assertThat(raised()).extracting(Row::got, Row::right).containsExactly(tuple("101", "100"));
    assertThat(gatherer.historyNeeded().min()).hasValue(BEFORE.window());
  }

  @Test
  void itIsProvenByALookAfterALaterSnapshotIsVerified() {
    giveOneThatTheMemberHas();
    verify(10);
    assertThat(gatherer.isBusy()).as("that snapshot may be older than the read").isTrue();

    verify(11);

    assertThat(gatherer.isBusy()).isFalse();
    assertThat(raised()).isEmpty();
    assertThat(gatherer.historyNeeded()).isEmpty();
  }

  @Test
  void itGoesToTheAuditIfTheLoadEndsFirst() {
    giveOneThatTheMemberHas();
    give(101, 2);

    gatherer.tick(true);
    world.run(Duration.ofMillis(100));

    assertThat(gatherer.isBusy()).isFalse();
    assertThat(raised()).extracting(Row::key).containsExactly(1L, 2L);
  }

  @Test
  void soDoThoseThatAreTooManyToWaitForASnapshot() {
    give(100, LongStream.range(0, 70_000).toArray());
    run(2200);

    assertThat(raised()).hasSize(16_384);
  }

  @Test
  void everyBalanceReachesTheAuditHoweverManyThereAreAndTheLoadWaitsMeanwhile() {
    give(101, LongStream.range(0, 400_000).toArray());
    run(1100);
    assertThat(raised()).as("what the facts carry at once").hasSize(1 << 17);
    assertThat(gatherer.isBehind()).isTrue();

    Set<Long> judged = new HashSet<>();
    while (!raised().isEmpty()) {
      raised().forEach(row -> judged.add(row.key()));
      book.all().open().forEach(book::clear);
      run(20);
    }

    assertThat(judged).hasSize(400_000);
    assertThat(gatherer.isBehind()).isFalse();
  }

  @Test
  void balancesWaitWhileTheAuditIsEightBatchesBehind() {
    for (int account = 1; account <= 10; account++) {
      give(101, account);
      run(1100);
    }
    assertThat(raised()).hasSize(8);

    book.all().open().forEach(book::clear);
    run(100);

    assertThat(raised()).extracting(Row::key).containsExactly(9L, 10L);
  }

  @Test
  void sixteenNodesAllPassOnEveryBatch() {
    gatherer = gatherer(Specs.of(SPEC.bank(), 16, 30, 16, 1, 1));
    for (int account = 1; account <= 4; account++) {
      give(101, account);
      run(1100);
    }

    assertThat(raised()).extracting(Row::key).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void onlyTheMemberThatGaveABalanceCanExcuseItByACrash() {
    give(101, 1);
    run(1100);

    GivenBalances given = (GivenBalances) book.all().open().get(0).stage();
    assertThat(((Question.UnlessAnyWentBack) given.about(given.rows())).tails())
        .containsOnlyKeys("a");
  }

  @Test
  void aCrashBeforeAReadIsKnownThoughNothingHasBeenVerifiedSince() {
    Map<String, String> tails = Map.of("a", "another", "b", "tail");
    book.hear(Suspicions.NONE, new SuspicionBook.Moment(5, 5, tails));

    assertThat(book.latest().tails()).isEqualTo(tails);
  }

  @Test
  void aSuspicionThatIsToldOfLateKeepsTheHistoryFromBeforeItsRead() {
    SuspectedHistory history = new SuspectedHistory(book);
    book.hear(Suspicions.NONE, new SuspicionBook.Moment(30, 30, BEFORE.tails()));
    history.tick();
    Row read = new Row(WrongReads.How.NEVER_HELD, 1, 0, "1", "2");
    Suspicion raised = book.raise("a", new Question.Unanswerable(read));
    book.hear(Suspicions.NONE, new SuspicionBook.Moment(90, 90, BEFORE.tails()));
    history.tick();
    assertThat(history.needed().min()).hasValue(21);

    book.clear(raised);
    history.tick();
    assertThat(history.needed().min()).hasValue(81);
  }

  @Test
  void membersAreAskedUntilOneAnswers() {
    store.away.addAll(List.of("a", "b"));
    give(101, 1);
    run(20_000);
    assertThat(gatherer.historyNeeded().min()).hasValue(BEFORE.window());

    store.away.remove("b");
    run(200);

    assertThat(raised()).extracting(Row::key).containsExactly(1L);
  }

  @Test
  void aNodeThatHasTooManyBatchesInDoubtBarsAPassForGood() {
    SuspicionBook.Moment now = book.latest();
    for (int account = 1; account <= 20; account++) {
      give(101, account);
      run(1100);
      for (Suspicion one : book.all().open()) {
        if (one.stage() instanceof GivenBalances given) {
          WrongReads reads = WrongReads.one(null, given.read());
          ReadDoubt doubt = new ReadDoubt(reads, given.until(), given.until(), null, true);
          book.hear(book.all().with(one.at(doubt)), now);
        }
      }
    }

    assertThat(book.all().open())
        .hasSize(17)
        .filteredOn(one -> one.stage() instanceof Question.Unanswerable)
        .hasSize(1);
  }

  @Test
  void aBalanceThatTheMemberHasAtASecondLookWasRight() {
    give(101, 1);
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
    give(101, 1);
    run(1100);
  }

  private BalanceGatherer gatherer(RunSpec spec) {
    return new BalanceGatherer(spec, new UnplacedReads(node, store, book), true);
  }

  private void give(long balance, long... accounts) {
    for (long account : accounts) {
      gatherer.take(new WorkerReads.Sent(BEFORE, node.nanoTime()), List.of("a"), account, balance);
    }
  }

  private void verify(long window) {
    store.heartbeat = new Heartbeat(20, 1, 20);
    book.hear(Suspicions.NONE, new SuspicionBook.Moment(window, window, BEFORE.tails()));
    run(1100);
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
