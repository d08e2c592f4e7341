package io.ledgerwatch.harness.log.format;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.workload.Leg;
import io.ledgerwatch.audit.workload.Operation;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The wire form of the values that several of the log's messages share. */
public final class Codec {
  private Codec() {}

  public static <T> Out write(Out out, Collection<T> items, BiConsumer<T, Out> writer) {
    out.unsigned(items.size());
    items.forEach(item -> writer.accept(item, out));
    return out;
  }

  public static <T> List<T> list(In in, Function<In, T> reader) {
    List<T> items = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      items.add(reader.apply(in));
    }
    return items;
  }

  public static Out writeNumbers(Out out, Collection<Long> numbers) {
    return write(out, numbers, (number, to) -> to.unsigned(number));
  }

  public static <T> Out write(Out out, Map<Long, T> items, BiConsumer<T, Out> writer) {
    out.unsigned(items.size());
    items.forEach((key, item) -> writer.accept(item, out.unsigned(key)));
    return out;
  }

  public static <T> Map<Long, T> map(In in, Function<In, T> reader) {
    Map<Long, T> items = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      items.put(in.unsigned(), reader.apply(in));
    }
    return items;
  }

  public static Out writeNumbers(Out out, Map<Long, Long> numbers) {
    return write(out, numbers, (number, to) -> to.unsigned(number));
  }

  /** Short for numbers that are near the one before them. */
  public static Out writeNumbers(long[] numbers, Out out) {
    out.unsigned(numbers.length);
    long last = 0;
    for (long number : numbers) {
      out.signed(number - last);
      last = number;
    }
    return out;
  }

  public static long[] numbers(In in) {
    long[] numbers = new long[in.count()];
    long last = 0;
    for (int i = 0; i < numbers.length; i++) {
      last += in.signed();
      numbers[i] = last;
    }
    return numbers;
  }

  /** States and digests go as they are, and then each commit's position less the one before. */
  public static void writeOutcomes(IntentLogReader.Outcomes part, Out out) {
    byte[] states = part.states();
    out.unsigned(part.stream()).unsigned(part.first()).unsigned(part.firm()).flag(part.closed());
    ByteBuffer digests = ByteBuffer.allocate(states.length * Integer.BYTES);
    digests.asIntBuffer().put(part.digests());
    out.bytes(states).raw(digests.array(), 0, digests.capacity());
    long last = 0;
    for (int i = 0; i < states.length; i++) {
      if (hasPosition(states[i])) {
        out.signed(part.positions()[i] - last);
        last = part.positions()[i];
      }
    }
  }

  public static IntentLogReader.Outcomes outcomes(In in) {
    long stream = in.unsigned();
    long first = in.unsigned();
    long firm = in.unsigned();
    boolean closed = in.flag();
    byte[] states = in.bytes();
    int[] digests = new int[states.length];
    int digestBytes = digests.length * Integer.BYTES;
    ByteBuffer.wrap(in.array(), in.skip(digestBytes), digestBytes).asIntBuffer().get(digests);
    long[] positions = new long[states.length];
    long last = 0;
    for (int i = 0; i < states.length; i++) {
      if (hasPosition(states[i])) {
        last += in.signed();
        positions[i] = last;
      }
    }
    return new IntentLogReader.Outcomes(stream, first, firm, closed, states, positions, digests);
  }

  static void writeReceipt(Receipt intent, Out out) {
    writeLegs(intent, out.unsigned(intent.sequence()));
  }

  public static Receipt receipt(In in) {
    return intent(in.unsigned(), in);
  }

  /**
   * No plain transfer is for 0, so a 0 in place of the amount says that more follows. With neither
   * a fee nor an original, the number of further legs stands in the fee account's place.
   */
  static void writeLegs(Operation legs, Out out) {
    out.unsigned(legs.from()).unsigned(legs.to());
    if (legs.plain()) {
      out.unsigned(legs.amount());
    } else {
      out.unsigned(0).unsigned(legs.amount());
      out.unsigned(legs.further().isEmpty() ? legs.feeAccount() : legs.further().size());
      out.unsigned(legs.fee()).unsigned(legs.back());
      legs.further().forEach(leg -> out.unsigned(leg.account()).signed(leg.by()));
    }
  }

  static Receipt intent(long sequence, In in) {
    long from = in.unsigned();
    long to = in.unsigned();
    long amount = in.unsigned();
    if (amount != 0) {
      return new Receipt(sequence, from, to, amount);
    }
    amount = in.unsigned();
    long accountOrCount = in.unsigned();
    long fee = in.unsigned();
    long back = in.unsigned();
    if ((fee | back) != 0) {
      return new Receipt(sequence, from, to, amount, accountOrCount, fee, back);
    }
    Leg[] further = new Leg[(int) Math.min(accountOrCount, Operation.MOST_LEGS - 2)];
    Arrays.setAll(further, leg -> new Leg(in.unsigned(), in.signed()));
    return new Receipt(sequence, from, to, amount, List.of(further));
  }

  public static void write(Out out, Counts counts) {
    out.unsigned(counts.committed()).unsigned(counts.aborted());
    out.unsigned(counts.unknown()).unsigned(counts.wereUnknown());
  }

  public static Counts counts(In in) {
    return new Counts(in.unsigned(), in.unsigned(), in.unsigned(), in.unsigned());
  }

  public static Out writeTransfers(Out out, Collection<Transfer> transfers) {
    return write(out, transfers, Codec::writeTransfer);
  }

  public static List<Transfer> transfers(In in) {
    return list(in, Codec::transfer);
  }

  static void writeTransfer(Transfer transfer, Out out) {
    out.unsigned(transfer.stream()).unsigned(transfer.sequence());
    writeLegs(transfer, out);
    out.flag(transfer.outcome() == Outcome.COMMITTED).flag(transfer.outcome() == Outcome.ABORTED);
    out.unsigned(transfer.version()).flag(transfer.settled());
  }

  static Transfer transfer(In in) {
    return Transfer.of(
        in.unsigned(), receipt(in), outcome(in.flag(), in.flag()), in.unsigned(), in.flag());
  }

  private static Outcome outcome(boolean committed, boolean aborted) {
    if (committed) {
      return Outcome.COMMITTED;
    }
    return aborted ? Outcome.ABORTED : Outcome.UNKNOWN;
  }

  private static boolean hasPosition(byte state) {
    return state == IntentLogReader.Outcomes.ACKNOWLEDGED
        || state == IntentLogReader.Outcomes.SETTLED;
  }
}
