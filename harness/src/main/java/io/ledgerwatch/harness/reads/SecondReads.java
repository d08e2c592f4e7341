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
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;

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
    /** Takes the keys of the whole read. */
    static Given of(Place place, long[] all, LatestRows read, int[] rows, String tail) {
      long[] keys = new long[rows.length];
      for (int i = 0; i < rows.length; i++) {
        keys[i] = all[rows[i]];
      }
      return new Given(place, keys, read, rows, tail);
    }

    int firstDifference(Rows again) {
      for (int i = 0; i < rows.length; i++) {
        if (!read.values().same(rows[i], again.values(), i)) {
          return i;
        }
      }
      return -1;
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

  /**
   * Takes some rows of a read that was sent after a moment. Returns those that it cannot repeat.
   */
  int[] take(SuspicionBook.Moment before, long[] keys, LatestRows read, int[] rows) {
    IntArrayList left = new IntArrayList();
    for (IntArrayList its : byPlace(read, rows)) {
      if (canRepeat(read, its.getInt(0))) {
        Place place = place(read, its.getInt(0));
        String tail = before.tails().getOrDefault(copy(place).copy(), "");
        waiting += its.size();
        askedAt = loop.nanoTime();
        ask(Given.of(place, keys, read, its.toIntArray(), tail), 0);
      } else {
        its.forEachInt(left::addInt);
      }
    }
    return left.toIntArray();
  }

  /** This runs for a third of all rows, so it makes no object for a row. */
  private static List<IntArrayList> byPlace(LatestRows read, int[] rows) {
    List<IntArrayList> places = new ArrayList<>();
    Int2ObjectHashMap<Long2ObjectHashMap<IntArrayList>> bySource = new Int2ObjectHashMap<>();
    for (int row : rows) {
      IntArrayList its =
          bySource
              .computeIfAbsent(WorkerReads.source(read, row), first -> new Long2ObjectHashMap<>())
              .computeIfAbsent(WorkerReads.position(read, row), first -> new IntArrayList());
      if (its.isEmpty()) {
        places.add(its);
      }
      its.addInt(row);
    }
    return places;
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
            convictIfItDiffers(Given.of(place, keys, read, rows, ""));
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
