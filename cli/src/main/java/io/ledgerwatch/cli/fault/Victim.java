package io.ledgerwatch.cli.fault;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A node that this launcher can do harm to. Its methods may block, and are called one at a time.
 * The message of an exception tells the user why a fault failed.
 */
interface Victim {
  /** Takes the copy to which a restore will go back. */
  void backUp(Episode restore) throws IOException;

  /**
   * Applies a fault.
   *
   * @return what was done that the plan does not say, or nothing if someone else had killed the
   *     node
   */
  Optional<String> apply(Episode episode) throws IOException;

  /**
   * Goes on with a fault that an earlier launcher applied. No command runs twice, and no file is
   * harmed again.
   */
  default void takeUp(Episode episode) throws IOException {}

  /**
   * Undoes what no fault asks for any more.
   *
   * @param inForce the faults that still hold this node
   */
  void release(List<Episode> inForce) throws IOException;

  /** Undoes what would outlive the run. */
  default void abandon() throws IOException {
    release(List.of());
  }
}
