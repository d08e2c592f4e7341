package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.copy.KeptReceipts;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.Settler;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Settles transfers by their slots. A transfer is conditional on a slot that holds a lower sequence
 * number, so it cannot commit after its fence.
 *
 * <p>A read alone settles nothing. It may be stale, or show a commit that nobody was told of, which
 * a failover may take back. So either outcome is final only when this settler's own fence, written
 * on the condition that the slot is as it was read, has been acknowledged. Beside a copy that
 * borrows its history, a receipt is not fenced but confirmed by {@link KeptReceipts}. Thread-safe.
 */
public final class Fencer implements Settler {
  /**
   * So many tries in a row may settle nothing. A fence that loses needs one more read; the other
   * tries outlast a stale one. A store whose commits are slow takes only a few fences in each try.
   */
  private static final int MAX_TRIES = 8;

  private static final Duration FIRST_RETRY = Duration.ofMillis(5);

  /** A transfer, and its settlement if the write that was sent for it is acknowledged. */
  private record Fenced(Transfer open, Transfer settlement) {}

  private final int slots;
  private final Store store;
  private final Loop loop;
  private final boolean keepsReceipts;
  private final KeptReceipts receipts;

  public Fencer(RunSpec spec, Store store, Loop loop) {
    this.slots = spec.slots();
    this.store = store;
    this.loop = loop;
    keepsReceipts = KeptReceipts.areUsedOn(store);
    receipts = new KeptReceipts(store, time -> Futures.after(loop, time));
  }

  /** Whether a settlement with this outcome leaves a fence in the slot. */
  boolean fences(Outcome outcome) {
    return outcome != Outcome.COMMITTED || !keepsReceipts;
  }

  @Override
  public CompletableFuture<List<Transfer>> settle(List<Transfer> open) {
    Map<Transfer, Transfer> settled = new HashMap<>();
    return persist(open, settled, 0).thenApply(ignored -> open.stream().map(settled::get).toList());
  }

  /**
   * Reads the slots once, and tries once to fence them. It gives the settlement of each transfer
   * that this decides, which is unknown if the slot can no longer tell.
   *
   * @param mayFence is asked on the loop about each transfer, with what its slot holds
   */
  CompletableFuture<Map<Transfer, Transfer>> tryOnce(
      List<Transfer> open, BiPredicate<Transfer, @Nullable Receipt> mayFence) {
    long[] keys = open.stream().mapToLong(this::slotKey).toArray();
    return store.readLatest(keys).thenComposeAsync(read -> fence(open, read, mayFence), loop);
  }

  private CompletableFuture<Void> persist(
      List<Transfer> all, Map<Transfer, Transfer> settled, int tries) {
    List<Transfer> open = all.stream().filter(one -> !settled.containsKey(one)).toList();
    if (open.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (tries == MAX_TRIES) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Kind.UNAVAILABLE, "the store takes no fence for " + open.get(0).id()));
    }
    CompletableFuture<Void> due = new CompletableFuture<>();
    loop.schedule(FIRST_RETRY.multipliedBy((1L << tries) - 1), () -> due.complete(null));
    return due.thenCompose(ignored -> tryOnce(open, (transfer, held) -> true))
        .thenCompose(
            more -> {
              settled.putAll(more);
              return persist(open, settled, more.isEmpty() ? tries + 1 : 0);
            });
  }

  private CompletableFuture<Map<Transfer, Transfer>> fence(
      List<Transfer> open, LatestRows read, BiPredicate<Transfer, @Nullable Receipt> mayFence) {
    Map<Transfer, Transfer> settled = new HashMap<>();
    List<Fenced> fenced = new ArrayList<>();
    List<Fenced> kept = new ArrayList<>();
    SortedMap<Long, Receipt> seen = new TreeMap<>();
    Transactions fences = new Transactions(open.size());
    byte[] text = new byte[Receipt.MAX_LENGTH];
    for (int i = 0; i < open.size(); i++) {
      Transfer transfer = open.get(i);
      Receipt held = Receipt.read(read.values(), i);
      if (held == null ? !read.values().isAbsent(i) : held.sequence() > transfer.sequence()) {
        settled.put(transfer, as(transfer, Outcome.UNKNOWN, 0));
      } else if (mayFence.test(transfer, held)) {
        Transfer settlement = settlement(transfer, held, read.writtenAt().get(i));
        if (held != null && !fences(settlement.outcome())) {
          seen.put(slotKey(transfer), held);
          kept.add(new Fenced(transfer, settlement));
          continue;
        }
        int length = Receipt.fence(transfer.sequence(), held).write(text);
        fences.write(slotKey(transfer), read, i, text, length);
        fences.end();
        fenced.add(new Fenced(transfer, settlement));
      }
    }
    return commit(fences, fenced, settled)
        .thenCombine(
            receipts.confirm(seen, Hash.mix(loop.nanoTime(), seen.hashCode())),
            (all, staying) -> {
              kept.stream()
                  .filter(one -> staying.contains(slotKey(one.open())))
                  .forEach(one -> all.put(one.open(), one.settlement()));
              return all;
            });
  }

  private CompletableFuture<Map<Transfer, Transfer>> commit(
      Transactions fences, List<Fenced> fenced, Map<Transfer, Transfer> settled) {
    if (fenced.isEmpty()) {
      return CompletableFuture.completedFuture(settled);
    }
    return store
        .commit(fences)
        .thenApply(
            answers -> {
              for (int i = 0; i < fenced.size(); i++) {
                Commits.Status status = answers.status(i);
                if (status.isCommitted()) {
                  settled.put(fenced.get(i).open(), fenced.get(i).settlement());
                }
              }
              return settled;
            });
  }

  private static Transfer settlement(Transfer open, @Nullable Receipt held, long writtenAt) {
    return held == null || Receipt.reached(held) <= open.sequence()
        ? as(open, Outcome.ABORTED, 0)
        : as(open, Outcome.COMMITTED, held.fences() ? 0 : writtenAt);
  }

  private long slotKey(Transfer transfer) {
    return Streams.slotKey(transfer.stream(), transfer.sequence(), slots);
  }

  private static Transfer as(Transfer open, Outcome outcome, long position) {
    return Transfer.of(
        open.stream(), open.receipt(), outcome, position, outcome != Outcome.UNKNOWN);
  }
}
