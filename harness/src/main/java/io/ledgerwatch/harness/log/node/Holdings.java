package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.stream.Births;
import io.ledgerwatch.harness.log.stream.Closures;
import io.ledgerwatch.harness.log.stream.StreamView;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** All that one log node holds, in memory. It changes by entries that are on the disk already. */
final class Holdings {
  private final Loop loop;
  private final long hashKey;
  private final Workload workload;
  private final long incarnation;
  private final Closures closures = new Closures();
  private final Births births = new Births();
  private final Births born = new Births();
  private final NavigableMap<Long, Replica> ordered = new TreeMap<>();
  private final Long2ObjectHashMap<Replica> replicas = new Long2ObjectHashMap<>();
  private final Map<Integer, Integer> highestEpochs = new HashMap<>();

  /** Where the streams ended that were retired since the last checkpoint. */
  private final List<LogEntry> lastCursors = new ArrayList<>();

  private boolean wiped = true;
  private boolean knowsAllStreams;
  private boolean lostDisk;
  private long skips;

  Holdings(RunSpec spec, Loop loop) {
    this.loop = loop;
    workload = new Workload(spec.bank());
    hashKey = Hash.key(spec.bank().seed());
    // An empty disk has no counter to raise. Zero is kept for "not known".
    incarnation = loop.nanoTime() << 1 | 1;
  }

  long incarnation() {
    return incarnation;
  }

  boolean wiped() {
    return wiped;
  }

  boolean knowsAllStreams() {
    return knowsAllStreams;
  }

  /** From now on, a stream that this node does not know is one that it never acknowledged. */
  void learntAllStreams() {
    knowsAllStreams = true;
    lostDisk = false;
  }

  /** The node has started on an empty, damaged or copied disk. */
  void lostDisk() {
    lostDisk = true;
    all().forEach(replica -> replica.predatesDisk = true);
  }

  /** How often it has passed over verified records that it may never have had. */
  long skips() {
    return skips;
  }

  Closures closures() {
    return closures;
  }

  Births births() {
    return births;
  }

  @Nullable Replica get(long stream) {
    return replicas.get(stream);
  }

  Collection<Replica> all() {
    return ordered.values();
  }

  Collection<Replica> of(int worker) {
    return ordered.subMap(Streams.id(worker, 0), Streams.id(worker + 1, 0)).values();
  }

  boolean rests(Replica replica) {
    return replica.view.closed()
        && replica.succession.rests(replica, complete(replica.view.closure()));
  }

  int highestEpoch(int worker) {
    return highestEpochs.getOrDefault(worker, 0);
  }

  void verifiedBelow(long stream, long sequence) {
    Replica replica = replicas.get(stream);
    if (replica != null) {
      replica.view.verifiedBelow(sequence);
    }
  }

  void apply(LogEntry entry) {
    if (entry instanceof LogEntry.Piece piece) {
      change(piece.stream(), replica -> append(replica, piece));
    } else if (entry instanceof LogEntry.Seal seal) {
      change(seal.stream(), replica -> replica.sealed = true);
    } else if (entry instanceof Closure closure) {
      close(closure);
    } else if (entry instanceof LogEntry.CopyLost mark) {
      change(mark.stream(), replica -> replica.copyLost = mark.copyLost());
    } else if (entry instanceof LogEntry.Wiped mark) {
      wiped = mark.wiped();
    } else if (entry instanceof LogEntry.Birth birth) {
      births.admit(List.of(birth));
      born.admit(List.of(birth));
    }
  }

  /** Those of these births that are not on the disk yet. */
  Stream<LogEntry> unwritten(List<LogEntry.Birth> some) {
    return some.stream().filter(born::isNews).map(LogEntry.class::cast);
  }

  /** A closure, with all that is known here: earlier closures, logged outcomes, marks. */
  Closure complete(Closure closure) {
    Closure merged = closures.of(closure.stream()).merge(closure);
    Replica replica = replicas.get(closure.stream());
    if (replica == null) {
      return merged;
    }
    merged = merged.withReplies(replica.view.loggedDespite(merged), Long.MAX_VALUE, false);
    Cursor end = closure.retiredAt();
    // The other two have verified less than this copy holds, and it is about to be dropped.
    return end == null || replica.view.length() <= end.offset()
        ? merged
        : merged.withReplies(
            replica.view.records().head().cursor().acknowledged().marks(closure.stream(), workload),
            end.nextSequence(),
            false);
  }

  /** The closures to which this node has something to add, such as that a stream is retired. */
  List<Closure> newClosures() {
    List<Closure> news = new ArrayList<>();
    for (Replica replica : all()) {
      Closure known = replica.view.closure();
      boolean finished = replica.isFinished();
      if (replica.succession.retires(finished)) {
        news.add(complete(known).retire(replica.view.records().head().cursor()));
      } else if (replica.succession.tiresOf(finished && isPassedOver(replica)) && !known.spent()) {
        news.add(complete(known).spend());
      } else if (!known.settlements().isEmpty() && closures.isNews(complete(known))) {
        news.add(complete(known));
      }
    }
    return news;
  }

