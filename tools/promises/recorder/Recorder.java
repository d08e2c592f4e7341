package io.ledgerwatch.promises;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.StoreWrapper;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Puts each harness node's connection on record, with any lie that a scenario tells it. */
public final class Recorder implements StoreWrapper {
  @Override
  public Store wrap(Store store, String node, StoreSettings settings) {
    Path run = Path.of(System.getenv("PROMISES_RUN"));
    Path record = run.resolve("record");
    Path file = record.resolve(node + "." + ProcessHandle.current().pid() + ".calls");
    try {
      return new Recorded(
          new Liar(store, record),
          new FileOutputStream(file.toFile(), true),
          new LogDisks(run, record));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the caller is the constant reading, whose calls prove nothing about the audit. */
  static boolean isProbe() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().contains(".harness.reads.")));
  }
}
