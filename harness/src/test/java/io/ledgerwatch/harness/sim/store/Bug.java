package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.harness.sim.store.Commit.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The bugs that get rows wrong, each with the kinds of finding that describe it. */
public enum Bug {
  LOST_UPDATE(Place.STORE, Kind.WRONG_AMOUNT),
  LOST_ACKED_COMMIT(Place.STORE, Kind.MISSING_COMMIT),
  TORN_COMMIT(Place.STORE, Kind.MISSING_LEG),
  ABORTED_BUT_APPLIED(Place.STORE, Kind.ABORTED_COMMIT),
  APPLIED_TWICE(Place.STORE, Kind.REPEATED_COMMIT),
  MISROUTED_CREDIT(Place.STORE, Kind.MISPLACED_LEG),
  MISSING_ROW(Place.STORE, Kind.MALFORMED_ROW),
  EXTRA_ROW(Place.STORE, Kind.MALFORMED_ROW),
  GARBLED_ROW(Place.STORE, Kind.MALFORMED_ROW),
  TORN_REPLICATION(Place.COPY, Kind.MISSING_LEG),
  SKIPPED_ENTRY(Place.COPY, Kind.MISSING_COMMIT),
  DUPLICATED_ENTRY(Place.COPY, Kind.REPEATED_COMMIT),
  SILENT_CORRUPTION(Place.COPY, Kind.STRAY_WRITE),
  LATE_LEG(Place.COPY, Kind.MISSING_LEG),
  REORDERED_ENTRY(Place.COPY, Kind.MISPLACED_COMMIT, Kind.WRONG_AMOUNT),
  ROUNDED_BALANCE(Place.COPY, Kind.WRONG_AMOUNT),
  SLIPPED_NUMBERS(Place.COPY, Kind.RENUMBERED),
  BIT_ROT(Place.COPY, Kind.DAMAGED_ROW),
  ROW_DROPPED_FROM_A_SCAN(Place.READ, Kind.WRONG_READ),
  ROW_DROPPED_FROM_HISTORY(Place.READ, Kind.WRONG_READ);

  /** Where a bug lives. */
  public enum Place {
    STORE,
    COPY,
    /** In one answer of one copy; nothing that is stored is wrong. */
    READ
  }

  /** More than any transfer moves, so that a wrong balance is never an earlier right one. */
  private static final long DAMAGE = 1000;

  /** Rot may hit an account that another bug has, so its error must not look like that one's. */
  private static final long ROT = 7 * DAMAGE;

  private final Place place;
  private final Kind kind;
  private final Kind otherKind;

  Bug(Place place, Kind kind) {
    this(place, kind, kind);
  }

  Bug(Place place, Kind kind, Kind otherKind) {
    this.place = place;
    this.kind = kind;
    this.otherKind = otherKind;
  }

  public Place place() {
    return place;
  }

  public boolean isCalled(String label) {
    return kind.label().equals(label) || otherKind.label().equals(label);
  }

  /** Whether all that is wrong is what the client was told. */
  public boolean isInTheReply() {
    return this == LOST_ACKED_COMMIT || this == ABORTED_BUT_APPLIED;
  }

  /** Whether it is a bug, and can strike, on this copy of this cluster. */
  public boolean fits(Cluster cluster, String copy) {
    return switch (this) {
      case SLIPPED_NUMBERS -> cluster.isNumbered(copy) && cluster.isNumbered("replica-1");
      case REORDERED_ENTRY ->
          !copy.equals("primary")
              && (cluster.isNumbered(copy) || !cluster.modes.contains(Mode.SHARED_POSITIONS));
      case ROW_DROPPED_FROM_HISTORY ->
          !cluster.modes.contains(Mode.NO_HISTORY) && !cluster.borrows(copy);
      default -> true;
    };
  }

  void armed(Cluster cluster, Plant plant) {
    plant.armedAt = cluster.version();
    plant.readsWrongFrom = plant.armedAt;
    if (this == SLIPPED_NUMBERS) {
      cluster.copy(plant.copy).slip();
    } else if (this == REORDERED_ENTRY) {
      cluster.copy(plant.copy).stall(1000 * World.MILLISECOND);
    } else if (this == BIT_ROT) {
      // The same damage to one account of two copies is one fault, replicated.
      long key =
          LongStream.generate(() -> cluster.world.random().nextLong(cluster.bank.accounts()))
              .filter(
                  one ->
                      cluster.plants.stream()
                          .noneMatch(other -> other.bug == BIT_ROT && other.accounts.contains(one)))
              .findFirst()
              .orElseThrow();
      SimCopy copy = cluster.copy(plant.copy);
      // Rot changes the row as it was last written, which is also what old reads give.
      plant.readsWrongFrom =
          cluster.modes.contains(Mode.NO_OLD_READS)
              ? copy.version()
              : cluster.log.stream()
                  .filter(one -> one.version <= copy.version() && one.touches(key))
                  .mapToLong(Commit::version)
                  .max()
                  .orElse(0);
      copy.rot(key, plus(copy.value(key), ROT));
      plant.accounts.add(key);
      plant.note();
    }
  }

