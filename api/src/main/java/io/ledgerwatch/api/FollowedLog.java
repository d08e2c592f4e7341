package io.ledgerwatch.api;

/**
 * A reader of a follower that has no rows, only a log of the store's commits, such as a Kafka
 * topic. One node of the run reads it and keeps the rows that it makes. It belongs to one thread.
 *
 * <p>What it gives, and at which positions, must follow from the log alone, and not from when or
 * how often the log is read.
 */
public interface FollowedLog extends AutoCloseable {
  /**
   * Waits a moment, and adds the next commits, in order and each once. The {@code before} column
   * has the value that the log says a write replaces, if it says any. A commit comes without a part
   * only if that part can no longer come.
   *
   * @return the position through which all has now been given
   * @throws StoreException if the log cannot be read just now
   * @throws IllegalArgumentException if it cannot be audited from here on, with a message for the
   *     user
   */
  long next(Changes into);

  /**
   * The rows that the log has stated again outside any commit, as in a snapshot, since this was
   * last called. Each must hold its {@code after} value at its position, or be given it by a later
   * commit. They are in the order of their positions, which {@link #next} has reached.
   */
  default Changes takeRestated() {
    return new Changes(0);
  }

  /**
   * The records that were given with no commit since this was last called: repeats, and rows of
   * snapshots. Each is its row's last record at its position, so it must have that row's value
   * unless another record follows. They are in the order of their positions.
   */
  default Changes takeRepeated() {
    return new Changes(0);
  }

  /**
   * Words for the user on a record that the given commits have gone past, and that is not judged
   * yet; or else nothing. While there is one, the run cannot pass.
   */
  default String overdue() {
    return "";
  }

  /** Text with which another reader goes on after what has been given so far. */
  String bookmark();

  /**
   * One line of text that identifies the furthest records that this or an earlier reader has read.
   */
  default String lastRead() {
    return "";
  }

  /**
   * Takes an earlier reader's {@link #lastRead}, before the first call of {@link #next}. That
   * refuses a log which has lost those records since, as they may have been verified.
   */
  default void expect(String lastRead) {}

  /**
   * Takes a page of the accounts that an earlier reader had made, before the first {@link #next}.
   */
  default void recall(Rows accounts) {}

  /** A number that changes while the log works off what came before this run. */
  long backlog();

  /** What the next commit is waiting for, and what could be the cause, for the user. */
  String awaited();

  /** Tells the user that the log leaves updates out, and what to change. */
  default String lacksUpdates() {
    return "new rows come, but updates do not";
  }

  /** The same for a log that leaves the receipts out. */
  default String lacksReceipts() {
    return "accounts come, but receipts do not";
  }

  /**
   * How many writes to markers the log is known to have lost. The audit cannot tell, because a
   * follower that merges commits leaves heartbeats out too.
   */
  long lostMarkers();

  /**
   * What it has met and could not judge, as words after the follower's name; or else nothing.
   * Anything bars a pass.
   */
  String unjudged();

  @Override
  void close();

  /**
   * How a run's part of the log begins. All before it is of earlier runs.
   *
   * @param markKey the row that is written first, when all others have been deleted
   * @param mark that row's value, which no other run has
   * @param firstBalance the opening balance of account 0, which is made before any other
   */
  record Beginning(long markKey, String mark, long firstBalance) {}
}
