package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.AbandonedLogs;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.harness.Patience;
import io.ledgerwatch.harness.loss.LossCount.Found;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a loss begins if the audit had not read its commits, in the log of the leader that
 * made them. That log may be within reach only in part, or only for a while. So what it has shown
 * is kept, and a start is named only once every transfer that is counted as lost has been placed.
 */
final class AbandonedCommits {
  private static final Duration LIMIT = Duration.ofSeconds(5);

  /** Keeps the log's answer well within a message. */
  private static final int RECORDS_PER_QUESTION = 1 << 16;

  private final Loop loop;
  private final Store store;
  private final Patience patience;
  private final IntentLogReader ledger;
  private final Map<TransferId, Long> positions = new HashMap<>();

  /** A reading that outlasts one look is left to finish, and serves the next. */
  private @Nullable CompletableFuture<Boolean> reading;

  /** Whether the last look needed that reading, and did not see its end. */
  private boolean outlasted;

  AbandonedCommits(Loop loop, Store store, Patience patience, IntentLogReader ledger) {
    this.loop = loop;
    this.store = store;
    this.patience = patience;
    this.ledger = ledger;
  }

  /** Whether another look may find a start that the last did not. */
  boolean isReading() {
    return outlasted;
  }

  /**
   * The same loss, with its start if that was unknown and can be found.
   *
   * @param after a position below a heartbeat that has survived
   * @param isDue whether the count takes in a transfer
   */
  CompletableFuture<Found> withStart(
      Found found, long after, Predicate<TransferId> isLost, Predicate<TransferId> isDue) {
    AbandonedLogs logs = store.abandonedLogs().orElse(null);
    outlasted = false;
    if (logs == null || (found.startKnown() && found.position() > 0)) {
      return CompletableFuture.completedFuture(found);
    }
    return start(found, isLost, isDue)
        .thenCompose(
            known ->
                known.isPresent()
                    ? CompletableFuture.completedFuture(known)
                    : read(logs, after, isLost).thenCompose(done -> start(found, isLost, isDue)))
        .thenApply(start -> start.orElse(found));
  }

  private CompletableFuture<Void> read(
      AbandonedLogs logs, long after, Predicate<TransferId> isLost) {
    if (reading == null) {
      Map<TransferId, Long> listed = new HashMap<>();
      reading =
          logs.changes(
                  KeyRange.table(Keys.RECEIPTS),
                  after,
                  page -> LastCommits.addPositions(page, isLost, listed))
              .thenApplyAsync(
                  done -> {
                    positions.putAll(listed);
                    return true;
                  },
                  loop);
    }
    CompletableFuture<Boolean> awaited = reading;
    return patience
        .within(loop, LIMIT, awaited)
        .thenAccept(
            answer -> {
              outlasted = !awaited.isDone();
              reading = outlasted ? awaited : null;
            });
  }

  private CompletableFuture<Optional<Found>> start(
      Found found, Predicate<TransferId> isLost, Predicate<TransferId> isDue) {
    // A transfer that committed after an earlier look had read the slots only seemed lost.
    positions.keySet().removeIf(isLost.negate());
    if (positions.size() < found.totals().transfers()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Map<TransferId, Long> placed = new HashMap<>(positions);
    return records(List.copyOf(placed.keySet()))
        .thenApplyAsync(records -> earliest(placed, records, found, isDue), loop);
  }

  /** Empty while a counted transfer has no place, or an earlier one has no outcome. */
  private static Optional<Found> earliest(
      Map<TransferId, Long> placed,
      List<Transfer> records,
      Found found,
      Predicate<TransferId> isDue) {
    List<Transfer> lost =
        records.stream()
            .filter(one -> one.outcome() == Outcome.COMMITTED && isDue.test(TransferId.of(one)))
            .toList();
    records.stream()
        .filter(one -> one.outcome() == Outcome.ABORTED && !one.wasFenced())
        .map(TransferId::of)
        .forEach(placed::remove);
    IntentLogReader.Loss counted = found.totals();
    if (lost.size() < counted.transfers()) {
      return Optional.empty();
    }
    ToLongFunction<Transfer> position = one -> placed.getOrDefault(TransferId.of(one), 0L);
    long lowest = placed.values().stream().min(Long::compare).orElse(0L);
    long highest = lost.stream().mapToLong(position).max().orElse(0);
    IntentLogReader.Loss totals = counted.reaching(highest);
    return Stream.concat(lost.stream(), records.stream().filter(Transfer::wasFenced))
        .filter(one -> position.applyAsLong(one) == lowest)
        .findFirst()
        .map(one -> found.with(totals).at(new LastCommits.Placed(one, lowest), true));
  }

  private CompletableFuture<List<Transfer>> records(List<TransferId> ids) {
    CompletableFuture<List<Transfer>> all = CompletableFuture.completedFuture(new ArrayList<>());
    for (int from = 0; from < ids.size(); from += RECORDS_PER_QUESTION) {
      List<TransferId> some = ids.subList(from, Math.min(ids.size(), from + RECORDS_PER_QUESTION));
      all =
          all.thenCompose(
              earlier ->
                  ledger
                      .transfers(TransferId.byStream(some))
                      .thenApply(
                          more -> {
                            earlier.addAll(more);
                            return earlier;
                          }));
    }
    return all;
  }
}
