package io.ledgerwatch.audit.workload;

import static io.ledgerwatch.audit.workload.Draws.below;
import static io.ledgerwatch.audit.workload.Draws.fraction;

import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.api.LedgerCall.Function;
import io.ledgerwatch.api.Payment;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import java.math.BigInteger;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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
  private static final int FURTHER_LEGS = -8;
  private static final int REVERSED = -9;

  /** So many draws tell how often each kind of operation comes. */
  private static final int SAMPLE = 1 << 14;

  private final Bank bank;
  private final Terms terms;
  private final Currencies currencies;
  private final @Nullable FurtherLegs furtherLegs;
  private final @Nullable HoldDraws holds;
  private final long accounts;
  private final long maxAmount;
  private final long key;
  private final Zipf zipf;
  private final double turnsPerAccount;
  private final long stride;
  private final long strideInverse;
  private final long hottest;

  public Workload(Bank bank) {
    Mix mix = bank.terms().mix();
    if (bank.accounts() < mix.leastAccounts() || bank.maxAmount() < 1) {
      throw new IllegalArgumentException("a payment needs more accounts, or an amount: " + bank);
    }
    this.bank = bank;
    currencies = new Currencies(bank);
    furtherLegs = mix.legs() > 2 ? new FurtherLegs(currencies, mix.legs(), bank.maxAmount()) : null;
    holds = mix.holds() > 0 ? new HoldDraws(bank.holds(), mix.holds()) : null;
    terms = bank.terms();
    accounts = bank.accounts();
    maxAmount = bank.maxAmount();
    key = Hash.mix(Hash.key(bank.seed()), accounts);
    zipf = new Zipf(accounts, bank.skew());
    turnsPerAccount = 1.0 / accounts;
    stride = strideFor(accounts);
    strideInverse = BigInteger.valueOf(stride).modInverse(BigInteger.valueOf(accounts)).longValue();
    hottest = Math.floorMod(key, accounts);
  }

  public Receipt draw(long stream, long sequence) {
    long streamKey = Hash.mix(key, stream);
    return isRepeat(streamKey, sequence)
        ? fresh(streamKey, original(streamKey, sequence)).repeatedAt(sequence)
        : fresh(streamKey, sequence);
  }

  private Receipt fresh(long streamKey, long sequence) {
    Receipt onAHold = holds == null ? null : holds.draw(streamKey, sequence);
    return onAHold == null ? payment(streamKey, sequence) : onAHold;
  }

  /**
   * Whether that operation was drawn to race with its neighbour, so that the two should reach the
   * store at once. The first of two rivals has an even sequence number.
   */
  public boolean hasARival(long stream, long sequence) {
    return holds != null && holds.hasARival(Hash.mix(key, stream), sequence);
  }

  /** Whether an operation was drawn to race with the one before it, as its rival or its repeat. */
  public boolean racesTheOneBefore(long stream, Receipt intent) {
    return intent.back() == 1
        || (intent.sequence() % 2 == 1 && hasARival(stream, intent.sequence()));
  }

  /**
   * About what share of its draws each kind of operation has. It leaves out those with none, and is
   * empty if there is only one kind.
   */
  public Map<OperationKind, Double> shares() {
    Map<OperationKind, Double> shares = new EnumMap<>(OperationKind.class);
    for (int sequence = 0; sequence < SAMPLE && terms.mix().hasSeveralKinds(); sequence++) {
      shares.merge(OperationKind.of(bank, fresh(key, sequence)), 1.0 / SAMPLE, Double::sum);
    }
    return shares;
  }

  /**
   * What a team's own ledger is asked in order to make an operation.
   *
   * @param original null unless the operation is sent as a repeat
   */
  public Payment asPayment(String id, Operation it, Payment.@Nullable Original original) {
    HoldPool pool = bank.holds();
    LedgerCall call =
        switch (OperationKind.of(bank, it)) {
          case PLACING, LIMITED_PLACING ->
              new LedgerCall(
                  Function.PLACE_HOLD,
                  List.of(it.to(), it.from(), pool.mustBeAbsentFor(it)),
                  List.of(it.amount()));
          case CAPTURE -> new LedgerCall(Function.CAPTURE_HOLD, it.accounts(), List.of());
          case VOID -> new LedgerCall(Function.VOID_HOLD, List.of(it.from()), List.of());
          default ->
              it.further().isEmpty()
                  ? null
                  : new LedgerCall(
                      Function.PAY, it.accounts(), it.accounts().stream().map(it::move).toList());
        };
    return call == null
        ? new Payment(id, it.from(), it.to(), it.amount(), it.feeAccount(), it.fee(), original)
        : new Payment(id, call, original);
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
    long rank = zipf.rank(Hash.mix(random, 0));
    long from = accountOfRank(rank);
    long amount = 1 + Math.multiplyHigh(random >>> 2, maxAmount << 2);
    long to = payee(from, rank, random);
    // An account that is most of its currency's traffic would otherwise pay more than it is paid.
    Receipt transfer =
        currencies.count() > 1 && Draws.coin(random, REVERSED)
            ? new Receipt(sequence, to, from, amount)
            : new Receipt(sequence, from, to, amount, feeAccount, terms.fee(), 0);
    return furtherLegs == null
        ? transfer
        : furtherLegs.addTo(transfer, Hash.mix(random, FURTHER_LEGS));
  }

  /** Another account of the payer's currency. */
  private long payee(long payer, long payersRank, long random) {
    for (int draw = 1; draw <= MAX_REDRAWS * currencies.count(); draw++) {
      long payee = accountOfRank(zipf.rank(Hash.mix(random, draw)));
      if (payee != payer && currencies.of(payee) == currencies.of(payer)) {
        return payee;
      }
    }
    return currencies.count() == 1
        ? accountOfRank((payersRank + 1) % accounts)
        : currencies.next(payer);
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
    long account = product(rank, stride) + hottest;
    // It is nearly always less than one turn too high, which needs no division.
    account -= accounts & ((accounts - 1 - account) >> (Long.SIZE - 1));
    return account >= 0 && account < accounts ? account : Math.floorMod(account, accounts);
  }

  /** A hold counts as hotter than any account, since it keeps coming back to its two values. */
  public long rankOf(long account) {
    return account >= accounts
        ? -1
        : Math.floorMod(product(account - hottest, strideInverse), accounts);
  }

  /** A product may pass 64 bits. Less a near multiple of the modulus, it is small and exact. */
  private long product(long a, long b) {
    long turns = (long) ((double) a * b * turnsPerAccount);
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
