package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.harness.log.disk.Disk;
import io.ledgerwatch.harness.log.disk.Segment;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Out;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts entries on the disk, and only then applies them, so memory never holds what a crash would
 * lose. The fsync blocks the loop; all that arrives meanwhile shares the next one.
 */
final class Journal {
  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);
  private static final int MAX_BATCH_BYTES = 32 << 20;

  /** A segment is at least so many times its checkpoint, which grows with every closure. */
  private static final int CHECKPOINTS_A_SEGMENT = 4;

  private record Waiter(List<? extends LogEntry> entries, CompletableFuture<Void> applied) {}

  private final Disk disk;
  private final Loop loop;
  private final Holdings holdings;
  private final boolean keepAll;

  /** For each segment from {@link #replayFrom} on, how long the streams were when it began. */
  private final Map<Long, Map<Long, Long>> startLengths = new HashMap<>();

  private List<Waiter> waiters = new ArrayList<>();
  private Out batch = new Out();
  private long oldest = 1;
  private long replayFrom = 1;
  private long segment = 1;
  private int size;
  private int checkpointSize;
  private boolean failing;

  /** Whether the last segment ends in a bad frame. In any other, that would count as damage. */
  private boolean tornTail;

  Journal(Disk disk, Loop loop, Holdings holdings, boolean keepAll) {
    this.disk = disk;
    this.loop = loop;
    this.holdings = holdings;
    this.keepAll = keepAll;
    try {
      replay(disk.segments());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the intent log", e);
    }
  }

  /** Whether the last write was refused by the disk. */
  boolean failing() {
    return failing;
  }

  /**
   * Completes on the loop, right after the entries are applied and before any later ones are. If it
   * fails, they were not applied.
   */
  CompletableFuture<Void> record(List<? extends LogEntry> entries) {
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (batch.size() > MAX_BATCH_BYTES) {
      return CompletableFuture.failedFuture(LogCalls.refusal("the disk is not keeping up"));
    }
    if (waiters.isEmpty()) {
      loop.execute(this::flush);
    }
    entries.forEach(entry -> entry.write(batch));
    Waiter waiter = new Waiter(entries, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.applied();
  }

  /** Deletes verified segments that the disk has no room for, and tries a failed disk again. */
  void tick() {
    while (replayFrom < segment) {
      Map<Long, Long> lengths = startLengths.get(replayFrom + 1);
      if (lengths == null || !holdings.trimmedTo(lengths)) {
        break;
      }
      startLengths.remove(replayFrom++);
    }
    long kept = (long) disk.keptSegments() * disk.segmentBytes() / fullSize();
    // A full disk gives up the older half at each try, and so keeps what it can.
    long keepFrom =
        Math.min(replayFrom, failing ? (oldest + replayFrom + 1) / 2 : segment - kept + 1);
    try {
      for (; !keepAll && oldest < keepFrom; oldest++) {
        disk.delete(oldest);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete segment {} of the intent log: {}", oldest, e.toString());
    }
    if (failing && waiters.isEmpty()) {
      record(List.of(new LogEntry.Wiped(holdings.wiped())));
    }
  }

  private void flush() {
    List<Waiter> flushed = waiters;
    Out entries = batch;
    waiters = new ArrayList<>();
    batch = new Out(entries.size());
    try {
      write(entries);
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("The intent log refuses records until its disk takes them: {}", e.toString());
      }
      failing = true;
      CallException refusal = LogCalls.refusal("the disk cannot be written: " + e.getMessage());
      flushed.forEach(waiter -> waiter.applied().completeExceptionally(refusal));
      return;
    }
    failing = false;
    for (Waiter waiter : flushed) {
      waiter.entries().forEach(holdings::apply);
      waiter.applied().complete(null);
    }
  }

  private void write(Out entries) throws IOException {
    if (size >= fullSize() && !tornTail) {
      segment++;
      size = 0;
    }
    Out frames = new Out(entries.size() + Long.BYTES);
    if (size == 0) {
      Out first = Segment.header(replayFrom);
      holdings.checkpoint().forEach(entry -> entry.write(first));
      Segment.frame(first, frames);
      if (!holdings.closures().all().isEmpty()) {
        Out closures = new Out();
        holdings.closures().all().forEach(closure -> closure.write(closures));
        Segment.frame(closures, frames);
      }
      checkpointSize = frames.size();
    }
    Segment.frame(entries, frames);
    disk.write(segment, size, frames.array(), frames.size());
    if (size == 0) {
      startLengths.put(segment, holdings.checkpointed());
    }
    size += frames.size();
    tornTail = false;
  }

  private long fullSize() {
    return Math.max(disk.segmentBytes(), (long) CHECKPOINTS_A_SEGMENT * checkpointSize);
  }

  private void replay(List<Long> numbers) throws IOException {
    if (numbers.isEmpty()) {
      return;
    }
    oldest = numbers.get(0);
    long last = numbers.get(numbers.size() - 1);
    replayFrom = firstNeeded(numbers);
    for (segment = replayFrom; ; segment++) {
      byte[] bytes = numbers.contains(segment) ? disk.read(segment) : new byte[0];
      Segment read = Segment.parse(bytes);
      if (read.format() != Segment.FORMAT) {
        throw new IOException("segment " + segment + " was written by an earlier release");
      }
      size = read.soundBytes();
      for (int i = 0; i < read.bodies().size(); i++) {
        LogEntry.readAll(read.bodies().get(i), holdings::apply);
        if (i == 0) {
          startLengths.put(segment, holdings.checkpointed());
        }
      }
      if (segment == last) {
        tornTail = size < bytes.length;
        return;
      }
      if (size == 0 || size < bytes.length) {
        discardAfterDamage(numbers);
        return;
      }
    }
  }

  private long firstNeeded(List<Long> numbers) throws IOException {
    for (int i = numbers.size() - 1; i >= 0; i--) {
      Segment read = Segment.parse(disk.read(numbers.get(i)));
      if (!read.bodies().isEmpty()) {
        return Math.max(oldest, read.replayFrom());
      }
    }
    return oldest;
  }

  /** Only the last segment can be torn by a crash. Damage before it counts as a lost disk. */
  private void discardAfterDamage(List<Long> numbers) throws IOException {
    LOG.warn("Segment {} of the intent log is damaged; catching up from there", segment);
    for (int i = numbers.size() - 1; i >= 0 && numbers.get(i) > segment; i--) {
      disk.delete(numbers.get(i));
    }
    List<LogEntry> marks = new ArrayList<>(List.of(new LogEntry.Wiped(true)));
    holdings
        .all()
        .forEach(replica -> marks.add(new LogEntry.CopyLost(replica.view.stream(), true)));
    marks.forEach(holdings::apply);
    loop.execute(() -> record(marks));
  }
}
