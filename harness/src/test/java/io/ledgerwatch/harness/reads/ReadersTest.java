package io.ledgerwatch.harness.reads;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.reads.MisreadStore.Misread;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three auditors and a stand-in read a store that takes 500 transfers a second. */
class ReadersTest {
  private static final Bank BANK = new Bank(1, 100_000, 100_000_000, 0.9, 5);
  private static final List<String> NODES =
      List.of("auditor-1", "auditor-2", "auditor-3", "worker-1");

  private final Workload workload = new Workload(BANK);
  private final List<WrongReads> found = new ArrayList<>();
  private final List<TransferId> takenBack = new ArrayList<>();
  private final List<FirstLists.Listing> listed = new ArrayList<>();
  private final Map<String, Readers> readers = new HashMap<>();
  private final Map<String, Suspicions> books = new HashMap<>();
  private final Map<String, Suspicions> toldByOthers = new HashMap<>();
  private RunSpec spec = Specs.of(BANK, 1, 500, 1, 1, 3);
  private World world;
  private MisreadStore store;
  private long sequence;
  private long verified;
  private long clockLagMillis;
  private long loadWaitsUntil;
  private boolean sharded = true;
  private int accountShards = 2;
  private boolean underLoad = true;
  private String feedOwner = "";

  /** What the nodes share, and each of them learns when it starts. */
  private Reading facts;

  private final InstantSource time = () -> Instant.EPOCH.plusNanos(world.nowNanos());

  private void start(long seed, CopyKind kind, boolean timestamps) {
    found.clear();
    books.clear();
    world = new World(seed);
    store = new MisreadStore(world, BANK);
    store.kind = kind;
    store.sharded = sharded;
    store.accountShards = accountShards;
    store.timestamps = timestamps;
    world.start("load").every(Duration.ofMillis(20), () -> transfer(10));
    facts = Reading.NONE;
    NODES.forEach(this::startNode);
    world
        .start("facts")
        .every(
            Duration.ofMillis(250),
            () -> readers.values().forEach(one -> facts = facts.merge(one.reading())));
    run(900 + world.random().nextInt(200));
  }

  private void startNode(String name) {
    SimNode node = world.start(name);
    long lag = clockLagMillis;
    readers.put(
        name,
        new Readers(
            spec,
            node,
            node,
            store.connect(node),
            copy -> name.equals(feedOwner),
            InstantSource.offset(time, Duration.ofMillis(-lag)).withZone(ZoneOffset.UTC),
            () -> lag,
            () -> Optional.of(facts),
            () -> underLoad,
            new SuspicionBook(name, Suspicions.NONE, all -> saved(name, all)),
            new Readers.Listener() {

              @Override
              public void takenBack(TransferId transfer) {
                takenBack.add(transfer);
              }

              @Override
              public void listed(List<FirstLists.Listing> stretches) {
                listed.addAll(stretches);
              }

              @Override
              public Heartbeat verifiedHeartbeat() {
                return new Heartbeat(1, 1, 1);
              }

              @Override
              public void behind() {
                loadWaitsUntil = world.nowNanos() + 300 * World.MILLISECOND;
              }

              @Override
              public long verifiedPosition(String copy) {
                return verified;
              }

              @Override
              public void suspected(Suspicions theirs) {
                toldByOthers.put(name, theirs);
              }
            }));
  }

  private void saved(String node, Suspicions all) {
    books.put(node, all);
    for (Suspicion one : all.open()) {
      if (one.stage() instanceof Suspicion.Proven proven && !found.contains(proven.reads())) {
        found.add(proven.reads());
      }
    }
  }

  /** Has the stand-in ask about the suspicions that are open on any node's disk. */
  private void askAsTheNextLeader() {
    SimNode node = world.node("worker-1");
    FactKeeper.Shelf shelf = mock(FactKeeper.Shelf.class);
    when(shelf.save(any())).thenReturn(CompletableFuture.completedFuture(true));
    FactKeeper keeper =
        new FactKeeper(
            node,
            new Setting(BANK, store.connect(node).copies(), false, true),
            shelf,
            time.withZone(ZoneOffset.UTC));
    books.values().forEach(book -> keeper.learn(Facts.of(book)));
    Inquiry.start(node, store.connect(node), keeper);
    run(500);
    saved("leader", keeper.facts().part(Suspicions.NONE));
  }

  private ReadCounts counts(String node) {
    return readers.get(node).reading().counts(Instant.EPOCH);
  }

  /** A store with no old reads whose load has stopped, so that only its heartbeat changes. */
  private void startIdle(CopyState state) {
    startIdle(state, new CopyKind(CopyKind.History.OWN, false, true, false));
  }

  private void startIdle(CopyState state, CopyKind kind) {
    start(1, kind, false);
    store.state = state;
    world.node("load").kill();
    world
        .start("leader")
        .every(
            Duration.ofMillis(250),
            () ->
                store.commit(
                    Map.of(Heartbeat.KEY, new Heartbeat(sequence++, 1, 1).next(0, 1).bytes())));
    run(1000);
  }

  /** Has the replica show the rows of half a second ago, for a time. */
  private void goBack(Runnable meanwhile) {
    long old = store.newest();
    run(500);
    meanwhile.run();
    store.misread = (copy, key, asked) -> copy.equals("primary") ? asked : old;
    run(1000);
    store.misread = MisreadStore.NONE;
    run(1500);
  }

  private void run(long millis) {
    world.run(Duration.ofMillis(millis));
  }

