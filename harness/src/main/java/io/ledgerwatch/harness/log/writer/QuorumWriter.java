package io.ledgerwatch.harness.log.writer;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.StreamWriter;
import io.ledgerwatch.harness.log.format.Encoder;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.protocol.Append;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.stream.StreamView;
import io.ledgerwatch.wire.CallException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The writing end of one stream: its records, and how far each node of its group has them. */
final class QuorumWriter implements StreamWriter {
  /** A stream is stalled after so many of its log's ticks without a new acknowledgement. */
  private static final int STALL_TICKS = 15;

  /** An idle stream sends nothing, so after so many ticks it asks what has become of it. */
  private static final int IDLE_TICKS = 20;

  private record Sync(long length, long intents, CompletableFuture<Void> durable) {}

  /** What the writer knows of one log node's copy. */
  static final class NodeCopy {
    static final long UNKNOWN = -1;

    /** The node's incarnation when the stream was opened, or 0 if it did not say. */
    final long openedUnder;

    long held = UNKNOWN;
    long acknowledged;

    NodeCopy(long openedUnder) {
      this.openedUnder = openedUnder;
    }
  }

  private final Encoder encoder;
  private final Start start;
  private final StreamView view;
  private final long mark;
  private final List<NodeCopy> nodes;
  private final Runnable wake;
  private final Deque<Sync> syncs = new ArrayDeque<>();
  private long durable;
  private long recordedBelow;
  private int waitingTicks;
  private int idleTicks;
  private boolean overBudget;
  private boolean ended;
  private boolean sealed;
  private boolean retired;

  /**
   * Starts a stint that has been granted.
   *
   * @param wake asks for what was appended to be sent
   */
  QuorumWriter(Opener.Grant grant, Runnable wake) {
    view = grant.view();
    start = grant.start();
    mark = grant.mark();
    nodes = grant.incarnations().stream().map(NodeCopy::new).toList();
    this.wake = wake;
    encoder = new Encoder(view.records().head().cursor());
    durable = view.length();
    recordedBelow = start.sequence();
    for (Transfer inherited : view.open()) {
      if (inherited.settled()) {
        encoder.outcome(inherited.sequence(), Outcome.UNKNOWN, 0);
      }
      encoder.outcome(inherited.sequence(), inherited.outcome(), inherited.version());
    }
  }

  @Override
  public Start start() {
    return start;
  }

  /** No intent from this sequence number on can have been sent. */
  long recordedBelow() {
    return recordedBelow;
  }

  @Override
  public long stream() {
    return view.stream();
  }

  @Override
  public State state() {
    if (sealed) {
      return State.SEALED;
    }
    return overBudget || waitingTicks >= STALL_TICKS ? State.STALLED : State.OPEN;
  }

  @Override
  public boolean isWaiting() {
    return waitingTicks > 1;
  }

  @Override
  public void intent(Receipt intent) {
    encoder().intent(intent);
  }

  @Override
  public void outcome(long sequence, Outcome outcome, long version) {
    encoder().outcome(sequence, outcome, version);
  }

  @Override
  public long verified() {
    return view.verified();
  }

  @Override
  public void keepAlive() {
    if (!ended && !sealed) {
      encoder().origin();
    }
  }

  @Override
  public void close() {
    if (ended) {
      return;
    }
    if (!sealed && view().counts().unknown() != 0) {
      throw new IllegalStateException(Streams.name(stream()) + " has intents that are open");
    }
    encoder().end();
    ended = true;
  }

  @Override
  public CompletableFuture<Void> sync() {
    long length = view.length() + encoder.pendingBytes();
    if (length <= durable) {
      recordedBelow = encoder.nextSequence();
      return CompletableFuture.completedFuture(null);
    }
    if (sealed) {
      return CompletableFuture.failedFuture(sealedFailure());
    }
    Sync last = syncs.peekLast();
    if (last == null || last.length() < length) {
      last = new Sync(length, encoder.nextSequence(), new CompletableFuture<>());
      syncs.add(last);
    }
    return last.durable();
  }

  LogEntry.Birth birth() {
    return new LogEntry.Birth(stream(), mark);
  }

  /** All that was appended so far. */
  StreamView view() {
    if (encoder.pendingBytes() > 0) {
      view.records().append(encoder.take());
    }
    return view;
  }

  NodeCopy progress(int node) {
    return nodes.get(node);
  }

  /**
   * Whether a node is to be sent a part of this stream.
   *
   * @param askAgain whether to ask about records that it holds but has not acknowledged
   */
  boolean isDue(int node, boolean askAgain) {
    NodeCopy copy = nodes.get(node);
    long reached = askAgain ? Math.min(copy.held, copy.acknowledged) : copy.held;
    return copy.held == NodeCopy.UNKNOWN || (!sealed && reached < view().length());
  }

  /** Counts a node's answer. Each node holds a prefix, so the middle length is on two disks. */
  void answered(int node, Append.Ack ack) {
    view.verifiedBelow(ack.verified());
    if (ack.sealed()) {
      retired |= ack.equals(Append.Ack.RETIRED);
      nodes.get(node).held = view.length();
      sealed = true;
      while (!syncs.isEmpty()) {
        syncs.remove().durable().completeExceptionally(sealedFailure());
      }
      return;
    }
    nodes.get(node).held = ack.length();
    nodes.get(node).acknowledged = ack.counts() ? ack.length() : 0;
    long a = nodes.get(0).acknowledged;
    long b = nodes.get(1).acknowledged;
    long middle = Math.max(Math.min(a, b), Math.min(Math.max(a, b), nodes.get(2).acknowledged));
    if (middle > durable && !sealed) {
      durable = middle;
      waitingTicks = 0;
      while (!syncs.isEmpty() && syncs.element().length() <= durable) {
        recordedBelow = syncs.element().intents();
        syncs.remove().durable().complete(null);
      }
    }
  }

  /** Lets time pass, and returns whether the stream can be forgotten. */
  boolean tick(boolean overBudget, long nowNanos) {
    this.overBudget = overBudget;
    boolean waiting = durable < view().length();
    waitingTicks = waiting ? Math.min(waitingTicks + 1, STALL_TICKS) : 0;
    if (++idleTicks >= IDLE_TICKS) {
      idleTicks = 0;
      nodes.forEach(node -> node.held = NodeCopy.UNKNOWN);
    }
    view.records().trim(view.verified(), durable, nowNanos);
    return retired;
  }

  private Encoder encoder() {
    if (ended) {
      throw new IllegalStateException(Streams.name(stream()) + " is closed");
    }
    if (encoder.pendingBytes() == 0) {
      idleTicks = 0;
      wake.run();
    }
    return encoder;
  }

  private CallException sealedFailure() {
    return LogCalls.refusal(Streams.name(stream()) + " is sealed");
  }
}
