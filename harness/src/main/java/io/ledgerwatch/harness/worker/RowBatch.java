package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.HoldPool;
import io.ledgerwatch.audit.workload.Operation;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.LastPlaces;
import io.ledgerwatch.harness.reads.WorkerReads;
import java.util.Arrays;

/**
 * A batch that reads the accounts of its transfers, and writes their new balances.
 *
 * <p>Of two transfers that build on the same read of an account, only one can commit. So the later
 * one is chained to the earlier, or else left out. The first such transfer in each round is sent
 * unchained, so that it conflicts: at a low rate rounds seldom overlap, and the store would then
 * never have a conflict to get wrong. In a {@link Sharing#RACING racing} round the two also meet in
 * time. Operations on a hold that were drawn as rivals are unchained too, and the first few of a
 * round are sent in a call each, so that they race in the store.
 */
final class RowBatch extends Batch {
  private final Bank bank;
  private final HoldPool holds;
  private final Sharing sharing;

  /** The rows of each transfer: its legs, any hold that must be absent, and its slot. */
  private final long[] keys;

  /** For each row, the earlier row of the same account that it is chained to. */
  private final int[] earlier;

  private final LastPlaces lastRows;

  private int rows;
  private boolean hasRival;
  private int noBalance = NONE;

  RowBatch(Bank bank, Workload source, int capacity, Sharing sharing) {
    super(source, capacity);
    this.bank = bank;
    this.sharing = sharing;
    holds = bank.holds();
    keys = new long[capacity * bank.terms().mostRows()];
    earlier = new int[keys.length];
    lastRows = new LastPlaces(keys, keys.length - capacity);
  }

  @Override
  int add(Receipt intent, WorkerStream stream) {
    int slot = rows + intent.legs();
    int shared = NONE;
    for (int row = rows; row < slot; row++) {
      keys[row] = intent.account(row - rows);
      earlier[row] = lastRows.of(keys[row]);
      shared = earlier[row] == NONE ? shared : earlier[row];
    }
    if (races(intent, stream)) {
      Arrays.fill(earlier, rows, slot, NONE);
    } else if (shared != NONE && !hasRival) {
      hasRival = true;
      if (sharing == Sharing.RACING) {
        race(transferOf(shared));
      }
      Arrays.fill(earlier, rows, slot, NONE);
    } else if (shared != NONE && sharing != Sharing.CHAINED) {
      return NONE;
    } else {
      for (int row = rows; row < slot; row++) {
        lastRows.put(row);
      }
    }
    long absent = holds.mustBeAbsentFor(intent);
    if (absent >= 0) {
      keys[slot++] = absent;
    }
    int transfer = take(intent, stream);
    keys[slot] = slotKey(transfer);
    rows = slot + 1;
    return transfer;
  }

  /** Each transfer's rows end with its slot. */
  private int transferOf(int row) {
    return (int) Arrays.stream(keys, 0, row).filter(Text::isSlot).count();
  }

  @Override
  long[] keysToRead() {
    return Arrays.copyOf(keys, rows);
  }

  /** Also leaves out the transfers that would overdraw, or that a hold's state rules out. */
  @Override
  Transactions build(LatestRows read, SlotWatch slots, WorkerReads reads) {
    Transactions batch = new Transactions(rows);
    byte[] text = new byte[Decimal.MAX_LENGTH];
    long[] balances = new long[Operation.MOST_LEGS];
    // For each row, the last write to its account up to and with that row's transfer.
    int[] lastWrite = new int[rows];
    for (int transfer = 0, row = 0; transfer < size(); transfer++) {
      Receipt intent = intent(transfer);
      int legs = intent.legs();
      boolean payable = true;
      for (int leg = 0; leg < legs; leg++) {
        long was = balance(batch, read, row + leg, lastWrite);
        noBalance = bank.isWithinLimits(was) ? noBalance : row + leg;
        balances[leg] = was + intent.move(keys[row + leg]);
        payable &=
            bank.isWithinLimits(was)
                && bank.isWithinLimits(balances[leg])
                && bank.allows(keys[row + leg], balances[leg]);
      }
      int slot = row + legs;
      if (keys[slot] != slotKey(transfer)) {
        payable &= Decimal.read(read.values(), slot++) == 0;
      }
      if (isOpen(transfer, read, slot, slots, reads) && payable) {
        for (int leg = 0; leg < legs; leg++) {
          write(batch, read, row + leg, lastWrite, text, Decimal.write(balances[leg], text, 0));
        }
        if (slot > row + legs) {
          batch.read(keys[slot - 1], read, slot - 1);
        }
        writeReceipt(transfer, batch, read, slot);
        batch.end();
      }
      row = slot + 1;
    }
    if (noBalance != NONE) {
      reads.noBalance(keysToRead(), read, noBalance);
    }
    return batch;
  }

  @Override
  boolean lackedRows() {
    return noBalance != NONE || super.lackedRows();
  }

  private long balance(Transactions batch, LatestRows read, int row, int[] lastWrite) {
    lastWrite[row] = earlier[row] == NONE ? NONE : lastWrite[earlier[row]];
    return lastWrite[row] == NONE
        ? Decimal.read(read.values(), row)
        : Decimal.read(batch.values(), lastWrite[row]);
  }

  private void write(
      Transactions batch, LatestRows read, int row, int[] lastWrite, byte[] text, int length) {
    if (lastWrite[row] == NONE) {
      batch.write(keys[row], read, row, text, length);
    } else {
      batch.chain(lastWrite[row], text, length);
    }
    lastWrite[row] = batch.keys().size() - 1;
  }
}
