package io.ledgerwatch.harness.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.harness.loss.CopySource;
import io.ledgerwatch.wire.Loop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * Reads all that a copy has changed since a position, also if that is more than one answer or the
 * leader's heap holds. It then goes from heartbeat to heartbeat, and keeps little of each part.
 *
 * @param needed gives those changes of a part that the search needs
 */
public record LongHistory(CopySource source, String copy, UnaryOperator<HistoryTail> needed) {
  private static final KeyRange HEARTBEATS = KeyRange.single(Heartbeat.KEY);

  /** Empty unless the copy serves all of it. */
  public CompletableFuture<Optional<HistoryTail>> after(long position) {
    return source
        .history(copy, KeyRange.ALL, position)
        .thenCompose(
            whole ->
                whole.isPresent()
                    ? completedFuture(whole)
                    : then(
                        source.newest(copy).thenApply(end -> end.filter(at -> at > position)),
                        end -> byHeartbeats(position, end)));
  }

  private CompletableFuture<Optional<HistoryTail>> byHeartbeats(long after, long end) {
    return then(
        source.history(Piece.history(copy, HEARTBEATS, after, end)),
        beats -> {
          LongStream positions = beats.changes().stream().mapToLong(Exhibit.Change::own);
          return parts(
              LongStream.concat(positions, LongStream.of(after, end))
                  .sorted()
                  .distinct()
                  .toArray());
        });
  }

  /** One after the other, each between two of these positions. */
  private CompletableFuture<Optional<HistoryTail>> parts(long... cuts) {
    CompletableFuture<Optional<HistoryTail>> all = completedFuture(Optional.of(HistoryTail.NONE));
    for (int i = 1; i < cuts.length; i++) {
      Piece part = Piece.history(copy, KeyRange.ALL, cuts[i - 1], cuts[i]);
      all =
          then(
              all,
              earlier ->
                  read(part)
                      .thenApplyAsync(
                          later ->
                              later.map(
                                  one -> needed.apply(HistoryTail.merge(List.of(earlier, one)))),
                          source.slowWork()));
    }
    return all;
  }

  /** A copy that lists a part's heartbeats and not its rows has too many, so the part is halved. */
  private CompletableFuture<Optional<HistoryTail>> read(Piece part) {
    long middle = (part.after() + part.through()) >>> 1;
    return source
        .history(part)
        .thenCompose(
            served ->
                served.isPresent() || middle == part.after()
                    ? completedFuture(served)
                    : then(
                        source.history(part.within(HEARTBEATS)),
                        beats -> parts(part.after(), middle, part.through())));
  }

  /**
   * Goes on from an answer, on the audit's loop, if there is one. The result completes there too.
   */
  private <T> CompletableFuture<Optional<HistoryTail>> then(
      CompletableFuture<Optional<T>> answer,
      Function<T, CompletableFuture<Optional<HistoryTail>>> next) {
    Loop loop = source.audit().scope();
    return answer
        .thenComposeAsync(some -> some.map(next).orElse(completedFuture(Optional.empty())), loop)
        .thenApplyAsync(Function.identity(), loop);
  }
}
