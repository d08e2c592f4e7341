package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.borrowed.KnownAborts;
import io.ledgerwatch.audit.borrowed.TransferColumns;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * What happened between two positions of a copy with old reads, taken as one commit at the second.
 *
 * @param slots the slots that differ
 * @param transfers the transfers that they tell of
 * @param wrong the accounts whose net change is not that of the transfers
 */
@SuppressWarnings("ArrayRecordComponent")
public // Steps are never compared.
record Step(
    long after,
    long through,
    long[] slots,
    List<Step.Made> transfers,
    long[] wrong,
    Changes changes) {
  /** A transfer, and the slot of its receipt. */
  record Made(long slot, Receipt receipt) {
    TransferColumns.Id id() {
      return new TransferColumns.Id(slot, receipt.sequence());
    }
  }

  boolean isSound() {
    return wrong.length == 0;
  }

  /**
   * Makes steps from reads at both ends.
   *
   * @param verifiedBy whether the audit had accounted for a transfer by a position of the copy
   */
  public record Reader(
      Copy copy,
      IntentLogReader ledger,
      KnownAborts aborts,
      Workload workload,
      int ring,
      BiPredicate<TransferId, Long> verifiedBy) {
    /** More turns than this in one step mean a damaged slot, not a history. */
    private static final long MAX_TURNS = 1 << 12;

    /**
     * Reads a step.
     *
     * @param slots all that may have changed
     * @param suspects accounts to read even if no transfer touched them
     */
    CompletableFuture<Step> read(long after, long through, WantedRows slots, long[] suspects) {
      return copy.rows(after, slots)
          .thenCombine(
              copy.rows(through, slots), (was, is) -> Differences.between(was, is, slots.isScan()))
          .thenCompose(
              turned ->
                  logged(turned)
                      .thenCompose(logged -> read(after, through, turned, logged, suspects)));
    }

    /**
     * A slot passes over aborts from long before the step, which the log may have let go. A
     * transfer with no outcome is not in the step if it was verified before it, or if the others
     * explain its accounts too.
     */
    private CompletableFuture<Step> read(
        long after, long through, Changes turned, PassedOver logged, long[] suspects) {
      List<TransferColumns.Id> open =
          logged.open().stream()
              .filter(id -> !verifiedBy.test(new TransferId(id.stream(), id.sequence()), after))
              .toList();
      Changes changes = unmerged(turned, logged);
      if (open.isEmpty()) {
        return likeliest(after, through, turned, changes, suspects);
      }
      List<Receipt> drawn =
          open.stream().map(id -> workload.draw(id.stream(), id.sequence())).toList();
      if (mayCancel(drawn)) {
        throw noOutcome(open);
      }
      LongStream accounts =
          drawn.stream().flatMap(one -> one.accounts().stream()).mapToLong(key -> key);
      return complete(
              after,
              through,
              turned,
              changes,
              LongStream.concat(LongStream.of(suspects), accounts).sorted().toArray())
          .thenApply(
              step -> {
                if (!step.isSound()) {
                  throw noOutcome(open);
                }
                return step;
              });
    }

    /** Whether some are repeats or go round in a circle. Otherwise they must change a balance. */
    private static boolean mayCancel(List<Receipt> transfers) {
      List<Receipt> left = new ArrayList<>(transfers);
      for (boolean shrank = true; shrank; ) {
        Set<Long> credited =
            left.stream().flatMap(one -> one.credited().stream()).collect(Collectors.toSet());
        shrank = left.removeIf(one -> !credited.containsAll(one.debited()));
      }
      return !left.isEmpty() || transfers.stream().anyMatch(Receipt::repeats);
    }

    private static RuntimeException noOutcome(List<TransferColumns.Id> open) {
      return Waits.notYet("the log has no outcome of transfer " + open.get(0).name());
    }

    /**
     * A slot that had lost its receipt seems to pass over transfers that came before the step. The
     * accounts tell: they moved by the receipts that were read, and by no others.
     */
    private CompletableFuture<Step> likeliest(
        long after, long through, Changes turned, Changes changes, long[] suspects) {
      boolean passedOver = changes.size() > turned.size();
      return complete(after, through, turned, changes, suspects)
          .thenCompose(
              step ->
                  step.isSound() || !passedOver
                      ? CompletableFuture.completedFuture(step)
                      : complete(
                              after,
                              through,
                              turned,
                              Differences.inOrder(turned),
                              LongStream.concat(
                                      LongStream.of(suspects),
                                      LongStream.of(step.changes.keys().toArray()))
                                  .toArray())
                          .thenApply(bare -> bare.isSound() ? bare : step));
    }

    /** Changes to slots, each with the receipts before it that the log says it passed over. */
    public CompletableFuture<Changes> unmerged(Changes turned) {
      return logged(turned)
          .thenApply(
              logged -> {
                List<TransferColumns.Id> open = logged.open();
                if (!open.isEmpty()) {
                  throw noOutcome(open);
                }
                return unmerged(turned, logged);
              });
    }

    private Stream<TransferColumns.Id> between(Changes turned) {
      return IntStream.range(0, turned.size())
          .boxed()
          .flatMap(i -> turn(turned, i).between().stream());
    }

    private CompletableFuture<PassedOver> logged(Changes turned) {
      return aborts
          .without(between(turned).toList())
          .thenCompose(
              ids ->
                  TransferColumns.logged(ledger, ids, ring)
                      .thenApply(records -> new PassedOver(ids, records)));
    }

    /** The transfers that slots passed over and that may have committed, and the log's records. */
    private record PassedOver(
        List<TransferColumns.Id> ids, Map<TransferColumns.Id, Transfer> records) {
      List<TransferColumns.Id> open() {
        return ids.stream()
            .filter(id -> !records.containsKey(id) || records.get(id).outcome() == Outcome.UNKNOWN)
            .toList();
      }
    }

    private Changes unmerged(Changes turned, PassedOver logged) {
      Changes changes = new Changes(turned.size() * 3);
      byte[] buffer = new byte[Receipt.MAX_LENGTH];
      for (int i = 0; i < turned.size(); i++) {
        long at = turned.versions().get(i);
        long slot = turned.keys().get(i);
        byte[] value = turned.before().get(i);
        for (Receipt hidden : overwritten(turn(turned, i), logged)) {
          byte[] next = Arrays.copyOf(buffer, hidden.write(buffer));
          changes.add(at, slot, value, next);
          value = next;
        }
        changes.add(at, slot, value, turned.after().get(i));
      }
      return changes;
    }

    /**
     * A slot that differs.
     *
     * @param reached what it had {@link Receipt#reached} at the first read
     * @param between the numbers between its two values. Each was overwritten, or aborted
     */
    private record Turn(
        long slot, long reached, @Nullable Receipt last, List<TransferColumns.Id> between) {}

    private Turn turn(Changes turned, int i) {
      long slot = turned.keys().get(i);
      long reached = Receipt.reached(Receipt.read(turned.before(), i));
      Receipt last = Receipt.read(turned.after(), i);
      long sequence = Receipt.reached(last) - 1;
      long turns = (sequence - reached) / ring;
      List<TransferColumns.Id> between = new ArrayList<>();
      for (long back = turns > MAX_TURNS ? 0 : turns; back > 0; back--) {
        between.add(new TransferColumns.Id(slot, sequence - back * ring));
      }
      return new Turn(slot, reached, last, between);
    }

    private CompletableFuture<Step> complete(
        long after, long through, Changes turned, Changes changes, long[] suspects) {
      List<Made> transfers = new ArrayList<>();
      for (int i = 0; i < changes.size(); i++) {
        Receipt receipt = Receipt.read(changes.after(), i);
        if (receipt != null && !receipt.fences()) {
          transfers.add(new Made(changes.keys().get(i), receipt));
        }
      }
      Long2LongCounterMap moved = new Long2LongCounterMap(0);
      Longs touched = new Longs(transfers.size() * 2);
      for (Made made : transfers) {
        made.receipt()
            .forEachLeg(
                (account, by) -> {
                  moved.addAndGet(account, by);
                  touched.add(account);
                });
      }
      WantedRows accounts =
          WantedRows.distinct(
              LongStream.concat(LongStream.of(touched.toArray()), LongStream.of(suspects))
                  .filter(KeyRange.table(Keys.ACCOUNTS)::contains));
      return copy.rows(after, accounts)
          .thenCombine(
              copy.rows(through, accounts),
              (was, is) -> {
                Longs wrong = new Longs(0);
                for (int i = 0; i < is.size(); i++) {
                  long key = is.keys().get(i);
                  if (!movedBy(was, is, i, moved.get(key))) {
                    wrong.add(key);
                  }
                  // A balance that came back to its start is listed, to show that it has moved.
                  if (!was.values().same(i, is.values(), i)
                      || Arrays.binarySearch(suspects, key) < 0) {
                    changes.versions().add(through);
                    changes.keys().add(key);
                    changes.before().add(was.values(), i);
                    changes.after().add(is.values(), i);
                  }
                }
                return new Step(
                    after, through, turned.keys().toArray(), transfers, wrong.toArray(), changes);
              });
    }

    /** The receipts that a slot held only between the two reads, oldest first. */
    private List<Receipt> overwritten(Turn turn, PassedOver logged) {
      List<Receipt> receipts = new ArrayList<>();
      for (TransferColumns.Id id : turn.between()) {
        Transfer transfer = logged.records.get(id);
        if (transfer != null && transfer.outcome() == Outcome.COMMITTED) {
          receipts.add(transfer.receipt());
        }
      }
      Receipt last = turn.last();
      if (last != null && last.fences() && Receipt.reached(last) > turn.reached()) {
        receipts.add(workload.draw(Streams.ofSlotKey(turn.slot()), Receipt.reached(last) - 1));
      }
      return receipts;
    }
  }

  /** Whether a row changed by this amount between two reads of the same keys. */
  static boolean movedBy(Rows was, Rows is, int i, long amount) {
    long start = Decimal.read(was.values(), i);
    long end = Decimal.read(is.values(), i);
    return (start < 0 || end < 0)
        ? (amount == 0 && was.values().same(i, is.values(), i))
        : end - start == amount;
  }
}
