package io.ledgerwatch.harness.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.format.Unheard;
import io.ledgerwatch.harness.log.node.LogNode;
import io.ledgerwatch.harness.log.reader.LogKeeper;
import io.ledgerwatch.harness.log.writer.QuorumLog;
import io.ledgerwatch.harness.sim.engine.SimDisk;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Real log nodes, writers and a keeper in a simulated world, with a list in place of a store. */
final class Rig {
  static final Bank BANK = new Bank(7, 1000, 100_000, 0, 5);
  static final String WORKER = "worker-1";
  static final String AUDITOR = "auditor-1";

  final World world = new World(1);
  final RunSpec spec;
  final Map<String, SimDisk> disks = new HashMap<>();

  /** What the store really committed. The version of each is its place in the list, from 1. */
  final List<Transfer> store = new ArrayList<>();

  LogKeeper keeper;
  QuorumLog log;
  boolean slotsCanTell = true;

  /** The transfers of which the slots cannot tell in any case. */
  final List<TransferId> untellable = new ArrayList<>();

  private final Map<Long, Long> sequences = new HashMap<>();

  Rig() {
    this(1);
  }

  Rig(int groups) {
    this(Specs.of(BANK, 4, 100, 2, groups, 1));
  }

  Rig(RunSpec spec) {
    this.spec = spec;
    spec.logGroups().forEach(group -> group.forEach(this::start));
    replaceKeeper();
    log = startWorker(WORKER);
    assertThat(await(keeper.begin())).isTrue();
    run(1);
  }

  void replaceKeeper() {
    SimNode auditor = world.start(AUDITOR);
    keeper = new LogKeeper(spec, auditor, auditor, this::settle);
  }

  QuorumLog startWorker(String name) {
    SimNode node = world.start(name);
    return new QuorumLog(spec, node, node);
  }

  void start(String name) {
    SimNode node = world.start(name);
    new LogNode(spec, node, node, disks.computeIfAbsent(name, any -> new SimDisk(world)));
  }

  void restore(String name, Map<Long, byte[]> backup) {
    disks.get(name).restore(backup);
    start(name);
  }

  void wipe(String name) {
    restore(name, Map.of());
  }

  void kill(String... names) {
    Arrays.stream(names).forEach(name -> world.node(name).kill());
  }

  void cut(String one, String... others) {
    for (String other : others) {
      world.cut(one, other);
      world.cut(other, one);
    }
  }

  void heal(String one, String... others) {
    for (String other : others) {
      world.heal(one, other);
      world.heal(other, one);
    }
  }

  void isolate(String name) {
    cut(name, "log-1", "log-2", "log-3", WORKER, AUDITOR);
  }

  void rejoin(String name) {
    heal(name, "log-1", "log-2", "log-3", WORKER, AUDITOR);
  }

  void run(double seconds) {
    world.run(Duration.ofMillis((long) (seconds * 1000)));
  }

  boolean finishes(CompletableFuture<?> future) {
    return world.runUntil(future::isDone, Duration.ofSeconds(10));
  }

  <T> T await(CompletableFuture<T> future) {
    assertThat(finishes(future)).isTrue();
    return future.join();
  }

  StreamWriter open() {
    return await(log.open(0, StreamIds.ANY));
  }

  /** Appends an intent, without waiting. */
  Transfer draw(StreamWriter writer) {
    long sequence = sequences.merge(writer.stream(), 1L, Long::sum) - 1;
    Transfer intent =
        new Transfer(
            writer.stream(), sequence, sequence, 999, 1 + sequence % 5, Outcome.UNKNOWN, 0, false);
    writer.intent(new Receipt(sequence, intent.from(), intent.to(), intent.amount()));
    return intent;
  }

  /** Records an intent and commits it in the store. The writer is not told. */
  Transfer commitUntold(StreamWriter writer) {
    Transfer intent = draw(writer);
    await(writer.sync());
    store.add(as(intent, Outcome.COMMITTED, store.size() + 1, false));
    return store.get(store.size() - 1);
  }

  void commit(StreamWriter writer, int transfers) {
    for (int i = 0; i < transfers; i++) {
      Transfer committed = commitUntold(writer);
      writer.outcome(committed.sequence(), Outcome.COMMITTED, committed.version());
    }
    await(writer.sync());
  }

  /** Does for a while what a lead auditor does. */
  void tend(double seconds) {
    for (int round = 0; round < seconds * 2; round++) {
      await(keeper.settle(false));
      run(0.5);
    }
  }

  IntentLogKeeper.LogStatus status() {
    return await(keeper.status());
  }

  /** The log status, less which streams there are and which nodes answered. */
  IntentLogKeeper.LogStatus summary() {
    IntentLogKeeper.LogStatus all = status();
    return new IntentLogKeeper.LogStatus(
        all.whole(),
        all.counts(),
        Map.of(),
        all.openStreams(),
        all.unanswered(),
        all.unanswered(),
        Map.of(),
        all.unheard().stream().filter(one -> !one.transfers().isEmpty()).toList(),
        Set.of(),
        all.losses(),
        all.disputes());
  }

  /** The streams with settlements for which no reply was handed in. */
  List<Long> awaited() {
    return summary().unheard().stream().map(Unheard::stream).toList();
  }

