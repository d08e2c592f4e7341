package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.Snapshots.Snapshot;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps a snapshot that is no prefix from being read while a commit at or below the position is
 * still on its way to being visible. Such a commit is waited for only while its outcome is open: if
 * a snapshot that is taken later still lacks it, the rows are shown as they are. Thread-safe.
 */
final class Latecomers {
  private final Ledger ledger;
  private final int slots;

  /** No commit at or below this position is still on its way. */
  private long settledThrough = Long.MAX_VALUE;

  private boolean looked;

  /** Transfers that a snapshot lacked although their outcome was known. */
  private Set<Receipts.Id> overdue = Set.of();

  Latecomers(Ledger ledger, int slots) {
    this.ledger = ledger;
    this.slots = slots;
  }

  /** The audit begins at a cleared position, where every outcome is known. */
  synchronized void auditFrom(long position) {
    if (!looked) {
      settledThrough = Math.min(settledThrough, position);
    }
  }

  /** Must be called before the snapshot is opened. */
  synchronized Check begin(long position) {
    return new Check(position, Math.min(position, settledThrough), overdue);
  }

  private synchronized void settled(long position) {
    settledThrough = looked ? Math.max(settledThrough, position) : position;
    looked = true;
  }

  private synchronized void overdue(Set<Receipts.Id> ids) {
    overdue = ids;
  }

  /** The check of one snapshot. */
  final class Check {
    private final long position;
    private final long after;
    private final Set<Receipts.Id> overdueBefore;

    private Check(long position, long after, Set<Receipts.Id> overdueBefore) {
      this.position = position;
      this.after = after;
      this.overdueBefore = overdueBefore;
    }

    long position() {
      return position;
    }

    CompletableFuture<Void> on(Copy history, Snapshot snapshot) {
      List<Receipts.Id> lacked = new ArrayList<>();
      return Receipts.withFences(history, after, position)
          .exceptionallyCompose(
              failure ->
                  // History is dropped only where the audit has passed, or has had to skip.
                  Waits.isCollected(failure)
                      ? Receipts.in(history, position, position)
                      : CompletableFuture.failedFuture(failure))
          .thenCompose(
              receipts ->
                  receipts.ask(
                      snapshot,
                      i -> true,
                      (i, held) -> {
                        if (!held) {
                          lacked.add(receipts.id(i));
                        }
                      }))
          .thenCompose(
              asked -> overdueBefore.containsAll(lacked) ? completedFuture(null) : await(lacked))
          .thenRun(() -> settled(position));
    }

    private CompletableFuture<Void> await(List<Receipts.Id> lacked) {
      return Receipts.logged(ledger, lacked, slots)
          .thenAccept(
              logged -> {
                overdue(
                    logged.keySet().stream()
                        .filter(
                            id ->
                                Objects.requireNonNull(logged.get(id)).outcome() != Outcome.UNKNOWN)
                        .collect(Collectors.toSet()));
                throw Waits.notYet("it does not show transfer " + lacked.get(0).name() + " yet");
              });
    }
  }
}
