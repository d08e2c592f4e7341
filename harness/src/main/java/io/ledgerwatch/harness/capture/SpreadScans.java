package io.ledgerwatch.harness.capture;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.borrowed.LentScans;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * One node's part in the snapshots that all auditors share, though only one has the history's feed.
 * That one lends its changes to the others. Thread-safe.
 */
public final class SpreadScans {
  /** A reply ends with the first commit that takes it beyond this, and the rest is asked for. */
  static final int REPLY_CHANGES = 100_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * The leader's word with each spread piece.
   *
   * @param lender the node that has the feed
   * @param verified the copy's position at the last verified heartbeat; 0 before the first
   */
  record Terms(String lender, long verified) {
    Out after(Out body) {
      return new Out().raw(body.array(), 0, body.size()).text(lender).unsigned(verified);
    }
  }

  private final Store store;
  private final Network network;
  private final Executor tallying;
  private final LentScans lent;
  private final Map<String, String> lenders = new ConcurrentHashMap<>();
  private final Map<String, Long> verified = new ConcurrentHashMap<>();

  /** Takes the store as its adapter gives it, and as the audit uses it. */
  public SpreadScans(
      Store plain,
      Store uniform,
      IntentLogReader ledger,
      int slots,
      Network network,
      Executor tallying,
      LongFunction<CompletableFuture<Void>> afterMillis) {
    this.store = uniform;
    this.network = network;
    this.tallying = tallying;
    lent = new LentScans(plain, this::borrow, ledger, slots, afterMillis);
    CaptureCalls.serve(network, CaptureCalls.LEND, in -> lend(CaptureCalls.piece(in)));
  }

  /** Takes the end of a call. The scans that are under way go by it too. */
  void hear(String copy, In rest) {
    lenders.put(Copies.historySource(store, copy), rest.text());
    verified.put(copy, rest.unsigned());
  }

  CompletableFuture<Void> scan(Piece piece, Consumer<Rows> pages) {
    long from = verified.getOrDefault(piece.copy(), 0L);
    return lender(piece.copy()).equals(network.self())
        ? store.scan(piece.copy(), piece.through(), piece.range(), pages)
        : lent.scan(
            piece.copy(),
            from == 0 ? piece.through() : from,
            piece.through(),
            piece.range(),
            pages);
  }

  private String lender(String copy) {
    return lenders.getOrDefault(Copies.historySource(store, copy), network.self());
  }

  /** As {@link io.ledgerwatch.api.RowHistory#changes}. */
  CompletableFuture<Void> borrow(
      String copy, KeyRange range, long after, long through, Consumer<Changes> pages) {

    Out question = CaptureCalls.encode(Piece.history(copy, range, after, through));
    return network
        .call(lender(copy), CaptureCalls.LEND, question, TIMEOUT)
        .handleAsync(
            (reply, failure) -> {
              if (failure != null) {
                throw CaptureCalls.failure(CallException.of(failure));
              }
              pages.accept(Columns.changes(reply));
              return reply.unsigned();
            },
            tallying)
        .thenCompose(
            reached ->
                reached < through
                    ? borrow(copy, range, reached, through, pages)
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Out> lend(Piece wanted) {
    List<Changes> pages = new ArrayList<>();
    return store
        .history()
        .orElseThrow()
        .changes(wanted.copy(), wanted.range(), wanted.after(), wanted.through(), pages::add)
        .thenApply(done -> reply(pages, wanted.through()));
  }

  /** Only the changes of one key are sure to come in the order of their versions. */
  private static Out reply(List<Changes> pages, long through) {
    long reached =
        pages.stream().mapToInt(Changes::size).sum() <= REPLY_CHANGES
            ? through
            : pages.stream()
                .flatMapToLong(page -> LongStream.of(page.versions().toArray()))
                .sorted()
                .toArray()[REPLY_CHANGES];
    Changes first = new Changes(16);
    for (Changes page : pages) {
      for (int i = 0; i < page.size(); i++) {
        if (page.versions().get(i) <= reached) {
          first.add(page, i);
        }
      }
    }
    Out reply = new Out();
    Columns.write(reply, first);
    return reply.unsigned(reached);
  }
}
