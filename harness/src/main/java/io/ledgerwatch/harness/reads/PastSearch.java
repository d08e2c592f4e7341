package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Looks for the balances of one fresh read in a member's past, where no history lists them. It goes
 * back from a position that follows the read, in strides that double, and then halves those strides
 * again and again. Positions may be counters or timestamps.
 */
final class PastSearch {
  /** The last strides are a 400th of their distance, so the last 400 commits are all met. */
  private static final int HALVINGS = 8;

  /** It goes back by this many heartbeats, which takes longer than a read that it is given. */
  private static final int HEARTBEATS = 10;

  private static final int READS_AT_ONCE = 64;

  private final CopyCalls member;
  private final Loop loop;
  private final long from;
  private final List<Row> left;
  private final Set<Long> tried = new HashSet<>();
  private long firstOrdinal;
  private long farthest;

  private PastSearch(CopyCalls member, Loop loop, long from, List<Row> left) {
    this.member = member;
    this.loop = loop;
    this.from = from;
    this.left = left;
  }

  /**
   * Removes from {@code left} what it finds, and stops when that is empty. It fails if the member
   * does not answer for its recent past. The list is used on the loop alone.
   */
  static CompletableFuture<Void> search(CopyCalls member, Loop loop, long from, List<Row> left) {
    PastSearch search = new PastSearch(member, loop, from, left);
    return search.goBack(0).thenCompose(back -> search.halve(1));
  }

  private CompletableFuture<Void> goBack(long distance) {
    if (left.isEmpty() || distance >= from) {
      return CompletableFuture.completedFuture(null);
    }
    return read(distance)
        .thenCompose(
            shown -> {
              firstOrdinal = distance == 0 ? shown.ordinal() : firstOrdinal;
              farthest = distance;
              return shown.floor() == 0 || shown.ordinal() <= firstOrdinal - HEARTBEATS
                  ? CompletableFuture.<Void>completedFuture(null)
                  : goBack(Math.max(1, 2 * distance));
            })
        .exceptionallyComposeAsync(failure -> unlessBeyondThePin(distance, failure), loop);
  }

  private CompletableFuture<Void> halve(int halvings) {
    if (left.isEmpty() || halvings > HALVINGS) {
      return CompletableFuture.completedFuture(null);
    }
    double steps = 1 << halvings;
    List<Long> distances =
        LongStream.iterate(1, step -> step + 2)
            .map(step -> Math.round(Math.pow(2, step / steps)))
            .takeWhile(distance -> distance < Math.min(from, 2 * farthest))
            .distinct()
            .filter(distance -> !tried.contains(distance))
            .boxed()
            .toList();
    return readAll(distances).thenCompose(read -> halve(halvings + 1));
  }

  private CompletableFuture<Void> readAll(List<Long> distances) {
    if (left.isEmpty() || distances.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    int now = Math.min(READS_AT_ONCE, distances.size());
    List<CompletableFuture<Boolean>> reads = new ArrayList<>();
    for (long distance : distances.subList(0, now)) {
      reads.add(
          read(distance)
              .<Void>thenApply(shown -> null)
              .exceptionallyCompose(failure -> unlessBeyondThePin(distance, failure))
              .thenApply(done -> true));
    }
    return Futures.all(reads)
        .thenComposeAsync(all -> readAll(distances.subList(now, distances.size())), loop);
  }

  /** The audit pins some seconds of the past, so the far end of a search may be gone. */
  private CompletableFuture<Void> unlessBeyondThePin(long distance, Throwable failure) {
    return CopyCalls.isCollected(failure) && distance > farthest / 4
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Heartbeat> read(long distance) {
    tried.add(distance);
    long[] keys =
        LongStream.concat(
                left.stream().mapToLong(Row::key).sorted().distinct(), LongStream.of(Heartbeat.KEY))
            .toArray();
    return member.read(from - distance, keys).thenApplyAsync(rows -> take(keys, rows), loop);
  }

  private Heartbeat take(long[] keys, Rows rows) {
    left.removeIf(
        row ->
            Objects.equals(
                row.got(), Text.of(rows.values(), Arrays.binarySearch(keys, row.key()))));
    return Heartbeat.read(rows.values(), keys.length - 1);
  }
}
