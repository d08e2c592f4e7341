package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.Transfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one holder knows of a stream: its records, and the settlements made after it was sealed. An
 * outcome that the writer logged outranks a settlement, so a store that went back on its word shows
 * in the tallies.
 */
final class StreamView {
  static final int MAX_DISPUTES = 8;

  /** How long a finished stream is kept once verified, for the sake of its last aborts. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long hashKey;
  private final Map<Long, Transfer> settlements = new TreeMap<>();
  private Records records;
  private long closedAt = Long.MAX_VALUE;
  private @Nullable List<Suspicion.Dispute> disputes;
  private long unverifiedAtNanos;

  StreamView(long stream, long hashKey, long nowNanos) {
    this.hashKey = hashKey;
    records = new Records(stream, hashKey, Cursor.START, nowNanos);
    unverifiedAtNanos = nowNanos;
  }

  long stream() {
    return records.stream();
  }

  Records records() {
    return records;
  }

  void add(Entry.Piece piece, long nowNanos) {
    Cursor base = piece.base();
    if (base != null && !records.head().ended() && (base.ended() || base.offset() > length())) {
      restartAt(base, nowNanos);
    }
    piece.after(length()).ifPresent(records::append);
    disputes = null;
  }

  void add(Entry.Closure closure) {
    if (!records.base().ended()) {
      closedAt = Math.min(closedAt, closure.length());
      Entry.Closure.merge(closure.settlements(), settlements);
      disputes = null;
    }
  }

  Optional<Entry.Closure> closure() {
    return closedAt == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(new Entry.Closure(stream(), closedAt, List.copyOf(settlements.values())));
  }

  long length() {
    return records.length();
  }

  /** Whether nothing more is to be done for it. An intent whose slot could not tell stays open. */
  boolean closed() {
    return records.head().ended()
        || (length() >= closedAt
            && records.head().open().stream().allMatch(t -> settlements.containsKey(t.sequence())));
  }

  /** The intents that the records leave open, each as its settlement has it if there is one. */
  List<Transfer> open() {
    return records.head().open().stream()
        .map(open -> settlements.getOrDefault(open.sequence(), open))
        .toList();
  }

  Counts counts() {
    Counts counts = records.head().counts();
    for (Transfer transfer : settled()) {
      boolean committed = transfer.outcome() == Outcome.COMMITTED;
      counts = counts.plus(new Counts(committed ? 1 : 0, committed ? 0 : 1, -1, 1));
    }
    return counts;
  }

  Ledger.StreamTally tally(long after, long through) {
    Tally.Builder tally = new Tally.Builder();
    boolean untrimmed = records.tally(after, through, tally);
    for (Transfer transfer : settled()) {
      if (commitsIn(transfer, after, through)) {
        tally.add(transfer.amount(), transfer.receipt().hash(hashKey, transfer.version()));
      }
    }
    return new Ledger.StreamTally(tally.build(), untrimmed && knowsThrough(through));
  }

  Ledger.Excerpt excerpt(long after, long through, Set<Long> sequences) {
    List<Transfer> found = new ArrayList<>();
    Consumer<Transfer> filter =
        transfer -> {
          if (commitsIn(transfer, after, through) || sequences.contains(transfer.sequence())) {
            found.add(transfer);
          }
        };
    Decoder read = records.replay(filter);
    read.open().forEach(open -> filter.accept(settlements.getOrDefault(open.sequence(), open)));
    found.sort(Comparator.comparingLong(Transfer::sequence));
    boolean untrimmed = after >= read.newestUnseen() || after >= through;
    return new Ledger.Excerpt(
        stream(), untrimmed && knowsThrough(through), records.base().nextSequence(), found);
  }

  /** The logged outcomes that contradict a settlement made without them. */
  List<Suspicion.Dispute> disputes() {
    if (settlements.isEmpty()) {
      return List.of();
    }
    if (disputes == null) {
      List<Suspicion.Dispute> found = new ArrayList<>();
      records.replay(
          told -> {
            Transfer settled = settlements.get(told.sequence());
            if (settled != null && contradict(told, settled) && found.size() < MAX_DISPUTES) {
              found.add(new Suspicion.Dispute(told, settled));
            }
          });
      disputes = found;
    }
    return disputes;
  }

  /**
   * Drops what was verified, and returns whether the whole stream has been so for a while.
   *
   * @param finished whether it takes no more records
   * @param limit as in {@link Records#trim}
   */
  boolean trim(long verified, long limit, boolean finished, long nowNanos) {
    records.trim(verified, limit, nowNanos);
    if (!finished || end().horizon() > verified) {
      unverifiedAtNanos = nowNanos;
    }
    return nowNanos - unverifiedAtNanos >= LINGER_NANOS;
  }

  /** Lets go of all but the counts of a stream that is closed and verified. */
  void fold(long nowNanos) {
    if (!records.base().ended()) {
      restartAt(end(), nowNanos);
    }
  }

  /** The end of what is held, settlements included. */
  Cursor end() {
    Cursor head = records.head().cursor();
    long newest = head.newestCommit();
    for (Transfer transfer : settled()) {
      newest = Math.max(newest, transfer.version());
    }
    return new Cursor(head.offset(), head.watermark(), newest, counts(), closed());
  }

  private void restartAt(Cursor base, long nowNanos) {
    records = new Records(stream(), hashKey, base, nowNanos);
    if (base.ended()) {
      settlements.clear();
      closedAt = Long.MAX_VALUE;
    }
  }

  private boolean knowsThrough(long version) {
    return records.head().watermark() >= version || (closed() && counts().unknown() == 0);
  }

  /** The definite settlements of the intents that the records leave open. */
  private List<Transfer> settled() {
    if (settlements.isEmpty()) {
      return List.of();
    }
    return open().stream().filter(transfer -> transfer.outcome() != Outcome.UNKNOWN).toList();
  }

  private static boolean commitsIn(Transfer transfer, long after, long through) {
    return transfer.outcome() == Outcome.COMMITTED
        && transfer.version() > after
        && transfer.version() <= through;
  }

  private static boolean contradict(Transfer told, Transfer settled) {
    return settled.outcome() != Outcome.UNKNOWN
        && (told.outcome() != settled.outcome() || told.version() != settled.version());
  }
}
