package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the balances of one fresh read in a member's past, where no history lists them. It goes
 * back from a position that follows the read, in strides that double, and then looks closer in two
 * ways by turns. It splits the gaps between its reads, above all those in which the rows have
 * changed, and so finds the commits however sparse they are among the positions. And it halves all
 * its strides, for a balance that came and went between two reads that look alike.
 */
final class PastSearch {
  /** The last strides are a 400th of their distance, so the last 400 commits are all met. */
  private static final int HALVINGS = 8;

  /** It goes back by this many heartbeats, which takes longer than a read that it is given. */
  private static final int HEARTBEATS = 10;

  private static final int READS_AT_ONCE = 64;

  /** Each later turn has this many more. Hardly any search needs a second. */
  private static final int FIRST_SPLITS = 256;

  /** A split tells where the next belongs, so a round makes only this share of all reads so far. */
  private static final int READS_FOR_A_SPLIT = 16;

  private record Gap(long middle, double cost) {}

  private final CopyCalls member;
  private final Loop loop;
  private final long from;
  private final List<Row> left;
  private final Set<Long> tried = new HashSet<>();

  /** What each read has shown, by its distance. */
  private final NavigableMap<Long, Map<Long, @Nullable String>> shownAt = new TreeMap<>();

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
    return search.goBack(0).thenCompose(back -> search.lookCloser(1));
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

  private CompletableFuture<Void> lookCloser(int turn) {
    return left.isEmpty() || turn > HALVINGS
        ? CompletableFuture.completedFuture(null)
        : split(turn * FIRST_SPLITS)
            .thenCompose(split -> halve(turn))
            .thenCompose(halved -> lookCloser(turn + 1));
  }

  private CompletableFuture<Void> split(int most) {
    List<Long> middles =
        gaps().stream()
            .filter(gap -> !tried.contains(gap.middle()))
            .sorted(Comparator.comparingDouble(Gap::cost))
            .limit(Math.min(most, 1 + tried.size() / READS_FOR_A_SPLIT))
            .map(Gap::middle)
            .toList();
    return left.isEmpty() || middles.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : readAll(middles).thenCompose(read -> split(most - middles.size()));
  }

  /**
   * A gap costs more with each change that follows it, as the read was recent. One whose ends look
   * alike also costs by its width, as it takes that many reads to rule it out.
   */
  private List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>();
    long[] keys = keys();
    int changes = 1;
    Map.Entry<Long, Map<Long, @Nullable String>> near = shownAt.firstEntry();
    for (var far : shownAt.tailMap(0L, false).entrySet()) {
      long width = far.getKey() - near.getKey();
      boolean differs = differ(keys, near.getValue(), far.getValue());
      gaps.add(new Gap(near.getKey() + width / 2, (double) changes * (differs ? 1 : width)));
      changes += differs ? 1 : 0;
      near = far;
    }
    return gaps;
  }

  private static boolean differ(
      long[] keys, Map<Long, @Nullable String> one, Map<Long, @Nullable String> other) {
    return Arrays.stream(keys).anyMatch(key -> !Objects.equals(one.get(key), other.get(key)));
  }

  private CompletableFuture<Void> halve(int halvings) {
    double steps = 1 << halvings;
    List<Long> distances =
        LongStream.iterate(1, step -> step + 2)
            .map(step -> Math.round(Math.pow(2, step / steps)))
            .takeWhile(distance -> distance < Math.min(from, 2 * farthest))
            .distinct()
            .filter(distance -> !tried.contains(distance))
            .boxed()
            .toList();
    return readAll(distances);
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
    long[] keys = keys();
    return member
        .read(from - distance, keys)
        .thenApplyAsync(rows -> take(distance, keys, rows), loop);
  }

  private long[] keys() {
    return LongStream.concat(
            left.stream().mapToLong(Row::key).sorted().distinct(), LongStream.of(Heartbeat.KEY))
        .toArray();
  }

  private Heartbeat take(long distance, long[] keys, Rows rows) {
    Map<Long, @Nullable String> shown = new HashMap<>();
    for (int i = 0; i < keys.length; i++) {
      shown.put(keys[i], Text.of(rows.values(), i));
    }
    shownAt.put(distance, shown);
    left.removeIf(row -> Objects.equals(row.got(), shown.get(row.key())));
    return Heartbeat.read(rows.values(), keys.length - 1);
  }
}