  private long transfer(int count) {
    for (int i = 0; i < count; i++) {
      Receipt intent = workload.draw(1, sequence++);
      byte[] text = new byte[Receipt.MAX_LENGTH];
      Map<Long, byte[]> rows = new TreeMap<>();
      rows.put(intent.from(), moved(intent.from(), -intent.amount()));
      rows.put(intent.to(), moved(intent.to(), intent.amount()));
      rows.put(
          Streams.slotKey(1, intent.sequence(), 4096), Arrays.copyOf(text, intent.write(text)));
      store.commit(rows);
    }
    return store.newest();
  }

  private byte[] moved(long account, long amount) {
    byte[] balance = store.at(account, Long.MAX_VALUE);
    return balance == null
        ? null
        : Decimal.bytes(Math.abs(Decimal.read(balance, 0, balance.length) + amount));
  }

  /** Makes one partition of the replica read wrongly for a time, and lets the readers finish. */
  private void strike(String fault, int partition, long millis) {
    KeyRange range = store.partitions().get(partition);
    long before = store.newest();
    long after = transfer(fault.equals("hidden") && partition == 2 ? 1 : 10);
    Misread wrong =
        switch (fault) {
          case "empty" -> (copy, key, asked) -> 0;
          case "old" -> (copy, key, asked) -> Math.min(asked, before);
          default ->
              (copy, key, asked) ->
                  asked > before && Arrays.equals(store.at(key, asked), store.at(key, after))
                      ? before
                      : asked;
        };
    store.misread =
        (copy, key, asked) ->
            copy.equals("replica-1") && range.contains(key)
                ? wrong.position(copy, key, asked)
                : asked;
    run(millis);
    store.misread = MisreadStore.NONE;
    run(1200);
  }

