package io.ledgerwatch.harness.worker;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.IntentLog;
import io.ledgerwatch.harness.log.StreamIds;
import io.ledgerwatch.harness.log.StreamWriter;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one node and their streams: opens, replaces and closes them. A worker has one
 * stream at a time, unless the store is so far away that one ring of slots is too short for it.
 */
final class WorkerStreams {
  /** Each opening is five calls. Thousands at once wait for each other until all time out. */
  private static final int MAX_OPENING = 128;

  private final RunSpec spec;
  private final Loop loop;
  private final IntentLog log;
  private final ReplyBook book;
  private final HandIns handIns;
  private final List<Worker> workers = new ArrayList<>();

  /** Streams that take no more intents, and close once their outcomes are definite. */
  private final List<WorkerStream> retired = new ArrayList<>();

  private final Deque<Worker> toOpen = new ArrayDeque<>();

  /** The workers for which an id is being claimed. Two claims of one worker would clash. */
  private final Set<Integer> opening = new HashSet<>();

  private final int mostStreams;
  private StreamIds ids = StreamIds.ANY;
  private int turn;

  WorkerStreams(
      RunSpec spec, String node, Loop loop, IntentLog log, ReplyBook book, HandIns handIns) {
    this.spec = spec;
    this.loop = loop;
    this.log = log;
    this.book = book;
    this.handIns = handIns;
    int first = spec.workerNodes().indexOf(node);
    if (first < 0) {
      throw new IllegalArgumentException(node + " is not a worker node");
    }
    for (int number = first; number < spec.workers(); number += spec.workerNodes().size()) {
      workers.add(new Worker(number));
    }
    mostStreams = workers.size() * spec.mostRings();
  }

  int size() {
    return workers.size();
  }

  /** The stream of the worker whose turn it is, if that takes intents. */
  @Nullable WorkerStream takeTurn() {
    turn = (turn + 1) % workers.size();
    return workers.get(turn).openStream();
  }

  boolean hasOpenStream() {
    return workers.stream().anyMatch(worker -> worker.openStream() != null);
  }

  /** Whether there are open streams, and none can go on before the audit does. */
  boolean awaitAudit() {
    return hasOpenStream()
        && workers.stream()
            .flatMap(worker -> Stream.ofNullable(worker.openStream()))
            .allMatch(WorkerStream::awaitsAudit);
  }

  /** Those that have not closed yet. */
  List<WorkerStream> all() {
    return Stream.concat(
            retired.stream(), workers.stream().flatMap(one -> Stream.ofNullable(one.stream)))
        .toList();
  }

  Optional<TransferId> unrecordedCommit() {
    return all().stream().flatMap(stream -> stream.unrecordedCommit().stream()).findFirst();
  }

  void keepAlive() {
    for (Worker worker : workers) {
      if (worker.stream != null) {
        worker.stream.keepAlive();
      }
    }
    retired.forEach(WorkerStream::keepAlive);
  }

  /** Gives a new stream to each worker that has none, or one that is sealed or stalled. */
  void replenish(StreamIds free) {
    ids = free;
    // With one group there is nowhere else to go, and a further stream adds slots to the store.
    boolean canMove = spec.logGroups().size() > 1;
    for (Worker worker : workers) {
      WorkerStream stream = worker.stream;
      boolean serves = stream != null && !stream.isSealed() && !(stream.isStalled() && canMove);
      if (!serves && !worker.opening) {
        worker.opening = true;
        toOpen.add(worker);
      }
    }
    openMore();
  }

  /**
   * Doubles the streams, if all are open and have fewer slots than this. The next order opens the
   * new ones.
   */
  void widenTo(long slots) {
    if ((long) workers.size() * spec.slots() < slots
        && 2 * workers.size() <= mostStreams
        && workers.stream().allMatch(worker -> worker.openStream() != null)) {
      List.copyOf(workers).forEach(worker -> workers.add(new Worker(worker.number)));
    }
  }

  void retireAll() {
    toOpen.clear();
    workers.forEach(this::retire);
  }

  /** Closes each retired or sealed stream that waits for nothing more, or hands its replies in. */
  void closeRetired() {
    for (Worker worker : workers) {
      if (worker.stream != null && worker.stream.isSealed()) {
        retire(worker);
      }
    }
    retired.removeIf(this::tryClose);
  }

  /** Whether a stream is over, and still waits for a reply or a settlement. */
  boolean isClosing() {
    return !retired.isEmpty();
  }

  private boolean tryClose(WorkerStream stream) {
    if (stream.canClose()) {
      handIns.unlessClosed(stream.progress().stint(), stream.close());
      return true;
    }
    return false;
  }

  private void openMore() {
    while (opening.size() < MAX_OPENING
        && !toOpen.isEmpty()
        && opening.add(toOpen.element().number)) {
      Worker worker = toOpen.remove();
      loop.when(log.open(worker.number, ids), (writer, failure) -> opened(worker, writer, failure));
    }
  }

  private void opened(Worker worker, StreamWriter writer, @Nullable Throwable failure) {
    if (failure != null) {
      throw new IllegalStateException("worker " + worker.number + " got no stream", failure);
    }
    retire(worker);
    worker.opening = false;
    worker.stream =
        new WorkerStream(
            writer, spec.slots(), spec.keepsReceipts(), spec.bank().terms().repeat() > 0);
    book.opened(worker.stream.progress());
    opening.remove(worker.number);
    openMore();
  }

  private void retire(Worker worker) {
    if (worker.stream != null) {
      retired.add(worker.stream);
      worker.stream = null;
    }
  }

  private static final class Worker {
    final int number;
    @Nullable WorkerStream stream;
    boolean opening;

    Worker(int number) {
      this.number = number;
    }

    @Nullable WorkerStream openStream() {
      return stream != null && stream.takesIntents() ? stream : null;
    }
  }
}
