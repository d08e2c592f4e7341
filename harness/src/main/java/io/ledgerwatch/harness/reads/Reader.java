package io.ledgerwatch.harness.reads;

/** Reads one area, for as long as it is this node's turn. It is used on one loop. */
interface Reader {
  /** Starts the reads that are due. */
  void tick();

  /** The position from which a successor should list the area's changes; 0 if there is none. */
  long position();
}
