package io.ledgerwatch.cli.doctor;

import java.util.concurrent.CompletableFuture;

/** Holds a signal back until the command has taken what it wrote out of the store. */
public final class Signal implements AutoCloseable {
  /** The exit status after a signal. */
  public static final int STATUS = 3;

  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Thread hook = new Thread(this::holdBack);
  private volatile boolean came;

  public Signal() {
    Runtime.getRuntime().addShutdownHook(hook);
  }

  public boolean came() {
    return came;
  }

  @Override
  public void close() {
    closed.complete(null);
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException shuttingDown) {
      // The hook is running, and ends the process.
    }
  }

  private void holdBack() {
    came = true;
    System.err.println(
        "Removing Ledgerwatch's rows first. After a kill, run `ledgerwatch clean PLAN`.");
    closed.join();
    Runtime.getRuntime().halt(STATUS);
  }
}
