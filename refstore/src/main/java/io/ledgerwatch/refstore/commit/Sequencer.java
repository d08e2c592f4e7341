package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.refstore.Planted;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.raft.RatisServer;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The leader of the first group. It logs whole transactions, and the grants to other groups. */
final class Sequencer extends Tenure {
  /** An entry costs every store node the same wake-ups whatever its size, so small ones wait. */
  private static final long ENTRY_SPACING_NANOS = Duration.ofMillis(4).toNanos();

  private static final int WORTH_AN_ENTRY_BYTES = 16 << 10;
  private static final int ENTRY_BYTES = 5 << 18;
  private static final Duration CLOCK_PERIOD = Duration.ofMillis(20);

  private final Resolver resolver;
  private final Helpers helpers;
  private final Planted planted;
  private final LostReplies lostReplies;
  private final CommitClient otherGroups;
  private final long grantSpacingNanos;
  private List<Asked> asked = new ArrayList<>();
  private long nextEntryAt;
  private long nextGrantAt;

  private record Asked(Outline outline, CompletableFuture<Out> reply) {}

  Sequencer(
      Loop loop,
      RatisServer<CommitLog> server,
      Resolver resolver,
      Helpers helpers,
      Planted planted,
      RefStoreLayout layout,
      CommitClient otherGroups) {
    super(loop, server, resolver.term());
    this.resolver = resolver;
    this.helpers = helpers;
    this.planted = planted;
    this.otherGroups = otherGroups;
    lostReplies = new LostReplies(loop, layout.seed(), this::commit);
    grantSpacingNanos = Carrier.spacingNanos(layout);
    nextEntryAt = loop.nanoTime();
    nextGrantAt = nextEntryAt;
  }

  /** From now on, the newest version follows the clock even while nothing is written. */
  void followClock() {
    if (leads()) {
      if (isIdle() && loop.nanoTime() - nextEntryAt > CLOCK_PERIOD.toNanos()) {
        propose(resolver.tick(), committed -> {});
      }
      loop.schedule(CLOCK_PERIOD, this::followClock);
    }
  }

  /** Answers with a {@link Ruling}, and then the grants to that group that are open. */
  void resolve(Outline outline, CompletableFuture<Out> reply) {
    asked.add(new Asked(outline, reply));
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

  @Override
  void work() {
    while (hasRequests()
        && hasRoom()
        && (waitingBytes() >= WORTH_AN_ENTRY_BYTES || hasCome(nextEntryAt))) {
      nextEntryAt = loop.nanoTime() + ENTRY_SPACING_NANOS;
      resolver.goBack().ifPresent(proposal -> propose(proposal, committed -> {}));
      List<Request> requests = takeRequests(ENTRY_BYTES);
      requests.replaceAll(request -> lostReplies.thin(request, resolver.switches()));
      Resolver.Resolved resolved = resolver.resolve(requests);
      if (resolved.head().isEmpty()) {
        answer(requests, resolved, true);
      } else {
        propose(helpers.encode(resolved), committed -> answer(requests, resolved, committed));
      }
    }
    // Each carrier has one question open, which bounds these entries.
    if (!asked.isEmpty() && hasCome(nextGrantAt)) {
      nextGrantAt = loop.nanoTime() + grantSpacingNanos;
      List<Asked> taken = asked;
      asked = new ArrayList<>();
      grant(taken);
    }
  }

  private void grant(List<Asked> taken) {
    resolver.goBack().ifPresent(proposal -> propose(proposal, committed -> {}));
    Resolver.Ruled ruled =
        resolver.rule(taken.stream().map(Asked::outline).toList(), lostReplies.isOn());
    Consumer<Boolean> answer =
        committed -> {
          for (int i = 0; i < taken.size(); i++) {
            tell(taken.get(i), ruled.rulings().get(i), committed);
          }
        };
    if (ruled.proposal().isEmpty()) {
      answer.accept(true);
    } else {
      propose(ruled.proposal(), answer);
    }
  }

  /** A grant that may not have committed is told to nobody, so the carrier may ask again. */
  private void tell(Asked one, Ruling ruling, boolean committed) {
    if (!committed) {
      one.reply.completeExceptionally(notLeader());
      return;
    }
    Out out = new Out(ruling.steps().length + 256);
    ruling.write(out);
    int group = one.outline.group();
    Grant.write(out, committed().grants().stream().filter(open -> open.group() == group).toList());
    one.reply.complete(out);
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
      requests.get(i).answer(answer);
    }
    if (committed) {
      resolved.toldHits().forEach(hit -> hit.record(planted));
      resolver.switches().replied(resolved.toldHits());
      resolved.tornOff().forEach(otherGroups::commit);
    }
  }
}
