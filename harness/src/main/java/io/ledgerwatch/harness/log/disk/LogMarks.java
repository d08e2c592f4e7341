package io.ledgerwatch.harness.log.disk;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.log.Settlements;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Decoder;
import io.ledgerwatch.harness.log.format.LogEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last commits that a log node's disk knows to have been acknowledged, and the outcomes in its
 * closures, read without the node. Its last segment is enough, as that begins with where every
 * stream stands.
 */
public final class LogMarks {
  private static final int EACH = 64;

  private final Workload workload;
  private final Map<Long, Decoder> decoders = new HashMap<>();
  private final Map<Long, Deque<Transfer>> marks = new TreeMap<>();

  /** For each worker, the latest of its retired streams that has a commit. */
  private final Map<Integer, Closure> retired = new HashMap<>();

  private final Map<Long, Long> stints = new HashMap<>();

  private final Map<Long, Closure> closures = new TreeMap<>();

  private LogMarks(Workload workload) {
    this.workload = workload;
  }

  public static List<Testimony> read(Disk disk, Workload workload) throws IOException {
    LogMarks found = new LogMarks(workload);
    List<Long> numbers = disk.segments();
    for (int i = numbers.size() - 1; i >= 0; i--) {
      Segment segment = Segment.parse(disk.peek(numbers.get(i), Integer.MAX_VALUE));
      if (!segment.bodies().isEmpty()) {
        segment.taken(new HashSet<>(), found::take);
        break;
      }
    }
    found.retired.values().forEach(closure -> found.note(closure.stream(), closure.retiredAt()));
    return Stream.concat(found.marks.keySet().stream(), found.closures.keySet().stream())
        .distinct()
        .sorted()
        .map(found::testimony)
        .filter(one -> !one.told().isEmpty() || one.isOnlyAClosure())
        .toList();
  }

  private Testimony testimony(long stream) {
    Closure closure = closures.getOrDefault(stream, Closure.none(stream));
    return new Testimony(
        stints.getOrDefault(stream, stream),
        List.copyOf(marks.getOrDefault(stream, new ArrayDeque<>())),
        0,
        Settlements.of(
            closure.settlements().values().stream()
                .filter(one -> one.outcome() != Outcome.UNKNOWN)
                .toList()));
  }

  private void take(LogEntry entry) {
    if (entry instanceof LogEntry.Piece piece) {
      Decoder decoder = decoders.get(piece.stream());
      Cursor base = piece.base() == null ? Cursor.START : piece.base();
      if (decoder == null || base.offset() > decoder.offset()) {
        decoder = new Decoder(piece.stream(), base, this::note);
        decoders.put(piece.stream(), decoder);
        note(piece.stream(), base);
      }
      piece.after(decoder.offset()).ifPresent(decoder::read);
    } else if (entry instanceof Closure closure) {
      stints.merge(closure.stream(), closure.stintId(), Math::max);
      if (!closure.settlements().isEmpty()) {
        closures.merge(closure.stream(), closure, Closure::merge);
      }
      Cursor end = closure.retiredAt();
      if (end == null) {
        closure.replies().values().forEach(this::note);
      } else if (end.acknowledged().transfers() > 0) {
        retired.merge(
            Streams.worker(closure.stream()), closure, (a, b) -> a.stream() > b.stream() ? a : b);
      }
    }
  }

  private void note(long stream, @Nullable Cursor cursor) {
    if (cursor != null) {
      cursor.acknowledged().marks(stream, workload).forEach(this::note);
    }
  }

  private void note(Transfer transfer) {
    if (transfer.outcome() == Outcome.COMMITTED && !transfer.settled()) {
      Deque<Transfer> latest = marks.computeIfAbsent(transfer.stream(), any -> new ArrayDeque<>());
      latest.add(transfer);
      if (latest.size() > EACH) {
        latest.remove();
      }
    }
  }
}