  /** Tampers with a transfer. Returns the bad commit, or null if the bug lets this one pass. */
  Commit strike(Cluster cluster, Plant plant, Commit commit) {
    List<Write> writes = plant.copy == null ? commit.writes : new ArrayList<>(commit.writes);
    Receipt transfer = commit.receipt;
    Write credit =
        writes.stream().filter(one -> one.key() == transfer.to()).findFirst().orElseThrow();
    int at = writes.indexOf(credit);
    SimCopy primary = cluster.copy("primary");
    // A row that the open version has written has a value that no copy shows yet.
    long other =
        LongStream.range(0, cluster.bank.accounts())
            .filter(key -> recent(cluster).noneMatch(one -> one.touches(key)))
            .filter(key -> cluster.plants.stream().noneMatch(one -> one.accounts.contains(key)))
            .findFirst()
            .orElse(-1);
    if (other < 0 && (this == SILENT_CORRUPTION || this == MISROUTED_CREDIT)) {
      return null;
    }
    if (cluster.bank.holds().of(transfer) >= 0 && needsBalances()) {
      return null;
    }
    switch (this) {
      case LOST_UPDATE, ROUNDED_BALANCE ->
          writes.set(at, new Write(credit.key(), plus(credit.value(), DAMAGE)));
      case LOST_ACKED_COMMIT, SKIPPED_ENTRY -> writes.clear();
      case TORN_COMMIT, TORN_REPLICATION -> writes.remove(credit);
      case ABORTED_BUT_APPLIED -> commit.answer = Commits.Status.REFUSED;
      case MISROUTED_CREDIT ->
          writes.set(at, new Write(other, plus(primary.value(other), transfer.amount())));
      case MISSING_ROW -> writes.set(at, new Write(credit.key(), null));
      case EXTRA_ROW -> writes.add(0, new Write(cluster.bank.size() + plant.struck.size(), "0"));
      case GARBLED_ROW ->
          writes.set(at, new Write(credit.key(), cluster.world.chance(0.5) ? "NaN" : "-1"));
      case SILENT_CORRUPTION -> writes.add(0, new Write(other, plus(primary.value(other), DAMAGE)));
      case LATE_LEG -> plant.late = writes.remove(at);
      case APPLIED_TWICE -> {
        return again(cluster, commit);
      }
      case DUPLICATED_ENTRY, REORDERED_ENTRY -> {
        return withEarlier(cluster, plant, commit);
      }
      case SLIPPED_NUMBERS -> {
        return plant.hasStruck() ? null : commit;
      }
      case BIT_ROT, ROW_DROPPED_FROM_A_SCAN, ROW_DROPPED_FROM_HISTORY -> {
        return null;
      }
    }
    writes.forEach(one -> plant.accounts.add(one.key()));
    if (plant.copy != null) {
      commit.onCopy.put(plant.copy, writes);
    }
    // A write that another commit of its version replaces is no fault that any read could show.
    if (this == SILENT_CORRUPTION || this == MISROUTED_CREDIT) {
      cluster.endStep();
    }
    return commit;
  }

  /** On a hold, these would leave another shape than the one that they are named for. */
  private boolean needsBalances() {
    return this == LOST_UPDATE
        || this == ROUNDED_BALANCE
        || this == MISSING_ROW
        || this == APPLIED_TWICE;
  }

  private static Stream<Commit> recent(Cluster cluster) {
    return cluster.log.subList(Math.max(0, cluster.log.size() - 6), cluster.log.size()).stream();
  }

  private static Commit again(Cluster cluster, Commit commit) {
    List<Write> writes = new ArrayList<>(commit.writes);
    Receipt transfer = commit.receipt;
    Transfer moves = Transfer.unknown(0, transfer);
    writes.replaceAll(
        one ->
            Text.isAccount(one.key())
                ? new Write(one.key(), plus(one.value(), moves.move(one.key())))
                : one);
    if (writes.stream().anyMatch(one -> one.value().startsWith("-"))) {
      return null;
    }
    cluster.endStep();
    return cluster.take(writes);
  }

  /** Applies an earlier transfer to the same row again, or swaps the two. */
  private Commit withEarlier(Cluster cluster, Plant plant, Commit commit) {
    long applied = this == REORDERED_ENTRY ? cluster.copy(plant.copy).version() : 0;
    Commit earlier =
        cluster.log.stream()
            .filter(
                one -> one.isTransfer() && one.version > applied && one.version < commit.version)
            .filter(one -> one.onCopy.isEmpty())
            .filter(
                one ->
                    plant.apart ? isApart(cluster, one, commit) : one.touches(commit.receipt.to()))
            .reduce((first, second) -> second)
            .orElse(null);
    if (earlier == null
        || cluster.plants.stream().anyMatch(other -> plant.isMaskedBy(other, earlier))) {
      return null;
    } else if (this == DUPLICATED_ENTRY) {
      commit.on(plant.copy).addAll(earlier.writes);
      return commit;
    }
    commit.onCopy.put(plant.copy, earlier.writes);
    earlier.onCopy.put(plant.copy, commit.writes);
    return earlier;
  }

  private static boolean isApart(Cluster cluster, Commit earlier, Commit commit) {
    return recent(cluster).filter(one -> one != commit).reduce((one, next) -> next).orElseThrow()
            == earlier
        && commit.writes.stream().noneMatch(write -> earlier.touches(write.key()));
  }

  private static String plus(String balance, long amount) {
    return Long.toString(Math.max(0, Text.balance(balance)) + amount);
  }
}
