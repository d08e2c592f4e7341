package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * The signal that the kernel sends a child when this process ends, however it ends. It reaches no
 * grandchild, and a child that changes its user loses it.
 */
public enum Tether {
  /** For one that tidies up once it notices, but may have been paused. */
  CONT,
  /** For one that would not notice. */
  KILL;

  /** The signal is sent when the thread that started the child ends, so this one never does. */
  private static final Executor STARTER =
      Executors.newSingleThreadExecutor(Threads.daemons("shared-starter"));

  /** Refuses a machine that cannot do it. */
  public static void require() {
    Shell.failure("exec \"$@\" true", CONT.words())
        .ifPresent(
            said -> {
              throw new UsageException("a run needs setpriv, of util-linux 2.33 or later: " + said);
            });
  }

  Process start(ProcessBuilder builder) throws IOException {
    builder.command(Stream.concat(words().stream(), builder.command().stream()).toList());
    try {
      return CompletableFuture.supplyAsync(() -> startHere(builder), STARTER).join();
    } catch (CompletionException e) {
      throw new IOException(e.getCause());
    }
  }

  private List<String> words() {
    return List.of("setpriv", "--pdeathsig=" + name());
  }

  private static Process startHere(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
