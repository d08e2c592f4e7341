package io.ledgerwatch.harness.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.reads.MemoryBook;
import io.ledgerwatch.harness.reads.MisreadStore;
import io.ledgerwatch.harness.reads.Suspicion;
import io.ledgerwatch.harness.reads.SuspicionBook;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimReplyDisk;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What workers make of the reads on which they build. */
class WorkerReadsTest {
  private static final Bank BANK = new Bank(1, 20_000, 2_000_000, 0.9, 5);
  private static final RunSpec SPEC = Specs.of(BANK, 4, 3000, 1, 1, 1);

  private final World world = new World(1);
  private final MisreadStore store = new MisreadStore(world, BANK);
  private final MemoryBook book = new MemoryBook();
  private final SuspicionBook own = book.open("worker-1");
  private Workers workers;

  private void start() {
    SimNode node = world.start("worker-1");
    workers =
        new Workers(
            SPEC,
            "worker-1",
            node,
            store.connect(node),
            new MemoryLog(node),
            new SimReplyDisk(),
            own);
    node.every(
        Duration.ofMillis(200), () -> workers.direct(new Load.Order(Load.Mode.RUN, SPEC.rate())));
    run(1000);
  }

  private void run(long millis) {
    world.run(Duration.ofMillis(millis));
  }

  private void misread(MisreadStore.Misread misread, long millis) {
    store.misreadLatest = misread;
    run(millis);
    store.misreadLatest = MisreadStore.NONE;
    run(1000);
  }

  private void beStale(long position, long millis) {
    store.latestAt = position;
    run(millis);
    store.latestAt = Long.MAX_VALUE;
    run(1000);
  }

  private void assertFound(How how, String copy) {
    assertThat(book.proven()).isNotEmpty().allMatch(WrongReads::holds);
    assertThat(book.proven()).extracting(WrongReads::copy).containsOnly(copy);
    assertThat(book.proven())
        .flatMap(WrongReads::rows)
        .extracting(WrongReads.Row::how)
        .containsOnly(how);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMissingAccountIsAFault(boolean namesSources) {
    store.namesSources = namesSources;
    start();
    misread((copy, key, asked) -> key < 100 ? 0 : asked, 100);
    assertFound(How.LATER_READ, namesSources ? "primary" : null);
  }

  @Test
  void aReadFromBeforeTheOpeningMayLackAccounts() {
    start();
    store.misread = (copy, key, asked) -> asked == 1 && key % 2 == 0 ? 0 : asked;
    store.misreadLatest = store.misread;
    beStale(1, 500);
    store.namesSources = false;
    beStale(1, 500);
    assertThat(book.proven()).isEmpty();
    assertThat(workers.status().readsNotJudged()).isPositive();
  }

  @Test
  void anAccountThatACommitDeletedIsLeftToTheAudit() {
    start();
    store.commit(Collections.singletonMap(new Workload(BANK).accountOfRank(0), null));
    run(2000);
    assertThat(book.proven()).isEmpty();
  }

  @Test
  void aReadMustBeWhatItsCopyHeldAtThePositionThatItNames() {
    start();
    misread((copy, key, asked) -> Keys.table(key) == Keys.ACCOUNTS ? asked - 500 : asked, 1000);
    assertFound(How.SECOND_READ, "primary");
  }

  @Test
  void soMustASingleBalanceOnWhichNothingCommits() {
    store.state = new CopyState("first", "tail", "", 0);
    start();
    Map<String, String> tails = Map.of("primary", "tail", "replica-1", "tail");
    own.hear(Suspicions.NONE, new SuspicionBook.Moment(1, 1, tails));
    run(1000);
    long hottest = new Workload(BANK).accountOfRank(0);
    store.misreadLatest =
        (copy, key, asked) -> {
          if (key != hottest) {
            return asked;
          }
          store.misreadLatest = MisreadStore.NONE;
          return 1;
        };
    run(1000);

    assertThat(book.saved().open())
        .extracting(one -> ((Suspicion.OfARead) one.stage()).read().key())
        .containsExactly(hottest);
  }

  private void startWithNoPast() {
    store.kind = new CopyKind(CopyKind.History.SHARED, false, true, false);
    start();
  }

  private void misreadReplica(MisreadStore.Misread misread, long millis) {
    store.misread =
        (copy, key, asked) -> copy.equals("primary") ? asked : misread.position(copy, key, asked);
    run(millis);
  }

  @Test
  void aMemberMustNotHideACommitWhileItShowsLaterOnes() {
    hideACommit();

    assertFound(How.ORDER, "replica-1");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "0, false"})
  void unlessItTookThoseItselfAndItsStoreShowsSuchCommitsEarly(int taker, boolean legal) {
    store.remark =
        (answers, transaction) -> {
          answers.sentTo(transaction, taker);
          answers.showsEarly(transaction);
        };

    hideACommit();

    assertThat(book.proven().isEmpty()).isEqualTo(legal);
  }

