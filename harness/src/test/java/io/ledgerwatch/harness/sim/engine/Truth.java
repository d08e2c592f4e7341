package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.DiskWitness;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.harness.sim.engine.Broken.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Sees every disk and the inside of the store, and holds what the harness says against them. */
public final class Truth implements SimStore.Witness {
  private record Id(long stream, long sequence) {}

  private record Commit(long stream, Receipt receipt) {}

  private final World world;
  private final RunSpec spec;
  private final Map<SimDisk, DiskWitness> disks = new LinkedHashMap<>();
  private final List<Transfer> commits = new ArrayList<>();
  private final Map<Id, Long> versions = new HashMap<>();
  private final Set<Id> loggedAborted = new HashSet<>();
  private final Set<Id> settledAsCommitted = new HashSet<>();
  private final Set<Id> fenced = new HashSet<>();
  private final Set<Id> sent = new HashSet<>();

  private final Map<Long, Long> sentBelow = new TreeMap<>();
  private final Map<Long, Set<Long>> closedAt = new HashMap<>();
  private final Set<Long> stints = new HashSet<>();
  private final Workload workload;
  private boolean sound = true;
  private boolean logged = true;
  private boolean numbered = true;
  private boolean exact;
  private LongPredicate skipped = version -> false;

  public Truth(World world, RunSpec spec) {
    this.world = world;
    this.spec = spec;
    workload = new Workload(spec.bank());
  }

  /** Every reply of the store gives an exact position, so every acknowledgement must have it. */
  public void requirePositions() {
    exact = true;
  }

  /** Stops holding outcomes against a store that is going to lie about them. */
  public void distrustStore() {
    sound = false;
  }

  /** The same for versions alone: a slot or a reply may give another than the commit's own. */
  public void distrustVersions() {
    numbered = false;
  }

  /** A transfer in doubt is settled by its slot on the primary, which skips these versions. */
  public void distrustSlots(LongPredicate versions) {
    skipped = versions;
  }

  /** Stops holding a log to its word that has lost more disks than it bears. */
  public void distrustLog() {
    sound = false;
    logged = false;
  }

  public boolean isAcknowledgedOn(SimDisk disk, TransferId id) {
    return disks.get(disk).hasHeldAcknowledgement(id.stream(), id.sequence());
  }

  public void watch(SimDisk disk) {
    DiskWitness witness = new DiskWitness(this::logged, this::resumed);
    disks.put(disk, witness);
    disk.watch(
        (bytes, offset) -> {
          if (logged) {
            witness.written(bytes, offset, disk.isFull());
          }
        });
  }

  public boolean everyDiskHasBegun() {
    return disks.values().stream().allMatch(DiskWitness::hasBegun);
  }

  public long committed() {
    return commits.size();
  }

  /** The transfers that the store has committed, in order. */
  List<Transfer> commits() {
    return commits;
  }

  public boolean isSettledAsCommitted(TransferId transfer) {
    return settledAsCommitted.contains(new Id(transfer.stream(), transfer.sequence()));
  }

  /** The version at which a transfer committed, or 0. */
  public long versionOf(Transfer transfer) {
    return versions.getOrDefault(new Id(transfer.stream(), transfer.sequence()), 0L);
  }

  /** For each stream, one more than the highest sequence number that has left for the store. */
  Map<Long, Long> sentBelow() {
    return new TreeMap<>(sentBelow);
  }

  boolean isDecidedOnTwoDisks(long stream, long sequence) {
    return isOnTwoDisks(
        disk -> disk.hasHeldOutcome(stream, sequence) || disk.hasHeldSettlement(stream, sequence));
  }

  boolean isAcknowledgedOnTwoDisks(Transfer commit) {
    return isOnTwoDisks(disk -> disk.hasHeldAcknowledgement(commit.stream(), commit.sequence()));
  }

  /** The ledger has said that a stream sends nothing from this sequence number on, in its stint. */
  void closedAt(long stream, long end) {
    if (closedAt.computeIfAbsent(stream, none -> new HashSet<>()).add(end)) {
      LongStream.range(end, sentBelow.getOrDefault(stream, 0L))
          .filter(sequence -> sent.contains(new Id(stream, sequence)))
          .forEach(sequence -> checkClosed(stream, sequence));
    }
  }

