package io.ledgerwatch.audit.capture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The few accounts that are read all the time on a copy that cannot read the past: the first of
 * each partition, and the hottest. The audit notes what its history says of them.
 */
public final class Watched {
  public static final Watched NONE = new Watched(new long[0]);

  private static final int OF_EACH_PARTITION = 4;
  private static final int HOTTEST = 8;

  private final long[] keys;

  private Watched(long[] keys) {
    this.keys = keys;
  }

  public static Watched of(Bank bank, List<KeyRange> partitions) {
    LongStream first =
        partitions.stream()
            .flatMap(partition -> partition.intersect(new KeyRange(0, bank.accounts())).stream())
            .flatMapToLong(
                range -> LongStream.range(range.from(), range.to()).limit(OF_EACH_PARTITION));
    LongStream hottest =
        LongStream.range(0, Math.min(HOTTEST, bank.accounts()))
            .map(new Workload(bank)::accountOfRank);
    return new Watched(LongStream.concat(first, hottest).sorted().distinct().toArray());
  }

  /** Stands for an account with a balance. */
  public static long state(long account, long balance) {
    return Hash.mix(Hash.mix(0, account), balance);
  }

  public LongStream keys() {
    return Arrays.stream(keys);
  }

  boolean has(long key) {
    return keys.length > 0 && Arrays.binarySearch(keys, key) >= 0;
  }
}
