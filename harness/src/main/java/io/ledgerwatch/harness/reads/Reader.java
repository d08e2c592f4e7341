package io.ledgerwatch.harness.reads;

/** Reads one area, for as long as it is this node's turn. It is used on one loop. */
interface Reader {
  /** Starts the reads that are due. */
  void tick();

  /** The position through which the area's changes have been read; 0 if there is none. */
  long position();
}
