package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Poll;
import io.ledgerwatch.harness.log.search.IntentLogAnswers;
import io.ledgerwatch.harness.log.search.LossSearch;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has one group's holders search their records, in memory and on disk, and joins what they find.
 */
final class RecordReader {
  /** The third node may have records that the others passed over, so it is worth a wait. */
  private static final Duration GRACE = Duration.ofMillis(100);

  /** The last count is final, so a node that is away gets this long, once, to make it exact. */
  private static final long FOR_A_NODE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration BETWEEN_COUNTS = Duration.ofMillis(500);
  private static final int NODES = 3;

  /** One call carries about so many slots. */
  private static final int CALL_SLOTS = 4_000_000;

  /** Definite outcomes come after unknown ones, and replies after settlements. */
  private static final Comparator<Transfer> CERTAINTY =
      Comparator.comparing((Transfer one) -> one.outcome() != Outcome.UNKNOWN)
          .thenComparing(one -> !one.settled());

  private final Lister lister;
  private final Poll poll;

  private final Loop loop;
  private @Nullable Long waitingSince;

  RecordReader(Lister lister, Poll poll, Loop loop) {
    this.loop = loop;
    this.lister = lister;
    this.poll = poll;
  }

  CompletableFuture<List<Transfer>> transfers(Map<Long, long[]> everyGroup) {
    Map<Long, long[]> wanted = new TreeMap<>(everyGroup);
    wanted.keySet().removeIf(stream -> !lister.holds(stream));
    if (wanted.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    long count = wanted.values().stream().flatMapToLong(Arrays::stream).count();
    Out request = Codec.write(new Out(), wanted, Codec::writeNumbers);
    return lister
        .list(Map.of(), GRACE)
        .thenCompose(lister::holders)
        .thenCompose(
            holders ->
                poll.ask(
                    holders.keySet(),
                    question(LogCalls.TRANSFERS, request, Codec::transfers),
                    answers -> answers.size() >= 2 && union(answers.values()).size() == count))
        .thenApply(answers -> union(answers.values()));
  }

  CompletableFuture<IntentLogReader.Loss> lost(
      Map<Long, long[]> reached, Map<Long, Long> due, boolean bySlot) {
    return lister
        .list(Map.of(), GRACE)
        .thenCompose(
            view ->
                lister
                    .holders(view)
                    .thenCompose(
                        holders ->
                            Poll.all(
                                inCalls(reached, due, bySlot).stream()
                                    .map(asked -> lost(asked, view, holders.keySet()))
                                    .toList()))
                    .thenApply(LossSearch::sum)
                    .thenCompose(
                        loss ->
                            loss.exact() || !awaitsANode(view)
                                ? CompletableFuture.completedFuture(loss)
                                : Futures.after(loop, BETWEEN_COUNTS)
                                    .thenCompose(later -> lost(reached, due, bySlot))));
  }

  private boolean awaitsANode(GroupView view) {
    if (view.openStreams() > 0 || view.listings().size() >= NODES) {
      return false;
    }
    waitingSince = Objects.requireNonNullElse(waitingSince, loop.nanoTime());
    return loop.nanoTime() - waitingSince < FOR_A_NODE_NANOS;
  }

  private CompletableFuture<IntentLogReader.Loss> lost(
      Map<Long, LossSearch.Slots> asked, GroupView view, Set<String> holders) {
    Out request = Codec.write(new Out(), asked, LossSearch.Slots::write);
    Function<Map<String, IntentLogAnswers.Lost>, IntentLogReader.Loss> join =
        answers -> join(asked.keySet(), view, answers.values());
    return poll.ask(
            holders,
            question(LogCalls.LOST, request, IntentLogAnswers.Lost::read),
            answers -> answers.size() >= 2 && join.apply(answers).exact())
        .thenApply(join);
  }

  /** The streams of this group of which any transfer counts, in portions that fit a message. */
  private List<Map<Long, LossSearch.Slots>> inCalls(
      Map<Long, long[]> reached, Map<Long, Long> due, boolean bySlot) {
    Map<Long, Long> limits = new TreeMap<>(due);
    for (Closure closure : lister.closures().all()) {
      if (closure.retiredAt() != null) {
        limits.putIfAbsent(closure.stream(), Long.MAX_VALUE);
      }
    }
    List<Map<Long, LossSearch.Slots>> calls = new ArrayList<>(List.of(new TreeMap<>()));
    long size = 0;
    for (Map.Entry<Long, Long> limit : limits.entrySet()) {
      long stream = limit.getKey();
      if (lister.holds(stream) && limit.getValue() > 0) {
        long[] slots = reached.getOrDefault(stream, new long[0]);
        size += slots.length + 1;
        if (size / CALL_SLOTS >= calls.size()) {
          calls.add(new TreeMap<>());
        }
        boolean retired = lister.closures().isRetired(stream);
        calls
            .get(calls.size() - 1)
            .put(stream, new LossSearch.Slots(slots, limit.getValue(), retired, bySlot));
      }
    }
    return calls;
  }

  /** Whatever a holder counts is lost, so the highest count of each stream is the best. */
  private IntentLogReader.Loss join(
      Set<Long> streams, GroupView view, Collection<IntentLogAnswers.Lost> answers) {
    List<IntentLogReader.Loss> parts = new ArrayList<>();
    // Two old disks may lack records, or whole streams, of which nobody else knows.
    boolean wentBack = view.listings().values().stream().filter(Listing::restored).count() >= 2;
    boolean exact = view.hasEveryIntent() && answers.size() >= 2 && !wentBack;
    for (long stream : streams) {
      List<LossSearch.Result> results =
          answers.stream().flatMap(one -> Stream.ofNullable(one.streams().get(stream))).toList();
      long length = knownLength(stream, view);
      Optional<IntentLogReader.Loss> best =
          results.stream()
              .map(LossSearch.Result::loss)
              .max(
                  Comparator.comparingLong(IntentLogReader.Loss::transfers)
                      .thenComparing(IntentLogReader.Loss::exact));
      best.ifPresent(parts::add);
      exact &= view.isVouchedFor(stream);
      exact &= results.stream().anyMatch(one -> one.loss().exact() && one.length() >= length);
    }
    List<Transfer> first =
        answers.stream()
            .sorted(Comparator.comparingLong(one -> -exactStreams(one)))
            .flatMap(one -> one.first().stream())
            .toList();
    boolean mayEndLater = lister.closures().all().stream().anyMatch(Closure::endUnwitnessed);
    parts.add(new IntentLogReader.Loss(0, 0, first, 0, exact, mayEndLater, Map.of()));
    return LossSearch.sum(parts);
  }

  /** The longest that a stream was on any node, when they were listed. */
  private long knownLength(long stream, GroupView view) {
    Cursor end = lister.closures().of(stream).retiredAt();
    return end != null
        ? end.offset()
        : view.listings().values().stream()
            .mapToLong(listing -> listing.status(stream).length())
            .max()
            .orElse(0);
  }

  private static long exactStreams(IntentLogAnswers.Lost answer) {
    return answer.streams().values().stream().filter(one -> one.loss().exact()).count();
  }

  private static List<Transfer> union(Collection<List<Transfer>> answers) {
    Map<Transfer, Transfer> best =
        new TreeMap<>(
            Comparator.comparingLong(Transfer::stream).thenComparingLong(Transfer::sequence));
    for (List<Transfer> answer : answers) {
      answer.forEach(one -> best.merge(one, one, (a, b) -> CERTAINTY.compare(a, b) >= 0 ? a : b));
    }
    return List.copyOf(best.values());
  }

  private static <T> Poll.Question<T> question(Method method, Out body, Function<In, T> reader) {
    return new Poll.Question<>(method, body, LogCalls.SEGMENT_TIMEOUT, GRACE, reader);
  }
}
