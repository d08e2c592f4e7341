package io.ledgerwatch.remote;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.remote.protocol.Batches;
import io.ledgerwatch.remote.protocol.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The reads that take several calls. Each page must get further, and all must end in time. */
record PagedReads(Calls calls) {
  static final Duration LIMIT = Duration.ofMinutes(1);
  private static final int ROWS = 20_000;

  /** {@code view} adds to a request the fields that say what is read. */
  CompletableFuture<Void> scan(
      UnaryOperator<Message> view, long position, KeyRange range, Consumer<Rows> out) {
    return repeat(
        range.from(),
        range.to(),
        System.nanoTime(),
        from -> {
          KeyRange rest = new KeyRange(from, range.to());
          return calls.call(
              "scan",
              view.apply(Batches.of(rest)).with("limit", ROWS),
              reply -> {
                Rows page = Batches.page(reply, position, rest);
                boolean more = reply.flag("more");
                if (more && page.size() == 0) {
                  throw Message.garbled("a page has no rows, and yet there are more");
                }
                long next = more ? page.keys().get(page.size() - 1) + 1 : rest.to();
                out.accept(page);
                return next;
              });
        });
  }

  CompletableFuture<Void> changes(
      String copy, KeyRange range, long after, long through, Consumer<Changes> out) {
    if (after >= through) {
      return CompletableFuture.completedFuture(null);
    }
    return repeat(
        after,
        through,
        System.nanoTime(),
        from ->
            calls.call(
                "changes",
                Batches.of(range).with("copy", copy).with("after", from).with("through", through),
                reply -> {
                  long reached = reply.number("through");
                  if (reached <= from || reached > through) {
                    throw Message.garbled("through must be above after, and no higher than asked");
                  }
                  Changes page = Batches.changes(reply);
                  Map<Long, Long> last = new HashMap<>();
                  for (int i = 0; i < page.size(); i++) {
                    long position = page.versions().get(i);
                    if (position <= from
                        || position > reached
                        || !range.contains(page.keys().get(i))) {
                      throw Message.garbled("a change is outside the keys or positions asked for");
                    }
                    if (last.merge(page.keys().get(i), position, Math::max) != position) {
                      throw Message.garbled("the changes of a key are out of order");
                    }
                  }
                  out.accept(page);
                  return reached;
                }));
  }

  private static CompletableFuture<Void> repeat(
      long at, long end, long startedAt, Function<Long, CompletableFuture<Long>> page) {
    if (System.nanoTime() - startedAt > LIMIT.toNanos()) {
      return CompletableFuture.failedFuture(
          new StoreException(
              StoreException.Kind.UNAVAILABLE, "the adapter's pages took over a minute in all"));
    }
    return page.apply(at)
        .thenCompose(
            next ->
                next >= end
                    ? CompletableFuture.completedFuture(null)
                    : repeat(next, end, startedAt, page));
  }
}
