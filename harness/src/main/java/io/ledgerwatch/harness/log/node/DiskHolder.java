package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.harness.log.disk.Disk;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.search.IntentLogAnswers;
import io.ledgerwatch.harness.log.search.Search;
import io.ledgerwatch.harness.log.search.SegmentWalk;
import io.ledgerwatch.harness.log.stream.StreamView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers from a log node's memory, and searches its segments off its loop. */
record DiskHolder(Holdings holdings, Disk disk) implements IntentLogAnswers.Holder {
  @Override
  public @Nullable StreamView view(long stream) {
    Replica replica = holdings.get(stream);
    return replica == null ? null : replica.view;
  }

  @Override
  public CompletableFuture<Void> run(List<? extends Search> searches) {
    Map<Long, Cursor> ends = new TreeMap<>();
    List<Closure> closures = new ArrayList<>();
    for (Search search : searches) {
      StreamView view = view(search.stream());
      Closure closure = holdings.closures().of(search.stream());
      Cursor end = view == null ? closure.retiredAt() : view.records().head().cursor();
      closures.add(closure);
      if (end != null) {
        ends.put(search.stream(), end);
      }
    }
    if (ends.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
        () -> {
          SegmentWalk.run(disk, searches, ends);
          for (int i = 0; i < searches.size(); i++) {
            searches.get(i).finish(closures.get(i));
          }
        },
        disk.background());
  }
}