  /** Whether a stream does not rest, while its worker writes another. */
  private boolean isPassedOver(Replica replica) {
    return !rests(replica)
        && of(Streams.worker(replica.view.stream())).stream()
            .anyMatch(other -> !other.view.closed());
  }

  /** The entries that rebuild all this, but for the records and the closures. */
  List<LogEntry> checkpoint() {
    List<LogEntry> entries = new ArrayList<>(List.of(new LogEntry.Wiped(wiped)));
    entries.addAll(births.all());
    entries.addAll(lastCursors);
    for (Replica replica : all()) {
      long stream = replica.view.stream();
      Stint stint = replica.view.stint();
      if (stint.number() > 0) {
        entries.add(Closure.opening(stream, Stint.of(stint.number(), stint.since())));
      }
      entries.add(LogEntry.Piece.empty(stream, replica.view.records().head().cursor()));
      entries.add(new LogEntry.CopyLost(stream, replica.copyLost));
      if (replica.sealed) {
        entries.add(new LogEntry.Seal(stream));
      }
    }
    return entries;
  }

  /** A checkpoint is on the disk. Returns how long the streams are in it. */
  Map<Long, Long> checkpointed() {
    lastCursors.clear();
    Map<Long, Long> lengths = new HashMap<>();
    all().forEach(replica -> lengths.put(replica.view.stream(), replica.view.length()));
    return lengths;
  }

  /** Whether every record below these lengths has been trimmed. */
  boolean trimmedTo(Map<Long, Long> lengths) {
    return all().stream()
        .map(replica -> replica.view.records())
        .allMatch(records -> records.base().offset() >= lengths.getOrDefault(records.stream(), 0L));
  }

  /** Lists the streams, and the closures that changed after a number. */
  Listing listing(long seenChange, boolean restored) {
    Map<Long, Listing.Status> streams = new LinkedHashMap<>();
    all().forEach(replica -> streams.put(replica.view.stream(), replica.status()));
    Closures.Changes changes = closures.after(seenChange);
    return new Listing(
        incarnation,
        knowsAllStreams && !changes.more(),
        wiped,
        restored,
        births.clashed(),
        streams,
        changes,
        births.of(
            Stream.concat(
                streams.keySet().stream(), changes.closures().stream().map(Closure::stream))));
  }

  private void append(Replica replica, LogEntry.Piece piece) {
    Cursor base = piece.base();
    if (base != null && base.offset() > replica.view.length()) {
      skips++;
    }
    replica.view.add(piece, loop.nanoTime());
  }

  private void close(Closure closure) {
    long stream = closure.stream();
    Cursor end = closure.retiredAt();
    if (end != null && !closures.isRetired(stream)) {
      Replica replica = replicas.remove(stream);
      ordered.remove(stream);
      reserve(stream);
      skips += (replica == null ? 0 : replica.view.length()) < end.offset() ? 1 : 0;
      if (replica != null) {
        lastCursors.add(LogEntry.Piece.empty(stream, end));
      }
    }
    Closure merged = closures.add(closure);
    change(
        stream,
        replica -> {
          Replica now =
              merged.stint().number() > replica.view.stint().number()
                  ? inStint(replica, merged.stint())
                  : replica;
          now.sealed |= merged.seals();
          now.view.setClosure(merged);
          if (merged.spent()) {
            now.succession.withdrawOffer();
          }
        });
  }

  /** A disk that has come back may have unrecorded intents, where a later stint has others. */
  private Replica inStint(Replica replica, Stint later) {
    if (replica.view.length() <= later.since()) {
      replica.beginStint();
      replica.predatesDisk = lostDisk;
      return replica;
    }
    return add(replica.view.stream(), true, false);
  }

  private Replica add(long stream, boolean copyLost, boolean current) {
    Replica replica =
        new Replica(new StreamView(stream, hashKey, loop.nanoTime()), copyLost, current);
    replica.predatesDisk = lostDisk || copyLost;
    replicas.put(stream, replica);
    ordered.put(stream, replica);
    reserve(stream);
    return replica;
  }

  private void change(long stream, Consumer<Replica> change) {
    Replica replica = replicas.get(stream);
    if (replica == null) {
      if (closures.isRetired(stream)) {
        return;
      }
      replica = add(stream, wiped, knowsAllStreams);
    }
    change.accept(replica);
  }

  private void reserve(long stream) {
    highestEpochs.merge(Streams.worker(stream), Streams.epoch(stream), Math::max);
  }
}
