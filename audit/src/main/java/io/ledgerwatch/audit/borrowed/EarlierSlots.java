package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.copy.CurrentSnapshots;
import io.ledgerwatch.audit.copy.UniformStore;
import io.ledgerwatch.audit.copy.WantedRows;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The slots that earlier runs left on followers, whose pipelines need not carry the emptying of the
 * store. A run keeps its streams out of them, so they say nothing of its transfers.
 */
public final class EarlierSlots {
  private EarlierSlots() {}

  /** The copies that can have some. */
  public static List<String> holders(Store store) {
    return store.copies().stream().filter(copy -> store.kind(copy).downstream()).toList();
  }

  /** The epochs of the slots that those copies have now. */
  public static CompletableFuture<BitSet> epochs(Store store) {
    Store plain = store instanceof UniformStore uniform ? uniform.plain() : store;
    CompletableFuture<BitSet> all = CompletableFuture.completedFuture(new BitSet());
    for (String copy : holders(plain)) {
      all = all.thenCompose(epochs -> add(new CurrentSnapshots(plain, copy), epochs));
    }
    return all;
  }

  private static CompletableFuture<BitSet> add(CurrentSnapshots copy, BitSet epochs) {
    return copy.look(
            (snapshot, shown) ->
                WantedRows.SLOTS.from(
                    snapshot,
                    page -> {
                      for (int i = 0; i < page.size(); i++) {
                        if (page.keys().get(i) != Streams.TRIAL_SLOT) {
                          epochs.set(Streams.epoch(Streams.ofSlotKey(page.keys().get(i))));
                        }
                      }
                    }))
        .thenApply(done -> epochs);
  }
}
