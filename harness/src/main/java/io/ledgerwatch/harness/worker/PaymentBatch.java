package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.reads.WorkerReads;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A batch whose transfers the store's own function makes. It reads and writes slots alone.
 *
 * <p>A repeat commits only where its original has. So a sound function has no cause to move money
 * in it, even after the store has lost the original.
 */
final class PaymentBatch extends Batch {
  /** The rows of each transfer: its slot, and for a repeat its original's. */
  private final Longs keys;

  /** For each transfer, the one whose arguments it has: itself, or its original. */
  private final List<Transfer> originals = new ArrayList<>();

  PaymentBatch(Workload source, int capacity) {
    super(source, capacity);
    keys = new Longs(capacity);
  }

  @Override
  int add(Receipt intent, WorkerStream stream) {
    Receipt original =
        intent.repeats() ? source.draw(stream.id(), intent.sequence() - intent.back()) : intent;
    Outcome outcome = intent.repeats() ? stream.outcome(original.sequence()) : Outcome.UNKNOWN;
    // In its original's slot, a repeat would write over what it must read.
    boolean sameSlot =
        intent.repeats()
            && stream.slotKey(original.sequence()) == stream.slotKey(intent.sequence());
    if (outcome == Outcome.ABORTED || sameSlot) {
      return NONE;
    }
    races(intent, stream);
    int transfer = take(intent, stream);
    originals.add(Transfer.of(stream.id(), original, outcome, 0, false));
    keys.add(slotKey(transfer));
    if (intent.repeats()) {
      keys.add(stream.slotKey(original.sequence()));
    }
    return transfer;
  }

  @Override
  long[] keysToRead() {
    return keys.toArray();
  }

  @Override
  Transactions build(LatestRows read, SlotWatch slots, WorkerReads reads) {
    Transactions batch = new Transactions(size());
    for (int transfer = 0, row = 0; transfer < size(); transfer++) {
      boolean repeats = intent(transfer).repeats();
      if (isOpen(transfer, read, row, slots, reads)) {
        Transfer it = originals.get(transfer);
        Payment.Original proof = repeats ? proof(it, read, row + 1) : null;
        writeReceipt(transfer, batch, read, row);
        batch.end(source.asPayment(it.id(), it, proof));
      }
      row += repeats ? 2 : 1;
    }
    return batch;
  }

  /** Also the payments that share an id. */
  @Override
  int[] apart(Transactions built) {
    List<Payment> payments = built.payments();
    if (payments.stream().allMatch(one -> one.original() == null)) {
      return super.apart(built);
    }
    Map<String, List<Integer>> byId = new LinkedHashMap<>();
    for (int i = 0; i < payments.size(); i++) {
      byId.computeIfAbsent(payments.get(i).id(), none -> new ArrayList<>(1)).add(i);
    }
    IntStream repeated =
        byId.values().stream()
            .filter(same -> same.size() > 1)
            .flatMap(List::stream)
            .mapToInt(one -> one);
    return IntStream.concat(repeated, IntStream.of(super.apart(built))).distinct().toArray();
  }

  /**
   * A slot is used again only once its transfer has an outcome, and never while it lacks a commit.
   * So a later receipt there stands for an original that is known to have committed.
   */
  private Payment.Original proof(Transfer original, LatestRows read, int row) {
    Receipt held = Receipt.read(read.values(), row);
    Receipt shown =
        held != null
                && original.outcome() == Outcome.COMMITTED
                && Receipt.reached(held) > original.sequence()
            ? held
            : original.receipt();
    return new Payment.Original(keys.get(row), shown.text());
  }
}
