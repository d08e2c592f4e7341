package io.ledgerwatch.audit.workload;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Draws the operations on holds. Half of them place one, and the others capture or void one. A
 * worker sends only those that the hold's state allows.
 *
 * <p>Races seldom come by themselves. So some pairs of neighbouring sequence numbers are
 * <i>rivals</i>, of which a sound store commits only one. They share no account, so the hold's row
 * is all that can stop the second.
 */
record HoldDraws(HoldPool holds, double share) {
  /** Of all operations on holds. */
  private static final double RIVALS = 1.0 / 8;

  // What is drawn for an operation, or for two rivals together.
  private static final int IS_DRAWN = 0;
  private static final int HOLD = 1;
  private static final int PLACES = 2;
  private static final int CAPTURES = 3;

  /** Null if that number is for a payment. */
  @Nullable Receipt draw(long streamKey, long sequence) {
    if (hasARival(streamKey, sequence)) {
      return rival(ofRivals(streamKey, sequence), sequence);
    }
    long random = Hash.mix(~streamKey, sequence);
    if (Draws.fraction(random, IS_DRAWN) * (1 - share * RIVALS) >= share * (1 - RIVALS)) {
      return null;
    }
    long hold = among(holds.count(), random);
    return Draws.coin(random, PLACES)
        ? placing(sequence, hold, holds.payer(hold))
        : ending(sequence, hold, Draws.coin(random, CAPTURES));
  }

  /** An even number's rival is the number after it. */
  boolean hasARival(long streamKey, long sequence) {
    return Draws.fraction(ofRivals(streamKey, sequence), IS_DRAWN) < share * RIVALS;
  }

  /**
   * One captures a hold that the other voids. Or else both parties place a hold: the same one, or
   * under a shared limit each its own.
   */
  private Receipt rival(long random, long sequence) {
    long hold = among(Math.min(holds.count(), HoldPool.CONTESTED), random);
    boolean second = sequence % 2 == 1;
    if (!Draws.coin(random, PLACES)) {
      return ending(sequence, hold, second ^ Draws.coin(random, CAPTURES));
    }
    long own = second ? holds.partner(hold) : hold;
    long placed = holds.sharesALimit(hold) ? own : hold;
    // A team's ledger knows who placed a hold, and its void must pay the account that is drawn.
    return placing(sequence, placed, holds.payer(holds.comeAndGo() ? own : placed));
  }

  private Receipt placing(long sequence, long hold, long payer) {
    return new Receipt(sequence, payer, hold, holds.amount(hold));
  }

  private Receipt ending(long sequence, long hold, boolean captures) {
    long payee = holds.payer(captures ? holds.partner(hold) : hold);
    return new Receipt(sequence, hold, payee, holds.amount(hold));
  }

  private long among(int first, long random) {
    return holds.numbered((int) Draws.below(first, random, HOLD));
  }

  private static long ofRivals(long streamKey, long sequence) {
    return Hash.mix(~streamKey, -1 - sequence / 2);
  }
}
