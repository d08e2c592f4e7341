package io.ledgerwatch.promises;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.StoreWrapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Puts each harness node's connection on record, with any lie that a scenario tells it. */
public final class Recorder implements StoreWrapper {
  @Override
  public Store wrap(Store store, String node, StoreSettings settings) {
    return wrap(store, node, Path.of(System.getenv("PROMISES_RUN")));
  }

  public static Store wrap(Store store, String node, Path run) {
    Path record = run.resolve("record");
    Path file = record.resolve(node + "." + ProcessHandle.current().pid() + ".calls");
    try {
      Files.createDirectories(record.resolve("lie"));
      Files.write(file, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      return new Recorded(new Liar(store, record), file.toFile(), new LogDisks(run, record));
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
