package io.ledgerwatch.audit.capture;

import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.HoldPool;
import io.ledgerwatch.audit.workload.OperationKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What a piece shows of the operations besides plain transfers. It is {@link #ZERO} in a run that
 * draws none.
 *
 * @param kinds of history, how many receipts each {@link OperationKind} has, by its ordinal
 * @param limited of history, the receipts that place or end a hold under a shared limit
 * @param present of a snapshot, a bit for each such hold that exists, by its {@link
 *     HoldPool#number}
 */
@SuppressWarnings("EnumOrdinal") // Only the nodes of one run read these numbers.
public record MixTally(Map<Long, Long> kinds, Set<Placed> limited, long present) {
  public static final MixTally ZERO = new MixTally(Map.of(), Set.of(), 0);

  /** An operation, at the position that one copy gives it. */
  public record Placed(long position, long stream, long sequence) {}

  public MixTally plus(MixTally other) {
    if (other.equals(ZERO)) {
      return this;
    }
    Map<Long, Long> counts = new HashMap<>(kinds);
    other.kinds.forEach((kind, count) -> counts.merge(kind, count, Long::sum));
    Set<Placed> both = new HashSet<>(limited);
    both.addAll(other.limited);
    return new MixTally(counts, both, present | other.present);
  }

  public long count(OperationKind kind) {
    return kinds.getOrDefault(Long.valueOf(kind.ordinal()), 0L);
  }

  /** One that is being added up, on one thread. */
  static final class Builder {
    private final Bank bank;
    private final HoldPool holds;
    private final boolean counts;
    private final long[] kinds = new long[OperationKind.values().length];
    private final Set<Placed> limited = new HashSet<>();
    private long present;

    Builder(Bank bank) {
      this.bank = bank;
      holds = bank.holds();
      counts = bank.terms().mix().hasSeveralKinds();
    }

    void addRow(long key, long balance) {
      if (counts && balance != 0 && holds.sharesALimit(key)) {
        present |= 1L << holds.number(key);
      }
    }

    void addReceipt(Receipt receipt, long stream, long position) {
      if (counts && !receipt.repeats()) {
        kinds[OperationKind.of(bank, receipt).ordinal()]++;
        if (holds.sharesALimit(holds.of(receipt))) {
          limited.add(new Placed(position, stream, receipt.sequence()));
        }
      }
    }

    MixTally build() {
      Map<Long, Long> counted = new HashMap<>();
      IntStream.range(0, kinds.length)
          .filter(kind -> kinds[kind] > 0)
          .forEach(kind -> counted.put((long) kind, kinds[kind]));
      return new MixTally(counted, limited, present);
    }
  }
}
