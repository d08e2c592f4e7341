package io.ledgerwatch.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.workload.Leg;
import io.ledgerwatch.audit.workload.Operation;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a slot holds: {@code "sequence from to amount"} in decimal text. A fee adds {@code
 * "feeAccount fee"}, each further leg adds {@code "account +credit"} or {@code "account -debit"},
 * and a repeat is {@code "sequence from to 0 back"}.
 *
 * <p>A fence is a receipt for no money, {@code "sequence reached turn 0"}. It stops its sequence
 * number from committing later, and keeps what the slot had {@link #reached}. Each fence on a
 * sequence number takes the next turn, so that every fence changes the row.
 */
public record Receipt(
    long sequence,
    long from,
    long to,
    long amount,
    @ZeroIfAbsent long feeAccount,
    @ZeroIfAbsent long fee,
    @ZeroIfAbsent long back,
    List<Leg> further)
    implements Operation {
  /** The longest text that {@link #write} makes. No receipt that is drawn has over 255 bytes. */
  public static final int MAX_LENGTH = 2 * MOST_LEGS * (Decimal.MAX_LENGTH + 2);

  /** A plain transfer, or a fence. */
  public Receipt(long sequence, long from, long to, long amount) {
    this(sequence, from, to, amount, 0, 0, 0);
  }

  /** A transfer with a fee, or a repeat. */
  public Receipt(
      long sequence, long from, long to, long amount, long feeAccount, long fee, long back) {
    this(sequence, from, to, amount, feeAccount, fee, back, List.of());
  }

  /** A payment of many legs. */
  public Receipt(long sequence, long from, long to, long amount, List<Leg> further) {
    this(sequence, from, to, amount, 0, 0, 0, further);
  }

  /** This transfer, sent again under a later sequence number. */
  public Receipt repeatedAt(long later) {
    return new Receipt(later, from, to, 0, 0, 0, later - sequence);
  }

  /** What would take this transfer back. No slot can hold it. */
  public Receipt reversed() {
    List<Leg> others = further.stream().map(leg -> new Leg(leg.account(), -leg.by())).toList();
    return new Receipt(sequence, from, to, -amount, feeAccount, -fee, back, others);
  }

  /** The fence on a sequence number that replaces what its slot holds, which may be nothing. */
  public static Receipt fence(long sequence, @Nullable Receipt held) {
    long turn = held != null && held.fences() && held.sequence == sequence ? held.to + 1 : 0;
    return new Receipt(sequence, reached(held), turn, 0);
  }

  /**
   * One more than the sequence number of the last transfer that committed in a slot, or 0 if none
   * has. A committed transfer is in a copy exactly if its slot there has passed it.
   */
  public static long reached(@Nullable Receipt held) {
    return held == null ? 0 : held.fences() ? held.from : held.sequence + 1;
  }

  /** Whether a slot shows the fence on a sequence number, or a later write. */
  public static boolean isFenced(@Nullable Receipt held, long sequence) {
    return held != null
        && (held.sequence > sequence || (held.sequence == sequence && held.fences()));
  }

  public boolean fences() {
    return amount == 0 && back == 0;
  }

  /** The receipt in one entry of a column, or null if it is absent or is no receipt. */
  public static @Nullable Receipt read(Values values, int i) {
    byte[] bytes = values.array();
    int start = values.offset(i);
    int length = values.length(i);
    long spaces = ShortText.spaces(bytes, start, length);
    return Long.bitCount(spaces) == 3
        ? readPlain(bytes, start, start + length, spaces)
        : read(bytes, start, start + length);
  }

  /**
   * Whether an entry is a fence, if it is a receipt at all. This is much quicker than reading it.
   */
  public static boolean endsLikeAFence(Values values, int i) {
    int length = values.length(i);
    int end = values.offset(i) + length;
    return length > 2 && values.array()[end - 2] == ' ' && values.array()[end - 1] == '0';
  }

  /** With its three spaces known, no number has to wait for the one before it. */
  private static @Nullable Receipt readPlain(byte[] bytes, int start, int end, long spaces) {
    int first = start + Long.numberOfTrailingZeros(spaces);
    int second = start + Long.numberOfTrailingZeros(spaces & (spaces - 1));
    int third = start + Long.SIZE - 1 - Long.numberOfLeadingZeros(spaces);
    return plain(
        Decimal.read(bytes, start, first),
        Decimal.read(bytes, first + 1, second),
        Decimal.read(bytes, second + 1, third),
        Decimal.read(bytes, third + 1, end));
  }

  private static @Nullable Receipt plain(long sequence, long from, long to, long amount) {
    return (sequence | from | to | amount) < 0 || (amount == 0 && from > sequence + 1)
        ? null
        : new Receipt(sequence, from, to, amount);
  }

  private static @Nullable Receipt read(byte[] bytes, int start, int end) {
    int first = ShortText.space(bytes, start, end);
    int second = ShortText.space(bytes, first + 1, end);
    int third = ShortText.space(bytes, second + 1, end);
    if (third >= end) {
      return null;
    }
    long sequence = Decimal.read(bytes, start, first);
    long from = Decimal.read(bytes, first + 1, second);
    long to = Decimal.read(bytes, second + 1, third);
    int fourth = ShortText.space(bytes, third + 1, end);
    long amount = Decimal.read(bytes, third + 1, fourth);
    if ((sequence | from | to | amount) < 0) {
      return null;
    }
    if (fourth == end) {
      return plain(sequence, from, to, amount);
    }
    if (amount == 0) {
      long back = Decimal.read(bytes, fourth + 1, end);
      return back < 1 || back > sequence ? null : new Receipt(sequence, from, to, 0, 0, 0, back);
    }
    int fifth = ShortText.space(bytes, fourth + 1, end);
    if (fifth + 1 < end && isSign(bytes[fifth + 1])) {
      List<Leg> further = readLegs(bytes, fourth, end);
      return further == null ? null : new Receipt(sequence, from, to, amount, further);
    }
    long feeAccount = Decimal.read(bytes, fourth + 1, fifth);
    long fee = Decimal.read(bytes, Math.min(fifth + 1, end), end);
    return feeAccount < 0 || fee < 1
        ? null
        : new Receipt(sequence, from, to, amount, feeAccount, fee, 0);
  }

  /** The legs after a space, or null if the text is anything else. */
  private static @Nullable List<Leg> readLegs(byte[] bytes, int space, int end) {
    Leg[] legs = new Leg[MOST_LEGS - 2];
    int count = 0;
    for (int at = space; at < end; count++) {
      int sign = ShortText.space(bytes, at + 1, end) + 1;
      if (sign >= end || !isSign(bytes[sign]) || count == legs.length) {
        return null;
      }
      long account = Decimal.read(bytes, at + 1, sign - 1);
      at = ShortText.space(bytes, sign + 1, end);
      long size = Decimal.read(bytes, sign + 1, at);
      if (account < 0 || size < 1) {
        return null;
      }
      legs[count] = new Leg(account, bytes[sign] == '-' ? -size : size);
    }
    return List.of(Arrays.copyOf(legs, count));
  }

  private static boolean isSign(byte first) {
    return first == '+' || first == '-';
  }

  /** Writes the text at the start of a buffer, and returns its length. */
  public int write(byte[] buffer) {
    int at = Decimal.write(sequence, buffer, 0);
    at = append(amount, buffer, append(to, buffer, append(from, buffer, at)));
    for (int i = 0; i < further.size(); i++) {
      Leg leg = further.get(i);
      at = append(leg.account(), buffer, at);
      buffer[at++] = ' ';
      buffer[at++] = (byte) (leg.by() < 0 ? '-' : '+');
      at = Decimal.write(Math.abs(leg.by()), buffer, at);
    }
    if ((fee | back) == 0) {
      return at;
    }
    return repeats()
        ? append(back, buffer, at)
        : append(fee, buffer, append(feeAccount, buffer, at));
  }

  public String text() {
    byte[] buffer = new byte[MAX_LENGTH];
    return new String(buffer, 0, write(buffer), US_ASCII);
  }

  /** A hash of all but its sequence number. */
  public long hash(long key) {
    long hash = Hash.mix(Hash.mix(Hash.mix(key, from), to), amount);
    for (int i = 0; i < further.size(); i++) {
      hash = Hash.mix(Hash.mix(hash, further.get(i).account()), further.get(i).by());
    }
    return plain() ? hash : Hash.mix(Hash.mix(Hash.mix(hash, feeAccount), fee), back);
  }

  /** Stands for this transfer's accounts and amounts where the log and a copy are joined. */
  public int digest(long hashKey) {
    return (int) hash(hashKey);
  }

  private static int append(long number, byte[] buffer, int at) {
    buffer[at] = ' ';
    return Decimal.write(number, buffer, at + 1);
  }
}
