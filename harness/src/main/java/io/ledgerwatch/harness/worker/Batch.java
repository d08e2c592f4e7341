package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.LastPlaces;
import io.ledgerwatch.harness.reads.WorkerReads;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** Turns a round's intents into one read, and that read into transactions. */
abstract sealed class Batch permits RowBatch, PaymentBatch {
  static final int NONE = LastPlaces.NONE;
  private static final int MOST_RACING = 4;

  final Workload source;

  /** The transfers that are rivals, and go in a call each. */
  private final IntArrayList racing = new IntArrayList();

  private final Receipt[] intents;
  private final long[] slotKeys;

  /** For each transfer, what its slot is known to have {@link Receipt#reached}. */
  private final long[] reached;

  /** For each transfer, the last fence that its slot is known to have had. */
  private final long[] fenced;

  /** For each transfer, its place among the transactions. */
  private final int[] transactions;

  private final byte[] text = new byte[Receipt.MAX_LENGTH];
  private int size;
  private boolean lackedCommit;

  Batch(Workload source, int capacity) {
    this.source = source;
    intents = new Receipt[capacity];
    slotKeys = new long[capacity];
    reached = new long[capacity];
    fenced = new long[capacity];
    transactions = new int[capacity];
    Arrays.fill(transactions, NONE);
  }

  static Batch of(Bank bank, Workload source, int capacity, Sharing sharing) {
    return bank.terms().custom()
        ? new PaymentBatch(source, capacity)
        : new RowBatch(bank, source, capacity, sharing);
  }

  /** Returns the transfer's number in this batch, or {@link #NONE} if it is left out. */
  abstract int add(Receipt intent, WorkerStream stream);

  abstract long[] keysToRead();

  /** Leaves out at least the transfers whose slot is not {@link #isOpen open}. */
  abstract Transactions build(LatestRows read, SlotWatch slots, WorkerReads reads);

  /**
   * A store may try the transactions of one call one after another. So those that must overlap go
   * in a call each.
   */
  int[] apart(Transactions built) {
    int[] sent = racing.stream().mapToInt(this::transaction).filter(one -> one != NONE).toArray();
    return sent.length > 1 ? sent : new int[0];
  }

  /**
   * Says whether the transfer that is taken next will be sent {@link #apart}, to meet its rival.
   */
  final boolean races(Receipt intent, WorkerStream stream) {
    return racing.size() < MOST_RACING
        && source.hasARival(stream.id(), intent.sequence())
        && racing.addInt(size);
  }

  /** Has an earlier transfer and the one that is taken next sent {@link #apart}. */
  final void race(int earlier) {
    racing.addInt(earlier);
    racing.addInt(size);
  }

  /** Sends what was built. It never fails: what the store did not answer is unknown. */
  final CompletableFuture<Commits> send(Store store, Transactions built) {
    int[] apart = apart(built);
    if (apart.length == 0) {
      return call(store, built);
    }
    BitSet others = new BitSet();
    others.set(0, built.size());
    IntStream.of(apart).forEach(others::clear);
    Commits all = new Commits(built.size());
    return CompletableFuture.allOf(
            Stream.concat(
                    IntStream.of(apart).mapToObj(one -> new int[] {one}),
                    Stream.of(others.stream().toArray()).filter(rest -> rest.length > 0))
                .map(some -> call(store, built.only(some)).thenAccept(its -> all.put(some, its)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> all);
  }

  private static CompletableFuture<Commits> call(Store store, Transactions built) {
    int count = built.size();
    return store
        .commit(built)
        .handle(
            (given, failure) ->
                failure == null && given.size() == count ? given : new Commits(count));
  }

  /** Whether the read lacked a balance, or a commit in a slot. */
  boolean lackedRows() {
    return lackedCommit;
  }

  /** A transfer's place among the transactions, or {@link #NONE} if it is not sent. */
  final int transaction(int transfer) {
    return transfer == NONE ? NONE : transactions[transfer];
  }

  final int size() {
    return size;
  }

  final Receipt intent(int transfer) {
    return intents[transfer];
  }

  /** Gives a transfer its number. */
  final int take(Receipt intent, WorkerStream stream) {
    intents[size] = intent;
    slotKeys[size] = stream.slotKey(intent.sequence());
    reached[size] = stream.reached(intent.sequence());
    fenced[size] = stream.fenced(intent.sequence());
    return size++;
  }

  final long slotKey(int transfer) {
    return slotKeys[transfer];
  }

  /** Whether a slot, in this row of the read, is not fenced and lacks no commit and no fence. */
  final boolean isOpen(int transfer, LatestRows read, int row, SlotWatch slots, WorkerReads reads) {
    Receipt held = Receipt.read(read.values(), row);
    if (!slots.shows(slotKeys[transfer], held, reached[transfer])) {
      if (!lackedCommit) {
        lackedCommit = true;
        reads.slotBehind(slotKeys[transfer], reached[transfer], read, row);
      }
      return false;
    }
    boolean earlier =
        held == null ? read.values().isAbsent(row) : held.sequence() < intents[transfer].sequence();
    return earlier && SlotWatch.keeps(held, fenced[transfer]);
  }

  /** Makes the open transaction this transfer's, by adding its last write. */
  final void writeReceipt(int transfer, Transactions batch, LatestRows read, int row) {
    transactions[transfer] = batch.size();
    batch.write(slotKeys[transfer], read, row, text, intents[transfer].write(text));
  }
}
