package io.ledgerwatch.harness.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.FeedSource;
import io.ledgerwatch.api.kit.StreamedHistory;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A program that does a lone auditor's work with all that can hold memory holding on: no capture is
 * released, every receipt is remembered, and each feed has a reader that hardly moves. Any one of
 * the three would fill its heap, but for its bound. So would a backlog that is asked for all at
 * once.
 */
final class UnreleasedAuditor implements Network {
  static final String DONE = "every transfer was tallied";

  private static final Bank BANK = new Bank(1, 100_000, 100_000_000, 0, 5);
  private static final List<String> COPIES = List.of("primary", "replica-1");
  private static final int WINDOWS = 300;

  /** Just too many for a page of half the size, so that columns have the most room to spare. */
  private static final int TRANSFERS_IN_A_WINDOW = 8200;

  private static final long BACKLOG = 40;
  private static final long STRETCH = 28_000;

  private final Map<Method, Handler> handlers = new HashMap<>();
  private final Map<String, StreamedHistory> histories = new HashMap<>();

  private UnreleasedAuditor() {
    COPIES.forEach(copy -> histories.put(copy, StreamedHistory.of(copy, new Transfers())));
  }

  public static void main(String[] args) {
    new UnreleasedAuditor().audit();
    new UnreleasedAuditor().catchUp();
    System.out.println(DONE);
  }

  private void audit() {
    CaptureServers.start(Specs.of(BANK, 1, 0, 1, 1, 1), store(this::read), this, Runnable::run);
    RecentReceipts remembered = RecentReceipts.withinTheHeap(true);
    for (long window = 0; window < WINDOWS; window++) {
      long after = window * TRANSFERS_IN_A_WINDOW;
      for (String copy : COPIES) {
        read(copy, KeyRange.ALL, window, window + 1, slowReadersPage -> {});
        Out piece =
            CaptureCalls.encode(
                List.of(Piece.history(copy, KeyRange.ALL, after, after + TRANSFERS_IN_A_WINDOW)));
        PieceTally tally = CaptureCalls.pieceTally(ask(CaptureCalls.TALLY, piece));
        assertThat(tally.transfers().count()).isEqualTo(TRANSFERS_IN_A_WINDOW);
        assertThat(tally.unreceipted()).isZero();
        In receipts = ask(CaptureCalls.RECEIPTS, piece.signed(ReceiptSource.EVERY_CELL));
        remembered.add(Codec.list(receipts, CaptureCalls::receipts), true);
      }
    }
  }

  /** Nothing is tallied until all has been read. What is refused is asked for again. */
  private void catchUp() {
    Queue<Runnable> tallying = new ArrayDeque<>();
    CaptureServers.start(
        Specs.of(BANK, 1, 0, 1, 1, 1), store(UnreleasedAuditor::list), this, tallying::add);
    Piece all = Piece.history(COPIES.get(0), KeyRange.ALL, 0, BACKLOG * STRETCH);
    Out question =
        CaptureCalls.write(
            CaptureCalls.write(CaptureCalls.encode(all), KeyRange.ALL).flag(true), Versions.ALL);
    assertThat(call(self(), CaptureCalls.ROWS, question, Duration.ZERO)).isCompletedExceptionally();

    List<Piece> unread =
        LongStream.range(0, BACKLOG)
            .mapToObj(i -> Piece.history(all.copy(), KeyRange.ALL, i * STRETCH, (i + 1) * STRETCH))
            .collect(Collectors.toCollection(ArrayList::new));
    while (!unread.isEmpty()) {
      for (Piece piece : List.copyOf(unread)) {
        var unused =
            call(self(), CaptureCalls.TALLY, CaptureCalls.encode(List.of(piece)), Duration.ZERO)
                .thenAccept(
                    tally ->
                        unread.removeIf(
                            one ->
                                one.equals(piece)
                                    && CaptureCalls.pieceTally(tally).transfers().count()
                                        == STRETCH));
      }
      int before = unread.size();
      while (!tallying.isEmpty()) {
        tallying.remove().run();
      }
      assertThat(unread).hasSizeLessThan(before);
    }
  }

  private static CompletableFuture<Void> list(
      String copy, KeyRange range, long after, long through, Consumer<Changes> pages) {
    Feed feed = new Transfers().feed(after);
    for (long reached = after; reached < through; ) {
      Changes page = new Changes(16);
      try {
        reached = feed.next(page);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
      pages.accept(page);
    }
    return CompletableFuture.completedFuture(null);
  }

  private static Store store(RowHistory history) {
    return new ForwardingStore(null) {
      @Override
      public Optional<RowHistory> history() {
        return Optional.of(history);
      }
    };
  }

  /** A feed that a busy machine makes late is asked again. */
  private CompletableFuture<Void> read(
      String copy, KeyRange range, long after, long through, Consumer<Changes> pages) {
    while (true) {
      List<Changes> all = new ArrayList<>();
      try {
        histories.get(copy).changes(range, after, through, all::add);
        all.forEach(pages);
        return CompletableFuture.completedFuture(null);
      } catch (StoreException late) {
        System.out.println(late.getMessage());
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private In ask(Method method, Out body) {
    return call(self(), method, body, Duration.ZERO).join();
  }

  @Override
  public String self() {
    return "auditor-1";
  }

  @Override
  public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
    return handlers
        .get(method)
        .handle(peer, new In(body.toArray()))
        .thenApply(reply -> new In(reply.toArray()));
  }

  @Override
  public void serve(Method method, Handler handler) {
    handlers.put(method, handler);
  }

  /** An endless history, with a transfer at each version. */
  private static final class Transfers implements FeedSource {
    @Override
    public long newest() {
      return Long.MAX_VALUE - 1;
    }

    @Override
    public Feed feed(long after) {
      Workload workload = new Workload(BANK);
      byte[] text = new byte[Receipt.MAX_LENGTH];
      byte[] before = Decimal.bytes(1000);
      return new Feed() {
        private long version = after;

        @Override
        public long next(Changes into) {
          for (int i = 0; i < 1400; i++) {
            Receipt transfer = workload.draw(1, ++version);
            byte[] receipt = Arrays.copyOf(text, transfer.write(text));
            into.add(version, transfer.from(), before, Decimal.bytes(1000 - transfer.amount()));
            into.add(version, transfer.to(), before, Decimal.bytes(1000 + transfer.amount()));
            into.add(version, Streams.slotKey(1, version, 4096), receipt, receipt);
          }
          return version;
        }

        @Override
        public void close() {}
      };
    }
  }
}
