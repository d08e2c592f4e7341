package io.ledgerwatch.audit.copy;

import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * A summary of every balance that each account has had. It may say yes of a balance that an account
 * never had, and never says no of one that it had. Not thread-safe.
 *
 * <p>A cell has an account's lowest and highest distance from its opening balance, and one bit for
 * each distance modulo 64. That alone decides only for an account whose past was not all read here,
 * or did not fit in memory. For the others, each balance is kept.
 */
final class PastBalances {
  /** 24 MiB. In a larger bank, accounts share cells. */
  private static final int MAX_CELLS = 1 << 20;

  /** So many pairs of bounds travel with the facts, at every heartbeat. Divides the above. */
  private static final int MAX_HANDED_ON = 1 << 15;

  private static final String UNBOUNDED = "any";

  /** Their table takes up to an eighth of the heap, while it grows for the last time. */
  private static final long MAX_WORDS = Runtime.getRuntime().maxMemory() / 600;

  /** By a hash of an account and of 64 neighbouring distances, a bit for each that it has had. */
  private final Long2LongHashMap words = new Long2LongHashMap(0);

  /** The cells of the accounts that may have had a balance which is not among those. */
  private final BitSet inexact = new BitSet();

  private final Bank bank;
  private final long[] lows;
  private final long[] highs;
  private final long[] bits;
  private final int handedOn;
  private boolean unbounded;

  PastBalances(Bank bank) {
    this.bank = bank;
    lows = new long[(int) Math.min(bank.accounts(), MAX_CELLS)];
    highs = new long[lows.length];
    bits = new long[lows.length];
    Arrays.fill(bits, 1);
    handedOn = Math.min(lows.length, MAX_HANDED_ON);
  }

  void had(long account, long balance) {
    int cell = (int) (account % lows.length);
    long distance = balance - bank.openingBalance(account);
    lows[cell] = Math.min(lows[cell], distance);
    highs[cell] = Math.max(highs[cell], distance);
    bits[cell] |= 1L << distance;
    if (!inexact.get(cell)) {
      long key = wordKey(account, distance);
      long word = words.get(key);
      if (word != 0 || words.size() < MAX_WORDS) {
        words.put(key, word | 1L << distance);
      } else {
        inexact.set(cell);
      }
    }
  }

  private static long wordKey(long account, long distance) {
    return Hash.mix(Hash.mix(0, account), Math.floorDiv(distance, Long.SIZE));
  }

  /** Allows for a transfer that nobody has read, which may or may not have committed. */
  void widen(Receipt transfer) {
    transfer.forEachLeg(this::widen);
  }

  private void widen(long account, long by) {
    int cell = (int) (account % lows.length);
    inexact.set(cell);
    lows[cell] -= Math.max(0, Math.min(-by, bank.total() + lows[cell]));
    highs[cell] += Math.max(0, Math.min(by, bank.total() - highs[cell]));
    bits[cell] |= Long.rotateLeft(bits[cell], (int) by);
  }

  /** Allows for any balance up to the bank's total. */
  void unbound() {
    unbounded = true;
  }

  boolean mayHaveHad(long account, long balance) {
    int cell = (int) (account % lows.length);
    long distance = balance - bank.openingBalance(account);
    if (distance == 0 || (unbounded && balance <= bank.total())) {
      return true;
    }
    long word = inexact.get(cell) ? bits[cell] : words.get(wordKey(account, distance));
    return distance >= lows[cell] && distance <= highs[cell] && (word >> distance & 1) == 1;
  }

  /** Each account's lowest and highest as text, or nothing if no balance has moved. */
  String bounds() {
    if (unbounded) {
      return UNBOUNDED;
    }
    long[] pairs = new long[2 * handedOn];
    for (int cell = 0; cell < lows.length; cell++) {
      int at = 2 * (cell % handedOn);
      pairs[at] = Math.max(pairs[at], -lows[cell]);
      pairs[at + 1] = Math.max(pairs[at + 1], highs[cell]);
    }
    if (Arrays.stream(pairs).allMatch(distance -> distance == 0)) {
      return "";
    }
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * pairs.length);
    bytes.asLongBuffer().put(pairs);
    Deflater quick = new Deflater(Deflater.BEST_SPEED);
    byte[] packed =
        readAll(new DeflaterInputStream(new ByteArrayInputStream(bytes.array()), quick));
    quick.end();
    return Base64.getEncoder().encodeToString(packed);
  }

  /** Takes another reader's {@link #bounds}, of a stretch that this one has not read. */
  void mayHaveBeen(String bounds) {
    unbounded |= bounds.equals(UNBOUNDED);
    if (unbounded || bounds.isEmpty()) {
      return;
    }
    InputStream packed = new ByteArrayInputStream(Base64.getDecoder().decode(bounds));
    LongBuffer pairs = ByteBuffer.wrap(readAll(new InflaterInputStream(packed))).asLongBuffer();
    for (int cell = 0; cell < lows.length; cell++) {
      long below = pairs.get(2 * (cell % handedOn));
      long above = pairs.get(2 * (cell % handedOn) + 1);
      if (below != 0 || above != 0) {
        inexact.set(cell);
      }
      lows[cell] = Math.min(lows[cell], -below);
      highs[cell] = Math.max(highs[cell], above);
      bits[cell] |=
          below >= Long.SIZE - 1 - above
              ? -1
              : Long.rotateRight((2L << (below + above)) - 1, (int) below);
    }
  }

  private static byte[] readAll(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
