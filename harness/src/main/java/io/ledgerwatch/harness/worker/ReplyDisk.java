package io.ledgerwatch.harness.worker;

import java.io.IOException;

/**
 * The one file in which a worker node writes replies down. What is written outlives the process,
 * but need not outlive the machine. Calls block, and come one at a time.
 */
public interface ReplyDisk {
  /** Changes whenever the file may have gone back: with each boot, and if it is a copy. */
  String identity() throws IOException;

  /** The whole file; empty if there is none. */
  byte[] read() throws IOException;

  /** Replaces the file in one step. */
  void replace(byte[] bytes) throws IOException;

  /** Adds to a file that this process has replaced. After a failure, a part may have been added. */
  void append(byte[] bytes) throws IOException;

  /** Until it is replaced, the file reads as if its end were torn. This needs no room. */
  void markIncomplete() throws IOException;
}
