package io.ledgerwatch.audit.copy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Lists a row that one transaction deletes and inserts again as one change, or as none. */
public final class Replacements {
  private final Consumer<Changes> pages;

  /** Deletions that no later change of the row has followed yet. */
  private final Map<Long, Changes> deleted = new LinkedHashMap<>();

  private Replacements(Consumer<Changes> pages) {
    this.pages = pages;
  }

  public static CompletableFuture<Void> list(
      Copy copy, KeyRange range, long after, long through, Consumer<Changes> pages) {
    Replacements filter = new Replacements(pages);
    return copy.changes(range, after, through, filter::take).thenRun(filter::end);
  }

  public static CompletableFuture<Changes> list(
      Copy copy, WantedRows wanted, long after, long through) {
    Changes all = new Changes(16);
    Replacements filter =
        new Replacements(page -> IntStream.range(0, page.size()).forEach(i -> all.add(page, i)));
    return copy.changes(wanted, after, through)
        .thenAccept(filter::take)
        .thenRun(filter::end)
        .thenApply(done -> all);
  }

  private void take(Changes page) {
    if (deleted.isEmpty() && IntStream.range(0, page.size()).noneMatch(page.after()::isAbsent)) {
      pages.accept(page);
      return;
    }
    Changes out = new Changes(page.size());
    for (int i = 0; i < page.size(); i++) {
      long key = page.keys().get(i);
      long at = page.versions().get(i);
      byte[] before = page.before().get(i);
      Changes deletion = deleted.remove(key);
      if (deletion != null && deletion.versions().get(0) == at) {
        before = deletion.before().get(0);
        if (deletion.before().same(0, page.after(), i)) {
          continue;
        }
      } else if (deletion != null) {
        out.add(deletion, 0);
      }
      Changes to =
          page.after().isAbsent(i) ? deleted.computeIfAbsent(key, any -> new Changes(1)) : out;
      to.add(at, key, before, page.after().get(i));
    }
    pages.accept(out);
  }

  private void end() {
    if (!deleted.isEmpty()) {
      Changes out = new Changes(deleted.size());
      deleted.values().forEach(deletion -> out.add(deletion, 0));
      pages.accept(out);
    }
  }
}
