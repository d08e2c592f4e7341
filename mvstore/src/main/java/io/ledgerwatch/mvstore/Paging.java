package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One scan, sum or listing of changes, at a position. It asks for each page before it hands on the
 * one before, so that node and caller overlap.
 */
final class Paging {
  private final Network network;
  private final Branch branch;
  private final long position;
  private final EqualPages equal;

  Paging(Network network, Branch branch, long position, EqualPages equal) {
    this.equal = equal;
    this.network = network;
    this.branch = branch;
    this.position = position;
  }

  CompletableFuture<Void> scan(Routes.Part part, Consumer<Rows> pages) {
    return askRows(part, part.range().from()).thenCompose(reply -> takeRows(part, reply, pages));
  }

  /** Several parts may be listed at once. Their caller still gets one page at a time. */
  CompletableFuture<Void> changes(Routes.Part part, long after, Consumer<Changes> pages) {
    return askChanges(part, request(part.range()).flag(true).unsigned(after))
        .thenCompose(reply -> takeChanges(part, reply, pages));
  }

  CompletableFuture<RowSum> sum(String node, KeyRange range) {
    return branch
        .call(network, node, TableCalls.SUM, request(range))
        .thenCompose(
            reply -> {
              long nextKey = reply.unsigned();
              RowSum page = new RowSum(reply.unsigned(), reply.signed());
              return nextKey < range.to()
                  ? sum(node, new KeyRange(nextKey, range.to())).thenApply(page::plus)
                  : CompletableFuture.completedFuture(page);
            });
  }

  private Out request(KeyRange range) {
    return TableCalls.write(new Out().unsigned(position), range);
  }

  private CompletableFuture<In> askRows(Routes.Part part, long from) {
    return branch.call(
        network, part.node(), TableCalls.SCAN, request(new KeyRange(from, part.range().to())));
  }

  private CompletableFuture<Void> takeRows(Routes.Part part, In reply, Consumer<Rows> pages) {
    long nextKey = reply.unsigned();
    CompletableFuture<In> next = nextKey < part.range().to() ? askRows(part, nextKey) : null;
    pages.accept(ScanPage.read(reply));
    return next == null
        ? CompletableFuture.completedFuture(null)
        : next.thenCompose(more -> takeRows(part, more, pages));
  }

  private CompletableFuture<In> askChanges(Routes.Part part, Out body) {
    return branch.call(network, part.node(), TableCalls.CHANGES, body);
  }

  private CompletableFuture<Void> takeChanges(Routes.Part part, In reply, Consumer<Changes> pages) {
    boolean hasMore = reply.flag();
    Out rest = request(part.range()).flag(false).unsigned(reply.unsigned()).signed(reply.signed());
    CompletableFuture<In> next = hasMore ? askChanges(part, rest) : null;
    Changes page = equal.read(reply, part.range(), position);
    if (page.size() > 0) {
      synchronized (this) {
        pages.accept(page);
      }
    }
    return next == null
        ? CompletableFuture.completedFuture(null)
        : next.thenCompose(more -> takeChanges(part, more, pages));
  }
}
