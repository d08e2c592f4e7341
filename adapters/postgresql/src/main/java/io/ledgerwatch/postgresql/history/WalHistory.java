package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.StreamedHistory;
import io.ledgerwatch.postgresql.client.Members;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** The history that the members share: what the feeds list, with what rewrites have changed. */
public final class WalHistory implements RowHistory, AutoCloseable {
  private static final int PAGE_CHANGES = 4096;

  private final Pool reads = new Pool("history", 16, Duration.ofSeconds(5));
  private final Members members;
  private final WalSource source;
  private final StreamedHistory listed;
  private final Rewrites rewrites = new Rewrites();

  /** {@code guarded} is for a server that outlives the run: see {@link SlotGuard}. */
  public WalHistory(Members members, boolean guarded) {
    this.members = members;
    source = new WalSource(members, guarded);
    listed = StreamedHistory.ofCostlyFeeds("wal", source);
  }

  @Override
  public CompletableFuture<Void> changes(
      String copy, KeyRange range, long after, long through, Consumer<Changes> pages) {
    return reads.run(
        () -> {
          WalTip tip = listed.tip(() -> WalTip.of(members.primary()));
          new Renewal(tip.primary()).requireWhole(after, tip.state());
          long era = tip.state().origin().era();
          try {
            read(
                tip,
                range,
                after - era,
                through - era,
                era == 0 ? pages : page -> pages.accept(inEra(era, page)));
          } catch (StoreException e) {
            if (e.getCause() instanceof Undecodable commit) {
              throw new Renewal(members.primary())
                  .undecodable(era + commit.lsn, String.valueOf(e.getMessage()));
            }
            throw e;
          }
        });
  }

  private void read(WalTip tip, KeyRange range, long after, long through, Consumer<Changes> pages)
      throws InterruptedException {
    long at = after;
    for (Map.Entry<Long, Changes> rewrite : rewrites.between(tip, after, through).entrySet()) {
      long version = rewrite.getKey();
      // A feed of the raw WAL may have listed some of them.
      Set<Long> given = new HashSet<>();
      listed.changes(tip, range, at, version, page -> pages.accept(noting(version, page, given)));
      pass(version, rewrite.getValue(), key -> range.contains(key) && !given.contains(key), pages);
      at = version;
    }
    listed.changes(tip, range, at, through, pages);
  }

  private static Changes noting(long version, Changes page, Set<Long> itsKeys) {
    for (int i = 0; i < page.size(); i++) {
      if (page.versions().get(i) == version) {
        itsKeys.add(page.keys().get(i));
      }
    }
    return page;
  }

  static Changes inEra(long era, Changes page) {
    Longs versions = new Longs(page.size());
    for (int i = 0; i < page.size(); i++) {
      versions.add(era + page.versions().get(i));
    }
    return new Changes(versions, page.keys(), page.before(), page.after());
  }

  @Override
  public void close() {
    listed.close();
    source.close();
    rewrites.close();
    reads.close();
  }

  private static void pass(
      long version, Changes all, LongPredicate wanted, Consumer<Changes> pages) {
    for (int from = 0; from < all.size(); from += PAGE_CHANGES) {
      Changes page = new Changes(16);
      for (int i = from; i < Math.min(all.size(), from + PAGE_CHANGES); i++) {
        if (wanted.test(all.keys().get(i))) {
          page.add(version, all.keys().get(i), all.before().get(i), all.after().get(i));
        }
      }
      if (page.size() > 0) {
        pages.accept(page);
      }
    }
  }
}