  @Override
  public void sent(Transactions batch) {
    for (int t = 0; logged && t < batch.size(); t++) {
      Commit commit = receiptOf(batch, t);
      if (commit == null) {
        continue;
      }
      Id id = idOf(commit);
      if (!commit.receipt().fences()) {
        sentBelow.merge(id.stream(), id.sequence() + 1, Math::max);
        checkClosed(id.stream(), id.sequence());
        if (!sent.add(id)
            || !isOnTwoDisks(disk -> disk.hasHeldIntent(id.stream(), id.sequence()))) {
          world.fail(new Broken(Invariant.RECORDED_FIRST, commit.toString()));
        }
      }
      long before = id.sequence() - spec.slots();
      if (before >= 0) {
        world.mark("slot reused");
        if (!isOnTwoDisks(disk -> disk.hasHeldOutcome(id.stream(), before))) {
          world.fail(new Broken(Invariant.SLOT_KEPT, commit.toString()));
        }
      }
    }
  }

  @Override
  public void decided(Transactions batch, int transaction, long version) {
    Commit commit = receiptOf(batch, transaction);
    if (commit == null) {
      return;
    }
    Id id = idOf(commit);
    if (commit.receipt().fences()) {
      if (version > 0) {
        fenced.add(id);
      } else if (versions.containsKey(id)) {
        world.mark("fence lost to its transfer");
      }
    } else if (version > 0) {
      Receipt it = commit.receipt();
      commits.add(Transfer.of(id.stream(), it, Outcome.COMMITTED, version, false));
      if ((versions.put(id, version) != null || loggedAborted.contains(id)) && sound) {
        world.fail(new Broken(Invariant.OUTCOMES_TRUE, commit + " committed after its outcome"));
      }
    } else if (fenced.contains(id)) {
      world.mark("late transfer stopped by its fence");
    }
  }

  /** Checks the counts of a log in which every stream is closed. */
  public void checkFinal(Counts counts) {
    if (counts.unknown() > 0
        || counts.committed() != committed()
        || counts.recorded() < sent.size()) {
      world.fail(new Broken(Invariant.SETTLES, counts + " for " + committed() + " commits"));
    }
  }

  private boolean isOnTwoDisks(Predicate<DiskWitness> held) {
    return disks.values().stream().filter(held).count() >= 2;
  }

  /** A stint gives new intents the numbers of those that were neither recorded nor sent. */
  private void resumed(long stint, long first) {
    if (stints.add(stint)) {
      world.mark("stream resumed");
      loggedAborted.removeIf(
          id ->
              id.stream() == Stint.streamOf(stint) && id.sequence() >= first && !sent.contains(id));
    }
  }

  /** Only a stint that two disks have seen begin may send past a close. */
  private void checkClosed(long stream, long sequence) {
    for (long end : closedAt.getOrDefault(stream, Set.of())) {
      if (sequence >= end && !isOnTwoDisks(disk -> disk.hasResumed(stream, end, sequence))) {
        world.fail(
            new Broken(Invariant.ANSWERS_TRUE, Streams.name(stream) + " sent past its close"));
      }
    }
  }

  /** Checks an outcome that is on a disk, or that the ledger gave. */
  void logged(Transfer transfer) {
    Id id = new Id(transfer.stream(), transfer.sequence());
    if (transfer.outcome() == Outcome.UNKNOWN) {
      world.mark("slot could not tell");
      return;
    }
    if (transfer.settled()) {
      world.mark("settled as " + transfer.outcome());
      if (transfer.outcome() == Outcome.COMMITTED) {
        settledAsCommitted.add(id);
      }
    }
    long real = versionOf(transfer);
    boolean right =
        transfer.receipt().equals(workload.draw(id.stream(), id.sequence()))
            && (transfer.outcome() == Outcome.COMMITTED) == (real > 0)
            && (!numbered
                || transfer.version() == real
                || (transfer.version() == 0 && (transfer.settled() || !exact)));
    if (transfer.outcome() == Outcome.ABORTED) {
      loggedAborted.add(id);
    }
    if (!right && sound && !(transfer.settled() && skipped.test(real))) {
      world.fail(new Broken(Invariant.OUTCOMES_TRUE, transfer + ", really at " + versions.get(id)));
    }
  }

  private static Id idOf(Commit commit) {
    return new Id(commit.stream(), commit.receipt().sequence());
  }

  private static Commit receiptOf(Transactions batch, int transaction) {
    int last = batch.endWrite(transaction) - 1;
    long key = batch.keys().get(last);
    return Keys.table(key) == Keys.RECEIPTS
        ? new Commit(Streams.ofSlotKey(key), Receipt.read(batch.values(), last))
        : null;
  }
}
