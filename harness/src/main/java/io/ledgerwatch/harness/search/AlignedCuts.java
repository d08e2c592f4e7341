package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.ReceiptSource;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Cuts a window on copies that have positions of their own, so that a slice has the same transfers
 * on every sound copy. A few transfers serve as landmarks, and each copy's slices end where it has
 * those. Only receipts are fetched, and of one copy at a time.
 */
record AlignedCuts(Loop loop, Auditors auditors, Executor slowWork) {
  private static final long NONE = -1;

  /**
   * The transfers at evenly spaced positions of one copy.
   *
   * @param steps at how many positions that copy has transfers
   * @param slices by the hash of a transfer's id, the slice that it ends
   */
  record Landmarks(int steps, Long2LongHashMap slices) {
    static Landmarks of(List<Receipts> copy) {
      long[] all =
          copy.stream().flatMapToLong(some -> Arrays.stream(some.positions().toArray())).toArray();
      Arrays.sort(all);
      int cuts = Math.min(all.length, Versions.SLICES - 1);
      long[] ends =
          IntStream.rangeClosed(1, cuts)
              .mapToLong(cut -> all[(int) ((long) cut * all.length / cuts) - 1])
              .distinct()
              .toArray();
      Long2LongHashMap slices = new Long2LongHashMap(NONE);
      for (Receipts some : copy) {
        for (int i = 0; i < some.size(); i++) {
          int slice = Arrays.binarySearch(ends, some.positions().get(i));
          if (slice >= 0) {
            slices.put(hash(some, i), slice);
          }
        }
      }
      long steps =
          IntStream.range(0, all.length).filter(i -> i == 0 || all[i] > all[i - 1]).count();
      return new Landmarks((int) steps, slices);
    }

    /** For each slice, the positions at which a copy has its landmarks. */
    List<LongSummaryStatistics> on(List<Receipts> copy) {
      List<LongSummaryStatistics> found =
          Stream.generate(LongSummaryStatistics::new).limit(Versions.SLICES - 1).toList();
      for (Receipts some : copy) {
        for (int i = 0; i < some.size(); i++) {
          long slice = slices.get(hash(some, i));
          if (slice != NONE) {
            found.get((int) slice).accept(some.positions().get(i));
          }
        }
      }
      return found;
    }

    private static long hash(Receipts some, int i) {
      return Hash.mix(Hash.mix(0, some.streams().get(i)), some.sequences().get(i));
    }
  }

  /** A cut for each reading. */
  CompletableFuture<List<Versions>> of(List<TalliedRead> readings) {
    return inTurn(readings, Landmarks::of)
        .thenApply(AlignedCuts::coarsest)
        .thenCompose(landmarks -> inTurn(readings, landmarks::on))
        .thenApply(AlignedCuts::at);
  }

  /** Those of the copy that groups its commits most, since no slice can end inside a group. */
  static Landmarks coarsest(List<Landmarks> ofEachCopy) {
    return Collections.min(ofEachCopy, Comparator.comparingInt(Landmarks::steps));
  }

  /**
   * Cuts where all copies have a slice's landmarks equally often, and before those of every later
   * slice. A landmark that is missing or out of place joins the slices around it.
   */
  static List<Versions> at(List<List<LongSummaryStatistics>> copies) {
    List<Integer> shared =
        IntStream.range(0, Versions.SLICES - 1)
            .filter(i -> copies.get(0).get(i).getCount() > 0)
            .filter(i -> copies.stream().map(its -> its.get(i).getCount()).distinct().count() == 1)
            .boxed()
            .toList();
    List<Integer> clean =
        shared.stream()
            .filter(
                slice ->
                    copies.stream()
                        .allMatch(
                            its ->
                                shared.stream()
                                    .filter(later -> later > slice)
                                    .allMatch(
                                        later ->
                                            its.get(later).getMin() > end(its, shared, slice))))
            .toList();
    return copies.stream()
        .map(its -> new Versions(clean.stream().map(one -> end(its, shared, one)).toList(), 0))
        .toList();
  }

  private static long end(List<LongSummaryStatistics> copy, List<Integer> shared, int slice) {
    return shared.stream()
        .filter(earlier -> earlier <= slice)
        .mapToLong(earlier -> copy.get(earlier).getMax())
        .max()
        .orElseThrow();
  }

  private <T> CompletableFuture<List<T>> inTurn(
      List<TalliedRead> readings, Function<List<Receipts>, T> work) {
    List<T> results = new ArrayList<>();
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (TalliedRead reading : readings) {
      done =
          done.thenComposeAsync(next -> receipts(reading), loop)
              .thenAcceptAsync(receipts -> results.add(work.apply(receipts)), slowWork);
    }
    return done.thenApplyAsync(all -> results, loop);
  }

  private CompletableFuture<List<Receipts>> receipts(TalliedRead reading) {
    return ReceiptSource.fetch(
            auditors.network(),
            auditors.sources(reading.pieces(), reading.total().streams().keySet()),
            ReceiptSource.EVERY_CELL,
            reading.total().transfers().count())
        .exceptionally(
            failure -> {
              throw new StoreException(
                  StoreException.Kind.UNAVAILABLE, "a window's receipts are out of reach", failure);
            });
  }
}
