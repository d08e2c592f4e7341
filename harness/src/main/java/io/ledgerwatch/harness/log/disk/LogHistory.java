package io.ledgerwatch.harness.log.disk;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Decoder;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.stream.Births;
import io.ledgerwatch.harness.log.stream.Closures;
import io.ledgerwatch.wire.In;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the retained transfers from log nodes' data folders, while the nodes run or afterwards.
 * Each stream is pieced together from whichever nodes hold it, so each transfer comes once. Memory
 * does not grow with the number of transfers.
 */
public final class LogHistory {
  /** A stretch of a stream that one folder holds without a gap. */
  private static final class Stretch {
    final SegmentFiles folder;
    final Cursor start;
    long end;

    Stretch(SegmentFiles folder, Cursor start) {
      this.folder = folder;
      this.start = start;
      end = start.offset();
    }
  }

  /** One stream, as far as it has been read. */
  private static final class StreamSoFar {
    final List<Stretch> unread = new ArrayList<>();
    Decoder decoder;

    /** How far each node's copy reaches. */
    final Map<Path, Long> lengths = new HashMap<>();

    /** The first intent that lies beyond the stream's end, once the records have passed that. */
    long firstUnrecorded = Long.MAX_VALUE;

    private final Consumer<Transfer> sink;

    StreamSoFar(long stream, Consumer<Transfer> sink) {
      this.sink = sink;
      decoder = new Decoder(stream, Cursor.START, this::give);
    }

    void give(Transfer transfer) {
      if (transfer.sequence() < firstUnrecorded || transfer.outcome() == Outcome.COMMITTED) {
        sink.accept(transfer);
      }
    }

    /**
     * Where the run took the stream to end. A node that missed the seal may alone hold later
     * intents, which were never recorded or sent, and which no report counts.
     */
    long end(Closure closure) {
      Cursor retired = closure.retiredAt();
      long onTwo =
          lengths.values().stream()
              .sorted(Comparator.reverseOrder())
              .skip(1)
              .findFirst()
              .orElse(0L);
      return Math.max(closure.length(), retired != null ? retired.offset() : onTwo);
    }

    boolean continuesIn(Stretch stretch) {
      return stretch.start.offset() <= decoder.offset();
    }
  }

  private final Consumer<Transfer> sink;
  private final Map<Long, StreamSoFar> streams = new TreeMap<>();
  private final Closures closures = new Closures();
  private final Births births = new Births();
  private boolean trimmed;

  private final Map<Outcome, Long> given = new EnumMap<>(Outcome.class);

  private LogHistory(Consumer<Transfer> sink) {
    this.sink = sink.andThen(transfer -> given.merge(transfer.outcome(), 1L, Long::sum));
  }

  /**
   * What the folders say of the transfers that were given.
   *
   * @param trimmed whether older ones are gone
   * @param damaged the folders with a bad frame that is no torn tail
   * @param unlogged acknowledged commits that were given from replies, as their records are gone
   * @param doubtful those given as unknown though they were settled as aborted, as their replies
   *     are lost or still due
   */
  public record Summary(
      Counts given, boolean trimmed, Set<Path> damaged, long unlogged, long doubtful) {}

  /** Gives each retained transfer to a sink, roughly in the order of their outcomes. */
  public static Summary read(List<Path> dataDirs, Consumer<Transfer> sink) throws IOException {
    Map<SegmentFiles, Path> folders = new LinkedHashMap<>();
    try {
      for (Path dataDir : dataDirs) {
        FileDisk disk = new FileDisk(dataDir);
        folders.put(new SegmentFiles(disk.archive()), dataDir);
        folders.put(new SegmentFiles(disk), dataDir);
      }
      return new LogHistory(sink).read(folders);
    } finally {
      for (SegmentFiles folder : folders.keySet()) {
        folder.close();
      }
    }
  }

