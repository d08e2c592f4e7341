package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.loss.CopySource;
import java.util.concurrent.CompletableFuture;

/** Reads one borrower on this node, in the history and the positions of a spare lender. */
record LentReader(Audit audit, Store store, String lender) implements RowWatcher.Reader {
  LentReader(CopySource source, String borrower, String lender) {
    this(
        source.audit(),
        Copies.lentBy(source.auditors().layout().store(), borrower, lender),
        lender);
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return store.newest(copy).thenApplyAsync(newest -> newest, audit.scope());
  }

  @Override
  public CompletableFuture<Capture> read(Piece piece) {
    Capture capture = new Capture();
    CompletableFuture<Void> done =
        piece.snapshot()
            ? store.scan(piece.copy(), piece.through(), piece.range(), capture.rows()::add)
            : store
                .history()
                .orElseThrow()
                .changes(
                    piece.copy(),
                    piece.range(),
                    piece.after(),
                    piece.through(),
                    capture.changes()::add);
    return done.thenApplyAsync(all -> capture, audit.scope());
  }

  @Override
  public RowSearch.Scale scale(String copy) {
    RowSearch.Scale lenders = audit.windows().scale(lender);
    return new RowSearch.Scale(copy, lenders.exact(), lenders.heartbeats());
  }
}
