package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.Settler;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Unheard;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Poll;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A lead auditor's dealings with one log group. It is used on the keeper's loop. */
final class GroupKeeper {
  /** A node that misses the beginning needs both peers to catch up, so it is worth a wait. */
  private static final Duration BEGIN_GRACE = Duration.ofMillis(300);

  /** The third node may be the only one to know of a commit. */
  private static final Duration STATUS_GRACE = Duration.ofMillis(100);

  final OutcomeReader outcomes;
  final RecordReader records;

  /** Whether a node had records when the log was begun, and whether two were wiped then. */
  boolean begunWithRecords;

  boolean begunEmpty;

  private final int number;
  private final Poll poll;
  private final Lister lister;
  private final Closer closer;
  private final ClosureSums sums = new ClosureSums();
  private Map<Long, Long> verified = Map.of();
  private Counts lastCounts = Counts.ZERO;

  GroupKeeper(RunSpec spec, int number, Network network, Loop loop, Settler settler) {
    this.number = number;
    poll = new Poll(network, loop);
    lister = new Lister(spec, number, poll);
    outcomes = new OutcomeReader(lister, poll);
    records = new RecordReader(lister, poll, loop);
    closer = new Closer(lister.nodes(), poll, loop, settler);
  }

  CompletableFuture<Boolean> begin() {
    Out request = new Listing.Request(Map.of(), Map.of()).write();
    Poll.Question<Listing> list =
        new Poll.Question<>(
            LogCalls.LIST, request, LogCalls.READ_TIMEOUT, BEGIN_GRACE, Listing::read);
    return poll.ask(lister.nodes(), list, listings -> listings.size() >= 2)
        .whenComplete(
            (listings, never) -> {
              GroupView view = new GroupView(listings, lister.closures());
              begunWithRecords = view.counts().recorded() > 0;
              begunEmpty = !view.losses(lister.nodes()).isEmpty();
            })
        .thenCompose(
            listings ->
                Poll.all(
                    listings.entrySet().stream()
                        .map(node -> begin(node.getKey(), node.getValue()))
                        .toList()))
        .thenApply(heard -> Collections.frequency(heard, true) >= 2);
  }

  void trim(Map<Long, Long> everyGroup) {
    verified = new TreeMap<>(everyGroup);
    verified.keySet().removeIf(stream -> !lister.holds(stream));
  }

  CompletableFuture<IntentLogKeeper.LogStatus> status() {
    return lister.list(verified, STATUS_GRACE).thenApply(this::status);
  }

  CompletableFuture<Void> settle(boolean everyStream) {
    return lister
        .list(Map.of(), Duration.ZERO)
        .thenCompose(view -> closer.close(view.toClose(everyStream)));
  }

  void excuse(List<Long> everyGroup) {
    List<Closure> excuses =
        everyGroup.stream()
            .filter(lister::holds)
            .map(stint -> Closure.opening(stint).excuse())
            .toList();
    if (!excuses.isEmpty()) {
      closer.keep(excuses);
    }
  }

  private CompletableFuture<Boolean> begin(String node, Listing listing) {
    Out body = new Out().fixed(listing.incarnation());
    Poll.Question<In> begin =
        new Poll.Question<>(LogCalls.BEGIN, body, LogCalls.WRITE_TIMEOUT, Duration.ZERO, in -> in);
    return poll.ask(List.of(node), begin, all -> false).thenApply(heard -> !heard.isEmpty());
  }

  private IntentLogKeeper.LogStatus status(GroupView view) {
    Counts counts = view.counts();
    Map<Long, Long> ends = view.ends();
    List<Unheard> unheard = new ArrayList<>();
    List<Dispute> disputes = new ArrayList<>();
    long answeredLate = 0;
    for (ClosureSums.Sum sum : sums.of(lister.closures().all())) {
      answeredLate += sum.answeredLate();
      counts = counts.plus(sum.retired());
      Cursor end = sum.closure().retiredAt();
      if (end != null) {
        ends.put(sum.closure().stream(), end.nextSequence());
      }
      if (sum.awaited() != null) {
        unheard.add(sum.awaited());
      }
      disputes.addAll(sum.disputes());
    }
    if (view.hasEveryStream() || counts.recorded() >= lastCounts.recorded()) {
      lastCounts = counts;
    }
    List<String> losses = view.losses(lister.nodes());
    if (lister.clashed()) {
      losses.add(
          "Some of %s forgot a stream, and granted its id again beside a disk that has it."
              .formatted(String.join(", ", lister.nodes())));
    }
    disputes.stream()
        .filter(dispute -> dispute.settled().outcome() == Outcome.UNKNOWN)
        .limit(1)
        .forEach(dispute -> losses.add(Dispute.unrecorded(dispute.told())));
    return new IntentLogKeeper.LogStatus(
        view.hasEveryStream(),
        lastCounts,
        view.hasEveryStream() ? Map.of(number, counts) : Map.of(),
        view.openStreams(),
        lastCounts.wereUnknown(),
        lastCounts.wereUnknown() + answeredLate,
        ends,
        unheard,
        view.listings().keySet(),
        losses,
        disputes);
  }
}
