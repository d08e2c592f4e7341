package io.ledgerwatch.audit.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.SlotTallier;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Holds both ways to carry the slots' fingerprint against the slots themselves. */
class SlotMovesTest {
  private static final long KEY = 77;
  private static final long STREAM = 5;
  private static final int RING = 8;
  private static final int SENT = 200;

  @Test
  void theLogGivesWhatAStretchAddedHoweverFewTransfersCommit() {
    for (long seed = 1; seed <= 300; seed++) {
      Run run = new Run(seed);
      assertThat(run.byTheLog(0)).as("seed %d", seed).hasValue(run.added());
    }
  }

  @Test
  void itNeedsTheOldestReceiptThatWasReplacedAndNoRecordBeforeThat() {
    for (long seed = 1; seed <= 300; seed++) {
      Run run = new Run(seed);
      long[] was = run.slots(run.from);
      long[] is = run.slots(run.to);
      int[] written = IntStream.range(0, RING).filter(slot -> was[slot] != is[slot]).toArray();
      if (written.length > 0 && Arrays.stream(written).allMatch(slot -> was[slot] > 0)) {
        long oldest = Arrays.stream(written).mapToLong(slot -> was[slot] - 1).min().orElseThrow();
        long needed = Math.min(oldest, run.floor(run.from));
        assertThat(run.byTheLog(needed)).as("seed %d", seed).hasValue(run.added());
        assertThat(run.byTheLog(oldest + 1)).as("seed %d", seed).isEmpty();
      }
    }
  }

  @Test
  void aJoinKnowsItInAnyOrderUnlessItBeganAfterAReplacedReceipt() {
    for (long seed = 1; seed <= 300; seed++) {
      Run run = new Run(seed);
      Rings old = new Rings(KEY, RING, Join.State.opening(0));
      run.from.stream().forEach(sequence -> old.commit(STREAM, sequence));
      SlotSum before = old.sum();
      Rings young = new Rings(KEY, RING, run.state(run.from));
      for (int sequence = SENT; sequence >= 0; sequence--) {
        if (run.to.get(sequence) && !run.from.get(sequence)) {
          old.commit(STREAM, sequence);
          young.commit(STREAM, sequence);
        }
      }
      assertThat(old.sum().since(before)).hasValue(run.added());
      assertThat(young.sum().since(SlotSum.ZERO).orElse(run.added())).isEqualTo(run.added());
    }
  }

  /** One stream, with the transfers that had committed by each of two heartbeats. */
  private static final class Run implements IntentLogReader {
    final BitSet committed = new BitSet();
    final BitSet from;
    final BitSet to;
    private long trimmedBelow;

    Run(long seed) {
      SplittableRandom random = new SplittableRandom(seed);
      double share = 0.05 + 0.95 * random.nextDouble();
      IntStream.range(0, SENT).forEach(one -> committed.set(one, random.nextDouble() < share));
      int first = random.nextInt(SENT / 2);
      from = committed.get(0, first);
      to = committed.get(0, first + random.nextInt(SENT / 2));
      // One that was sent just before a heartbeat commits after it.
      int late = Math.max(0, first - 1 - random.nextInt(RING - 1));
      from.clear(late);
    }

    long added() {
      return fingerprint(slots(to)) - fingerprint(slots(from));
    }

    long[] slots(BitSet some) {
      long[] ring = new long[RING];
      some.stream().forEach(sequence -> ring[sequence % RING] = sequence + 1L);
      return ring;
    }

    int floor(BitSet shown) {
      return IntStream.range(0, SENT)
          .filter(one -> committed.get(one) && !shown.get(one))
          .findFirst()
          .orElse(SENT);
    }

    Join.State state(BitSet shown) {
      int floor = floor(shown);
      Join.Floor stream = new Join.Floor(floor, shown.get(floor, SENT).toLongArray());
      return new Join.State(Map.of(STREAM, stream), Map.of(), 0, 0);
    }

    OptionalLong byTheLog(long oldestKept) {
      trimmedBelow = oldestKept;
      return SlotMoves.between(this, KEY, RING, state(from), state(to)).join();
    }

    private static long fingerprint(long[] ring) {
      return IntStream.range(0, RING)
          .mapToLong(i -> SlotTallier.fingerprint(KEY, Streams.slotKey(STREAM, i, RING), ring[i]))
          .sum();
    }

    @Override
    public CompletableFuture<List<Transfer>> transfers(Map<Long, long[]> sequences) {
      return CompletableFuture.completedFuture(
          Arrays.stream(sequences.get(STREAM))
              .filter(sequence -> sequence >= trimmedBelow)
              .mapToObj(this::record)
              .toList());
    }

    private Transfer record(long sequence) {
      Outcome outcome = committed.get((int) sequence) ? Outcome.COMMITTED : Outcome.ABORTED;
      return new Transfer(STREAM, sequence, 0, 1, 1, outcome, 0, false);
    }

    @Override
    public CompletableFuture<Page> outcomes(Map<Long, Long> first) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Loss> lost(Map<Long, long[]> reached, Map<Long, Long> due) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Loss> lostInAnySlot(Map<Long, long[]> reached, Map<Long, Long> due) {
      throw new UnsupportedOperationException();
    }
  }
}
