package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a carrier asks the resolver: transactions without their values.
 *
 * @param logged the latest grants that its group has committed, the last one last
 * @param stamps a chained write has the complement of the index of the transaction that it builds
 *     on
 */
record Outline(int group, List<Grant> logged, Longs ends, Longs keys, Longs stamps) {
  /** A stamp from beyond any log, which is always refused. */
  private static final long BROKEN_CHAIN = 1L << 62;

  static Outline of(int group, List<Grant> logged, List<Transactions> batches) {
    int writes = batches.stream().mapToInt(batch -> batch.keys().size()).sum();
    Outline outline =
        new Outline(group, logged, new Longs(writes / 2), new Longs(writes), new Longs(writes));
    batches.forEach(outline::add);
    return outline;
  }

  static Outline read(In in) {
    return new Outline(in.count(), Grant.read(in), readEnds(in), Columns.longs(in), readStamps(in));
  }

  Out encode() {
    Out out = new Out(9 * keys.size() + 512).unsigned(group);
    Grant.write(out, logged);
    writeEnds(out);
    Columns.write(out, keys);
    writeStamps(out);
    return out;
  }

  int firstWrite(int transaction) {
    return transaction == 0 ? 0 : endWrite(transaction - 1);
  }

  int endWrite(int transaction) {
    return (int) ends.get(transaction);
  }

  /** Those of some open grants that are settled now, each with what was logged for it. */
  List<Grant> settles(List<Grant> open) {
    long through = logged.isEmpty() ? 0 : logged.get(logged.size() - 1).last();
    return open.stream()
        .filter(grant -> grant.group() == group && grant.last() <= through)
        .map(
            grant ->
                logged.stream().filter(one -> one.last() == grant.last()).findAny().orElse(grant))
        .toList();
  }

  /** As runs of transactions with the same number of writes. */
  private void writeEnds(Out out) {
    out.unsigned(ends.size());
    for (int from = 0, to = 1; from < ends.size(); to++) {
      int writes = endWrite(from) - firstWrite(from);
      if (to == ends.size() || endWrite(to) - firstWrite(to) != writes) {
        out.unsigned(writes).unsigned(to - from);
        from = to;
      }
    }
  }

  private static Longs readEnds(In in) {
    int size = in.count();
    Longs ends = new Longs(Math.min(size, in.remaining()));
    for (long end = 0; ends.size() < size; ) {
      int writes = in.count();
      for (int left = in.count(); left > 0; left--) {
        end += writes;
        ends.add(end);
      }
    }
    return ends;
  }

  /** A batch has about one stamp for each shard. So each is sent once, and then by its number. */
  private void writeStamps(Out out) {
    Map<Long, Integer> numbers = new HashMap<>();
    out.unsigned(stamps.size());
    for (int i = 0; i < stamps.size(); i++) {
      Integer number = numbers.putIfAbsent(stamps.get(i), numbers.size() + 1);
      if (number == null) {
        out.unsigned(0).signed(stamps.get(i));
      } else {
        out.unsigned(number);
      }
    }
  }

  private static Longs readStamps(In in) {
    int size = in.count();
    Longs stamps = new Longs(Math.min(size, in.remaining()));
    Longs known = new Longs(64);
    for (int i = 0; i < size; i++) {
      int number = in.count();
      if (number == 0) {
        known.add(in.signed());
      }
      stamps.add(known.get((number == 0 ? known.size() : number) - 1));
    }
    return stamps;
  }

  private void add(Transactions batch) {
    Map<Long, Written> written = new HashMap<>();
    boolean chains = hasChains(batch);
    for (int t = 0; t < batch.size(); t++) {
      for (int i = batch.firstWrite(t); i < batch.endWrite(t); i++) {
        long key = batch.keys().get(i);
        long stamp = batch.stamps().get(i);
        Written before = chains ? written.put(key, new Written(ends.size(), i)) : null;
        if (stamp < 0) {
          stamp =
              before != null && batch.values().same(before.write, batch.expected(), i)
                  ? ~before.transaction
                  : BROKEN_CHAIN;
        }
        keys.add(key);
        stamps.add(stamp);
      }
      ends.add(keys.size());
    }
  }

  private static boolean hasChains(Transactions batch) {
    long any = 0;
    for (int i = 0; i < batch.stamps().size(); i++) {
      any |= batch.stamps().get(i);
    }
    return any < 0;
  }

  private record Written(int transaction, int write) {}
}
