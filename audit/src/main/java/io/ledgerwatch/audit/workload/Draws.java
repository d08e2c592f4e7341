package io.ledgerwatch.audit.workload;

import io.ledgerwatch.audit.Hash;

/** Turns 64 random bits into any number of independent choices, each of which has a number. */
final class Draws {
  private Draws() {}

  static long below(long bound, long random, int choice) {
    return Long.remainderUnsigned(Hash.mix(random, choice), bound);
  }

  static boolean coin(long random, int choice) {
    return Hash.mix(random, choice) < 0;
  }

  static double fraction(long random, int choice) {
    return below(1L << 53, random, choice) * 0x1.0p-53;
  }
}
