package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Decoder;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads every write to one disk, and remembers all that has ever been durable there. */
public final class DiskWitness {
  private final Map<Long, Decoder> streams = new HashMap<>();
  private final Consumer<Transfer> outcomes;
  private final BiConsumer<Long, Long> resumed;
  private final Set<List<Long>> settlements = new HashSet<>();
  private final Set<List<Long>> acknowledgements = new HashSet<>();

  /** Those of a write that was refused. The node does not hold them until one succeeds. */
  private final Set<List<Long>> unconfirmed = new HashSet<>();

  /** What each decoder has read, so that it can go back to where a later stint begins. */
  private final Map<Long, Cursor> starts = new HashMap<>();

  private final Map<Long, Out> bytes = new HashMap<>();
  private final Map<Long, Integer> stints = new HashMap<>();

  /** For each stream, the first sequence numbers of its later stints. */
  private final Map<Long, NavigableSet<Long>> resumedAt = new HashMap<>();

  private boolean begun;
  private boolean begunLate;

  /**
   * Each definite outcome or settlement that reaches the disk goes to {@code outcomes}, and each
   * later stint to {@code resumed}, with its first sequence number.
   */
  public DiskWitness(Consumer<Transfer> outcomes, BiConsumer<Long, Long> resumed) {
    this.resumed = resumed;
    this.outcomes = outcomes;
  }

  /**
   * Takes the bytes that were written at an offset of a segment. They may end in a torn frame.
   *
   * @param refused whether the node was told that the write failed, even if every byte arrived
   */
  public void written(byte[] bytes, int offset, boolean refused) {
    In in = new In(bytes);
    for (boolean first = offset == 0; in.remaining() > Long.BYTES; first = false) {
      int length = (int) (in.fixed() >>> 32);
      if (length > in.remaining()) {
        return;
      }
      In body = new In(bytes, in.skip(length), length);
      // The first frame of a segment repeats what earlier ones hold.
      if (!first) {
        LogEntry.readAll(body, entry -> take(entry, refused));
      }
    }
  }

  /** Whether its node learnt that the log began before it saw any stream, unlike a wiped one. */
  public boolean hasBegun() {
    return begun && !begunLate;
  }

  public boolean hasHeldIntent(long stream, long sequence) {
    return streams.containsKey(stream) && streams.get(stream).counts().recorded() > sequence;
  }

  public boolean hasHeldOutcome(long stream, long sequence) {
    return hasHeldIntent(stream, sequence)
        && streams.get(stream).open().stream().noneMatch(open -> open.sequence() == sequence);
  }

  /** Whether it has seen a stint begin at one of these sequence numbers. */
  public boolean hasResumed(long stream, long from, long through) {
    return resumedAt.containsKey(stream)
        && !resumedAt.get(stream).subSet(from, true, through, true).isEmpty();
  }

  public boolean hasHeldSettlement(long stream, long sequence) {
    return settlements.contains(List.of(stream, sequence));
  }

  public boolean hasHeldAcknowledgement(long stream, long sequence) {
    return acknowledgements.contains(List.of(stream, sequence));
  }

  private void logged(Transfer transfer) {
    outcomes.accept(transfer);
    if (transfer.outcome() == Outcome.COMMITTED && !transfer.settled()) {
      unconfirmed.add(idOf(transfer));
    }
  }

  private static List<Long> idOf(Transfer transfer) {
    return List.of(transfer.stream(), transfer.sequence());
  }

  private void startAt(long stream, Cursor start) {
    starts.put(stream, start);
    bytes.put(stream, new Out());
    streams.put(stream, new Decoder(stream, start, this::logged));
  }

  private void read(long stream, In records) {
    bytes.get(stream).raw(records.array(), records.skip(0), records.remaining());
    streams.get(stream).read(records);
  }

  /** A disk that was wiped may once have had unrecorded intents beyond the start of a stint. */
  private void begin(long stream, Stint stint) {
    if (!streams.containsKey(stream)) {
      startAt(stream, Cursor.START);
    }
    Decoder decoder = streams.get(stream);
    int known = stints.getOrDefault(stream, 0);
    stints.merge(stream, stint.number(), Math::max);
    if (stint.number() < Math.max(1, known)) {
      return;
    }
    if (stint.number() > known && decoder.offset() > stint.since()) {
      Cursor start = starts.get(stream);
      In kept = new In(bytes.get(stream).array(), 0, (int) (stint.since() - start.offset()));
      startAt(stream, start);
      read(stream, kept);
    }
    if (streams.get(stream).offset() == stint.since()) {
      long first = streams.get(stream).counts().recorded();
      resumedAt.computeIfAbsent(stream, none -> new TreeSet<>()).add(first);
      resumed.accept(Stint.id(stream, stint.number()), first);
    }
  }

  private void take(LogEntry entry, boolean refused) {
    begunLate |= !begun && !(entry instanceof LogEntry.Wiped);
    if (entry instanceof LogEntry.Wiped mark) {
      begun |= !mark.wiped() && !refused;
    } else if (entry instanceof Closure closure) {
      begin(closure.stream(), closure.stint());
      closure.stint().inherited().values().forEach(outcomes);
      closure.settlements().values().forEach(outcomes);
      closure.replies().values().forEach(outcomes);
      closure.settlements().values().forEach(settled -> settlements.add(idOf(settled)));
    } else if (entry instanceof LogEntry.Piece piece) {
      if (!streams.containsKey(piece.stream())) {
        startAt(piece.stream(), Cursor.START);
      }
      if (piece.base() != null && piece.offset() > streams.get(piece.stream()).offset()) {
        startAt(piece.stream(), piece.base());
      }
      Decoder decoder = streams.get(piece.stream());
      piece.after(decoder.offset()).ifPresent(records -> read(piece.stream(), records));
      if (!refused && piece.end() >= decoder.offset()) {
        unconfirmed.removeIf(id -> id.get(0) == piece.stream() && acknowledgements.add(id));
      }
    }
  }
}