  private WrongReads longest() {
    assertThat(found).isNotEmpty().allMatch(WrongReads::holds);
    assertThat(found).extracting(WrongReads::copy).containsOnly("replica-1");
    return found.stream().max(Comparator.comparingLong(WrongReads::millis)).orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({"empty,false", "empty,true", "old,false", "old,true", "hidden,false", "hidden,true"})
  void aTenthOfASecondOnOnePartitionIsCaught(String fault, boolean timestamps) {
    for (int seed = 0; seed < 12; seed++) {
      start(seed, CopyKind.MEMBER, timestamps);
      strike(fault, seed % 3, 100);
      assertThat(longest().millis()).isLessThanOrEqualTo(110);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "old", "hidden"})
  void theReportSaysForHowLong(String fault) {
    start(1, CopyKind.MEMBER, false);
    strike(fault, fault.equals("hidden") ? 2 : 1, 1000);
    assertThat(longest().millis()).isBetween(850L, 1010L);
    assertThat(longest().summary()).startsWith("Reads of replica-1 were wrong for at least");
    assertThat(found).hasSizeLessThan(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "old", "hidden"})
  void aSecondIsCaughtThoughAllAuditorsDieAroundItsStart(String fault) {
    for (int seed = 0; seed < 15; seed++) {
      start(seed, CopyKind.MEMBER, false);
      for (String auditor : spec.auditors()) {
        world.after(world.nanosBetween(0, 600), world.node(auditor)::kill);
      }
      run(200);

      strike(fault, seed % 3, 1000);
      askAsTheNextLeader();
      assertThat(longest().reads()).isPositive();
    }
  }

  @Test
  void aSuccessorKnowsWhichRowsToReadThoughTheLoadHasStopped() {
    start(1, CopyKind.MEMBER, false);
    long old = store.newest() - 100;
    world.node("load").kill();
    run(1000);
    spec.auditors().forEach(auditor -> world.node(auditor).kill());
    run(1000);
    store.misread = (copy, key, asked) -> copy.equals("primary") ? asked : Math.min(asked, old);
    run(200);
    store.misread = MisreadStore.NONE;
    run(500);
    assertThat(longest().reads()).isPositive();
  }

  @Test
  void aRunAtTopSpeedReadsASampleAndStillCatchesAPartition() {
    spec = Specs.of(BANK, 1, 0, 1, 1, 3);
    start(1, CopyKind.MEMBER, false);
    strike("empty", 1, 100);
    assertThat(longest().reads()).isPositive();
  }

  @Test
  void rowsThatAreCollectedWithNoErrorAreCaught() {
    start(1, CopyKind.MEMBER, false);
    long edge = store.newest();
    store.misread =
        (copy, key, asked) ->
            copy.equals("replica-1")
                    && asked < edge
                    && !Arrays.equals(store.at(key, asked), store.at(key, edge))
                ? 0
                : asked;
    store.collectedBelow = edge - 200;
    run(1000);
    assertThat(longest().rows()).allMatch(row -> row.got() == null && row.position() < edge);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTransferThatWasShownAndIsFencedAsAbsentIsToldOf(boolean dropped) {
    start(1, CopyKind.MEMBER, false);
    world.node("load").kill();
    long before = store.newest();
    transfer(1);
    run(100);
    if (dropped) {
      store.takeBack(before);
    }
    run(100);
    long last = sequence - 1;
    Receipt fence = Receipt.fence(last, dropped ? null : workload.draw(1, last));
    store.commit(Map.of(Streams.slotKey(1, last, 4096), fence.text().getBytes(US_ASCII)));
    run(200);
    assertThat(takenBack.stream().distinct().toList())
        .isEqualTo(dropped ? List.of(new TransferId(1, last)) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listsOnBothSidesOfAFailoverAreNoWrongRead(boolean hasTokens) {
    startIdle(hasTokens ? new CopyState("first", "1", "", 0) : CopyState.UNKNOWN, CopyKind.MEMBER);
    world.node("leader").kill();
    run(100);
    store.receiptsListed = new CompletableFuture<>();
    long unacknowledged =
        store.commit(
            Map.of(Streams.slotKey(2, 0, 4096), Receipt.fence(0, null).text().getBytes(US_ASCII)));
    run(hasTokens ? 100 : 500);

    store.takeBack(unacknowledged - 1);
    store.state = hasTokens ? new CopyState("second", "2", "", 0) : store.state;
    transfer(1);
    store.receiptsListed.complete(null);
    run(1000);

    assertThat(found).isEmpty();
  }

  @Test
  void damageThatIsOverwrittenStaysASuspicionInCaseTheAuditHasAGapThere() {
    start(1, CopyKind.MEMBER, false);
    long slot = Streams.slotKey(2, 0, 4096);
    byte[] fence = Receipt.fence(0, null).text().getBytes(US_ASCII);
    store.commit(Map.of(slot, fence));
    store.damage(slot, "junk".getBytes(US_ASCII));
    run(500);

    store.commit(Map.of(slot, fence));
    run(2000);

    assertThat(found).isEmpty();
    assertThat(books.values()).flatMap(Suspicions::open).isNotEmpty();
  }

  @Test
  void aChangeThatOneListLeavesOutIsCaught() {
    start(1, CopyKind.MEMBER, false);
    store.changesToLeaveOut = 1;
    run(500);
    assertThat(found).singleElement().matches(one -> one.rows().get(0).how() == How.SECOND_LIST);
  }

  @ParameterizedTest
  @CsvSource({"OWN,true", "NONE,true", "SHARED,false"})
  void damageFailoversAndCollectionAreNoWrongReads(CopyKind.History history, boolean oldReads) {
    for (int seed = 0; seed < 4; seed++) {
      start(seed, new CopyKind(history, oldReads, true, false), false);
      store.damage(0, null);
      store.commit(Collections.singletonMap(BANK.accounts() / 2, null));
      for (int strike = 0; strike < 8; strike++) {
        store.damage(workload.accountOfRank(strike), Decimal.bytes(77_777));
        run(world.random().nextInt(50));
        store.takeBack(store.newest() - 5);
        transfer(8);
        store.collectedBelow = store.newest() - 100;
        run(1500);
      }
      assertThat(found).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE,true", "SHARED,false"})
  void withNoHistoryOfItsOwnACopyMustStillGiveEveryAccount(
      CopyKind.History history, boolean oldReads) {
    start(1, new CopyKind(history, oldReads, true, false), false);
    strike("empty", 1, 100);
    assertThat(longest().rows()).allMatch(row -> row.how() == How.LATER_READ);
    assertThat(longest().millis()).isLessThanOrEqualTo(110);
  }

  @Test
  void withNoHistoryACopyMustGiveTheSameAnswerTwice() {
    start(1, CopyKind.MEMBER.with(CopyKind.History.NONE), false);
    store.misread =
        (copy, key, asked) ->
            copy.equals("primary") ? asked : Math.min(asked, store.newest() - 100);
    run(2000);
    assertThat(longest().rows()).allMatch(row -> row.how() == How.SECOND_READ);
  }

  @Test
  void aMemberThatComesBackEmptyAndIsFilledAgainIsNotBlamed() {
    start(1, new CopyKind(CopyKind.History.SHARED, false, true, false), false);
    store.collectedBelow = Long.MAX_VALUE;
    run(500);
    store.collectedBelow = 0;
    strike("empty", 0, 1000);
    assertThat(found).isEmpty();
    assertThat(counts("auditor-1").notJudged()).isPositive();
  }

  @Test
  void norIsACopyThatReplaysTheRunFromBeforeTheFill() {
    start(1, CopyKind.MEMBER, false);
    world.node("load").kill();
    run(100);
    verified = store.newest();

    store.takeBack(1);
    store.misread = (copy, key, asked) -> asked == 1 ? 0 : asked;
    run(300);
    store.collectedBelow = Long.MAX_VALUE;
    run(1000);

    assertThat(books.values()).flatMap(Suspicions::open).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"SHARED,false,first", "NONE,true,first", "SHARED,false,''"})
  void butOneThatComesBackAsFarInTheSameHistoryMustHaveEveryAccount(
      CopyKind.History history, boolean oldReads, String life) {
    startIdle(new CopyState(life, "", "kept", 0), new CopyKind(history, oldReads, true, false));

    comeBackEmpty(new CopyState(life.isEmpty() ? "" : "second", "", "kept", 0));

    assertThat(longest().rows()).allMatch(row -> row.got() == null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unlessItsHistoryIsNewOrItIsBackInIt(boolean replaced) {
    CopyKind kind = new CopyKind(CopyKind.History.SHARED, false, true, false);
    startIdle(new CopyState("first", "", "kept", 0), kind);
    if (!replaced) {
      store.takeBack(1);
    }

    comeBackEmpty(new CopyState("second", "", replaced ? "new" : "kept", 0));

    assertThat(books.values()).flatMap(Suspicions::open).isEmpty();
  }

  @Test
  void soItMustIfItsReadersStartedAgainWithIt() {
    CopyKind kind = new CopyKind(CopyKind.History.SHARED, false, true, false);
    startIdle(new CopyState("first", "", "kept", 0), kind);
    NODES.forEach(node -> world.node(node).kill());
    NODES.forEach(this::startNode);

    comeBackEmpty(new CopyState("second", "", "kept", 0));

    assertThat(found).as("the empty answers").isNotEmpty();
  }

  private void comeBackEmpty(CopyState state) {
    store.collectedBelow = Long.MAX_VALUE;
    store.state = state;
    store.misread = (copy, key, asked) -> copy.equals("primary") ? asked : 0;
    run(500);
    store.collectedBelow = 0;
    run(1000);
    store.misread = MisreadStore.NONE;
    run(1200);
  }

  @Test
  void aFeedIsReadWhereTheAuditHasItOpenUntilThatNodeDies() {
    sharded = false;
    feedOwner = "auditor-1";
    start(1, CopyKind.MEMBER, false);
    store.historyReaders.clear();
    run(3000);
    assertThat(store.historyReaders.values()).containsOnly(Set.of("auditor-1"));

    world.node("auditor-1").kill();
    run(3000);
    assertThat(counts("auditor-3").longestUnreadMillis()).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1000, 2500})
  void aSlowCopyDoesNotGetAFeedFromEveryNode(int millis) {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    store.slowness = Duration.ofMillis(millis);
    run(30_000);

    assertThat(store.historyReaders)
        .isEqualTo(Map.of("primary", Set.of("auditor-3"), "replica-1", Set.of("auditor-2")));
  }

  @Test
  void beatsThatWaitedInAPausedNodesSocketDoNotCoverItsPause() {
    start(1, CopyKind.MEMBER, false);
    run(1000);
    spec.auditors().forEach(auditor -> world.node(auditor).pause());
    run(1000);
    readers.keySet().stream()
        .filter(node -> !spec.auditors().contains(node))
        .forEach(node -> world.node(node).kill());
    run(3000);
    spec.auditors().forEach(auditor -> world.node(auditor).resume());
    run(1500);

    assertThat(counts("auditor-1").longestUnreadMillis()).isBetween(3000L, 4500L);
  }

  @Test
  void everyNodeKnowsTheCountsAndAPausedOneDoesNotAddItsPause() {
    start(1, CopyKind.MEMBER, false);
    for (String auditor : spec.auditors()) {
      world.node(auditor).pause();
      run(3000);
      world.node(auditor).resume();
      run(500);
      startNode(auditor);
      run(500);
    }
    for (Readers node : readers.values()) {
      ReadCounts counts = node.reading().counts(Instant.EPOCH);
      assertThat(counts.checked()).isGreaterThan(2 * 2 * sequence);
      assertThat(counts.notJudged()).isZero();
      assertThat(counts.longestUnreadMillis()).isBetween(150L, 600L);
    }
    store.collectedBelow = Long.MAX_VALUE;
    run(2000);
    store.collectedBelow = 0;
    run(1000);
    assertThat(counts("worker-1").longestUnreadMillis()).isBetween(1900L, 2300L);
  }

  @Test
  void theTimeUnreadIsKnownThoughEveryReaderHasLostAllThatItKnew() {
    start(1, CopyKind.MEMBER, false);
    Reading launchers = readers.get("auditor-1").reading();
    NODES.forEach(node -> world.node(node).kill());
    run(8500);
    readers.clear();
    facts = Reading.NONE;
    NODES.forEach(this::startNode);
    run(2000);
    Reading all = readers.get("auditor-2").reading().merge(launchers);
    assertThat(all.counts(Instant.EPOCH).longestUnreadMillis()).isBetween(8500L, 9000L);
  }

  @Test
  void itIsNotShortenedByReadersWhoseWordOfTheTimeIsAlwaysLate() {
    start(1, CopyKind.MEMBER, false);
    NODES.forEach(node -> world.node(node).kill());
    run(5000);
    clockLagMillis = 2000;
    NODES.forEach(this::startNode);
    run(2000);

    assertThat(unreadOf("replica-1")).isBetween(5000L, 6000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 200_000, 1_000_000})
  void aHiddenCommitIsCaughtWhateverRateWasPlanned(long rate) {
    spec = Specs.of(BANK, 1, rate, 1, 1, 3);
    for (int seed = 0; seed < 8; seed++) {
      start(seed, CopyKind.MEMBER, false);
      strike("hidden", 2, 1000);
      assertThat(longest().reads()).isPositive();
    }
  }

  @Test
  void aSecondInWhichEveryReaderStandsStillIsReportedAsUnread() {
    start(1, CopyKind.MEMBER, false);
    for (String name : NODES) {
      world.node(name).pause();
      world.after(1100 * World.MILLISECOND, world.node(name)::resume);
    }
    strike("hidden", 2, 1000);
    run(1000);
    assertThat(counts("auditor-1").longestUnreadMillis()).isGreaterThanOrEqualTo(1100);
  }

  @Test
  void theTimeInWhichAllReadersStandStillIsStillOwed() {
    start(1, CopyKind.MEMBER, false);
    world.node("load").kill();
    for (int stall = 0; stall < 8; stall++) {
      for (String name : NODES) {
        world.node(name).pause();
        world.after(1100 * World.MILLISECOND, world.node(name)::resume);
      }
      run(2400);
    }
    Reading owed = Reading.owedFor(Duration.ofSeconds(20));
    assertThat(facts.merge(owed).shortfall()).isPresent();

    run(4000);
    assertThat(facts.merge(owed).shortfall()).isPresent();

    run(5000);
    assertThat(facts.merge(owed).shortfall()).isEmpty();
  }

  @Test
  void theTimeInWhichCommitsArePassedOverDoesNotCountAndIsReported() {
    start(1, CopyKind.MEMBER, false);
    store.listTime = Duration.ofMillis(1200);
    run(4000);
    assertThat(facts.missedSteps()).as("where only the store is slow").isZero();

    world.start("more load").every(Duration.ofMillis(20), () -> transfer(30));
    run(4000);
    Reading before = facts;
    run(4000);

    assertThat(facts.passedOver()).hasSize(2);
    assertThat(facts.missedSteps()).isGreaterThan(before.missedSteps());
    assertThat(facts.areas().get(0).keptUpMillis()).isEqualTo(before.areas().get(0).keptUpMillis());
    assertThat(facts.counts(Instant.EPOCH).longestUnreadMillis()).isGreaterThan(4000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTimeInWhichACopyServesReadsAndNoListsDoesNotCount(boolean listsFail) {
    start(1, CopyKind.MEMBER, false);
    stopLists(listsFail);
    run(2500);
    Reading before = facts;

    run(5000);

    assertThat(facts.areas().get(0).keptUpMillis()).isEqualTo(before.areas().get(0).keptUpMillis());
    assertThat(facts.counts(Instant.EPOCH).longestUnreadMillis()).isGreaterThan(5000);
    assertThat(facts.passedOver()).hasSize(2);
    assertThat(found).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void meanwhileItMustStillGiveTheSameAnswerTwice(boolean listsFail) {
    start(1, CopyKind.MEMBER, false);
    store.state = new CopyState("first", "1", "", 0);
    stopLists(listsFail);
    run(3100);

    store.garble = (key, value) -> BANK.keys().contains(key) ? Decimal.bytes(5) : value;
    store.garbledFrom = store.newest() - 100;
    run(1000);
    store.garbledFrom = Long.MAX_VALUE;
    run(1000);

    assertThat(books.values()).flatMap(Suspicions::open).as("what looked wrong").isNotEmpty();
  }

  @Test
  void theTimeCountsAgainOnceAListComes() {
    start(1, CopyKind.MEMBER, false);
    stopLists(true);
    run(4000);
    store.receiptsListed = CompletableFuture.completedFuture(null);
    Reading before = facts;

    run(3000);

    assertThat(facts.areas().get(0).keptUpMillis() - before.areas().get(0).keptUpMillis())
        .isGreaterThan(2500);
  }

  private void stopLists(boolean byFailing) {
    store.receiptsListed = new CompletableFuture<>();
    if (byFailing) {
      store.receiptsListed.completeExceptionally(
          new StoreException(StoreException.Kind.UNAVAILABLE, "no list"));
    }
  }

  @Test
  void aHiddenCommitIsCaughtThoughAllReadersStandStillWhileItIsMade() {
    start(1, CopyKind.MEMBER, false);
    for (String name : NODES) {
      world.node(name).pause();
      world.after(3000 * World.MILLISECOND, world.node(name)::resume);
    }
    run(2500);

    strike("hidden", 2, 1000);

    assertThat(found).as("the hidden commit").isNotEmpty();
  }

  @Test
  void theTimeAfterAllUsualReadersOfAFleetsAreaAreGoneIsReportedAndOwed() {
    spec = Specs.of(BANK, 1, 500, 1, 1, 18);
    start(1, CopyKind.MEMBER, false);
    List<String> usual = Roster.of(spec).relayed();
    usual.forEach(this::startNode);
    run(1500);

    usual.forEach(node -> world.node(node).kill());
    long goneAt = world.nowNanos();
    long sweeps = facts.areas().get(0).sweeps() + 10;
    world.runUntil(() -> facts.areas().get(0).sweeps() > sweeps, Duration.ofSeconds(20));
    long unreadMillis = (world.nowNanos() - goneAt) / World.MILLISECOND - 1000;
    run(3000);

    assertThat(unreadMillis).isGreaterThan(4000);
    assertThat(unreadOf("primary")).isGreaterThan(unreadMillis);
    assertThat(isEnoughFor(world.nowNanos() / World.MILLISECOND - unreadMillis)).isFalse();
  }

  @Test
  void aFleetsLoadWaitsOnceAllUsualReadersOfAnAreaAreGone() {
    spec = Specs.of(BANK, 1, 500, 1, 1, 18);
    start(1, CopyKind.MEMBER, false);
    List<String> usual = Roster.of(spec).relayed();
    usual.forEach(this::startNode);
    run(1500);
    assertThat(loadWaitsUntil).isZero();

    usual.forEach(node -> world.node(node).kill());
    run(2000);

    assertThat(loadWaitsUntil).as("the load waits").isPositive();
  }

  @Test
  void itDoesNotWaitWhileTheyAskACopyThatIsAway() {
    spec = Specs.of(BANK, 1, 500, 1, 1, 18);
    start(1, CopyKind.MEMBER, false);
    Roster.of(spec).relayed().forEach(this::startNode);
    run(1500);

    store.slowness = Duration.ofSeconds(20);
    run(12_000);

    assertThat(loadWaitsUntil).isZero();
  }

  @Test
  void aFleetsSlowReaderHandsItsAreaOnAndOnlyASlowCopyLowersTheLoad() {
    spec = Specs.of(BANK, 1, 500, 1, 1, 18);
    start(1, CopyKind.MEMBER, false);
    Roster.of(spec).relayed().forEach(this::startNode);
    run(3000);
    store.historyReaders.clear();
    run(500);
    Set<String> slow = Set.copyOf(store.historyReaders.get("primary"));

    store.listsSlowlyTo = slow::contains;
    store.listTime = Duration.ofMillis(500);
    world.start("more load").every(Duration.ofMillis(20), () -> transfer(120));
    run(4000);
    store.historyReaders.clear();
    run(1000);
    assertThat(store.historyReaders.get("primary")).hasSize(1).doesNotContainAnyElementsOf(slow);
    assertThat(facts.lateSteps()).isZero();

    store.listsSlowlyTo = node -> true;
    run(3000);
    assertThat(facts.lateSteps()).isPositive();
  }

  @Test
  void underAHeavyLoadAFleetsNodesWithSeveralAreasListEachChangeOnce() {
    accountShards = 6;
    spec = Specs.of(BANK, 1, 500, 1, 1, 18);
    startIdle(new CopyState("first", "1", "", 0), CopyKind.MEMBER);
    Roster.of(spec).relayed().stream().limit(2).forEach(this::startNode);
    run(2000);
    world.start("load").every(Duration.ofMillis(20), () -> transfer(400));
    run(1500);

    store.changesListed = 0;
    long before = store.newest();
    run(2500);

    long onBothCopies = 2 * 3 * (store.newest() - before);
    assertThat(store.changesListed).isBetween(onBothCopies * 9 / 10, onBothCopies * 11 / 10);
  }

  @Test
  void aSecondAndAHalfInWhichNoReaderAskedIsOwed() {
    start(1, CopyKind.MEMBER, false);
    NODES.forEach(node -> world.node(node).pause());
    run(1500);
    NODES.forEach(node -> world.node(node).resume());
    run(8000);
    long loadMillis = world.nowNanos() / World.MILLISECOND;

    assertThat(isEnoughFor(loadMillis - 1000)).isFalse();
    run(2500);
    assertThat(isEnoughFor(loadMillis)).isTrue();
  }

  @Test
  void aBacklogThatIsTooLongToReadBackIsReportedAndOwed() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    world.node("load").kill();
    run(4000);

    transfer(90_000);
    run(3000);

    assertThat(unreadOf("replica-1")).isGreaterThan(3900);
    assertThat(isEnoughFor(4500)).isFalse();
    assertThat(facts.passedOver()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogAfterTheLoadIsReadBackSoThatABriefWrongReadInItIsMet(boolean timestamps) {
    sharded = false;
    start(1, CopyKind.MEMBER, timestamps);
    run(Specs.LOAD.toMillis());
    underLoad = false;
    run(500);

    transfer(100_000);
    long slot = Streams.slotKey(Streams.id(0, 9), 0, 8);
    long hidden = store.commit(Map.of(slot, "0 2 1 1".getBytes(US_ASCII)));
    transfer(100_000);
    store.misread = (copy, key, asked) -> key == slot ? Math.min(asked, hidden - 1) : asked;
    run(1000);
    store.misread = MisreadStore.NONE;
    run(3000);

    assertThat(found).isNotEmpty().allMatch(reads -> reads.rows().get(0).key() == slot);
    assertThat(facts.areas()).allMatch(area -> area.backlogs() == 2);
    assertThat(isEnoughFor(Specs.LOAD.toMillis())).isTrue();
  }

  @Test
  void soIsOneUnderLoad() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    transfer(100_000);
    long slot = Streams.slotKey(Streams.id(0, 9), 0, 8);
    long hidden = store.commit(Map.of(slot, "0 2 1 1".getBytes(US_ASCII)));
    transfer(100_000);
    store.misread = (copy, key, asked) -> key == slot ? Math.min(asked, hidden - 1) : asked;
    run(1000);
    store.misread = MisreadStore.NONE;
    run(3000);

    assertThat(found).isNotEmpty().allMatch(reads -> reads.rows().get(0).key() == slot);
  }

  @Test
  void soIsOneWhoseReadersRestart() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    transfer(100_000);
    long slot = Streams.slotKey(Streams.id(0, 9), 0, 8);
    long hidden = store.commit(Map.of(slot, "0 2 1 1".getBytes(US_ASCII)));
    transfer(100_000);
    store.misread = (copy, key, asked) -> key == slot ? Math.min(asked, hidden - 1) : asked;
    NODES.forEach(node -> world.node(node).kill());
    NODES.forEach(this::startNode);
    run(1500);
    store.misread = MisreadStore.NONE;
    run(2500);

    assertThat(found).as("the wrong read in the backlog").isNotEmpty();
  }

  @Test
  void aBacklogAfterTheLoadStaysOwedUntilTheCopyHasGivenItsRows() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    run(Specs.LOAD.toMillis());
    underLoad = false;
    run(500);

    long slot = Streams.slotKey(Streams.id(0, 9), 0, 8);
    long hidden = store.commit(Map.of(slot, "0 2 1 1".getBytes(US_ASCII)));
    transfer(200_000);
    long backlogEnd = store.newest();
    store.misread =
        (copy, key, asked) -> {
          if (asked <= backlogEnd) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "busy");
          }
          return asked;
        };
    run(4000);
    assertThat(facts.areas()).isNotEmpty().allMatch(AreaReading::owesABacklog);

    store.misread = (copy, key, asked) -> key == slot ? Math.min(asked, hidden - 1) : asked;
    run(1000);
    store.misread = MisreadStore.NONE;
    run(2000);
    assertThat(found).isNotEmpty().allMatch(reads -> reads.rows().get(0).key() == slot);
    assertThat(facts.areas()).noneMatch(AreaReading::owesABacklog);
  }

  @Test
  void itStaysOwedForGoodIfTheCopyHasDroppedThemByThen() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    run(Specs.LOAD.toMillis());
    underLoad = false;
    run(500);

    transfer(100_000);
    store.misread =
        (copy, key, asked) -> {
          throw new StoreException(StoreException.Kind.UNAVAILABLE, "busy");
        };
    run(1000);
    store.collectedBelow = store.newest() - 100;
    store.misread = MisreadStore.NONE;
    run(3000);

    assertThat(facts.areas()).isNotEmpty().allMatch(AreaReading::owesABacklog);
  }

  @Test
  void aHiddenCommitIsCaughtThoughAllUsualReadersOfAFleetsAreaDieAsItIsMade() {
    spec = Specs.of(BANK, 1, 500, 1, 1, 18);
    for (int seed = 0; seed < 4; seed++) {
      start(seed, CopyKind.MEMBER, false);
      List<String> usual = Roster.of(spec).relayed();
      Roster.of(spec).all().forEach(this::startNode);
      run(1500);

      usual.forEach(node -> world.node(node).kill());
      hideAReceipt(1000);

      assertThat(books.values()).as("the hidden commit").flatMap(Suspicions::open).isNotEmpty();
    }
  }

  @Test
  void theHeartbeatsInABacklogTellItsLengthIfTheCopyNeverStoodStill() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    store.commit(Map.of(Heartbeat.KEY, new Heartbeat(1, 1, 1).bytes()));
    run(6000);

    transfer(90_000);
    store.commit(Map.of(Heartbeat.KEY, new Heartbeat(11, 1, 1).bytes()));
    run(1000);

    assertThat(unreadOf("replica-1")).isEqualTo(5000);
    assertThat(isEnoughFor(3500)).isFalse();
    assertThat(isEnoughFor(2000)).isTrue();
  }

  @Test
  void theWholeWaitForALateListIsReportedAndOwed() {
    start(1, CopyKind.MEMBER, false);
    run(2000);
    for (int wait = 0; wait < 4; wait++) {
      stopLists(false);
      run(1500);
      store.receiptsListed.complete(null);
      run(500);
    }

    assertThat(unreadOf("replica-1")).isBetween(1500L, 1700L);
    assertThat(isEnoughFor(5500)).isFalse();
    assertThat(isEnoughFor(4000)).isTrue();
  }

  private long unreadOf(String copy) {
    return facts.counts(Instant.EPOCH).unreadMillisByCopy().get(copy);
  }

  private boolean isEnoughFor(long loadMillis) {
    return facts.merge(Reading.owedFor(Duration.ofMillis(loadMillis))).shortfall().isEmpty();
  }

  @Test
  void aHiddenCommitIsCaughtThoughTheLoadWouldOutrunItsReaders() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    store.timeOfAChange = Duration.ofNanos(110_000);
    BooleanSupplier mayCommit = () -> world.nowNanos() >= loadWaitsUntil;
    world
        .start("more load")
        .every(Duration.ofMillis(20), () -> transfer(mayCommit.getAsBoolean() ? 70 : 0));
    run(6000);

    for (int strike = 0; strike < 3; strike++) {
      found.clear();
      world.runUntil(mayCommit, Duration.ofSeconds(5));
      hideAReceipt(1500);
      assertThat(found).as("the hidden commit").isNotEmpty();
    }
  }

  private void hideAReceipt(long millis) {
    long slot = Streams.slotKey(2, sequence, 4096);
    long at = store.commit(Map.of(slot, Receipt.fence(sequence, null).text().getBytes(US_ASCII)));
    store.misread = (copy, key, asked) -> key == slot && copy.equals("replica-1") ? at - 1 : asked;
    run(millis);
    store.misread = MisreadStore.NONE;
    run(1500);
  }

  @Test
  void theLoadDoesNotWaitForACopyThatGivesNoAnswers() {
    start(1, CopyKind.MEMBER, false);
    world.start("more load").every(Duration.ofMillis(20), () -> transfer(30));
    run(2000);

    store.slowness = Duration.ofSeconds(10);
    run(4000);

    assertThat(loadWaitsUntil).isZero();
  }

  @Test
  void aSlowLinkIsNotHeldAgainstTheReadersUnderAnyLoad() {
    start(1, CopyKind.MEMBER, false);
    store.slowness = Duration.ofMillis(600);
    world.start("more load").every(Duration.ofMillis(20), () -> transfer(30));

    run(8000);

    assertThat(facts.missedSteps()).isZero();
    assertThat(loadWaitsUntil).isZero();
    assertThat(facts.areas()).allMatch(area -> area.readBackMillis() > 8000);
  }

  @Test
  void aHiddenCommitIsCaughtBehindASlowLink() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    store.slowness = Duration.ofMillis(400);
    run(4000);
    assertThat(unreadOf("replica-1")).isLessThan(2500);

    for (int strike = 0; strike < 8; strike++) {
      found.clear();
      run(world.random().nextInt(800));
      hideAReceipt(1000);
      run(4000);
      assertThat(found).as("the hidden commit").isNotEmpty();
    }
  }

  @Test
  void anotherNodeKnowsOfASuspicionBeforeItCountsThatRead() {
    start(1, CopyKind.MEMBER, false);
    store.misread = (copy, key, asked) -> copy.equals("primary") ? asked : 0;

    run(200);

    assertThat(toldByOthers).containsKey("auditor-1");
    assertThat(toldByOthers.get("auditor-1").open())
        .extracting(Suspicion::copy)
        .containsOnly("replica-1");
  }

  @Test
  void aChangeThatOneListLeavesOutIsCaughtThoughTheSecondListFails() {
    sharded = false;
    start(1, CopyKind.MEMBER, false);
    store.changesToLeaveOut = 1;
    world.runUntil(() -> store.changesToLeaveOut <= 0, Duration.ofSeconds(1));
    store.collectedBelow = Long.MAX_VALUE;
    run(100);
    store.collectedBelow = 0;
    run(1000);

    assertThat(books.values().stream().flatMap(book -> book.open().stream()))
        .as("the first list")
        .isNotEmpty();
    assertThat(found).singleElement().matches(one -> one.rows().get(0).how() == How.SECOND_LIST);
  }

  @Test
  void aMissingAccountOutlivesItsReaderThoughTheCopyCannotReportRestarts() {
    startIdle(CopyState.UNKNOWN);
    store.misread =
        (copy, key, asked) -> {
          store.misread = MisreadStore.NONE;
          world.after(10 * World.MILLISECOND, () -> NODES.forEach(node -> world.node(node).kill()));
          return 0;
        };
    run(1000);

    assertThat(books.values().stream().flatMap(book -> book.open().stream()))
        .as("the missing account")
        .isNotEmpty();
  }

  @Test
  void onlyAnswersUnderLoadCountTowardsAPass() {
    underLoad = false;
    start(1, CopyKind.MEMBER, false);
    underLoad = true;
    run(2000);
    store.collectedBelow = Long.MAX_VALUE;
    run(3000);
    underLoad = false;
    store.collectedBelow = 0;
    run(3000);

    assertThat(facts.areas())
        .isNotEmpty()
        .allSatisfy(area -> assertThat(area.loadedMillis()).isBetween(1900L, 2050L));
  }

  @Test
  void aFailoverThatTakesBackWhatHistoryListedLeavesNoSuspicionOpen() {
    start(1, CopyKind.MEMBER, false);
    for (int failover = 0; failover < 20; failover++) {
      run(300 + world.random().nextInt(50));
      store.takeBack(store.newest() - 30);
      transfer(40);
    }
    run(1000);
    world.node("load").kill();
    run(1000);

    assertThat(books).isNotEmpty();
    assertThat(books.values()).flatMap(Suspicions::open).isEmpty();
  }

  @Test
  void readersThatFallBehindAHeavyLoadSaySo() {
    start(1, CopyKind.MEMBER, false);
    store.slowness = Duration.ofMillis(100);
    run(2000);
    assertThat(facts.lateSteps()).as("under a light load").isZero();
    world.start("more load").every(Duration.ofMillis(20), () -> transfer(300));
    run(2000);
    assertThat(facts.lateSteps()).isPositive();
  }

  @Test
  void aCopyMayNotTakeAHeartbeatBackWhileItsProcessLives() {
    startIdle(new CopyState("first", "", "", 0));
    goBack(() -> {});
    assertThat(longest().rows()).allMatch(row -> row.how() == How.EARLIER_READ);
    assertThat(longest().millis()).isBetween(850L, 1010L);
  }

  @Test
  void theRunsHeartbeatOverThatOfARestoredEarlierRunTakesNothingBack() {
    startIdle(new CopyState("first", "", "", 0));
    store.commit(Map.of(Heartbeat.KEY, new Heartbeat(sequence + 2, 1L << 50, 1).bytes()));
    long restored = store.newest();
    store.misread = (copy, key, asked) -> restored;
    run(200);
    store.commit(Map.of(Heartbeat.KEY, new Heartbeat(1, 1, 0).bytes()));
    long again = store.newest();
    store.misread = (copy, key, asked) -> again;
    run(500);
    store.misread = MisreadStore.NONE;
    run(2000);
    assertThat(found).isEmpty();
  }

  @Test
  void itMayAfterARestartHoweverQuickOrIfItsAdapterSaysSoOrCannotTell() {
    startIdle(new CopyState("first", "", "", 0));
    goBack(() -> store.state = new CopyState("second", "", "", 0));
    assertThat(found).isEmpty();
    for (CopyState state : List.of(new CopyState("first", "", "", 0, true), CopyState.UNKNOWN)) {
      startIdle(state);
      goBack(() -> {});
      assertThat(found).isEmpty();
    }
  }

  @Test
  void aCopyMayShowNoHeartbeatThatWasNeverSent() {
    startIdle(new CopyState("first", "1", "kept", 0));
    store.garble =
        (key, value) ->
            key == Heartbeat.KEY
                ? new Heartbeat(Heartbeat.parse(new String(value, US_ASCII)).ordinal(), 99, 1)
                    .bytes()
                : value;
    assertThat(books.values()).flatMap(Suspicions::open).isEmpty();
    run(1000);
    store.garble = (key, value) -> value;
    run(1500);

    assertThat(books.values()).as("the made-up heartbeats").flatMap(Suspicions::open).isNotEmpty();
  }

  @Test
  void theAuditIsToldWhatHistoryFirstListed() {
    startIdle(new CopyState("first", "", "", 0), CopyKind.MEMBER);
    assertThat(listed).as("the first lists").isNotEmpty();
  }

  @Test
  void soItIsWhereSeveralNodesShareACopy() {
    accountShards = 6;
    spec = Specs.of(BANK, 1, 500, 1, 1, 5);

    theAuditIsToldWhatHistoryFirstListed();
    assertThat(new FirstLists(0, listed).ofWhole("replica-1"))
        .isNotEmpty()
        .allMatch(one -> one.stretch().parts() == 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFleetsReaderTellsWhatItHasSavedUpBeforeItSkipsOrGivesWay(boolean givesWay) {
    accountShards = 6;
    spec = Specs.of(BANK, 1, 500, 1, 1, 18);
    startIdle(new CopyState("first", "", "", 0), CopyKind.MEMBER);
    List<String> usual = Roster.of(spec).relayed();
    String late = usual.get(usual.size() - 1);
    usual.stream().filter(node -> !node.equals(late)).forEach(this::startNode);
    run(2000);
    world.runUntil(() -> sequence % 8 == 5, Duration.ofSeconds(5));
    world.node("leader").kill();
    run(1000);
    listed.clear();

    if (givesWay) {
      startNode(late);
    } else {
      store.takeBack(store.newest() - 1);
    }
    run(1000);

    assertThat(listed).anyMatch(one -> one.stretch().end().ordinal() == sequence);
  }

  @Test
  void everySecondThatWasPassedOverIsStillOwed() {
    AreaReading behind =
        new AreaReading("primary", List.of(), 0, 0, 0, 0, 0, 0, 5, 60_000, 5, 50_000, 0, null, 0);
    Reading reading =
        Reading.owedFor(Duration.ofMinutes(1)).merge(new Reading(List.of(behind), 0, 0));

    assertThat(reading.shortfall()).as("the seconds that were passed over").isPresent();
  }
}