  /** The log status of a whole log with nothing open, awaited or wrong. */
  static IntentLogKeeper.LogStatus closedWith(Counts counts) {
    return new IntentLogKeeper.LogStatus(
        true,
        counts,
        Map.of(),
        0,
        counts.wereUnknown(),
        counts.wereUnknown(),
        Map.of(),
        List.of(),
        Set.of(),
        List.of(),
        List.of());
  }

  IntentLogReader.Page page() {
    return await(keeper.outcomes(Map.of()));
  }

  IntentLogReader.Outcomes outcomes(StreamWriter writer) {
    return page().streams().stream()
        .filter(part -> part.stream() == writer.stream())
        .findAny()
        .orElseThrow();
  }

  /** Tells the log that all that is firm is verified. */
  void verify() {
    Map<Long, Long> verified = new HashMap<>();
    page().streams().forEach(part -> verified.put(part.stream(), part.firm()));
    keeper.trim(verified);
    status();
  }

  void verifyFor(int seconds) {
    for (int round = 0; round < 2 * seconds; round++) {
      verify();
      tend(0.5);
    }
  }

  /** Verifies all, and lets every closed stream retire, as one does that never comes to rest. */
  void retireClosed() {
    verifyFor(4);
    spec.logGroups()
        .forEach(group -> group.forEach(node -> Spending.spendClosed(world.node(AUDITOR), node)));
    verifyFor(12);
  }

  /** Commits 30 transfers in each of some rounds of half a second. */
  void commitAndVerify(StreamWriter writer, int rounds) {
    for (int round = 0; round < rounds; round++) {
      commit(writer, 30);
      verify();
      tend(0.5);
    }
  }

  /** The columns have exactly the store's commits of their stream, from their start on. */
  void assertEqualsStore(IntentLogReader.Outcomes part) {
    List<String> logged = new ArrayList<>();
    for (int i = 0; i < part.states().length; i++) {
      byte state = part.states()[i];
      if (state == IntentLogReader.Outcomes.ACKNOWLEDGED
          || state == IntentLogReader.Outcomes.SETTLED) {
        logged.add((part.first() + i) + " " + part.positions()[i] + " " + part.digests()[i]);
      }
    }
    long key = Hash.key(BANK.seed());
    assertThat(logged)
        .isEqualTo(
            store.stream()
                .filter(one -> one.stream() == part.stream() && one.sequence() >= part.first())
                .map(one -> one.sequence() + " " + one.version() + " " + one.receipt().digest(key))
                .toList());
  }

  /** The ledger is whole and firm to its end, and has every commit of the store. */
  void assertProven() {
    IntentLogReader.Page page = page();
    assertThat(page.whole()).isTrue();
    assertThat(page.streams())
        .extracting(IntentLogReader.Outcomes::stream)
        .containsAll(store.stream().map(Transfer::stream).toList());
    for (IntentLogReader.Outcomes part : page.streams()) {
      assertThat(part.first()).isZero();
      assertThat(part.firm()).isEqualTo(part.states().length);
      assertEqualsStore(part);
    }
  }

  /** What the slots had reached after the store's first commits. */
  Map<Long, long[]> slotsAt(int commits) {
    Map<Long, long[]> reached = new HashMap<>();
    for (Transfer one : store.subList(0, commits)) {
      long[] slots = reached.computeIfAbsent(one.stream(), stream -> new long[spec.slots()]);
      slots[(int) (one.sequence() % slots.length)] = one.sequence() + 1;
    }
    return reached;
  }

  /** What the ledger finds lost if the store keeps only its first commits. */
  IntentLogReader.Loss lostAfter(int commits) {
    Map<Long, Long> due = new HashMap<>();
    page().streams().forEach(part -> due.put(part.stream(), part.first() + part.states().length));
    return lost(slotsAt(commits), due);
  }

  /**
   * The figures alone, as a report gives them, which the store's own record can be held against.
   */
  IntentLogReader.Loss lost(Map<Long, long[]> reached, Map<Long, Long> due) {
    IntentLogReader.Loss loss = await(keeper.lost(reached, due));
    return new IntentLogReader.Loss(
        loss.transfers(),
        loss.amount(),
        loss.first(),
        loss.highest(),
        loss.exact() && !loss.mayEndLater());
  }

  /** What it should find. */
  IntentLogReader.Loss lossOf(int commits) {
    List<Transfer> gone = store.subList(commits, store.size());
    return new IntentLogReader.Loss(
        gone.size(),
        gone.stream().mapToLong(Transfer::amount).sum(),
        gone.stream().limit(8).toList(),
        gone.isEmpty() ? 0 : store.size(),
        true);
  }

  private CompletableFuture<List<Transfer>> settle(List<Transfer> open) {
    return CompletableFuture.completedFuture(
        open.stream()
            .map(
                one -> slotsCanTell && !untellable.contains(TransferId.of(one)) ? settle(one) : one)
            .toList());
  }

  private Transfer settle(Transfer open) {
    return store.stream()
        .filter(one -> one.id().equals(open.id()))
        .map(one -> as(open, Outcome.COMMITTED, one.version(), true))
        .findAny()
        .orElse(as(open, Outcome.ABORTED, 0, true));
  }

  static Transfer as(Transfer one, Outcome outcome, long version, boolean settled) {
    return new Transfer(
        one.stream(),
        one.sequence(),
        one.from(),
        one.to(),
        one.amount(),
        outcome,
        version,
        settled);
  }
}
