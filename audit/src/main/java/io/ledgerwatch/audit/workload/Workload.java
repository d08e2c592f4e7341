package io.ledgerwatch.audit.workload;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Draws the operations of a run. An intent follows from the seed, the stream and the sequence
 * number alone, and is the same on every machine, so a receipt can be checked when the log is out
 * of reach. Thread-safe.
 */
public final class Workload {
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** At an extreme skew nearly every draw is the hottest account, so redrawing must end. */
  private static final int MAX_REDRAWS = 32;

  /** No repeat is further from its original than this. */
  public static final int MAX_BACK = 1 << 12;

  /**
   * One transfer in so many pays fees out again, to any account. Otherwise the fee accounts would
   * end with all the money.
   */
  private static final int PAYOUT_EVERY = 32;

  /**
   * A payout is for up to so many fees, which on average is more than has come in since the last.
   */
  private static final int MOST_FEES_PAID_OUT = 3 * PAYOUT_EVERY;

  // What is drawn for a transfer besides its two accounts, whose draws count up from 0.
  private static final int REPEAT = -1;
  private static final int OVERLAP = -2;
  private static final int BACK = -3;
  private static final int FEE_ACCOUNT = -4;
  private static final int PAYOUT = -5;
  private static final int PAYEE = -6;
  private static final int PAID_OUT = -7;

  private final Terms terms;
  private final long accounts;
  private final long maxAmount;
  private final long key;
  private final Zipf zipf;
  private final long stride;
  private final long strideInverse;
  private final long hottest;

  public Workload(Bank bank) {
    if (bank.accounts() < 2 || bank.maxAmount() < 1) {
      throw new IllegalArgumentException("a transfer needs two accounts and an amount: " + bank);
    }
    terms = bank.terms();
    accounts = bank.accounts();
    maxAmount = bank.maxAmount();
    key = Hash.mix(Hash.key(bank.seed()), accounts);
    zipf = new Zipf(accounts, bank.skew());
    stride = strideFor(accounts);
    strideInverse = BigInteger.valueOf(stride).modInverse(BigInteger.valueOf(accounts)).longValue();
    hottest = Math.floorMod(key, accounts);
  }

  public Receipt draw(long stream, long sequence) {
    long streamKey = Hash.mix(key, stream);
    return isRepeat(streamKey, sequence)
        ? payment(streamKey, original(streamKey, sequence)).repeatedAt(sequence)
        : payment(streamKey, sequence);
  }

  /** Some numbers are never repeats, so that the search for an original ends. */
  private boolean isRepeat(long streamKey, long sequence) {
    return terms.repeat() > 0
        && sequence % (MAX_BACK / 2) != 0
        && fraction(Hash.mix(streamKey, sequence), REPEAT) < terms.repeat() / (1 + terms.repeat());
  }

  /** Half of the repeats follow at once, and so overlap. The others come after any time. */
  private long original(long streamKey, long sequence) {
    long random = Hash.mix(streamKey, sequence);
    double furthest = below(2, random, OVERLAP) == 0 ? 1 : Math.min(sequence + 1.0, MAX_BACK / 2.0);
    long original = Math.max(0, sequence - (long) StrictMath.pow(furthest, fraction(random, BACK)));
    while (isRepeat(streamKey, original)) {
      original--;
    }
    return original;
  }

  private Receipt payment(long streamKey, long sequence) {
    long random = Hash.mix(streamKey, sequence);
    long feeAccount = terms.fee() == 0 ? 0 : below(terms.feeAccounts(), random, FEE_ACCOUNT);
    if (terms.fee() > 0 && below(PAYOUT_EVERY, random, PAYOUT) == 0) {
      return payout(sequence, feeAccount, random);
    }
    long from = zipf.rank(Hash.mix(random, 0));
    long to = from;
    for (int draw = 1; to == from; draw++) {
      to = draw <= MAX_REDRAWS ? zipf.rank(Hash.mix(random, draw)) : (from + 1) % accounts;
    }
    long amount = 1 + Math.multiplyHigh(random >>> 2, maxAmount << 2);
    return new Receipt(
        sequence, accountOfRank(from), accountOfRank(to), amount, feeAccount, terms.fee(), 0);
  }

  /**
   * Its payee is seldom hot, and its own fee goes to the next fee account. So it adds next to no
   * deadlocks to a function that locks the fee account last.
   */
  private Receipt payout(long sequence, long from, long random) {
    long to = (from + 1 + below(accounts - 1, random, PAYEE)) % accounts;
    long amount = 1 + below(MOST_FEES_PAID_OUT * terms.fee(), random, PAID_OUT);
    return new Receipt(
        sequence, from, to, amount, (from + 1) % terms.feeAccounts(), terms.fee(), 0);
  }

  private static long below(long bound, long random, int choice) {
    return Long.remainderUnsigned(Hash.mix(random, choice), bound);
  }

  private static double fraction(long random, int choice) {
    return below(1L << 53, random, choice) * 0x1.0p-53;
  }

  /**
   * Whether what a slot holds is a fence, or the transfer that its stream draws for that number.
   */
  public boolean allow(long slot, @Nullable Receipt held) {
    return held != null
        && (held.fences() || held.equals(draw(Streams.ofSlotKey(slot), held.sequence())));
  }

  /**
   * The account with this rank, where 0 is the hottest. Each account has one rank. Ranks step round
   * the key space by its golden section, so any range of keys gets its share of the hot accounts.
   */
  public long accountOfRank(long rank) {
    return Math.floorMod(product(rank, stride) + hottest, accounts);
  }

  public long rankOf(long account) {
    return Math.floorMod(product(account - hottest, strideInverse), accounts);
  }

  /** A product may pass 64 bits. Less a near multiple of the modulus, it is small and exact. */
  private long product(long a, long b) {
    long turns = (long) ((double) a * b / accounts);
    return a * b - turns * accounts;
  }

  private static long strideFor(long accounts) {
    long stride = (long) (accounts * GOLDEN_RATIO);
    while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(accounts)).equals(BigInteger.ONE)) {
      stride++;
    }
    return stride;
  }
}
