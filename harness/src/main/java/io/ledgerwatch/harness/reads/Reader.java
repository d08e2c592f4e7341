package io.ledgerwatch.harness.reads;

/** Reads one area, for as long as it is this node's turn. It is used on one loop. */
interface Reader {
  /** Starts the reads that are due. */
  void tick();

  /** The position from which a successor should list the area's changes; 0 if there is none. */
  long position();

  /** The changes a second in the area; 0 if that is not known. */
  default long rate() {
    return 0;
  }

  /** Is told whether its node reads other areas too. */
  default void sharesItsNode(boolean shares) {}

  /** Takes no further step. Answers that are on their way are still judged. */
  default void stop() {}

  /** Takes the position that another node's reader of the same area has reached. */
  default void anotherIsAt(long position) {}

  /** Whether its steps are so slow that another node might do better. */
  default boolean isSlow() {
    return false;
  }

  /** Whether it is so far behind the load that it would read further commits too late. */
  default boolean needsLoadToWait() {
    return false;
  }
}
