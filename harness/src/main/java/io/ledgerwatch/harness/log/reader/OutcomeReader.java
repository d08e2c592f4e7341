package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Poll;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one group's outcomes in two steps: every node says how much it has of each stream, and then
 * the one that has most sends the columns. So each outcome travels once.
 */
final class OutcomeReader {
  /** One of the first two nodes to answer may be behind, so the third is worth a short wait. */
  private static final Duration GRACE = Duration.ofMillis(10);

  /** A call asks for about so many transfers, and is given a second more for as many. */
  private static final int CALL_TRANSFERS = 1_000_000;

  private record Source(String holder, Listing.Status status) {}

  private final Lister lister;
  private final Poll poll;

  OutcomeReader(Lister lister, Poll poll) {
    this.lister = lister;
    this.poll = poll;
  }

  CompletableFuture<IntentLogReader.Page> read(Map<Long, Long> from) {
    return read(from, true);
  }

  private CompletableFuture<IntentLogReader.Page> read(Map<Long, Long> from, boolean mayRetry) {
    return lister
        .list(Map.of(), GRACE)
        .thenCompose(
            view ->
                lister
                    .holders(view)
                    .thenCompose(holders -> read(from, view, longest(holders), mayRetry)));
  }

  private CompletableFuture<IntentLogReader.Page> read(
      Map<Long, Long> from, GroupView view, Map<Long, Source> sources, boolean mayRetry) {
    return fetch(from, sources)
        .thenCompose(
            parts -> {
              if (parts.size() < sources.size() && mayRetry) {
                return read(from, false);
              }
              boolean whole = view.hasEveryIntent() && parts.size() == sources.size();
              List<IntentLogReader.Outcomes> streams = new ArrayList<>();
              for (IntentLogReader.Outcomes part : parts) {
                Source source = Objects.requireNonNull(sources.get(part.stream()));
                whole &= part.first() + part.states().length >= source.status().counts().recorded();
                streams.add(part.firmBelow(view.firm(part.stream())));
              }
              return CompletableFuture.completedFuture(new IntentLogReader.Page(whole, streams));
            });
  }

  private Map<Long, Source> longest(Map<String, Listing> holders) {
    Map<Long, Source> sources = new TreeMap<>();
    holders.forEach(
        (holder, listing) -> {
          for (Listing.Status status : listing.streams().values()) {
            if (isOfUse(status)) {
              sources.merge(status.stream(), new Source(holder, status), OutcomeReader::better);
            }
          }
        });
    return sources;
  }

  private boolean isOfUse(Listing.Status status) {
    Closure closure = lister.closures().of(status.stream());
    return lister.holds(status.stream())
        && closure.retiredAt() == null
        && status.fits(closure.stint());
  }

  private static Source better(Source one, Source other) {
    return Listing.Status.KNOWLEDGE.compare(one.status(), other.status()) >= 0 ? one : other;
  }

  private CompletableFuture<List<IntentLogReader.Outcomes>> fetch(
      Map<Long, Long> from, Map<Long, Source> sources) {
    Map<String, List<Map<Long, Long>>> calls = new TreeMap<>();
    Map<String, Long> sizes = new HashMap<>();
    sources.forEach(
        (stream, source) -> {
          long first = from.getOrDefault(stream, 0L);
          Listing.Status status = source.status();
          long size = Math.max(1, status.counts().recorded() - Math.max(first, status.verified()));
          long before = sizes.merge(source.holder(), size, Long::sum) - size;
          List<Map<Long, Long>> its =
              calls.computeIfAbsent(source.holder(), h -> new ArrayList<>());
          if (before / CALL_TRANSFERS >= its.size()) {
            its.add(new TreeMap<>());
          }
          its.get(its.size() - 1).put(stream, first);
        });
    List<CompletableFuture<List<IntentLogReader.Outcomes>>> answers = new ArrayList<>();
    calls.forEach((holder, its) -> its.forEach(one -> answers.add(call(holder, one, its.size()))));
    return Poll.all(answers).thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<IntentLogReader.Outcomes>> call(
      String holder, Map<Long, Long> from, int callsAtOnce) {
    Poll.Question<List<IntentLogReader.Outcomes>> question =
        new Poll.Question<>(
            LogCalls.OUTCOMES,
            Codec.writeNumbers(new Out(), from),
            LogCalls.READ_TIMEOUT.multipliedBy(callsAtOnce),
            Duration.ZERO,
            in -> Codec.list(in, Codec::outcomes));
    return poll.ask(List.of(holder), question, all -> false)
        .thenApply(answer -> answer.getOrDefault(holder, List.of()));
  }
}
