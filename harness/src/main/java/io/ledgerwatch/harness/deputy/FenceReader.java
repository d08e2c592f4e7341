package io.ledgerwatch.harness.deputy;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.judge.BookkeepingRule;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Patience;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads fences back from the store, so that the leader has to look only for those that are not. */
final class FenceReader {
  private static final Duration LIMIT = Duration.ofSeconds(2);

  private final Loop loop;
  private final Function<long[], CompletableFuture<LatestRows>> readLatest;
  private final int slots;
  private final Patience patience = new Patience();

  FenceReader(Loop loop, Function<long[], CompletableFuture<LatestRows>> readLatest, int slots) {
    this.loop = loop;
    this.readLatest = readLatest;
    this.slots = slots;
  }

  /** The indexes of those whose slots show them; none if the store does not answer in time. */
  CompletableFuture<BitSet> shown(List<TransferId> fences) {
    long[] keys =
        fences.stream()
            .mapToLong(id -> Streams.slotKey(id.stream(), id.sequence(), slots))
            .toArray();
    return patience
        .within(loop, LIMIT, readLatest.apply(keys))
        .thenApply(
            read -> {
              BitSet shown = new BitSet();
              for (int i = 0;
                  i < Math.min(keys.length, read.map(LatestRows::size).orElse(0));
                  i++) {
                String row = Text.of(read.orElseThrow().values(), i);
                shown.set(i, BookkeepingRule.shows(keys[i], fences.get(i).sequence(), row));
              }
              return shown;
            });
  }
}
