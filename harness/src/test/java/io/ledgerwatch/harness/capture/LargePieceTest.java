package io.ledgerwatch.harness.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.wire.Columns;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Out;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An auditor whose heap is smaller than a window must answer as one with room does. */
class LargePieceTest {
  private static final RunSpec SPEC = Specs.of(new Bank(1, 100, 10_000, 0, 5), 4, 10, 4, 2, 2);
  private static final int COMMITS = 6400;
  private static final Piece WINDOW = Piece.history("primary", KeyRange.ALL, 0, COMMITS);
  private static final Versions SLICES = Versions.cut(0, COMMITS);

  private final World world = new World(1);
  private final SimNode leader = world.start("leader");

  LargePieceTest() {
    start("roomy", 1L << 30);
    start("small", 400_000);
  }

  @Test
  void itIsTalliedAndItsReceiptsAreListed() {
    requireAlike(CaptureCalls.TALLY, CaptureCalls.encode(List.of(WINDOW)));
    requireAlike(
        CaptureCalls.RECEIPTS,
        CaptureCalls.encode(List.of(WINDOW)).signed(ReceiptSource.EVERY_CELL));
  }

  @Test
  void itIsBisectedByKeyAndByVersion() {
    Out parts = CaptureCalls.write(CaptureCalls.encode(WINDOW), KeyRange.table(Keys.ACCOUNTS));
    Longs starts = new Longs(2);
    LongStream.of(0, 50).forEach(starts::add);
    Columns.write(parts, starts);
    requireAlike(CaptureCalls.PARTS, parts);
    requireAlike(
        CaptureCalls.SLICES, CaptureCalls.write(CaptureCalls.encode(List.of(WINDOW)), SLICES));
  }

  @Test
  void theRowsOfOneSliceAreGivenThoughAllAreRefused() {
    requireAlike(CaptureCalls.ROWS, rows(new Versions(SLICES.ends(), 1L << 7)));

    assertThat(ask("small", CaptureCalls.ROWS, rows(Versions.ALL))).isCompletedExceptionally();
  }

  private static Out rows(Versions versions) {
    return CaptureCalls.write(
        CaptureCalls.write(CaptureCalls.encode(WINDOW), KeyRange.ALL).flag(false), versions);
  }

  private void requireAlike(Method method, Out question) {
    assertThat(ask("small", method, question).join())
        .isEqualTo(ask("roomy", method, question).join());
  }

  private CompletableFuture<byte[]> ask(String node, Method method, Out question) {
    CompletableFuture<In> answer = leader.call(node, method, question, Duration.ofSeconds(9));
    world.runUntil(answer::isDone, Duration.ofSeconds(10));
    return answer.thenApply(
        in -> Arrays.copyOfRange(in.array(), in.skip(0), in.skip(0) + in.remaining()));
  }

  private void start(String name, long heapBytes) {
    SimNode node = world.start(name);
    Store store =
        new ForwardingStore(new SimStore(world).connect(node)) {
          @Override
          public Optional<RowHistory> history() {
            return Optional.of(
                (copy, range, after, through, pages) ->
                    CompletableFuture.runAsync(() -> list(range, pages), node));
          }
        };
    CaptureServers.start(SPEC, store, node, Runnable::run, heapBytes);
  }

  private static void list(KeyRange range, Consumer<Changes> pages) {
    Changes page = new Changes(16);
    for (int version = 1; version <= COMMITS; version++) {
      page.add(version, version % 100, Decimal.bytes(version), Decimal.bytes(version + 3));
      byte[] receipt = new Receipt(version, 1, 2, 3).text().getBytes(StandardCharsets.US_ASCII);
      page.add(version, Streams.slotKey(Streams.id(1, 1), version, 64), null, receipt);
      if (version % 1600 == 0) {
        pages.accept(new Capture(List.of(), List.of(page)).changesIn(range));
        page = new Changes(16);
      }
    }
  }
}
