package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;

/** A member's changes to the tables, in version order. One thread reads and closes it. */
public interface Feed extends AutoCloseable {
  /** Who reads a feed. */
  enum Purpose {
    /** The audit, which needs each row as it was before the change. */
    HISTORY,
    /** The follower, which does not. */
    FOLLOWER
  }

  /**
   * Adds the next whole versions, if any arrive within a fraction of a second.
   *
   * @return the version up to which every change has now been added
   */
  long next(Changes into) throws InterruptedException;

  /**
   * Called a few times a second in place of {@link #next}, while the readers are far behind. It may
   * keep the connection alive, and throws if that has broken.
   */
  default void idle() {}

  /**
   * Whether it is stuck if it keeps answering but gets no further. If not, the server is at work,
   * as on someone's large transaction, and a new feed would only begin that work again.
   */
  default boolean canStick() {
    return true;
  }

  @Override
  void close();
}
