package io.ledgerwatch.audit;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Draws transfers. An intent follows from the seed, the stream and the sequence number alone, and
 * is the same on every machine, so a receipt can be checked when the log is out of reach.
 * Thread-safe.
 */
public final class Intents {
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** At an extreme skew nearly every draw is the hottest account, so redrawing must end. */
  private static final int MAX_REDRAWS = 32;

  private final long accounts;
  private final long maxAmount;
  private final long key;
  private final Zipf zipf;
  private final long stride;
  private final long strideInverse;
  private final long hottest;

  public Intents(Bank bank) {
    if (bank.accounts() < 2 || bank.maxAmount() < 1) {
      throw new IllegalArgumentException("a transfer needs two accounts and an amount: " + bank);
    }
    accounts = bank.accounts();
    maxAmount = bank.maxAmount();
    key = Hash.mix(Hash.key(bank.seed()), accounts);
    zipf = new Zipf(accounts, bank.skew());
    stride = strideFor(accounts);
    strideInverse = BigInteger.valueOf(stride).modInverse(BigInteger.valueOf(accounts)).longValue();
    hottest = Math.floorMod(key, accounts);
  }

  public Receipt draw(long stream, long sequence) {
    long random = Hash.mix(Hash.mix(key, stream), sequence);
    long from = zipf.rank(Hash.mix(random, 0));
    long to = from;
    for (int draw = 1; to == from; draw++) {
      to = draw <= MAX_REDRAWS ? zipf.rank(Hash.mix(random, draw)) : (from + 1) % accounts;
    }
    long amount = 1 + Math.multiplyHigh(random >>> 2, maxAmount << 2);
    return new Receipt(sequence, accountOfRank(from), accountOfRank(to), amount);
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
