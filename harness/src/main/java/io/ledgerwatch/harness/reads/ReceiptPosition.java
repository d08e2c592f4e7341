package io.ledgerwatch.harness.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Receipt;
import java.util.concurrent.CompletableFuture;

/**
 * Finds, by reads of the past, the position at which a member first has a transfer's receipt. No
 * other transfer can have undone a leg there, so each account of the transfer must change there.
 */
record ReceiptPosition(CopyCalls member, ReadDoubt.Slot receipt) {
  /**
   * Whether the receipt came with no change of the account. It is false if the member no longer has
   * that position.
   *
   * @param shownAt a position at which the member has the receipt
   */
  CompletableFuture<Boolean> leavesOut(long account, long shownAt) {
    long[] keys = {receipt.key(), account};
    return unlessCollected(
        stepBack(shownAt, 1)
            .thenCompose(
                first ->
                    member
                        .read(first - 1, keys)
                        .thenCombine(
                            member.read(first, keys),
                            (before, after) ->
                                Receipt.reached(Receipt.read(after.values(), 0))
                                        == receipt.reached()
                                    && before.values().same(1, after.values(), 1))));
  }

  /** The receipt is usually recent, so the search goes back in steps that double. */
  private CompletableFuture<Long> stepBack(long with, long step) {
    long earlier = with - step;
    return earlier <= 0
        ? bisect(0, with)
        : hasReceipt(earlier)
            .thenCompose(has -> has ? stepBack(earlier, 2 * step) : bisect(earlier, with));
  }

  private CompletableFuture<Long> bisect(long without, long with) {
    long middle = without + (with - without) / 2;
    return middle == without
        ? completedFuture(with)
        : hasReceipt(middle)
            .thenCompose(has -> has ? bisect(without, middle) : bisect(middle, with));
  }

  private CompletableFuture<Boolean> hasReceipt(long position) {
    return unlessCollected(
        member
            .read(position, new long[] {receipt.key()})
            .thenApply(
                slot -> Receipt.reached(Receipt.read(slot.values(), 0)) >= receipt.reached()));
  }

  private static CompletableFuture<Boolean> unlessCollected(CompletableFuture<Boolean> answer) {
    return answer.exceptionallyCompose(
        failure ->
            CopyCalls.isCollected(failure)
                ? completedFuture(false)
                : CompletableFuture.failedFuture(failure));
  }
}
