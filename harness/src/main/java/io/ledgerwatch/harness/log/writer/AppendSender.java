package io.ledgerwatch.harness.log.writer;

import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.protocol.Append;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.stream.Records;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Carries a worker node's streams to one log node. One message is in flight at a time, and the next
 * takes all that gathered meanwhile. Nothing is queued for a slow or dead node: it is sent what it
 * lacks, from the streams' own records, when it answers again.
 */
final class AppendSender {
  /** A log node pays mostly by the message and the stream, and little by the record. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final Duration RETRY = Duration.ofMillis(100);

  /** One lost message must not keep a stream silent for long enough to have it sealed. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final String node;
  private final int index;
  private final Network network;
  private final Loop loop;
  private final Collection<QuorumWriter> writers;
  private long incarnation;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private boolean busy;

  /**
   * Makes an idle sender.
   *
   * @param index the node's place in its group
   * @param writers a live view of the streams on that group
   */
  AppendSender(
      String node, int index, Network network, Loop loop, Collection<QuorumWriter> writers) {
    this.node = node;
    this.index = index;
    this.network = network;
    this.loop = loop;
    this.writers = writers;
  }

  /**
   * Sends what the node lacks, unless a message is on its way.
   *
   * @param askAgain whether to ask about records that it holds but has not acknowledged
   */
  void send(boolean askAgain) {
    if (busy) {
      return;
    }
    List<QuorumWriter> behind = new ArrayList<>();
    for (QuorumWriter writer : writers) {
      if (writer.isDue(index, askAgain)) {
        behind.add(writer);
      }
    }
    if (behind.isEmpty()) {
      return;
    }
    int share = Math.max(1, LogCalls.CATCH_UP_BYTES / behind.size());
    List<Append.Part> parts = new ArrayList<>(behind.size());
    behind.forEach(writer -> parts.add(part(writer, share)));
    busy = true;
    long sentAt = loop.nanoTime();
    Out body = new Append(incarnation, parts).write();
    loop.when(
        network.call(node, LogCalls.APPEND, body, Duration.ofNanos(timeoutNanos)),
        (reply, failure) -> {
          adaptTimeout(loop.nanoTime() - sentAt);
          if (failure == null) {
            answered(behind, Append.Reply.read(reply));
            resume(Duration.ofNanos(Math.max(0, sentAt + GAP_NANOS - loop.nanoTime())));
          } else {
            behind.forEach(writer -> writer.progress(index).held = QuorumWriter.NodeCopy.UNKNOWN);
            resume(RETRY);
          }
        });
  }

  /** A slow answer, or none, lengthens the timeout at once; fast ones shorten it by degrees. */
  private void adaptTimeout(long waitedNanos) {
    long wanted = Math.max(2 * waitedNanos, timeoutNanos - timeoutNanos / 8);
    timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, Math.min(wanted, LogCalls.WRITE_TIMEOUT.toNanos()));
  }

  /** Where the node's length is not known, an empty piece asks for it. */
  private Append.Part part(QuorumWriter writer, int maxBytes) {
    QuorumWriter.NodeCopy progress = writer.progress(index);
    Records records = writer.view().records();
    long from = progress.held == QuorumWriter.NodeCopy.UNKNOWN ? records.length() : progress.held;
    LogEntry.Piece piece = records.piece(from, maxBytes, false);
    return new Append.Part(
        piece,
        writer.birth().mark(),
        writer.view().stint().since(),
        progress.openedUnder == incarnation,
        piece.end() == records.length());
  }

  private void answered(List<QuorumWriter> asked, Append.Reply reply) {
    if (reply.incarnation() != incarnation) {
      incarnation = reply.incarnation();
      for (QuorumWriter writer : writers) {
        writer.progress(index).held = QuorumWriter.NodeCopy.UNKNOWN;
        writer.progress(index).acknowledged = 0;
      }
      return;
    }
    for (int i = 0; i < asked.size(); i++) {
      asked.get(i).answered(index, reply.acks().get(i));
    }
  }

  private void resume(Duration delay) {
    loop.schedule(
        delay,
        () -> {
          busy = false;
          send(false);
        });
  }
}
