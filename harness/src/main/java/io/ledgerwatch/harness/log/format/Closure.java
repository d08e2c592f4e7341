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
 * What is known of a stream's latest stint besides its records: where it was closed, how its open
 * intents were settled, and the replies that turned up afterwards. Two closures of one stint merge
 * into one that knows what either did. A later stint's takes the place of an earlier one's.
 *
 * @param length no recorded intent lies beyond it; {@link #NOT_CLOSED} if it says nothing of that
 * @param settlements by sequence number, one for each intent that was open at that length
 * @param replies what the writer had been told of those. A reply outranks its settlement. A commit
 *     with no settlement lies beyond the records, which have therefore gone back
 * @param flags the bits that {@link #handedIn}, {@link #endUnwitnessed}, {@link #spent} and {@link
 *     #excused} read. None is ever cleared
 * @param retiredAt the end of the records, once they are verified and have left memory
 */
public record Closure(
    long stream,
    Stint stint,
    long length,
    Map<Long, Transfer> settlements,
    Map<Long, Transfer> replies,
    int flags,
    @Nullable Cursor retiredAt)
    implements LogEntry {
  static final long NOT_CLOSED = Long.MAX_VALUE;

  // The bits of one stored number.
  private static final int HANDED_IN = 1;
  private static final int END_UNWITNESSED = 2;
  private static final int SPENT = 4;
  private static final int STINT_FOLLOWS = 8;

  /** It is stored as a number of its own. */
  private static final int EXCUSED = 16;

  /** Says nothing of a stream. */
  public static Closure none(long stream) {
    return opening(stream, Stint.FIRST);
  }

  /** Says only that a stint has begun. */
  public static Closure opening(long stream, Stint stint) {
    return new Closure(stream, stint, NOT_CLOSED, Map.of(), Map.of(), 0, null);
  }

  /** The same, from a {@link Stint#id}. */
  public static Closure opening(long stintId) {
    return opening(Stint.streamOf(stintId), Stint.of(Stint.numberOf(stintId), Stint.UNKNOWN));
  }

  public static Closure of(long stream, long length, List<Transfer> settlements) {
    return none(stream).closedAt(length, settlements);
  }

  public static Closure read(In in) {
    long stream = in.unsigned();
    long length = in.unsigned();
    Map<Long, Transfer> settlements = bySequence(Codec.transfers(in));
    Map<Long, Transfer> replies = bySequence(Codec.transfers(in));
    int stored = in.count();
    int flags = (stored & (HANDED_IN | END_UNWITNESSED | SPENT)) | (in.count() == 0 ? 0 : EXCUSED);
    Cursor retiredAt = in.flag() ? Cursor.read(in) : null;
    Stint stint = (stored & STINT_FOLLOWS) == 0 ? Stint.FIRST : Stint.read(in);
    return new Closure(stream, stint, length, settlements, replies, flags, retiredAt);
  }

  @Override
  public void write(Out out) {
    out.unsigned(CLOSURE).unsigned(stream).unsigned(length);
    Codec.writeTransfers(Codec.writeTransfers(out, settlements.values()), replies.values());
    out.unsigned((flags & ~EXCUSED) | (stint.number() == 0 ? 0 : STINT_FOLLOWS));
    out.unsigned(excused() ? 1 : 0).flag(retiredAt != null);
    if (retiredAt != null) {
      retiredAt.write(out);
    }
    if (stint.number() > 0) {
      stint.write(out);
    }
  }

  public long stintId() {
    return Stint.id(stream, stint.number());
  }

  /** Whether the writer has handed in all its replies. */
  public boolean handedIn() {
    return (flags & HANDED_IN) != 0;
  }

  /**
   * Whether fewer than two nodes had run without a restart since they last heard from the writer,
   * when this stint or an earlier one was sealed. Their disks and the writer's may then have gone
   * back together, so the stream may have been longer.
   */
  public boolean endUnwitnessed() {
    return (flags & END_UNWITNESSED) != 0;
  }

  /** Whether a node that holds it grants no further stint. Two such nodes retire the stream. */
  public boolean spent() {
    return (flags & SPENT) != 0;
  }

  /** Whether the store cannot have lost its tail while the last transfers were open. */
  public boolean excused() {
    return (flags & EXCUSED) != 0;
  }

  /** Whether it says that the stint is over, and not just that it has begun. */
  public boolean seals() {
    return length != NOT_CLOSED
        || !replies.isEmpty()
        || (flags & ~END_UNWITNESSED) != 0
        || retiredAt != null;
  }

  public Closure merge(Closure other) {
    if (stint.number() != other.stint.number()) {
      // A stint that follows a retired one was granted by one node at most, and has no records.
      boolean stays =
          (retiredAt == null) == (other.retiredAt == null)
              ? stint.number() > other.stint.number()
              : retiredAt != null;
      return (stays ? this : other).with((flags | other.flags) & END_UNWITNESSED);
    }
    boolean keepsEnd =
        other.retiredAt == null
            || (retiredAt != null && retiredAt.offset() >= other.retiredAt.offset());
    return new Closure(
        stream,
        stint.merge(other.stint),
        Math.min(length, other.length),
        both(settlements, other.settlements),
        both(replies, other.replies),
        flags | other.flags,
        keepsEnd ? retiredAt : other.retiredAt);
  }

  /** The opening of the stint that follows this one, whose records end at a cursor. */
  public Closure next(Cursor end) {
    Map<Long, Transfer> open = bySequence(end.open().stream().map(this::outcome).toList());
    return opening(stream, new Stint(stint.number() + 1, end.offset(), answeredLate(), open))
        .with(flags & END_UNWITNESSED);
  }

  public Closure closedAt(long end, List<Transfer> settled) {
    return merge(new Closure(stream, stint, end, bySequence(settled), Map.of(), 0, null));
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
    return new Closure(stream, stint, length, settlements, union(replies, news), flags, retiredAt)
        .with(all ? HANDED_IN : 0);
  }

  public Closure withUnwitnessedEnd() {
    return with(END_UNWITNESSED);
  }

  public Closure excuse() {
    return with(EXCUSED);
  }

  public Closure spend() {
    return with(SPENT);
  }

  public Closure retire(Cursor end) {
    return new Closure(stream, stint, length, settlements, replies, flags, end);
  }

  /** How an intent was settled, in this stint or before it. */
  public @Nullable Transfer settlement(long sequence) {
    return settlements.getOrDefault(sequence, stint.inherited().get(sequence));
  }

  public boolean settlesAny() {
    return !settlements.isEmpty() || !stint.inherited().isEmpty();
  }

  /** How many settlements a reply has replaced, in all stints so far. */
  public long answeredLate() {
    return stint.answeredBefore() + settlements.size() - unheard().size();
  }

  /** What became of an intent that the records leave open. */
  public Transfer outcome(Receipt open) {
    Transfer known = replies.getOrDefault(open.sequence(), settlement(open.sequence()));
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
        && settlements.containsKey(settled.sequence())
        && !replies.containsKey(settled.sequence())
        && ((awaitsReplies() && !excused()) || !settlements.keySet().containsAll(replies.keySet()));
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
    return length != NOT_CLOSED && !handedIn();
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

  private Closure with(int more) {
    return new Closure(stream, stint, length, settlements, replies, flags | more, retiredAt);
  }

  static Map<Long, Transfer> bySequence(List<Transfer> transfers) {
    return union(Map.of(), transfers);
  }

  /** A log node merges each closure with itself in every tick, which must cost nothing. */
  static Map<Long, Transfer> both(Map<Long, Transfer> known, Map<Long, Transfer> more) {
    return known.equals(more) ? known : union(known, more.values());
  }

  /** The first definite outcome of each sequence number stands. */
  static Map<Long, Transfer> union(Map<Long, Transfer> known, Collection<Transfer> more) {
    if (more.stream().noneMatch(one -> addsTo(known, one))) {
      return known;
    }
    Map<Long, Transfer> union = new TreeMap<>(known);
    for (Transfer one : more) {
      if (addsTo(union, one)) {
        union.put(one.sequence(), one);
      }
    }
    return union;
  }

  private static boolean addsTo(Map<Long, Transfer> known, Transfer one) {
    Transfer first = known.get(one.sequence());
    return first == null
        || (first.outcome() == Outcome.UNKNOWN && one.outcome() != Outcome.UNKNOWN);
  }
}
