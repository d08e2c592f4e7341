package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.Settler;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Poll;
import io.ledgerwatch.harness.log.protocol.Sealed;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Takes over streams of one group from their writers: seals, settles and closes them. */
final class Closer {
  /** The third node may hold outcomes that the others lack, so it is worth a short wait. */
  private static final Duration GRACE = Duration.ofMillis(50);

  private final List<String> nodes;
  private final Poll poll;
  private final Loop loop;
  private final Settler settler;
  private final Set<Long> closing = new HashSet<>();

  Closer(List<String> nodes, Poll poll, Loop loop, Settler settler) {
    this.nodes = nodes;
    this.poll = poll;
    this.loop = loop;
    this.settler = settler;
  }

  /** Makes one attempt at each stream that has none under way. */
  CompletableFuture<Void> close(List<Long> candidates) {
    List<Long> streams = candidates.stream().filter(closing::add).toList();
    CompletableFuture<Void> done = new CompletableFuture<>();
    if (streams.isEmpty()) {
      done.complete(null);
      return done;
    }
    loop.when(
        sealTwice(streams),
        (answers, never) -> {
          List<CompletableFuture<Void>> attempts =
              streams.stream().map(stream -> settle(stream, answers)).toList();
          Poll.all(attempts).thenRun(() -> done.complete(null));
        });
    return done;
  }

  /**
   * A node may take a seal, restart on an old disk, and ask its peer for seals before the peer has
   * taken it. One that answers a second round in the same incarnation outlived the peer's seal.
   */
  private CompletableFuture<List<Sealed>> sealTwice(List<Long> streams) {
    Poll.Question<Sealed> seal =
        new Poll.Question<>(
            LogCalls.SEAL,
            Codec.writeNumbers(new Out(), streams),
            LogCalls.WRITE_TIMEOUT,
            GRACE,
            Sealed::read);
    Predicate<Map<String, Sealed>> enough =
        answers ->
            streams.stream().allMatch(stream -> longest(stream, answers.values()).isPresent());
    return poll.ask(nodes, seal, enough)
        .thenCompose(
            first ->
                poll.ask(first.keySet(), seal, enough).thenApply(second -> steady(first, second)));
  }

  private static List<Sealed> steady(Map<String, Sealed> first, Map<String, Sealed> second) {
    List<Sealed> steady = new ArrayList<>();
    first.forEach(
        (node, before) -> {
          Sealed after = second.get(node);
          if (after != null && after.incarnation() == before.incarnation()) {
            steady.add(after.inStintsOf(before));
          }
        });
    return steady;
  }

  /** The union of the copies, if that is sure to have every acknowledged record. */
  private static Optional<Sealed.Copy> longest(long stream, Collection<Sealed> answers) {
    List<Sealed.Copy> copies = copies(stream, answers);
    return Listing.Status.decisive(copies.stream().map(Sealed.Copy::status).toList())
        ? copies.stream().max(Comparator.comparing(Sealed.Copy::status, Listing.Status.KNOWLEDGE))
        : Optional.empty();
  }

  private CompletableFuture<Void> settle(long stream, List<Sealed> answers) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    done.thenRun(() -> closing.remove(stream));
    Sealed.Copy copy = longest(stream, answers).orElse(null);
    if (copy == null || copy.status().closed()) {
      done.complete(null);
      return done;
    }
    // An earlier settlement is kept, not made again: the store may have changed its mind since.
    Closure known =
        copies(stream, answers).stream()
            .map(Sealed.Copy::known)
            .reduce(Closure.none(stream), Closure::merge);
    boolean witnessed =
        answers.stream().filter(answer -> answer.witnesses(stream, known.stint())).count() >= 2;
    List<Transfer> unsettled =
        copy.open().stream()
            .map(open -> Objects.requireNonNullElse(known.settlement(open.sequence()), open))
            .filter(one -> one.outcome() == Outcome.UNKNOWN)
            .toList();
    loop.when(
        unsettled.isEmpty()
            ? CompletableFuture.completedFuture(unsettled)
            : settler.settle(unsettled),
        (settlements, storeOutOfReach) -> {
          if (storeOutOfReach == null) {
            Closure closure = known.closedAt(copy.status().length(), settlements);
            keep(List.of(witnessed ? closure : closure.withUnwitnessedEnd()))
                .thenRun(() -> done.complete(null));
          } else {
            done.complete(null);
          }
        });
    return done;
  }

  /** Those in the latest stint. A node that has not heard of it has not sealed it. */
  private static List<Sealed.Copy> copies(long stream, Collection<Sealed> answers) {
    List<Sealed.Copy> all =
        answers.stream()
            .flatMap(answer -> Stream.ofNullable(answer.streams().get(stream)))
            .toList();
    int latest = all.stream().mapToInt(Sealed.Copy::stint).max().orElse(0);
    return all.stream().filter(copy -> copy.stint() == latest).toList();
  }

  /** A node whose copy is shorter than the closure fetches the rest from its peers. */
  CompletableFuture<?> keep(List<Closure> closures) {
    Out body = new Out();
    closures.forEach(closure -> closure.write(body));
    return poll.ask(
        nodes,
        new Poll.Question<>(LogCalls.CLOSE, body, LogCalls.WRITE_TIMEOUT, Duration.ZERO, in -> in),
        kept -> kept.size() >= 2);
  }
}
