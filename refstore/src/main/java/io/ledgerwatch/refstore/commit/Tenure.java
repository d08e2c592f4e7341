package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.refstore.raft.RatisServer;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * The work of a group's leader in one term: it gathers the requests that arrive while earlier
 * entries are on their way, for the next entry. Its loop owns all state.
 */
abstract class Tenure {
  private static final int ENTRIES_IN_FLIGHT = 16;
  private static final Duration STEP_DOWN_TIME = Duration.ofSeconds(1);

  final Loop loop;
  final long term;
  private final RatisServer<CommitLog> server;
  private final Queue<Request> waiting = new ArrayDeque<>();
  private CompletableFuture<?> lastHandedOver = CompletableFuture.completedFuture(null);
  private int inFlight;
  private boolean broken;
  private boolean timerSet;
  private long waitingBytes;

  Tenure(Loop loop, RatisServer<CommitLog> server, long term) {
    this.loop = loop;
    this.server = server;
    this.term = term;
  }

  static CallException notLeader() {
    return CallException.refusal(CommitCalls.NOT_LEADER, "it does not lead");
  }

  /** Makes the entries that are due. It is called whenever that may have changed. */
  abstract void work();

  final boolean isFor(RatisServer<CommitLog> candidate, long candidateTerm) {
    return server == candidate && term == candidateTerm;
  }

  final boolean leads() {
    return !broken && server.leadsIn(term);
  }

  void commit(Request request) {
    waiting.add(request);
    waitingBytes += request.bytes();
    drain();
  }

  final void drain() {
    if (!leads()) {
      waiting.forEach(request -> request.reply().completeExceptionally(notLeader()));
      waiting.clear();
      waitingBytes = 0;
    }
    work();
  }

  /** What the group has committed. */
  final LogState committed() {
    return server.machine().applied().state();
  }

  final boolean hasRequests() {
    return !waiting.isEmpty();
  }

  final long waitingBytes() {
    return waitingBytes;
  }

  final boolean hasRoom() {
    return inFlight < ENTRIES_IN_FLIGHT;
  }

  final boolean isIdle() {
    return inFlight == 0;
  }

  /** The requests for one entry: at least one, and further ones while they fit in so many bytes. */
  final List<Request> takeRequests(int mostBytes) {
    List<Request> requests = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && (bytes == 0 || bytes + waiting.element().bytes() <= mostBytes)) {
      Request request = waiting.remove();
      requests.add(request);
      bytes += request.bytes();
      waitingBytes -= request.bytes();
    }
    return requests;
  }

  /** Whether a time has come. If not, {@link #work} is called then. */
  final boolean hasCome(long nanos) {
    long waitNanos = nanos - loop.nanoTime();
    if (waitNanos > 0 && !timerSet) {
      timerSet = true;
      loop.schedule(
          Duration.ofNanos(waitNanos),
          () -> {
            timerSet = false;
            drain();
          });
    }
    return waitNanos <= 0;
  }

  final void propose(Proposal proposal, Consumer<Boolean> then) {
    propose(CompletableFuture.completedFuture(proposal.encode()), then);
  }

  /** Entries reach Raft in the order of these calls, in whatever order they are encoded. */
  final void propose(CompletableFuture<ByteString> encoded, Consumer<Boolean> then) {
    inFlight++;
    CompletableFuture<CompletableFuture<Message>> handedOver =
        lastHandedOver.thenCombine(encoded, (earlier, entry) -> server.propose(entry));
    lastHandedOver = handedOver;
    loop.when(
        handedOver.thenCompose(outcome -> outcome),
        (outcome, failure) -> {
          inFlight--;
          boolean committed =
              failure == null && outcome.getContent().equals(CommitLog.APPLIED.getContent());
          if (!committed) {
            giveUp();
          }
          then.accept(committed);
          drain();
        });
  }

  /** Nothing more can apply in this term, so if Raft does not end the term, a restart does. */
  private void giveUp() {
    broken = true;
    loop.schedule(
        STEP_DOWN_TIME,
        () -> {
          if (server.leadsIn(term)) {
            server.abandon();
          }
        });
  }
}
