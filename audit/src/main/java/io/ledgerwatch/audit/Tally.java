package io.ledgerwatch.audit;

/**
 * A count, a sum and a fingerprint of some items. Tallies of disjoint sets add. The fingerprint is
 * the sum of a keyed hash of each item, modulo 2^64, so two different sets agree by chance about
 * once in 10^19 comparisons. The sum wraps too: a store may return any rows, and a sum that wraps
 * to the right value still has the wrong fingerprint.
 */
public record Tally(long count, long sum, long fingerprint) {
  public static final Tally ZERO = new Tally(0, 0, 0);

  public Tally plus(Tally other) {
    return new Tally(count + other.count, sum + other.sum, fingerprint + other.fingerprint);
  }

  /** A tally that is being added up, on one thread. */
  public static final class Builder {
    private long count;
    private long sum;
    private long fingerprint;

    public void add(long amount, long hash) {
      count++;
      sum += amount;
      fingerprint += hash;
    }

    public void remove(long amount, long hash) {
      count--;
      sum -= amount;
      fingerprint -= hash;
    }

    public Tally build() {
      return new Tally(count, sum, fingerprint);
    }
  }
}
