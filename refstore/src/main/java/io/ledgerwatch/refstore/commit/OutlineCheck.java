package io.ledgerwatch.refstore.commit;

/** Checks an outline for conflicts, and notes its writes, as a {@link Draft} does with rows. */
final class OutlineCheck {
  private final Outline outline;
  private final RecentWrites recent;
  private final long previous;
  private final long[] versions;
  private long version;

  /** It follows the version {@code previous}, and its first transaction gets {@code base + 1}. */
  OutlineCheck(Outline outline, long previous, long base, RecentWrites recent) {
    this.outline = outline;
    this.previous = previous;
    this.recent = recent;
    versions = new long[outline.ends().size()];
    version = base;
  }

  /** The version of the last transaction that may commit. */
  long version() {
    return version;
  }

  /**
   * Gives {@link Ruling#steps}.
   *
   * @param apart within each position of so many versions, no two may write the same row
   */
  byte[] steps(int apart) {
    byte[] steps = new byte[versions.length];
    for (int t = 0; t < steps.length; t++) {
      if (t % Resolver.PREFETCH_TRANSACTIONS == 0) {
        int last = Math.min(t + Resolver.PREFETCH_TRANSACTIONS, steps.length) - 1;
        recent.prefetch(outline.keys(), outline.firstWrite(t), outline.endWrite(last));
      }
      steps[t] = step(t, apart);
    }
    return steps;
  }

  private byte step(int transaction, int apart) {
    int first = outline.firstWrite(transaction);
    int end = outline.endWrite(transaction);
    long latest = 0;
    for (int i = first; i < end; i++) {
      long stamp = outline.stamps().get(i);
      long written = recent.lastWrittenBy(outline.keys().get(i));
      boolean holds =
          stamp < 0
              ? written > 0 && written == versions[(int) ~stamp]
              : written <= stamp && stamp <= previous;
      if (!holds) {
        return 0;
      }
      latest = Math.max(latest, written);
    }
    long before = version;
    version = Math.max(version, apart == 1 ? 0 : Resolver.roundUp(latest, apart)) + 1;
    for (int i = first; i < end; i++) {
      recent.add(outline.keys().get(i), version);
    }
    versions[transaction] = version;
    return (byte) (version - before);
  }
}