  @Test
  void norMayOneThatIsTwentySecondsBehind() {
    startWithNoPast();
    long stopped = store.newest();
    misreadReplica((copy, key, asked) -> stopped, 20_000);
    long hidden = stopped + 500;
    misreadReplica(
        (copy, key, asked) ->
            Arrays.equals(store.at(key, hidden + 1500), store.at(key, hidden))
                    && !Arrays.equals(store.at(key, hidden), store.at(key, hidden - 1))
                ? hidden - 1
                : hidden + 1500,
        400);
    misreadReplica((copy, key, asked) -> hidden + 1500, 500);

    assertFound(How.ORDER, "replica-1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800})
  void norMayOneBehindASlowLinkForASecond(int startMillis) {
    store.slowness = Duration.ofMillis(400);
    startWithNoPast();
    run(6000 + startMillis);
    long hidden = store.newest() + 1;
    world.runUntil(() -> store.newest() >= hidden, Duration.ofSeconds(5));
    long[] end = {Long.MAX_VALUE};
    misreadReplica(
        (copy, key, asked) ->
            asked >= hidden
                    && asked <= end[0]
                    && Arrays.equals(store.at(key, asked), store.at(key, hidden))
                ? hidden - 1
                : asked,
        1000);
    end[0] = store.newest();
    run(4000);

    assertFound(How.ORDER, "replica-1");
  }

  private void hideACommit() {
    startWithNoPast();
    long hidden = store.newest() + 5;
    misreadReplica(
        (copy, key, asked) ->
            asked >= hidden
                    && Arrays.equals(store.at(key, asked), store.at(key, hidden))
                    && !Arrays.equals(store.at(key, hidden), store.at(key, hidden - 1))
                ? hidden - 1
                : asked,
        400);
    misreadReplica(MisreadStore.NONE, 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {Keys.ACCOUNTS, Keys.RECEIPTS})
  void aMemberMustGiveBalancesAndTheReceiptsThatWereWritten(int table) {
    startWithNoPast();
    String form = table == Keys.ACCOUNTS ? "x%s" : "%s000";
    store.garble =
        (key, value) ->
            Keys.table(key) == table
                ? form.formatted(new String(value, US_ASCII)).getBytes(US_ASCII)
                : value;
    run(200);
    store.garble = (key, value) -> value;
    run(500);

    assertFound(How.LATER_READ, "replica-1");
  }

  /** A ledger may have stored an overdraft, so only the audit can call such a read wrong. */
  @Test
  void aNegativeBalanceThatAMemberGivesForAMomentStaysASuspicion() {
    startWithNoPast();
    store.garble =
        (key, value) ->
            Keys.table(key) == Keys.ACCOUNTS
                ? ("-1" + new String(value, US_ASCII)).getBytes(US_ASCII)
                : value;
    run(200);
    store.garble = (key, value) -> value;
    run(500);

    assertThat(book.saved().open()).isNotEmpty();
  }

  @Test
  void aMemberMustNotGoBackWhileItKeepsAnswering() {
    startWithNoPast();
    long old = store.newest() - 1500;
    misreadReplica((copy, key, asked) -> old, 300);
    misreadReplica(MisreadStore.NONE, 500);
    assertFound(How.ORDER, "replica-1");
  }

  @Test
  void aMemberMayFallBehindAndMayReplayItsHistoryAfterARestart() {
    startWithNoPast();
    long stopped = store.newest();
    misreadReplica((copy, key, asked) -> stopped, 1000);
    misreadReplica(MisreadStore.NONE, 500);
    store.collectedBelow = Long.MAX_VALUE;
    run(200);
    store.collectedBelow = 0;
    misreadReplica((copy, key, asked) -> asked - 3000, 1000);
    misreadReplica(MisreadStore.NONE, 1000);
    assertThat(book.proven()).isEmpty();
  }

  @Test
  void aStaleReadIsLegalWithoutThePromise() {
    start();
    beStale(store.newest(), 3000);
    assertThat(book.proven()).isEmpty();
  }

  @Test
  void aStaleReadBreaksThePromiseOfFreshOnes() {
    store.promises.add(Promise.FRESH_READS);
    start();
    run(2000);
    assertThat(book.proven()).isEmpty();
    beStale(store.newest(), 100);
    assertFound(How.ACKNOWLEDGEMENT, "primary");
  }
}
