package io.ledgerwatch.harness.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CaptureServerTest {
  private static final long ACCOUNTS = 200_000_000;
  private static final RunSpec SPEC =
      Specs.of(new Bank(1, ACCOUNTS, ACCOUNTS, 0, 5), 4, 10, 4, 2, 2);
  private static final Piece WINDOW = Piece.history("primary", KeyRange.ALL, 0, 9);

  private final World world = new World(1);
  private final SimNode leader = world.start("leader");
  private final List<CompletableFuture<Void>> scans = new ArrayList<>();
  private final Changes history = new Changes(4);
  private final SpreadScans spread;
  private Executor tallying = Runnable::run;

  CaptureServerTest() {
    SimNode node = world.start("auditor");
    Store store =
        new ForwardingStore(new SimStore(world).connect(node)) {
          @Override
          public CompletableFuture<Void> scan(
              String copy, long version, KeyRange range, Consumer<Rows> pages) {
            scans.add(new CompletableFuture<>());
            return scans.get(scans.size() - 1);
          }

          @Override
          public Optional<RowHistory> history() {
            return Optional.of(
                (copy, range, after, through, pages) ->
                    CompletableFuture.runAsync(() -> pages.accept(between(after, through)), node));
          }
        };
    spread = CaptureServers.start(SPEC, store, node, task -> tallying.execute(task));
  }

  @Test
  void anAuditorThatIsAskedForAWholeFleetsSnapshotReadsAFewPiecesAtATime() {
    for (long from = 0; from < ACCOUNTS; from += 500_000) {
      tally(Piece.snapshot("primary", new KeyRange(from, from + 500_000), 9));
    }
    world.run(Duration.ofSeconds(1));
    assertThat(scans).hasSize(4);
    scans.get(0).complete(null);
    assertThat(scans).hasSize(5);
  }

  @Test
  void aReceiptThatNoGroupGrantedGoesToTheFirstCellAndEachToOnlyOne() {
    long madeUp = Streams.id(1, 0);
    long ofSecond = Streams.id(1, 4);
    commit(madeUp);
    commit(ofSecond);
    assertThat(CaptureCalls.pieceTally(await(tally(WINDOW))).streams())
        .isEqualTo(Map.of(madeUp, 1L, ofSecond, 1L));
    assertThat(await(receipts(0, 1)).get(0).streams().toArray()).containsExactly(madeUp);
    assertThat(await(receipts(1, 1)).get(0).streams().toArray()).containsExactly(ofSecond);
  }

  @Test
  void receiptsThatAreNotAsManyAsWereTalliedAreNotJoined() {
    commit(Streams.id(1, 1));
    CompletableFuture<ReceiptSource.Lack> lack =
        receipts(0, 2).handle((answer, failure) -> ReceiptSource.Lack.of(failure));
    assertThat(await(lack)).isEqualTo(ReceiptSource.Lack.UNREAD);
  }

  @Test
  void noRowIsTalliedOnTheThreadThatTakesTheCall() {
    commit(Streams.id(1, 1));
    Queue<Runnable> held = new ArrayDeque<>();
    tallying = held::add;
    Out question = CaptureCalls.write(CaptureCalls.encode(WINDOW), KeyRange.ALL);
    Longs starts = new Longs(1);
    starts.add(0);
    Columns.write(question, starts);

    for (CompletableFuture<?> answer :
        List.of(
            tally(WINDOW),
            receipts(0, 1),
            leader.call("auditor", CaptureCalls.PARTS, question, Duration.ofSeconds(9)))) {
      world.run(Duration.ofSeconds(1));
      assertThat(answer).isNotDone();
    }
    assertThat(held).hasSize(3);
  }

  @Test
  void aHistoryThatIsTooLongForOneReplyIsLentWholeAndEachChangeOnce() {
    int changes = 2 * SpreadScans.REPLY_CHANGES + 10;
    for (int i = 0; i < changes; i++) {
      history.add(1 + (changes - i) / 3, i, null, null);
    }
    List<Changes> pages = new ArrayList<>();

    await(spread.borrow("primary", KeyRange.ALL, 0, changes, pages::add));

    assertThat(pages).hasSizeGreaterThan(1);
    assertThat(
            pages.stream()
                .flatMapToLong(page -> LongStream.of(page.keys().toArray()))
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, changes).toArray());
  }

  @Test
  void receiptsThatAreAskedForAgainMeanwhileAreWorkedOutOnce() {
    commit(Streams.id(1, 1));
    Queue<Runnable> held = new ArrayDeque<>();
    tallying = held::add;

    List<CompletableFuture<List<Receipts>>> answers = List.of(receipts(0, 1), receipts(0, 1));
    world.run(Duration.ofSeconds(1));

    assertThat(held).hasSize(1);
    held.remove().run();
    answers.forEach(answer -> assertThat(await(answer).get(0).size()).isOne());
  }

  @Test
  void anAnswerThatNoFrameHoldsIsRefusedSoThatNoOtherAuditorIsTried() {
    CaptureCalls.serve(
        world.node("auditor"),
        CaptureCalls.ROWS,
        in -> CompletableFuture.completedFuture(new Out().bytes(new byte[Network.MAX_BODY_BYTES])));

    CompletableFuture<CallException.Kind> failure =
        leader
            .call("auditor", CaptureCalls.ROWS, new Out(), Duration.ofSeconds(1))
            .handle((answer, cause) -> CallException.of(cause).kind());

    assertThat(await(failure)).isEqualTo(CallException.Kind.REFUSED);
  }

  private Changes between(long after, long through) {
    Changes some = new Changes(4);
    for (int i = 0; i < history.size(); i++) {
      if (history.versions().get(i) > after && history.versions().get(i) <= through) {
        some.add(history, i);
      }
    }
    return some;
  }

  private void commit(long stream) {
    history.add(
        1 + history.size(),
        Streams.slotKey(stream, 0, 64),
        null,
        new Receipt(0, 1, 2, 3).text().getBytes(StandardCharsets.US_ASCII));
  }

  private CompletableFuture<In> tally(Piece piece) {
    return leader.call(
        "auditor", CaptureCalls.TALLY, CaptureCalls.encode(List.of(piece)), Duration.ofSeconds(9));
  }

  private CompletableFuture<List<Receipts>> receipts(int cell, long tallied) {
    return ReceiptSource.fetch(
        leader, List.of(new ReceiptSource("auditor", List.of(WINDOW))), cell, tallied);
  }

  private <T> T await(CompletableFuture<T> future) {
    assertThat(world.runUntil(future::isDone, Duration.ofSeconds(1))).isTrue();
    return future.join();
  }
}
