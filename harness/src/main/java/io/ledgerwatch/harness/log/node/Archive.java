package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.harness.log.disk.Disk;
import io.ledgerwatch.harness.log.disk.LogHistory;
import io.ledgerwatch.harness.log.disk.Segment;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.stream.Closures;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For a run that keeps its whole log. Catching up passes over what was verified, so a node that has
 * done so reads through its peers' segments, one a tick, and keeps a second copy of each stream
 * from its first byte on. Only {@link LogHistory} and other nodes' archives read that copy.
 */
final class Archive {
  private static final Logger LOG = LoggerFactory.getLogger(Archive.class);

  /** A peer's own gaps may be filled by the other peer, and then it is worth reading again. */
  private static final int MAX_READS_WITH_GAPS = 3;

  private final Network network;
  private final Loop loop;
  private final Holdings holdings;
  private final Disk journal;
  private final Disk archive;
  private final Queue<Source> sources = new ArrayDeque<>();
  private final Map<Long, Long> lengths = new HashMap<>();
  private final Closures closures = new Closures();

  /** The last of the archive's own segments that {@link #lengths} takes in. */
  private long last;

  private long segmentsRead;
  private boolean busy;

  Archive(List<String> peers, Network network, Loop loop, Holdings holdings, Disk journal) {
    this.network = network;
    this.loop = loop;
    this.holdings = holdings;
    this.journal = journal;
    archive = journal.archive();
    peers.forEach(peer -> sources.add(new Source(peer, 0, 0)));
    LogCalls.serve(network, loop, LogCalls.SEGMENT, this::handOver);
  }

  /** Whether it has all that it can get from the peers that answer. */
  boolean isDone() {
    return sources.stream()
        .allMatch(one -> one.silent || (one.done && one.next(holdings.skips()).done));
  }

  long segmentsRead() {
    return segmentsRead;
  }

  void tick() {
    if (busy || holdings.skips() == 0 || holdings.births().clashed()) {
      return;
    }
    try {
      Optional<Long> unread = after(archive, last);
      if (unread.isPresent()) {
        Segment.parse(archive.read(unread.get())).taken(new HashSet<>(), this::note);
        last = unread.get();
        segmentsRead++;
      } else {
        ask(sources.element());
      }
    } catch (IOException e) {
      LOG.warn("Cannot read the archive of the intent log: {}", e.toString());
    }
  }

  private void ask(Source source) {
    if (source.done) {
      sources.remove();
      sources.add(source.next(holdings.skips()));
      return;
    }
    busy = true;
    Out request = new Out().flag(source.inArchive).unsigned(source.segment);
    loop.when(
        network.call(source.peer, LogCalls.SEGMENT, request, LogCalls.SEGMENT_TIMEOUT),
        (reply, failure) -> {
          busy = false;
          source.silent = failure != null;
          if (failure == null) {
            take(source, reply);
          } else {
            sources.add(sources.remove());
          }
        });
  }

  private void take(Source source, In reply) {
    long segment = reply.unsigned();
    try {
      if (segment == 0) {
        source.done = !source.inArchive;
        source.inArchive = false;
      } else {
        keep(source, Segment.parse(reply.bytes()));
      }
      source.segment = segment;
      segmentsRead++;
    } catch (IOException e) {
      LOG.warn("Cannot add to the archive of the intent log: {}", e.toString());
    }
  }

  /** Writes what a peer's segment adds. It counts only once it is on the disk. */
  private void keep(Source source, Segment segment) throws IOException {
    Map<Long, Long> reached = new HashMap<>(lengths);
    Set<Long> sealed = new HashSet<>(source.sealed);
    List<LogEntry> news = new ArrayList<>();
    segment.taken(
        sealed,
        entry -> {
          if (entry instanceof LogEntry.Piece piece) {
            long length = reached.getOrDefault(piece.stream(), 0L);
            source.gaps |= piece.offset() > length;
            piece
                .after(length)
                .ifPresent(
                    records -> {
                      news.add(new LogEntry.Piece(piece.stream(), true, null, length, records));
                      reached.put(piece.stream(), piece.end());
                    });
          } else if (entry instanceof Closure closure && closures.isNews(closure)) {
            news.add(entry);
          }
        });
    if (!news.isEmpty()) {
      Out body = Segment.header(0);
      news.forEach(entry -> entry.write(body));
      Out frame = new Out();
      Segment.frame(body, frame);
      archive.write(last + 1, 0, frame.array(), frame.size());
      last++;
      news.forEach(this::note);
    }
    source.sealed.addAll(sealed);
  }

  private void note(LogEntry entry) {
    if (entry instanceof Closure closure) {
      closures.add(closure);
    } else if (entry instanceof LogEntry.Piece piece
        && piece.after(lengths.getOrDefault(piece.stream(), 0L)).isPresent()) {
      lengths.put(piece.stream(), piece.end());
    }
  }

  /** Answers with the number and the bytes of the next segment, or with 0. */
  private CompletableFuture<Out> handOver(In request) {
    Disk disk = request.flag() ? archive : journal;
    try {
      long segment = after(disk, request.unsigned()).orElse(0L);
      Out reply = new Out().unsigned(segment);
      return CompletableFuture.completedFuture(
          segment == 0 ? reply : reply.bytes(disk.read(segment)));
    } catch (IOException e) {
      throw LogCalls.refusal("the disk cannot be read: " + e.getMessage());
    }
  }

  private static Optional<Long> after(Disk disk, long segment) throws IOException {
    return disk.segments().stream().filter(number -> number > segment).findFirst();
  }

  /** One read through a peer's segments: its archive first, which holds the older records. */
  private static final class Source {
    final String peer;

    /** The node's count of skips when the read began. With none, there is nothing to read. */
    final long skips;

    final int attempt;
    final Set<Long> sealed = new HashSet<>();
    boolean inArchive = true;
    long segment;
    boolean gaps;
    boolean silent;
    boolean done;

    Source(String peer, long skips, int attempt) {
      this.peer = peer;
      this.skips = skips;
      this.attempt = attempt;
      done = skips == 0;
    }

    Source next(long skipsNow) {
      if (skipsNow != skips) {
        return new Source(peer, skipsNow, 1);
      }
      return gaps && attempt < MAX_READS_WITH_GAPS ? new Source(peer, skips, attempt + 1) : this;
    }
  }
}
