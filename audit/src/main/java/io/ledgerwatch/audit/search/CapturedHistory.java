package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** One copy's captured changes between two heartbeats, indexed for a search. */
public final class CapturedHistory {
  private static final long NONE = -1;

  private final Changes changes;

  /** For each transfer, by a hash of its id, the last change that writes its receipt. */
  private final Long2LongHashMap lastWrite = new Long2LongHashMap(NONE);

  /** For each such change, the one before it that writes the same receipt. */
  private final Long2LongHashMap earlierWrite = new Long2LongHashMap(NONE);

  public CapturedHistory(Capture capture) {
    changes = capture.changesIn(KeyRange.ALL);
    for (int i = 0; i < changes.size(); i++) {
      TransferId id = id(i);
      long earlier = id == null ? NONE : lastWrite.put(hash(id), i);
      if (earlier != NONE) {
        earlierWrite.put(i, earlier);
      }
    }
  }

  int size() {
    return changes.size();
  }

  long key(int i) {
    return changes.keys().get(i);
  }

  long own(int i) {
    return changes.versions().get(i);
  }

  Change change(int i) {
    return change(changes, i);
  }

  static Change change(Changes page, int i) {
    return new Change(
        page.versions().get(i),
        page.keys().get(i),
        Text.of(page.before(), i),
        Text.of(page.after(), i));
  }

  /** The transfer's receipt that a change writes, if it writes one. */
  @Nullable Receipt receipt(int i) {
    Receipt receipt = Text.isSlot(key(i)) ? Receipt.read(changes.after(), i) : null;
    return receipt == null || receipt.fences() ? null : receipt;
  }

  @Nullable TransferId id(int i) {
    Receipt receipt = receipt(i);
    return receipt == null ? null : new TransferId(Streams.ofSlotKey(key(i)), receipt.sequence());
  }

  /** The changes that write a transfer's receipt, in order. */
  List<Integer> writes(TransferId id) {
    List<Integer> writes = new ArrayList<>(1);
    for (long i = lastWrite.get(hash(id)); i != NONE; i = earlierWrite.get(i)) {
      writes.add(0, (int) i);
    }
    return writes;
  }

  /** Whether a change writes a transfer's receipt to a slot that has had it already. */
  boolean repeats(int i) {
    Receipt receipt = receipt(i);
    return receipt != null
        && Receipt.reached(Text.receipt(key(i), Text.of(changes.before(), i))) > receipt.sequence();
  }

  boolean sameValue(int i, CapturedHistory other, int j) {
    return changes.after().same(i, other.changes.after(), j);
  }

  /** The fences and markers, each with no position, under its position. */
  Map<Change, Long> bookkeeping() {
    Map<Change, Long> found = new LinkedHashMap<>();
    for (int i = 0; i < size(); i++) {
      if (!Text.isAccount(key(i)) && receipt(i) == null) {
        found.put(new Change(0, key(i), null, change(i).after()), own(i));
      }
    }
    return found;
  }

  /** Every change to some rows above one position and up to another, in order. */
  public List<Change> within(KeyRange range, long after, long through) {
    return IntStream.range(0, size())
        .filter(i -> range.contains(key(i)) && own(i) > after && own(i) <= through)
        .mapToObj(this::change)
        .toList();
  }

  /** The earliest positions at which some rows are not what the receipts say, with those rows. */
  NavigableMap<Long, Set<Long>> wrongSteps(Bank bank, int most) {
    Long2LongHashMap errors = new Long2LongHashMap(Long.MIN_VALUE);
    LongHashSet named = new LongHashSet();
    NavigableMap<Long, Set<Long>> wrong = new TreeMap<>();
    visitMoves(
        bank,
        (own, key, amount, byReceipt) -> {
          errors.merge(Hash.mix(own, key), amount, (long a, long b) -> a + b);
          if (byReceipt) {
            named.add(Hash.mix(own, key));
          }
        },
        wrong);
    visitMoves(
        bank,
        (own, key, amount, byReceipt) -> {
          if (errors.get(Hash.mix(own, key)) != 0
              || !(bank.terms().custom() || named.contains(Hash.mix(own, key)))) {
            wrong.computeIfAbsent(own, none -> new TreeSet<>()).add(key);
          }
        },
        wrong);
    while (wrong.size() > most) {
      wrong.pollLastEntry();
    }
    return wrong;
  }

  private void visitMoves(Bank bank, MoveVisitor visitor, Map<Long, Set<Long>> malformed) {
    for (int i = 0; i < size(); i++) {
      long key = key(i);
      Receipt receipt = receipt(i);
      long is = Text.isAccount(key) ? Decimal.read(changes.after(), i) : 0;
      if (is < 0
          || (Text.isAccount(key) && !bank.has(key))
          || (Text.isSlot(key) && Receipt.read(changes.after(), i) == null)) {
        malformed.computeIfAbsent(own(i), none -> new TreeSet<>()).add(key);
      } else if (Text.isAccount(key)) {
        visitor.visit(own(i), key, is - Decimal.read(changes.before(), i), false);
      } else if (receipt != null) {
        long own = own(i);
        receipt.forEachLeg((account, by) -> visitor.visit(own, account, -by, true));
      }
    }
  }

  private static long hash(TransferId id) {
    return Hash.mix(Hash.mix(0, id.stream()), id.sequence());
  }

  private interface MoveVisitor {
    void visit(long own, long key, long amount, boolean byReceipt);
  }
}
