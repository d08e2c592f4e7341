package io.ledgerwatch.audit.borrowed;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.workload.Bank;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * A summary of every balance that each account has had. It knows some for sure, rules out others,
 * and may be unable to tell of the rest. Not thread-safe.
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

  /** With them go the balances themselves, if each account has a pair and they fit in these. */
  private static final int MAX_WORDS_HANDED_ON = 1 << 16;

  private static final String UNBOUNDED = "any";

  /** In a larger bank, this and the {@link LatestBalances} follow the bounds. */
  private static final String THEN_THE_LATEST = " ";

  /** Their table takes up to an eighth of the heap, while it grows for the last time. */
  private static final long MAX_WORDS = Runtime.getRuntime().maxMemory() / 600;

  /** By a hash of an account and of 64 neighbouring distances, a bit for each that it has had. */
  private final Long2LongHashMap words = new Long2LongHashMap(0);

  /** The cells of the accounts that may have had a balance which is not among those. */
  private final BitSet inexact = new BitSet();

  private final LatestBalances latest = new LatestBalances();
  private final Bank bank;
  private final long[] lows;
  private final long[] highs;
  private final long[] bits;
  private final int handedOn;
  private final long mostWords;
  private boolean unbounded;

  PastBalances(Bank bank) {
    this(bank, MAX_WORDS);
  }

  PastBalances(Bank bank, long mostWords) {
    this.bank = bank;
    this.mostWords = mostWords;
    lows = new long[(int) Math.min(bank.size(), MAX_CELLS)];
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
    keep(account, distance, 1L << distance);
    if (bank.size() > handedOn) {
      latest.had(account, balance);
    }
  }

  /** Takes the bits of some of the 64 distances around one. */
  private void keep(long account, long distance, long some) {
    long key = wordKey(account, distance);
    long word = words.get(key);
    if (word != 0 || words.size() < mostWords) {
      words.put(key, word | some);
    } else {
      inexact.set((int) (account % lows.length));
    }
  }

  private static long wordKey(long account, long distance) {
    return Hash.mix(Hash.mix(0, account), word(distance));
  }

  /** Allows for a transfer that nobody has read, which may or may not have committed. */
  void widen(Receipt transfer) {
    transfer.forEachLeg(this::widen);
  }

  private void widen(long account, long by) {
    int cell = (int) (account % lows.length);
    inexact.set(cell);
    lows[cell] -= Math.max(0, Math.min(-by, bank.spendable() + lows[cell]));
    highs[cell] += Math.max(0, Math.min(by, bank.spendable() - highs[cell]));
    bits[cell] |= Long.rotateLeft(bits[cell], (int) by);
  }

  /** Allows for any balance up to the bank's total. */
  void unbound() {
    unbounded = true;
  }

  boolean surelyHad(long account, long balance) {
    long distance = balance - bank.openingBalance(account);
    return distance == 0
        || (words.get(wordKey(account, distance)) >> distance & 1) == 1
        || latest.has(account, balance);
  }

  boolean mayHaveHad(long account, long balance) {
    int cell = (int) (account % lows.length);
    long distance = balance - bank.openingBalance(account);
    if (distance == 0 || (unbounded && balance <= bank.spendable())) {
      return true;
    }
    long word = inexact.get(cell) ? bits[cell] : words.get(wordKey(account, distance));
    return distance >= lows[cell] && distance <= highs[cell] && (word >> distance & 1) == 1;
  }

  /**
   * Each account's lowest and highest as text, and those between if they fit, or nothing if no
   * balance has moved.
   */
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
    long[] exact = exactWords();
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (pairs.length + exact.length));
    bytes.asLongBuffer().put(pairs).put(exact);
    Deflater quick = new Deflater(Deflater.BEST_SPEED);
    byte[] packed =
        readAll(new DeflaterInputStream(new ByteArrayInputStream(bytes.array()), quick));
    quick.end();
    return Base64.getEncoder().encodeToString(packed)
        + (bank.size() > handedOn ? THEN_THE_LATEST + latest.packed() : "");
  }

  /** For each account, 1 if it is inexact, and then its words from its lowest to its highest. */
  private long[] exactWords() {
    boolean fits =
        bank.size() == handedOn
            && IntStream.range(0, handedOn)
                    .mapToDouble(cell -> word(highs[cell]) - word(lows[cell]) + 1.0)
                    .sum()
                <= MAX_WORDS_HANDED_ON;
    LongStream.Builder all = LongStream.builder();
    for (int account = 0; fits && account < handedOn; account++) {
      all.add(inexact.get(account) ? 1 : 0);
      for (long word = word(lows[account]); word <= word(highs[account]); word++) {
        all.add(words.get(wordKey(account, word * Long.SIZE)));
      }
    }
    return all.build().toArray();
  }

  /** Takes another reader's {@link #bounds}, of a stretch that this one has not read. */
  void mayHaveBeen(String bounds) {
    unbounded |= bounds.equals(UNBOUNDED);
    if (unbounded || bounds.isEmpty()) {
      return;
    }
    String[] parts = bounds.split(THEN_THE_LATEST, 2);
    latest.addAll(parts.length > 1 ? parts[1] : "");
    InputStream packed = new ByteArrayInputStream(Base64.getDecoder().decode(parts[0]));
    LongBuffer pairs = ByteBuffer.wrap(readAll(new InflaterInputStream(packed))).asLongBuffer();
    LongBuffer exact = pairs.duplicate().position(2 * handedOn);
    for (int cell = 0; cell < lows.length; cell++) {
      long below = pairs.get(2 * (cell % handedOn));
      long above = pairs.get(2 * (cell % handedOn) + 1);
      if (exact.hasRemaining()) {
        takeExactWords(cell, -below, above, exact);
      } else if (below != 0 || above != 0) {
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

  private void takeExactWords(int account, long lowest, long highest, LongBuffer exact) {
    if (exact.get() == 1) {
      inexact.set(account);
    }
    for (long word = word(lowest); word <= word(highest); word++) {
      long some = exact.get();
      if (some != 0) {
        keep(account, word * Long.SIZE, some);
      }
    }
  }

  private static long word(long distance) {
    return Math.floorDiv(distance, Long.SIZE);
  }

  private static byte[] readAll(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
