package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.audit.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** A bug in a cluster, and where it has struck. */
public final class Plant {
  /** So many commits are left alone between two strikes. */
  private static final int REST = 4;

  final Bug bug;
  public final String copy;
  final List<Commit> struck = new ArrayList<>();

  /** The accounts that it has got wrong, or that its commits name. */
  final Set<Long> accounts = new HashSet<>();

  /** A leg that the copy has held back. */
  Commit.Write late;

  /** The version of the store when the bug was armed. */
  long armedAt;

  long readsWrongFrom;

  /** Whether it swaps neighbours that share no row, in place of two commits to one account. */
  boolean apart;

  private long lateAt;
  private int left;
  private int sinceStrike = REST;
  private boolean hasStruck;

  /** {@code copy} is null for a bug of the whole store. */
  public Plant(Bug bug, String copy, int strikes) {
    this.bug = bug;
    this.copy = copy;
    left = strikes;
  }

  public Plant apart() {
    apart = true;
    return this;
  }

  public Bug bug() {
    return bug;
  }

  public List<String> copies() {
    return copy == null ? Cluster.COPIES : List.of(copy);
  }

  /** Whether both leave the same shape on the same copies, so that they are one entry. */
  public boolean resembles(Plant other) {
    return Objects.equals(copy, other.copy)
        && Stream.of(Kind.values())
            .map(Kind::label)
            .anyMatch(kind -> bug.isCalled(kind) && other.bug.isCalled(kind));
  }

  public boolean hasStruck() {
    return hasStruck;
  }

  /** The store's last version that the bug cannot have touched. */
  public long rightThrough() {
    return struck.stream().mapToLong(one -> one.version - 1).min().orElse(armedAt);
  }

  /** For a bug with no bad commit, the first version at which a read can show it. */
  public long readsWrongFrom() {
    return readsWrongFrom;
  }

  /** Whether an old write that it applied late or again has replaced what a version wrote. */
  public boolean hasUndone(Cluster cluster, long version) {
    if (bug == Bug.REORDERED_ENTRY) {
      return cluster.log.stream()
          .anyMatch(one -> one.version == version && one.onCopy.containsKey(copy));
    }
    return bug == Bug.DUPLICATED_ENTRY
        && cluster.log.stream()
            .filter(undone -> undone.version == version)
            .anyMatch(
                undone ->
                    struck.stream()
                        .filter(one -> one.version >= version)
                        .flatMap(one -> one.on(copy).stream().skip(one.writes.size()))
                        .anyMatch(again -> undone.touches(again.key())));
  }

  /** The bad commits, in order; none if the bug leaves no commit to blame. */
  public List<Commit> struck() {
    return struck;
  }

  @Override
  public String toString() {
    return "%s on %s, armed at %d, %s"
        .formatted(
            bug,
            copy == null ? "all" : copy,
            armedAt,
            hasStruck
                ? "struck " + struck.stream().limit(8).map(Commit::version).toList()
                : "idle");
  }

  /** Shows the bug a commit before any copy has it, and says whether it struck. */
  boolean meet(Cluster cluster, Commit commit) {
    sinceStrike++;
    if (late != null && (commit.touches(late.key()) || isThreeVersionsOn(commit))) {
      if (!commit.touches(late.key())) {
        commit.on(copy).add(0, late);
      }
      late = null;
      lateAt = commit.version;
    }
    Commit bad =
        left > 0
                && late == null
                && sinceStrike > REST
                && commit.isTransfer()
                && cluster.plants.stream().noneMatch(other -> isMaskedBy(other, commit))
            ? bug.strike(cluster, this, commit)
            : null;
    if (bad != null) {
      struck.add(bad);
      Stream.of(commit.receipt, bad.receipt).forEach(one -> accounts.addAll(one.accounts()));
      note();
    }
    return bad != null;
  }

  boolean strikesRead(Bug ofReads, String onCopy) {
    boolean strikes = bug == ofReads && onCopy.equals(copy) && left > 0;
    if (strikes) {
      note();
    }
    return strikes;
  }

  /** Two bugs in one account, or in one version of one copy, cannot be told apart. */
  boolean isMaskedBy(Plant other, Commit commit) {
    return other != this
        && (other.late != null
            || other.lateAt == commit.version
            || other.accounts.stream().anyMatch(commit::touches)
            || (!Collections.disjoint(copies(), other.copies())
                && other.struck.stream().anyMatch(one -> one.version == commit.version)));
  }

  private boolean isThreeVersionsOn(Commit commit) {
    return sinceStrike >= 3 && commit.version > struck.get(struck.size() - 1).version;
  }

  void note() {
    hasStruck = true;
    sinceStrike = 0;
    left--;
  }
}
