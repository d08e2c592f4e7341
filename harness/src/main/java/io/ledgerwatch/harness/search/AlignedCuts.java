package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.harness.Futures;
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
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Cuts a window on copies that have positions of their own, so that a slice has the same transfers
 * on every sound copy. A few transfers serve as landmarks, and each copy's slices end where it has
 * those. Only receipts are fetched, and of one copy at a time.
 *
 * @param slots the size of a ring
 */
record AlignedCuts(Loop loop, Auditors auditors, Executor slowWork, int slots) {
  private static final long NONE = -1;

  /**
   * The transfers at evenly spaced positions of one copy.
   *
   * @param steps at how many positions that copy has transfers
   * @param slices by the hash of a transfer's id, the slice that it ends
   */
  record Landmarks(int steps, Long2LongHashMap slices) {
    /** Up to so many, among the versions that are needed. */
    static Landmarks of(List<Receipts> copy, Versions needed, int most) {
      long[] all =
          copy.stream()
              .flatMapToLong(some -> Arrays.stream(some.positions().toArray()))
              .filter(needed::has)
              .toArray();
      Arrays.sort(all);
      int cuts = Math.min(all.length, most);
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

  /**
   * For each reading, up to so many ends of slices among the versions that are needed of it.
   *
   * @param readings those with no gap come first
   */
  CompletableFuture<List<List<Long>>> ends(
      List<TalliedRead> readings, List<Versions> needed, int most) {
    int whole = (int) Math.max(1, readings.stream().filter(one -> !one.isGap()).count());
    boolean listed = readings.stream().allMatch(one -> auditors.layout().listsCommits(one.copy()));
    CompletableFuture<Function<TalliedRead, CompletableFuture<List<Receipts>>>> source =
        listed
            ? CompletableFuture.completedFuture(this::receipts)
            : receipts(readings.get(0))
                .thenApplyAsync(all -> sample(all, needed.get(0), most), slowWork)
                .thenApply(ids -> reading -> placed(reading, ids));
    return source.thenCompose(
        from ->
            inTurn(
                    readings.subList(0, whole),
                    from,
                    (its, i) -> Landmarks.of(its, needed.get(i), most))
                .thenApply(AlignedCuts::coarsest)
                .thenCompose(landmarks -> inTurn(readings, from, (its, i) -> landmarks.on(its)))
                .thenApply(found -> at(found, whole)));
  }

  /** A history that is worked out from reads does not show in what order its transfers came. */
  private static List<TransferId> sample(List<Receipts> copy, Versions needed, int most) {
    Longs places = new Longs(most);
    Receipts all = copy.stream().reduce(new Receipts(0), Receipts::followedBy);
    IntStream.range(0, all.size())
        .filter(i -> needed.has(all.positions().get(i)))
        .forEach(places::add);
    int count = Math.min(most, places.size());
    return IntStream.range(0, count)
        .mapToObj(i -> all.id((int) places.get((int) ((long) i * places.size() / count))))
        .toList();
  }

  /** Where a copy has some transfers. A slot that is asked for alone shows its true positions. */
  private CompletableFuture<List<Receipts>> placed(TalliedRead reading, List<TransferId> ids) {
    return Futures.all(ids.stream().map(id -> placed(reading, id)).toList());
  }

  private CompletableFuture<Receipts> placed(TalliedRead reading, TransferId id) {
    KeyRange slot = KeyRange.single(Streams.slotKey(id.stream(), id.sequence(), slots));
    return Futures.all(
            reading.pieces().stream()
                .filter(piece -> piece.range().contains(slot.from()))
                .map(piece -> auditors.read(piece.within(slot)))
                .toList())
        .thenApply(turns -> Receipts.of(Capture.join(turns), 0, slots, stream -> true).only(id));
  }

  /** Those of the copy that groups its commits most, since no slice can end inside a group. */
  static Landmarks coarsest(List<Landmarks> ofEachCopy) {
    return Collections.min(ofEachCopy, Comparator.comparingInt(Landmarks::steps));
  }

  /**
   * Cuts where all copies have a slice's landmarks equally often, and before those of every later
   * slice. A landmark that is missing or out of place joins the slices around it.
   *
   * @param whole only so many of the first copies have a say, as the others have gaps
   */
  static List<List<Long>> at(List<List<LongSummaryStatistics>> all, int whole) {
    List<List<LongSummaryStatistics>> copies = all.subList(0, whole);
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
    return all.stream()
        .map(its -> clean.stream().map(one -> end(its, shared, one)).toList())
        .toList();
  }

  private static long end(List<LongSummaryStatistics> copy, List<Integer> shared, int slice) {
    return shared.stream()
        .filter(earlier -> earlier <= slice)
        .mapToLong(earlier -> Math.max(0, copy.get(earlier).getMax()))
        .max()
        .orElseThrow();
  }

  /** {@code work} takes a reading's receipts, and its index. */
  private <T> CompletableFuture<List<T>> inTurn(
      List<TalliedRead> readings,
      Function<TalliedRead, CompletableFuture<List<Receipts>>> source,
      BiFunction<List<Receipts>, Integer, T> work) {
    List<T> results = new ArrayList<>();
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (TalliedRead reading : readings) {
      done =
          done.thenComposeAsync(next -> source.apply(reading), loop)
              .thenAcceptAsync(its -> results.add(work.apply(its, results.size())), slowWork);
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
