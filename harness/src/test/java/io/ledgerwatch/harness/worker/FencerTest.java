package io.ledgerwatch.harness.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.mockito.ArgumentMatchers.any;
import static org.mockito.ArgumentMatchers.anyLong;
import static org.mockito.ArgumentMatchers.eq;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.ShardLogs;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.Specs;
import io.ledgerwatch.harness.sim.engine.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FencerTest {
  private static final RunSpec SPEC = Specs.of(new Bank(1, 8, 800, 0, 5), 1, 8, 1, 1, 1);
  private static final long STREAM = Streams.id(0, 1);

  private final World world = new World(1);
  private final SimNode node = world.start("auditor-1");
  private final SimStore store = new SimStore(world);
  private final Fencer fencer = new Fencer(SPEC, store.connect(node), node);

  private static long slot(long sequence) {
    return Streams.slotKey(STREAM, sequence, SPEC.slots());
  }

  private long write(long sequence, String text) {
    return store.put(slot(sequence), text.getBytes(StandardCharsets.US_ASCII));
  }

  private CompletableFuture<List<Transfer>> settle(long... sequences) {
    List<Transfer> open =
        LongStream.of(sequences)
            .mapToObj(s -> new Transfer(STREAM, s, 1, 2, 3, Outcome.UNKNOWN, 0, false))
            .toList();
    CompletableFuture<List<Transfer>> settled = fencer.settle(open);
    assertThat(world.runUntil(settled::isDone, Duration.ofMinutes(1))).isTrue();
    return settled;
  }

  @Test
  void eachSlotSettlesItsTransfer() {
    long version = write(64, "64 1 2 3");
    write(65, "1 4 5 1");
    write(66, "130 1 2 3");
    write(67, "no receipt");
    assertThat(settle(64, 65, 66, 67, 68).join())
        .extracting(Transfer::outcome, Transfer::version)
        .containsExactly(
            tuple(Outcome.COMMITTED, version),
            tuple(Outcome.ABORTED, 0L),
            tuple(Outcome.UNKNOWN, 0L),
            tuple(Outcome.UNKNOWN, 0L),
            tuple(Outcome.ABORTED, 0L));
    assertThat(store.get(slot(64))).asString().isEqualTo("64 65 0 0");
    assertThat(store.get(slot(65))).asString().isEqualTo("65 2 0 0");
    assertThat(store.get(slot(68))).asString().isEqualTo("68 0 0 0");
  }

  @Test
  void aSecondSettlerWritesItsOwnFenceAndComesToTheSameOutcome() {
    write(0, "0 1 2 3");
    settle(0, 1);
    assertThat(settle(0, 1).join())
        .extracting(Transfer::outcome, Transfer::version)
        .containsExactly(tuple(Outcome.COMMITTED, 0L), tuple(Outcome.ABORTED, 0L));
    assertThat(store.get(slot(0))).asString().isEqualTo("0 1 1 0");
  }

  @Test
  void aReceiptThatAFailoverTakesBackBeforeTheFenceIsNoCommit() {
    write(0, "0 1 2 3");
    store.watch(
        new SimStore.Witness() {
          @Override
          public void sent(Transactions fence) {
            store.put(slot(0), null);
            store.watch(new SimStore.Witness() {});
          }
        });
    assertThat(settle(0).join().get(0).outcome()).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void aTransferThatBeatsItsFenceIsCommitted() {
    store.watch(
        new SimStore.Witness() {
          @Override
          public void sent(Transactions fence) {
            write(0, "0 1 2 3");
            store.watch(new SimStore.Witness() {});
          }
        });
    assertThat(settle(0).join().get(0).outcome()).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void aStoreThatTakesNoFenceSettlesNothing() {
    store.watch(
        new SimStore.Witness() {
          @Override
          public Commits.Status overrule(Transactions batch, int transaction) {
            return Commits.Status.REFUSED;
          }
        });
    write(1, "1 1 2 3");
    write(2, "2 0 0 0");
    assertThat(List.of(settle(0), settle(1), settle(2)))
        .allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aSlowStoreThatTakesOneFenceAtATimeSettlesThemAll() {
    store.watch(
        new SimStore.Witness() {
          @Override
          public Commits.Status overrule(Transactions batch, int transaction) {
            return transaction == 0 ? null : Commits.Status.REFUSED;
          }
        });

    assertThat(settle(LongStream.range(0, 40).toArray()).join())
        .hasSize(40)
        .extracting(Transfer::outcome)
        .containsOnly(Outcome.ABORTED);
  }

  @Test
  void aReceiptStaysBesideABorrowerOfAShardedStoreAndCountsOnceNoShardCanLoseIt() {
    ShardLogs logs = mock(ShardLogs.class);
    CompletableFuture<Long> durable = new CompletableFuture<>();
    when(logs.names()).thenReturn(List.of("one", "two"));
    when(logs.lastEntry(any(), eq(0), anyLong())).thenReturn(CompletableFuture.completedFuture(1L));
    when(logs.lastEntry(any(), eq(1), anyLong())).thenReturn(durable);
    Store sharded =
        new ForwardingStore(store.connect(node)) {
          @Override
          public List<String> copies() {
            return List.of("primary", "mirror");
          }

          @Override
          public CopyKind kind(String copy) {
            return copy.equals("mirror")
                ? new CopyKind(CopyKind.History.NONE, false, true, true)
                : CopyKind.MEMBER;
          }

          @Override
          public Optional<ShardLogs> shards() {
            return Optional.of(logs);
          }

          @Override
          public CompletableFuture<Long> newest(String copy) {
            return CompletableFuture.completedFuture(9L);
          }

          @Override
          public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
            Rows rows = new Rows(version, keys.length);
            LongStream.of(keys).forEach(key -> rows.add(key, FencerTest.this.store.get(key)));
            return CompletableFuture.completedFuture(rows);
          }
        };
    write(0, "0 1 2 3");

    CompletableFuture<List<Transfer>> settled =
        new Fencer(SPEC, sharded, node)
            .settle(List.of(new Transfer(STREAM, 0, 1, 2, 3, Outcome.UNKNOWN, 0, false)));
    assertThat(world.runUntil(settled::isDone, Duration.ofMinutes(1))).isFalse();
    durable.complete(1L);
    world.runUntil(settled::isDone, Duration.ofMinutes(1));

    assertThat(settled.join()).extracting(Transfer::outcome).containsExactly(Outcome.COMMITTED);

    assertThat(store.get(slot(0)))
        .asString()
        .as("the receipt that a borrower may lack")
        .isEqualTo("0 1 2 3");
  }
}
