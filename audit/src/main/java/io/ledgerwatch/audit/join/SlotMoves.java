package io.ledgerwatch.audit.join;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.SlotTallier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;

/**
 * What the transfers between two states of a join have added to the fingerprint of the slots. Only
 * the slots that they wrote count, so it needs no older record than those of the receipts that they
 * replaced. Each slot is followed back through the log, a lap of its ring at a time.
 */
public final class SlotMoves {
  /** One question to the log is for about so many records. */
  private static final int RECORDS_A_CALL = 1 << 17;

  /** The transfers of a stream that come before a heartbeat, if they committed. */
  private record Before(long floor, BitSet shown) {
    static Before of(Join.Floor floor) {
      return new Before(floor.sequence(), BitSet.valueOf(floor.shown()));
    }

    long end() {
      return floor + shown.length();
    }

    boolean has(long sequence) {
      return sequence < floor || (sequence < end() && shown.get((int) (sequence - floor)));
    }
  }

  /** One slot, on its way back to its last commit before the end, and then before the start. */
  private static final class Walk {
    final long stream;
    final Before start;
    final Before end;
    long sequence;
    boolean written;

    Walk(long stream, Before start, Before end, long sequence) {
      this.stream = stream;
      this.start = start;
      this.end = end;
      this.sequence = sequence;
    }
  }

  private final IntentLogReader log;
  private final long hashKey;
  private final int ring;
  private final List<Walk> walks = new ArrayList<>();
  private long sum;

  private SlotMoves(IntentLogReader log, long hashKey, int ring) {
    this.log = log;
    this.hashKey = hashKey;
    this.ring = ring;
  }

  /** Empty if a record that it needs is out of reach. It goes on in the log's threads. */
  public static CompletableFuture<OptionalLong> between(
      IntentLogReader log, long hashKey, int ring, Join.State from, Join.State to) {
    SlotMoves moves = new SlotMoves(log, hashKey, ring);
    // A stream is let go only when all of it is verified, so one that has gone wrote nothing.
    to.streams()
        .forEach(
            (stream, floor) -> {
              Before start = Before.of(from.streams().getOrDefault(stream, Join.Floor.NEW));
              Before end = Before.of(floor);
              LongStream.range(Math.max(start.floor, end.end() - ring), end.end())
                  .forEach(sequence -> moves.walks.add(new Walk(stream, start, end, sequence)));
            });
    return moves.next(2);
  }

  /** Few slots go far back, so each question reaches twice as far as the last. */
  private CompletableFuture<OptionalLong> next(int mostLaps) {
    if (walks.isEmpty()) {
      return completedFuture(OptionalLong.of(sum));
    }
    List<Walk> some = walks.subList(Math.max(0, walks.size() - RECORDS_A_CALL), walks.size());
    int laps = Math.min(mostLaps, RECORDS_A_CALL / some.size());
    Map<Long, LongArrayList> wanted = new HashMap<>();
    for (Walk walk : some) {
      LongArrayList sequences = wanted.computeIfAbsent(walk.stream, none -> new LongArrayList());
      LongStream.iterate(walk.sequence, one -> one >= 0, one -> one - ring)
          .limit(laps)
          .forEach(sequences::addLong);
    }
    Map<Long, long[]> asked = new TreeMap<>();
    wanted.forEach(
        (stream, all) -> asked.put(stream, Arrays.stream(all.toLongArray()).sorted().toArray()));
    return log.transfers(asked)
        .thenCompose(
            records ->
                take(records, some) ? next(2 * laps) : completedFuture(OptionalLong.empty()));
  }

  /** Whether every walk has got further. Those that have ended are taken off. */
  private boolean take(List<Transfer> records, List<Walk> some) {
    Map<Long, Map<Long, Outcome>> outcomes = new HashMap<>();
    for (Transfer record : records) {
      outcomes
          .computeIfAbsent(record.stream(), none -> new HashMap<>())
          .put(record.sequence(), record.outcome());
    }
    for (Walk walk : some) {
      long before = walk.sequence;
      follow(walk, outcomes.getOrDefault(walk.stream, Map.of()));
      if (walk.sequence == before) {
        return false;
      }
    }
    some.removeIf(walk -> walk.sequence < 0);
    return true;
  }

  /** Goes back as far as these outcomes reach. A walk that has ended is left below zero. */
  private void follow(Walk walk, Map<Long, Outcome> outcomes) {
    for (; walk.sequence >= 0; walk.sequence -= ring) {
      boolean old = walk.start.has(walk.sequence);
      if (old && !walk.written) {
        walk.sequence = -1;
        return;
      }
      if (!old && (walk.written || !walk.end.has(walk.sequence))) {
        continue;
      }
      Outcome outcome = outcomes.getOrDefault(walk.sequence, Outcome.UNKNOWN);
      if (outcome == Outcome.UNKNOWN) {
        return;
      }
      if (outcome == Outcome.COMMITTED) {
        long key = Streams.slotKey(walk.stream, walk.sequence, ring);
        long receipt = SlotTallier.fingerprint(hashKey, key, walk.sequence + 1);
        sum += old ? -receipt : receipt;
        walk.written = true;
        if (old) {
          walk.sequence = -1;
          return;
        }
      }
    }
  }
}
