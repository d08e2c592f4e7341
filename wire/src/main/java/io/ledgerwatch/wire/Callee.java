package io.ledgerwatch.wire;

import org.jspecify.annotations.Nullable;

/**
 * The node that a {@link Link} calls, and which of its lives was met last. The link's event loop
 * owns it.
 *
 * <p>Any process can take the port of a node that is down, keep a caller's connection, and pass it
 * on once that node is back. A life is a random number that a node shows only by listening, so a
 * life that was known before the caller dialled has held the port all along. On one machine, a
 * caller that meets a new life therefore hangs up and dials again.
 */
final class Callee {
  private final String name;
  private @Nullable Long life;
  private boolean metNewLife;
  private boolean dialledAgain;

  Callee(String name) {
    this.name = name;
  }

  String name() {
    return name;
  }

  /** Notes the life in a greeting, and says whether an earlier connection had shown it. */
  boolean meetsAgain(long greeted) {
    boolean known = life != null && life == greeted;
    life = greeted;
    metNewLife = !known;
    return known;
  }

  /** Whether to dial at once, now that a connection has closed. Never twice in a row. */
  boolean deservesAnotherDial() {
    dialledAgain = metNewLife && !dialledAgain;
    metNewLife = false;
    return dialledAgain;
  }
}
