package io.ledgerwatch.harness.log.search;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Acknowledged;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds one stream's acknowledged transfers against a copy's slots. Records are read only around
 * the sequence numbers that the slots have reached, and around the last that is due. All between is
 * lost, and is counted from the running totals.
 */
public final class LossSearch extends Search {
  /** How many of the earliest lost transfers are named. */
  static final int NAMED = 8;

  private static final BigInteger MAX_AMOUNT = BigInteger.valueOf(Long.MAX_VALUE);

  /**
   * What is asked about one stream.
   *
   * @param reached as in {@link IntentLogReader#lost}; may be empty if all the slots are
   * @param due only transfers below this sequence number count
   * @param retired whether all of it was verified, so that only history going back can lose any
   * @param bySlot whether a slot may have lost a transfer though later ones are kept
   */
  @SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
  public record Slots(long[] reached, long due, boolean retired, boolean bySlot) {
    public static Slots read(In in) {
      return new Slots(Codec.numbers(in), in.unsigned(), in.flag(), in.flag());
    }

    public void write(Out out) {
      Codec.writeNumbers(reached, out).unsigned(due).flag(retired).flag(bySlot);
    }
  }

  /**
   * What one holder found of one stream.
   *
   * @param length how much of the stream it has
   * @param loss with no transfers named, as those are given for all streams together
   */
  public record Result(long length, IntentLogReader.Loss loss) {
    public static Result read(In in) {
      return new Result(
          in.unsigned(),
          new IntentLogReader.Loss(
              in.unsigned(),
              in.unsigned(),
              List.of(),
              in.unsigned(),
              in.flag(),
              false,
              Codec.map(in, In::unsigned)));
    }

    public void write(Out out) {
      out.unsigned(length).unsigned(loss.transfers()).unsigned(loss.amount());
      out.unsigned(loss.highest()).flag(loss.exact());
      Codec.write(out, loss.sentLater(), (sequence, to) -> to.unsigned(sequence));
    }
  }

  /**
   * The earliest lost transfers of several streams: by position, else in the order found. One that
   * was settled is kept besides, and one with no position if any: it may be the earliest of all.
   */
  static final class Earliest {
    private @Nullable Transfer settled;
    private @Nullable Transfer unplaced;
    private final List<Transfer> transfers = new ArrayList<>();

    public void add(Transfer lost) {
      if (unplaced == null && lost.version() == 0) {
        unplaced = lost;
      }
      if (lost.settled() && (settled == null || (settled.version() != 0 && lost.version() == 0))) {
        settled = lost;
      }
      int at = transfers.size();
      while (at > 0 && Acknowledged.BY_POSITION.compare(lost, transfers.get(at - 1)) < 0) {
        at--;
      }
      if (at < NAMED && !transfers.contains(lost)) {
        transfers.add(at, lost);
        transfers.subList(Math.min(NAMED, transfers.size()), transfers.size()).clear();
      }
    }

    public List<Transfer> transfers() {
      return Stream.concat(
              transfers.stream(),
              Stream.concat(Stream.ofNullable(settled), Stream.ofNullable(unplaced)))
          .distinct()
          .toList();
    }
  }

  private final long[] reached;
  private final long due;
  private final boolean retired;
  private final boolean bySlot;
  private final long leastReached;
  private final long mostReached;
  private final Earliest earliest;
  private long transfers;
  private BigInteger amount = BigInteger.ZERO;
  private long highest;

  /** How many of the lost transfers were read, rather than counted from totals. */
  private long read;

  /** No transfer from this sequence number on is among the earliest. */
  private long earliestBelow = Long.MAX_VALUE;

  private Map<Long, Long> sentLater = Map.of();
  private boolean exact = true;

  public LossSearch(long stream, Slots slots, Earliest earliest) {
    super(stream);
    this.earliest = earliest;
    reached = slots.reached().length == 0 ? new long[1] : slots.reached();
    due = slots.due();
    retired = slots.retired();
    bySlot = slots.bySlot();
    leastReached = Arrays.stream(reached).min().orElseThrow();
    mostReached = Arrays.stream(reached).max().orElseThrow();
  }