  private Summary read(Map<SegmentFiles, Path> nodes) throws IOException {
    Set<SegmentFiles> folders = nodes.keySet();
    for (SegmentFiles folder : folders) {
      Map<Long, Stretch> last = new HashMap<>();
      folder.scan(entry -> survey(folder, Objects.requireNonNull(nodes.get(folder)), last, entry));
    }
    if (births.clashed()) {
      throw new IOException("the log was begun twice, and its disks hold two streams with one id");
    }
    while (skipGaps()) {
      for (SegmentFiles folder : folders) {
        boolean useful = false;
        for (StreamSoFar soFar : streams.values()) {
          soFar.unread.removeIf(stretch -> stretch.end <= soFar.decoder.offset());
          useful |= soFar.unread.removeIf(s -> s.folder == folder && soFar.continuesIn(s));
        }
        if (useful) {
          folder.scan(this::decode);
        }
      }
    }
    streams.forEach(
        (stream, soFar) ->
            soFar
                .decoder
                .open()
                .forEach(open -> soFar.give(closures.of(stream).provenOutcome(open))));
    List<Transfer> unlogged = closures.all().stream().flatMap(this::unlogged).toList();
    unlogged.forEach(sink);
    return new Summary(
        new Counts(
            given.getOrDefault(Outcome.COMMITTED, 0L),
            given.getOrDefault(Outcome.ABORTED, 0L),
            given.getOrDefault(Outcome.UNKNOWN, 0L),
            0),
        trimmed || closures.all().stream().anyMatch(this::lacksRecords),
        folders.stream().filter(SegmentFiles::damaged).map(nodes::get).collect(Collectors.toSet()),
        unlogged.size(),
        closures.all().stream()
            .flatMap(closure -> closure.settlements().values().stream().filter(closure::isDoubtful))
            .count());
  }

  /** The commits that a worker handed in from beyond the records, which have gone back. */
  private Stream<Transfer> unlogged(Closure closure) {
    StreamSoFar soFar = streams.get(closure.stream());
    long records = soFar == null ? 0 : soFar.decoder.counts().recorded();
    return closure.replies().values().stream()
        .filter(told -> told.sequence() >= records && told.outcome() == Outcome.COMMITTED)
        .filter(told -> !closure.settlements().containsKey(told.sequence()));
  }

  private boolean lacksRecords(Closure closure) {
    Cursor end = closure.retiredAt();
    StreamSoFar soFar = streams.get(closure.stream());
    return end != null && (soFar == null || soFar.decoder.counts().recorded() < end.nextSequence());
  }

  private void survey(SegmentFiles folder, Path node, Map<Long, Stretch> last, LogEntry entry) {
    if (entry instanceof LogEntry.Piece piece) {
      Stretch stretch = last.get(piece.stream());
      if (stretch == null || piece.offset() > stretch.end) {
        Cursor start = piece.offset() == 0 ? Cursor.START : piece.base();
        if (start == null) {
          return;
        }
        stretch = new Stretch(folder, start);
        last.put(piece.stream(), stretch);
        soFar(piece.stream()).unread.add(stretch);
      }
      stretch.end = Math.max(stretch.end, piece.end());
      soFar(piece.stream()).lengths.merge(node, stretch.end, Math::max);
    } else if (entry instanceof Closure closure) {
      closures.add(closure);
    } else if (entry instanceof LogEntry.Birth birth) {
      births.admit(List.of(birth));
    }
  }

  /** Moves each stream past records that no folder has, and returns whether any has more. */
  private boolean skipGaps() {
    boolean more = false;
    for (Map.Entry<Long, StreamSoFar> stream : streams.entrySet()) {
      StreamSoFar soFar = stream.getValue();
      more |= !soFar.unread.isEmpty();
      if (!soFar.unread.isEmpty() && soFar.unread.stream().noneMatch(soFar::continuesIn)) {
        Cursor next =
            Collections.min(soFar.unread, Comparator.comparingLong(s -> s.start.offset())).start;
        Counts before = soFar.decoder.counts();
        trimmed |= next.nextSequence() > before.committed() + before.aborted();
        soFar.decoder = new Decoder(stream.getKey(), next, soFar::give);
      }
    }
    return more;
  }

  private void decode(LogEntry entry) {
    if (entry instanceof LogEntry.Piece piece) {
      StreamSoFar soFar = streams.get(piece.stream());
      if (soFar != null) {
        long end = soFar.end(closures.of(piece.stream()));
        piece.after(soFar.decoder.offset()).ifPresent(records -> decode(soFar, records, end));
      }
    }
  }

  private static void decode(StreamSoFar soFar, In records, long end) {
    long within = end - soFar.decoder.offset();
    if (within >= 0 && within < records.remaining()) {
      soFar.decoder.read(new In(records.array(), records.skip((int) within), (int) within));
      soFar.firstUnrecorded = soFar.decoder.counts().recorded();
    }
    soFar.decoder.read(records);
  }

  private StreamSoFar soFar(long stream) {
    return streams.computeIfAbsent(stream, id -> new StreamSoFar(id, sink));
  }
}
