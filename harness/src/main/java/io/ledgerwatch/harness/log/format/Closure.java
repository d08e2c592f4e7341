package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a stream besides its records: where it was closed, how its open intents were
 * settled, and the replies that turned up afterwards. It is kept for the whole run. Two closures of
 * one stream merge into one that knows what either did.
 *
 * @param length no recorded intent lies beyond it; {@link #NOT_CLOSED} if it says nothing of that
 * @param settlements by sequence number, one for each intent that was open at that length
 * @param replies what the writer had been told of those. A reply outranks its settlement. A commit
 *     with no settlement lies beyond the records, which have therefore gone back
 * @param handedIn whether the writer has handed in all its replies
 * @param endUnwitnessed whether fewer than two nodes had run without a restart since they last
 *     heard from the writer, when it was sealed. Their disks and the writer's may then have gone
 *     back together, so the stream may have been longer
 * @param excused whether the store cannot have lost its tail while the last transfers were open
 * @param retiredAt the end of the records, once they are verified and have left memory
 */
public record Closure(
    long stream,
    long length,
    Map<Long, Transfer> settlements,
    Map<Long, Transfer> replies,
    boolean handedIn,
    boolean endUnwitnessed,
    boolean excused,
    @Nullable Cursor retiredAt)
    implements LogEntry {
  static final long NOT_CLOSED = Long.MAX_VALUE;

  // The bits of one stored number.
  private static final int HANDED_IN = 1;
  private static final int END_UNWITNESSED = 2;

  /** Says nothing of a stream. */
  public static Closure none(long stream) {
    return of(stream, NOT_CLOSED, List.of());
  }

  public static Closure of(long stream, long length, List<Transfer> settlements) {
    return new Closure(
        stream, length, bySequence(settlements), Map.of(), false, false, false, null);
  }

  public static Closure read(In in) {
    long stream = in.unsigned();
    long length = in.unsigned();
    Map<Long, Transfer> settlements = bySequence(Codec.transfers(in));
    Map<Long, Transfer> replies = bySequence(Codec.transfers(in));
    long flags = in.unsigned();
    return new Closure(
        stream,
        length,
        settlements,
        replies,
        (flags & HANDED_IN) != 0,
        (flags & END_UNWITNESSED) != 0,
        in.count() != 0,
        in.flag() ? Cursor.read(in) : null);
  }

  @Override
  public void write(Out out) {
    out.unsigned(CLOSURE).unsigned(stream).unsigned(length);
    Codec.writeTransfers(Codec.writeTransfers(out, settlements.values()), replies.values());
    out.unsigned((handedIn ? HANDED_IN : 0) | (endUnwitnessed ? END_UNWITNESSED : 0));
    out.unsigned(excused ? 1 : 0).flag(retiredAt != null);
    if (retiredAt != null) {
      retiredAt.write(out);
    }
  }

  public Closure merge(Closure other) {
    boolean keepsEnd =
        other.retiredAt == null
            || (retiredAt != null && retiredAt.offset() >= other.retiredAt.offset());
    return new Closure(
        stream,
        Math.min(length, other.length),
        union(settlements, other.settlements.values()),
        union(replies, other.replies.values()),
        handedIn || other.handedIn,
        endUnwitnessed || other.endUnwitnessed,
        excused || other.excused,
        keepsEnd ? retiredAt : other.retiredAt);
  }

  /**
   * Adds the replies that have a settlement, and the commits from a sequence number on. The others
   * are among the records, or were never sent.
   */
  public Closure withReplies(List<Transfer> told, long end, boolean all) {
    List<Transfer> news =
        told.stream()
            .filter(one -> one.outcome() != Outcome.UNKNOWN)
            .filter(
                one ->
                    settlements.containsKey(one.sequence())
                        || (one.sequence() >= end && one.outcome() == Outcome.COMMITTED))
            .toList();
    return new Closure(
        stream,
        length,
        settlements,
        union(replies, news),
        handedIn || all,
        endUnwitnessed,
        excused,
        retiredAt);
  }

  public Closure withUnwitnessedEnd() {
    return new Closure(stream, length, settlements, replies, handedIn, true, excused, retiredAt);
  }

  public Closure excuse() {
    return new Closure(
        stream, length, settlements, replies, handedIn, endUnwitnessed, true, retiredAt);
  }

  public Closure retire(Cursor end) {
    return new Closure(
        stream, length, settlements, replies, handedIn, endUnwitnessed, excused, end);
  }

  /** What became of an intent that the records leave open. */
  public Transfer outcome(Receipt open) {
    Transfer known = replies.getOrDefault(open.sequence(), settlements.get(open.sequence()));
    return known != null ? known : Transfer.unknown(stream, open);
  }

  /** The same, but unknown where an acknowledged commit may hide behind a settlement. */
  public Transfer provenOutcome(Receipt open) {
    Transfer known = outcome(open);
    return isDoubtful(known) ? Transfer.unknown(stream, open) : known;
  }

  /** Whether a transfer was settled as aborted, and a reply that said otherwise may be gone. */
  public boolean isDoubtful(Transfer settled) {
    return settled.outcome() == Outcome.ABORTED
        && !replies.containsKey(settled.sequence())
        && ((awaitsReplies() && !excused) || !settlements.keySet().containsAll(replies.keySet()));
  }

  /** The counts of some records, once the intents that they leave open have their outcomes. */
  public Counts counts(Counts logged, List<Receipt> open) {
    Counts counts = logged;
    for (Receipt intent : open) {
      Transfer known = outcome(intent);
      if (known.outcome() != Outcome.UNKNOWN) {
        int committed = known.outcome() == Outcome.COMMITTED ? 1 : 0;
        counts = counts.plus(new Counts(committed, 1 - committed, -1, known.settled() ? 1 : 0));
      }
    }
    return counts;
  }

  /** Whether the stream was sealed, and no disk has vouched for all that its writer was told. */
  public boolean awaitsReplies() {
    return length != NOT_CLOSED && !handedIn;
  }

  /** The settlements that no reply has replaced. */
  public List<Transfer> unheard() {
    return settlements.values().stream()
        .filter(one -> !replies.containsKey(one.sequence()))
        .toList();
  }

  /** The replies that contradict their settlements, or of which the log has no intent. */
  public List<Dispute> disputes() {
    List<Dispute> disputes = new ArrayList<>();
    for (Transfer told : replies.values()) {
      Transfer settled = settlements.get(told.sequence());
      if (settled == null) {
        disputes.add(new Dispute(told, Transfer.unknown(stream, told.receipt())));
      } else if (settled.outcome() != Outcome.UNKNOWN && settled.outcome() != told.outcome()) {
        disputes.add(new Dispute(told, settled));
      }
    }
    return disputes;
  }

  private static Map<Long, Transfer> bySequence(List<Transfer> transfers) {
    return union(Map.of(), transfers);
  }

  /** The first definite outcome of each sequence number stands. */
  private static Map<Long, Transfer> union(Map<Long, Transfer> known, Collection<Transfer> more) {
    if (more.isEmpty()) {
      return known;
    }
    Map<Long, Transfer> union = new TreeMap<>(known);
    for (Transfer one : more) {
      union.merge(
          one.sequence(),
          one,
          (first, second) ->
              first.outcome() == Outcome.UNKNOWN && second.outcome() != Outcome.UNKNOWN
                  ? second
                  : first);
    }
    return union;
  }
}
