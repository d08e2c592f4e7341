package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.refstore.Planted;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.raft.RatisServer;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The work of a leader in one term: it gathers the requests that arrive while earlier entries are
 * on their way, and proposes them as the next entry. Its loop owns all state.
 */
final class Sequencer {
  private static final int ENTRIES_IN_FLIGHT = 4;

  /** An entry costs every store node the same wake-ups whatever its size, so small ones wait. */
  private static final long ENTRY_SPACING_NANOS = Duration.ofMillis(4).toNanos();

  private static final int WORTH_AN_ENTRY_BYTES = 16 << 10;
  private static final int ENTRY_REQUEST_BYTES = 1 << 20;
  private static final Duration CLOCK_PERIOD = Duration.ofMillis(20);
  private static final Duration STEP_DOWN_TIME = Duration.ofSeconds(1);

  private final Loop loop;
  private final RatisServer<CommitLog> server;
  private final Resolver resolver;
  private final Planted planted;
  private final LostReplies lostReplies;
  private final Queue<Request> waiting = new ArrayDeque<>();
  private int inFlight;
  private boolean broken;
  private boolean timerSet;
  private long waitingBytes;
  private long nextEntryAt;

  Sequencer(
      Loop loop, RatisServer<CommitLog> server, Resolver resolver, Planted planted, long seed) {
    this.loop = loop;
    this.server = server;
    this.resolver = resolver;
    this.planted = planted;
    this.lostReplies = new LostReplies(loop, seed, this::commit);
    this.nextEntryAt = loop.nanoTime();
  }

  static CallException notLeader() {
    return CallException.refusal(CommitCalls.NOT_LEADER, "it does not lead");
  }

  boolean isFor(RatisServer<CommitLog> candidate, long term) {
    return server == candidate && resolver.term() == term;
  }

  boolean leads() {
    return !broken && server.leadsIn(resolver.term());
  }

  /** From now on, the newest version follows the clock even while nothing is written. */
  void followClock() {
    if (leads()) {
      if (inFlight == 0 && loop.nanoTime() - nextEntryAt > CLOCK_PERIOD.toNanos()) {
        propose(resolver.tick(), committed -> {});
      }
      loop.schedule(CLOCK_PERIOD, this::followClock);
    }
  }

  void commit(Request request) {
    waiting.add(request);
    waitingBytes += request.bytes();
    drain();
  }

  void append(CommitEntry entry, CompletableFuture<Out> reply) {
    propose(
        resolver.append(entry),
        committed -> {
          if (committed) {
            reply.complete(new Out(0));
          } else {
            reply.completeExceptionally(
                new CallException(CallException.Kind.NO_REPLY, 0, "the leader was deposed"));
          }
        });
  }

  private void drain() {
    if (!leads()) {
      waiting.forEach(request -> request.reply().completeExceptionally(notLeader()));
      waiting.clear();
      waitingBytes = 0;
    }
    while (!waiting.isEmpty() && inFlight < ENTRIES_IN_FLIGHT && entryIsDue()) {
      nextEntryAt = loop.nanoTime() + ENTRY_SPACING_NANOS;
      resolver.goBack().ifPresent(proposal -> propose(proposal, committed -> {}));
      List<Request> requests = new ArrayList<>();
      for (int bytes = 0; bytes < ENTRY_REQUEST_BYTES && !waiting.isEmpty(); ) {
        Request request = waiting.remove();
        requests.add(lostReplies.thin(request, resolver.switches()));
        bytes += request.bytes();
        waitingBytes -= request.bytes();
      }
      Resolver.Resolved resolved = resolver.resolve(requests);
      Proposal proposal = resolved.proposal();
      if (proposal.chunk().last() == proposal.chunk().base()) {
        answer(requests, resolved, true);
      } else {
        propose(proposal, committed -> answer(requests, resolved, committed));
      }
    }
  }

  private boolean entryIsDue() {
    long waitNanos = nextEntryAt - loop.nanoTime();
    if (waitNanos <= 0 || waitingBytes >= WORTH_AN_ENTRY_BYTES) {
      return true;
    }
    if (!timerSet) {
      timerSet = true;
      loop.schedule(
          Duration.ofNanos(waitNanos),
          () -> {
            timerSet = false;
            drain();
          });
    }
    return false;
  }

  private void propose(Proposal proposal, Consumer<Boolean> then) {
    inFlight++;
    loop.when(
        server.propose(proposal.encode()),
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

  private void answer(List<Request> requests, Resolver.Resolved resolved, boolean committed) {
    for (int i = 0; i < requests.size(); i++) {
      Commits answer = resolved.answers().get(i);
      // A strike that is only in the reply must not outlive a doubt about its entry.
      boolean sure = committed || resolved.toldHits().isEmpty();
      for (int t = 0; !committed && t < answer.size(); t++) {
        if (!sure || answer.status(t) == Commits.Status.COMMITTED) {
          answer.set(t, Commits.Status.UNKNOWN, 0);
        }
      }
      requests.get(i).reply().complete(CommitCalls.encode(answer));
    }
    if (committed) {
      resolved.toldHits().forEach(hit -> hit.record(planted));
      resolver.switches().replied(resolved.toldHits());
    }
  }

  /** Nothing more can apply in this term, so if Raft does not end the term, a restart does. */
  private void giveUp() {
    broken = true;
    loop.schedule(
        STEP_DOWN_TIME,
        () -> {
          if (server.leadsIn(resolver.term())) {
            server.abandon();
          }
        });
  }
}
