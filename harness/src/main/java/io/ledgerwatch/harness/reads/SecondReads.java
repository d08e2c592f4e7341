package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

/**
 * Reads rows of a worker's read again, at the position that their source named. A failover that
 * uses positions again makes one such pair of reads differ, and so does damage. So one pair is only
 * suspected, and a second one is proof.
 */
final class SecondReads {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  /** A worker does not hold up the close for a copy that is away, as the audit waits for it. */
  private static final long AWAITED_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The load waits while more rows than this have yet to be read again. */
  private static final int MOST_WAITING = 1 << 20;

  private record Place(int source, long position) {}

  /**
   * Rows that one copy gave at one position.
   *
   * @param tail that copy's token from before the read
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Given(Place place, long[] keys, LatestRows read, int[] rows, String tail) {
    int firstDifference(Rows again) {
      return IntStream.range(0, rows.length)
          .filter(i -> !read.values().same(rows[i], again.values(), i))
          .findFirst()
          .orElse(-1);
    }
  }

  private final Loop loop;
  private final Store store;
  private final IntFunction<Suspects> suspects;
  private long waiting;
  private long askedAt;
  private long leftOut;

  SecondReads(Loop loop, Store store, IntFunction<Suspects> suspects) {
    this.loop = loop;
    this.store = store;
    this.suspects = suspects;
  }

  /** Whether the copy that gave a row can be asked for it at the same position. */
  boolean canRepeat(LatestRows read, int row) {
    int source = WorkerReads.source(read, row);
    return source != WorkerReads.UNKNOWN_SOURCE
        && WorkerReads.position(read, row) != 0
        && store.kind(store.copies().get(source)).oldReads();
  }

  /** Takes some rows of a read that was sent after a moment. It must be able to repeat them. */
  void take(SuspicionBook.Moment before, long[] keys, LatestRows read, int[] rows) {
    Map<Place, IntArrayList> byPlace = new LinkedHashMap<>();
    for (int row : rows) {
      byPlace.computeIfAbsent(place(read, row), first -> new IntArrayList()).addInt(row);
    }
    byPlace.forEach(
        (place, its) -> {
          int[] some = its.toIntArray();
          long[] theirKeys = IntStream.of(some).mapToLong(row -> keys[row]).toArray();
          String tail = before.tails().getOrDefault(copy(place).copy(), "");
          waiting += some.length;
          askedAt = loop.nanoTime();
          ask(new Given(place, theirKeys, read, some, tail), 0);
        });
  }

  boolean isBusy() {
    return waiting > 0 && loop.nanoTime() - askedAt < AWAITED_NANOS;
  }

  boolean isBehind() {
    return waiting > MOST_WAITING;
  }

  /** The rows whose copy had dropped their position by the time that it answered again. */
  long leftOut() {
    return leftOut;
  }

  /** While the source gives no answer, members that share its positions can clear the read. */
  private void ask(Given given, int tries) {
    CopyCalls source = copy(given.place);
    List<CopyCalls> copies = new ArrayList<>(List.of(source));
    copies.addAll(tries == 0 ? List.of() : source.othersAtItsPositions());
    boolean ofTheSource = tries % copies.size() == 0;
    loop.when(
        copies.get(tries % copies.size()).read(given.place.position, given.keys),
        (again, failure) -> {
          if (failure == null && (ofTheSource || given.firstDifference(again) < 0)) {
            waiting -= given.rows.length;
            compare(given, again);
          } else if (failure != null && ofTheSource && CopyCalls.isCollected(failure)) {
            waiting -= given.rows.length;
            leftOut += given.rows.length;
          } else {
            loop.schedule(BETWEEN_TRIES, () -> ask(given, tries + 1));
          }
        });
  }

  private void compare(Given given, Rows again) {
    int at = given.firstDifference(again);
    if (at >= 0) {
      CopyState before = new CopyState("", given.tail, "", 0);
      suspects.apply(given.place.source).differed(before, wrong(given, again, at));
      readBothAgain(given.keys);
    }
  }

  private void readBothAgain(long[] keys) {
    loop.when(
        store.readLatest(keys),
        (read, failure) -> {
          if (failure == null && read.size() == keys.length && canRepeat(read, 0)) {
            Place place = place(read, 0);
            int[] rows =
                IntStream.range(0, keys.length).filter(i -> place(read, i).equals(place)).toArray();
            long[] theirKeys = IntStream.of(rows).mapToLong(row -> keys[row]).toArray();
            convictIfItDiffers(new Given(place, theirKeys, read, rows, ""));
          }
        });
  }

  private void convictIfItDiffers(Given given) {
    loop.when(
        copy(given.place).read(given.place.position, given.keys),
        (again, failure) -> {
          int at = failure == null ? given.firstDifference(again) : -1;
          if (at >= 0) {
            suspects.apply(given.place.source).contradicted(wrong(given, again, at));
          }
        });
  }

  private static Row wrong(Given given, Rows again, int at) {
    String got = Text.of(given.read.values(), given.rows[at]);
    return new Row(
        How.SECOND_READ, given.keys[at], given.place.position, got, Text.of(again.values(), at));
  }

  private static Place place(LatestRows read, int row) {
    return new Place(WorkerReads.source(read, row), WorkerReads.position(read, row));
  }

  private CopyCalls copy(Place place) {
    return new CopyCalls(store, store.copies().get(place.source));
  }
}
