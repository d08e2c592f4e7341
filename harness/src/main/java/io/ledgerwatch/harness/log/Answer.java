package io.ledgerwatch.harness.log;

import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What one holder of records, a log node or a worker, says of a window.
 *
 * @param vouches whether it is a log node that lists every stream that it ever acknowledged
 */
record Answer<T>(boolean vouches, List<Part<T>> parts) {
  /** One of the first two nodes to answer may be behind, so the third is worth a short wait. */
  private static final Duration GRACE = Duration.ofMillis(20);

  /**
   * One stream's part.
   *
   * @param length how much of the stream the holder has
   * @param completeOn how many of the holders that were heard have the window complete
   */
  record Part<T>(long stream, long length, int completeOn, T value) {
    Part<T> merge(Part<T> other) {
      boolean alike = (completeOn > 0) == (other.completeOn > 0);
      Part<T> better = (alike ? length >= other.length : completeOn > 0) ? this : other;
      return new Part<>(stream, better.length, completeOn + other.completeOn, better.value);
    }
  }

  /**
   * Answers the ledger's calls from some streams.
   *
   * @param vouches says it for the window above a version
   */
  static void serve(
      Network network, Loop loop, Supplier<List<StreamView>> views, Predicate<Long> vouches) {
    LogCalls.serve(
        network,
        loop,
        LogCalls.TALLY,
        request -> CompletableFuture.completedFuture(tally(request, views.get(), vouches)));
    LogCalls.serve(
        network,
        loop,
        LogCalls.EXCERPTS,
        request -> CompletableFuture.completedFuture(excerpts(request, views.get(), vouches)));
  }

  static Poll.Question<Answer<Ledger.StreamTally>> tallyQuestion(long after, long through) {
    return new Poll.Question<>(
        LogCalls.TALLY,
        new Out().unsigned(after).unsigned(through),
        LogCalls.READ_TIMEOUT,
        GRACE,
        in -> new Answer<>(in.flag(), Codec.list(in, Answer::readTally)));
  }

  static Poll.Question<Answer<Ledger.Excerpt>> excerptQuestion(
      long after, long through, Map<Long, long[]> streams) {
    Out body = new Out().unsigned(after).unsigned(through);
    streams.forEach(
        (stream, sequences) ->
            Codec.writeNumbers(body.unsigned(stream), Arrays.stream(sequences).boxed().toList()));
    return new Poll.Question<>(
        LogCalls.EXCERPTS,
        body,
        LogCalls.WRITE_TIMEOUT,
        Duration.ZERO,
        in -> new Answer<>(in.flag(), Codec.list(in, Answer::readExcerpt)));
  }

  private static Out tally(In request, List<StreamView> views, Predicate<Long> vouches) {
    long after = request.unsigned();
    long through = request.unsigned();
    return Codec.write(
        new Out().flag(vouches.test(after)),
        views,
        (view, out) -> {
          Ledger.StreamTally part = view.tally(after, through);
          Tally tally = part.committed();
          out.unsigned(view.stream()).unsigned(view.length()).flag(part.complete());
          out.unsigned(tally.count()).unsigned(tally.sum()).fixed(tally.fingerprint());
        });
  }

  private static Part<Ledger.StreamTally> readTally(In in) {
    long stream = in.unsigned();
    long length = in.unsigned();
    boolean complete = in.flag();
    Tally tally = new Tally(in.unsigned(), in.unsigned(), in.fixed());
    return new Part<>(stream, length, complete ? 1 : 0, new Ledger.StreamTally(tally, complete));
  }

  private static Out excerpts(In request, List<StreamView> views, Predicate<Long> vouches) {
    long after = request.unsigned();
    long through = request.unsigned();
    Map<Long, Set<Long>> wanted = new HashMap<>();
    while (request.remaining() > 0) {
      wanted.put(request.unsigned(), new HashSet<>(Codec.list(request, In::unsigned)));
    }
    return Codec.write(
        new Out().flag(vouches.test(after)),
        views.stream().filter(view -> wanted.containsKey(view.stream())).toList(),
        (view, out) -> {
          Ledger.Excerpt part =
              view.excerpt(after, through, wanted.getOrDefault(view.stream(), Set.of()));
          out.unsigned(view.stream()).unsigned(view.length()).flag(part.complete());
          Codec.writeTransfers(out.unsigned(part.trimmedBelow()), part.transfers());
        });
  }

  private static Part<Ledger.Excerpt> readExcerpt(In in) {
    long stream = in.unsigned();
    long length = in.unsigned();
    boolean complete = in.flag();
    Ledger.Excerpt excerpt =
        new Ledger.Excerpt(stream, complete, in.unsigned(), Codec.transfers(in));
    return new Part<>(stream, length, complete ? 1 : 0, excerpt);
  }
}
