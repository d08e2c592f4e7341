package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.audit.IntentLogReader;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Which transfers the log has as aborted. A busy window's slots pass over thousands of them, whose
 * records would be costly to fetch. One page of outcomes reaches up to the present, so it serves
 * all the windows of an audit that is late. Thread-safe.
 */
public final class KnownAborts {
  /** So few records are quicker to fetch than every stream's outcomes. */
  static final int FEW = 1000;

  /** A stream's sequence numbers from {@code first} up to {@code end}, all of them decided. */
  private record Stretch(long first, long end, BitSet aborted) {
    static final Stretch NONE = new Stretch(0, 0, new BitSet());

    static Stretch of(IntentLogReader.Outcomes stream) {
      int decided = (int) Math.min(stream.states().length, stream.firm() - stream.first());
      BitSet aborted = new BitSet();
      for (int i = 0; i < decided; i++) {
        aborted.set(i, IntentLogReader.Outcomes.isAborted(stream.states()[i]));
      }
      return new Stretch(stream.first(), stream.first() + decided, aborted);
    }

    boolean has(long sequence) {
      return sequence >= first && sequence < end;
    }
  }

  private final IntentLogReader ledger;
  private CompletableFuture<Map<Long, Stretch>> known = CompletableFuture.completedFuture(Map.of());

  public KnownAborts(IntentLogReader ledger) {
    this.ledger = ledger;
  }

  /** Leaves out transfers that are known to be aborted. Others that are may stay. */
  public CompletableFuture<List<TransferColumns.Id>> without(List<TransferColumns.Id> ids) {
    if (ids.size() <= FEW) {
      return CompletableFuture.completedFuture(ids);
    }
    return covering(ids)
        .thenApply(streams -> ids.stream().filter(id -> !isAborted(streams, id)).toList());
  }

  private synchronized CompletableFuture<Map<Long, Stretch>> covering(
      List<TransferColumns.Id> ids) {
    known =
        known.thenCompose(
            streams ->
                ids.stream().filter(id -> !stretch(streams, id).has(id.sequence())).count() <= FEW
                    ? CompletableFuture.completedFuture(streams)
                    : read(ids, streams));
    return known;
  }

  private CompletableFuture<Map<Long, Stretch>> read(
      List<TransferColumns.Id> ids, Map<Long, Stretch> earlier) {
    Map<Long, Long> from = new TreeMap<>();
    earlier.forEach((stream, stretch) -> from.put(stream, stretch.end));
    ids.forEach(id -> from.merge(id.stream(), id.sequence(), Math::min));
    return ledger
        .outcomes(from)
        .thenApply(
            page ->
                page.streams().stream()
                    .collect(Collectors.toMap(IntentLogReader.Outcomes::stream, Stretch::of)));
  }

  private static boolean isAborted(Map<Long, Stretch> streams, TransferColumns.Id id) {
    Stretch stretch = stretch(streams, id);
    return stretch.has(id.sequence()) && stretch.aborted.get((int) (id.sequence() - stretch.first));
  }

  private static Stretch stretch(Map<Long, Stretch> streams, TransferColumns.Id id) {
    return streams.getOrDefault(id.stream(), Stretch.NONE);
  }
}
