package io.ledgerwatch.harness.capture;

/**
 * How much one auditor takes on at a time.
 *
 * @param keptBytes of captures
 * @param inHandBytes of history that has been read and not yet worked on
 * @param answerBytes of the history that answers one question of a search, as it travels. In the
 *     heap it takes about three times that
 * @param accounts balances that a search holds, at about 60 bytes each
 * @param outcomes unverified ones that a search holds, at 13 bytes each for each of four copies
 * @param slots to read more than these on every member takes a slow core many seconds
 * @param listed to go through more unverified transfers than these takes it as long
 */
public record AuditorRoom(
    long keptBytes,
    long inHandBytes,
    long answerBytes,
    long accounts,
    long outcomes,
    long slots,
    long listed) {
  public static final AuditorRoom OF_THIS_HEAP = of(Runtime.getRuntime().maxMemory());

  /** With the usual bound on what is listed, which does not depend on the heap. */
  public AuditorRoom(
      long keptBytes,
      long inHandBytes,
      long answerBytes,
      long accounts,
      long outcomes,
      long slots) {
    this(keptBytes, inHandBytes, answerBytes, accounts, outcomes, slots, 5_000_000);
  }

  static AuditorRoom of(long heapBytes) {
    return new AuditorRoom(
        heapBytes / 3, heapBytes / 4, heapBytes / 24, heapBytes / 200, heapBytes / 100, 300_000);
  }
}
