package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.audit.offchain.SkippedTurns;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out a copy's slots from before later transfers took those of the transfers that it has
 * lost. The copy's own history says what each of the later transfers replaced.
 */
final class OverwrittenSlots {
  private static final KeyRange SLOTS = KeyRange.table(Keys.RECEIPTS);

  /** If a history is too long for one answer, its beginning is read, each time this much less. */
  private static final int SHORTER_BY = 4;

  private static final int MOST_PARTS = 5;

  /**
   * A copy's slots at some time.
   *
   * @param slots with the copy's latest heartbeat, which shows how far it has gone on since
   * @param baseline the earliest slots since which no lost transfer can have been written over;
   *     null if only a part of the history was read, so that the first lost one cannot be told
   * @param appliedLater the transfers that these slots lack only because they were still to come
   */
  record Slots(Present slots, @Nullable Present baseline, Set<TransferId> appliedLater) {
    /** The slots as they are, with no help from the copy's history. */
    static Slots of(Present now) {
      return new Slots(now, now, Set.of());
    }
  }

  private final CopySource source;
  private final String copy;
  private final Present now;

  /**
   * The copy's own position of the first heartbeat after it was found wrong, if it has shown one.
   */
  private final Optional<Long> foundWrong;

  /**
   * @param wrongAt where the copy was first found wrong, so that it had lost transfers by then
   */
  OverwrittenSlots(CopySource source, String copy, Present now, long wrongAt) {
    this.source = source;
    this.copy = copy;
    this.now = now;
    foundWrong =
        source.audit().windows().unverified().stream()
            .filter(one -> one.readOn().contains(copy) && one.heartbeat().floor() >= wrongAt)
            .findFirst()
            .map(one -> one.own(copy));
  }

  /** Empty if the copy serves no history of its own. */
  CompletableFuture<Optional<Slots>> read() {
    if (source.store().kind(copy).history() != CopyKind.History.OWN) {
      return completedFuture(Optional.empty());
    }
    return source
        .state(copy)
        .thenApply(state -> state.orElse(CopyState.UNKNOWN).historyStart())
        .thenCompose(
            start ->
                from(source.history(copy, SLOTS, start), true)
                    .thenCompose(
                        whole -> whole.isPresent() ? completedFuture(whole) : readAPart(start)));
  }

  /** The slots of the lost transfers are the first to be taken, so a beginning shows the loss. */
  private CompletableFuture<Optional<Slots>> readAPart(long historyStart) {
    long verified = source.audit().windows().verified().own(copy);
    return source
        .newest(copy)
        .thenCompose(
            answer -> {
              long newest = answer.orElse(historyStart);
              // A copy that is restored may be back below its verified position.
              long after = verified < newest ? Math.max(historyStart, verified) : historyStart;
              return readAPart(after, newest - after, MOST_PARTS);
            });
  }

  private CompletableFuture<Optional<Slots>> readAPart(long after, long length, int tries) {
    if (tries == 0 || length <= 0) {
      return completedFuture(Optional.empty());
    }
    return from(source.history(Piece.history(copy, SLOTS, after, after + length)), false)
        .thenCompose(
            part ->
                part.isPresent()
                    ? completedFuture(part)
                    : readAPart(after, length / SHORTER_BY, tries - 1));
  }

  private CompletableFuture<Optional<Slots>> from(
      CompletableFuture<Optional<HistoryTail>> answer, boolean isWhole) {
    return answer.thenCompose(
        history -> {
          if (history.isEmpty()) {
            return completedFuture(Optional.empty());
          }
          SkippedTurns skipped = new SkippedTurns(history.get(), source.slots());
          return source
              .ledger()
              .transfers(TransferId.byStream(skipped.transfers()))
              .thenApplyAsync(
                  records -> Optional.of(rolledBack(history.get(), skipped, records, isWhole)),
                  source.slowWork());
        });
  }

  private Slots rolledBack(
      HistoryTail history, SkippedTurns skipped, List<Transfer> records, boolean isWhole) {
    List<Change> overLost = skipped.overLostTransfers(records);
    // A table that is loaded again fills empty slots with late receipts, and loses none.
    Stream<Long> beforeThose =
        overLost.stream().filter(one -> one.before() != null).map(one -> one.own() - 1);
    long at = Stream.concat(beforeThose, foundWrong.stream()).reduce(Long.MAX_VALUE, Math::min);
    HistoryTail since =
        new HistoryTail(history.changes().stream().filter(one -> one.own() > at).toList());
    Present slots = now.withSlotsBefore(since.changes());
    boolean hidNone = skipped.isComplete() && overLost.stream().allMatch(one -> one.own() > at);
    Present baseline = hidNone ? now.withSlotsBefore(history.changes()) : slots;
    return new Slots(slots, isWhole ? baseline : null, since.receipts().keySet());
  }
}