  /** Adds up losses that have no transfer in common. The amount stops at the largest number. */
  public static IntentLogReader.Loss sum(List<IntentLogReader.Loss> losses) {
    Earliest first = new Earliest();
    losses.forEach(loss -> loss.first().forEach(first::add));
    Map<Long, Long> sentLater = new HashMap<>();
    losses.forEach(loss -> sentLater.putAll(loss.sentLater()));
    BigInteger amount =
        losses.stream()
            .map(loss -> BigInteger.valueOf(loss.amount()))
            .reduce(BigInteger.ZERO, BigInteger::add);
    return new IntentLogReader.Loss(
        losses.stream().mapToLong(IntentLogReader.Loss::transfers).sum(),
        amount.min(MAX_AMOUNT).longValueExact(),
        first.transfers(),
        losses.stream().mapToLong(IntentLogReader.Loss::highest).max().orElse(0),
        losses.stream().allMatch(IntentLogReader.Loss::exact),
        losses.stream().anyMatch(IntentLogReader.Loss::mayEndLater),
        sentLater);
  }

  Result result() {
    long capped = amount.min(MAX_AMOUNT).longValueExact();
    return new Result(
        offset(),
        new IntentLogReader.Loss(transfers, capped, List.of(), highest, exact, false, sentLater));
  }

  @Override
  boolean wants(Cursor from, Cursor to) {
    if (read >= NAMED) {
      // A transfer that committed before those found had been logged before their outcomes.
      earliestBelow = Math.min(earliestBelow, from.nextSequence());
    }
    return maySettleALostOne(from, to)
        || (!noneLost(from, to) && (!allLost(from, to) || from.firstOpen() < earliestBelow));
  }

  @Override
  void found(Transfer transfer) {
    if (transfer.outcome() == Outcome.COMMITTED
        && transfer.sequence() < due
        && lacks(transfer.sequence())) {
      if (read++ == 0) {
        sentLater = Map.of(stream(), cursor().nextSequence());
      }
      count(1, BigInteger.valueOf(transfer.moved()), transfer.version());
      earliest.add(transfer);
    }
  }

  @Override
  void passed(Cursor from, Cursor to) {
    exact &= !(maySettleALostOne(from, to) && from.firstOpen() >= mostReached);
    if (noneLost(from, to)) {
      return;
    }
    Acknowledged before = from.acknowledged();
    Acknowledged after = to.acknowledged();
    long passed = after.transfers() - before.transfers();
    if (allLost(from, to)) {
      if (before.transfers() == 0) {
        earliest.add(Objects.requireNonNull(after.earliest()));
      } else if (transfers == 0) {
        // The count is right, but the loss begins among records that cannot be named.
        exact = false;
      }
      long newHighest = after.highest() > before.highest() ? after.highest() : 0;
      count(passed, after.amount().subtract(before.amount()), newHighest);
    } else if (bySlot || from.offset() > 0 || !hasLatest(to)) {
      // What is older than the oldest segment counts as kept if its latest commits are.
      exact = false;
      long mayBeKept = Math.max(0, mostReached - from.firstOpen());
      long notDue = Math.max(0, to.nextSequence() - due);
      long surelyLost = Math.max(0, passed - mayBeKept - notDue);
      count(surelyLost, BigInteger.valueOf(surelyLost), 0);
    }
  }

  private void count(long moreTransfers, BigInteger moreAmount, long position) {
    transfers += moreTransfers;
    amount = amount.add(moreAmount);
    highest = Math.max(highest, position);
  }

  private boolean lacks(long sequence) {
    return reached[(int) (sequence % reached.length)] <= sequence;
  }

  private boolean hasLatest(Cursor cursor) {
    return cursor.acknowledged().latest().stream().noneMatch(this::lacks);
  }

  private boolean noneLost(Cursor from, Cursor to) {
    return to.acknowledged().transfers() == from.acknowledged().transfers()
        || to.acknowledged().lastSequence() < leastReached
        || from.firstOpen() >= due
        || (retired && !bySlot && hasLatest(to));
  }

  /** The running totals leave out what was settled as committed, so that has to be read. */
  private boolean maySettleALostOne(Cursor from, Cursor to) {
    long committed = to.counts().committed() - from.counts().committed();
    return committed > to.acknowledged().transfers() - from.acknowledged().transfers()
        && to.nextSequence() > leastReached
        && from.firstOpen() < due;
  }

  private boolean allLost(Cursor from, Cursor to) {
    return from.firstOpen() >= mostReached && to.acknowledged().lastSequence() < due;
  }
}
