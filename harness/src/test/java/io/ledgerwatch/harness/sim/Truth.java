package io.ledgerwatch.harness.sim;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.DiskWitness;
import io.ledgerwatch.harness.sim.Broken.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Sees every disk and the inside of the store, and holds what the harness says against them. */
final class Truth implements SimStore.Witness {
  private record Id(long stream, long sequence) {}

  private record Commit(long stream, Receipt receipt) {}

  private final World world;
  private final RunSpec spec;
  private final List<DiskWitness> disks = new ArrayList<>();
  private final NavigableMap<Long, Commit> commits = new TreeMap<>();
  private final Map<Id, Long> versions = new HashMap<>();
  private final Set<Id> loggedAborted = new HashSet<>();
  private final Set<Id> fenced = new HashSet<>();
  private final Set<Id> sent = new HashSet<>();

  private boolean losing;
  private Id lost;
  private boolean lossLogged;

  Truth(World world, RunSpec spec) {
    this.world = world;
    this.spec = spec;
  }

  void watch(SimDisk disk) {
    DiskWitness witness = new DiskWitness(this::logged);
    disks.add(witness);
    disk.watch((bytes, offset) -> witness.written(bytes, offset, disk.isFull()));
  }

  boolean everyDiskHasBegun() {
    return disks.stream().allMatch(DiskWitness::hasBegun);
  }

  long committed() {
    return commits.size();
  }

  /** Whether the store is to acknowledge the next transfer that is sent, and apply nothing. */
  void setLosing(boolean isLosing) {
    losing = isLosing;
  }

  boolean isToLose(Transactions batch) {
    Commit first = receiptOf(batch, 0);
    return first != null && !first.receipt().fences() && idOf(first).equals(lost);
  }

  boolean isLost(Transfer transfer) {
    return new Id(transfer.stream(), transfer.sequence()).equals(lost);
  }

  /** Whether a search of this window could find the lost commit in the log. */
  boolean showsLoss(Suspicion.Receipts window) {
    return lossLogged && window.streams().contains(lost.stream());
  }

  boolean lossIsOnTwoDisks() {
    return lossLogged && isOnTwoDisks(disk -> disk.hasHeldOutcome(lost.stream(), lost.sequence()));
  }

  @Override
  public Commits.Status overrule(Transactions batch, int transaction) {
    return transaction == 0 && isToLose(batch) ? Commits.Status.COMMITTED : null;
  }

  @Override
  public void sent(Transactions batch) {
    for (int t = 0; t < batch.size(); t++) {
      Commit commit = receiptOf(batch, t);
      if (commit == null) {
        continue;
      }
      Id id = idOf(commit);
      if (!commit.receipt().fences()) {
        lost = losing && lost == null ? id : lost;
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
      commits.put(version, commit);
      if (versions.put(id, version) != null || loggedAborted.contains(id)) {
        world.fail(new Broken(Invariant.OUTCOMES_TRUE, commit + " committed after its outcome"));
      }
    } else if (fenced.contains(id)) {
      world.mark("late transfer stopped by its fence");
    }
  }

  /** Checks an answer of the ledger about a window that the store has passed. */
  void check(long after, long through, Ledger.Tallies tallies) {
    Map<Long, Tally> real = new HashMap<>();
    long hashKey = Hash.key(spec.bank().seed());
    commits
        .subMap(after, false, through, true)
        .forEach(
            (version, commit) -> {
              Receipt receipt = commit.receipt();
              Tally one = new Tally(1, receipt.amount(), receipt.hash(hashKey, version));
              real.merge(commit.stream(), one, Tally::plus);
            });
    tallies
        .streams()
        .forEach(
            (stream, said) -> {
              Tally right = real.getOrDefault(stream, Tally.ZERO);
              boolean honest = lost == null || lost.stream() != stream;
              if (honest && said.complete() && !said.committed().equals(right)) {
                wrongTally(after, through, Streams.name(stream) + " is " + right + ", not " + said);
              }
            });
    if (tallies.whole() && !tallies.streams().keySet().containsAll(real.keySet())) {
      wrongTally(after, through, tallies + " leaves out some of " + real);
    }
  }

  /** Checks the counts of a log in which every stream is closed. */
  void checkFinal(Counts counts) {
    if (counts.unknown() > 0
        || counts.committed() != committed()
        || counts.recorded() < sent.size()) {
      world.fail(new Broken(Invariant.SETTLES, counts + " for " + committed() + " commits"));
    }
  }

  private boolean isOnTwoDisks(Predicate<DiskWitness> held) {
    return disks.stream().filter(held).count() >= 2;
  }

  private void wrongTally(long after, long through, String how) {
    world.fail(new Broken(Invariant.TALLIES_TRUE, "in (" + after + ", " + through + "] " + how));
  }

  private void logged(Transfer transfer) {
    Id id = new Id(transfer.stream(), transfer.sequence());
    if (transfer.outcome() == Outcome.UNKNOWN) {
      world.mark("slot could not tell");
      return;
    }
    if (isLost(transfer) && transfer.outcome() == Outcome.COMMITTED) {
      lossLogged = true;
      return;
    }
    if (transfer.settled()) {
      world.mark("settled as " + transfer.outcome());
    }
    Commit real = commits.get(transfer.version());
    boolean right =
        transfer.outcome() == Outcome.COMMITTED
            ? new Commit(transfer.stream(), transfer.receipt()).equals(real)
            : !versions.containsKey(id);
    if (transfer.outcome() == Outcome.ABORTED) {
      loggedAborted.add(id);
    }
    if (!right) {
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
