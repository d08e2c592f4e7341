package io.ledgerwatch.harness;

/**
 * Where each key last came in an array of keys. Its table holds only places, so it is a quarter of
 * a map's size and stays in the cache.
 */
public final class LastPlaces {
  public static final int NONE = -1;

  private static final long GOLDEN_SECTION = 0x9E3779B97F4A7C15L;

  private final long[] keys;

  /** One more than a place, or 0. */
  private final int[] table;

  private final int shift;

  /** With room for so many different keys. The caller may go on filling the array. */
  public LastPlaces(long[] keys, int most) {
    this.keys = keys;
    int bits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(most);
    table = new int[1 << bits];
    shift = Long.SIZE - bits;
  }

  /** The last place that was put for this key, or {@link #NONE}. */
  public int of(long key) {
    return table[find(key)] - 1;
  }

  /** Makes this the last place of the key that is there, and returns the one before. */
  public int put(int place) {
    int at = find(keys[place]);
    int before = table[at] - 1;
    table[at] = place + 1;
    return before;
  }

  private int find(long key) {
    int at = (int) ((key * GOLDEN_SECTION) >>> shift);
    while (table[at] != 0 && keys[table[at] - 1] != key) {
      at = (at + 1) & (table.length - 1);
    }
    return at;
  }
}
