package io.ledgerwatch.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.remote.protocol.Message;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An adapter that Ledgerwatch starts, and starts again when it has ended. It prints its port. It
 * has a process group of its own, which a guard kills when the program or this process ends.
 */
final class AdapterProcess implements AutoCloseable {
  private static final Duration START_LIMIT = Duration.ofSeconds(20);
  private static final Duration RESTART_GAP = Duration.ofMillis(500);

  /** For its errors to be shown, though something that it forked may keep them open. */
  private static final Duration LAST_WORDS = Duration.ofSeconds(2);

  /** The command begins only when a line says that its guard is up. */
  private static final String GATE = "read -r line && exec /bin/sh -c \"$0\"";

  /** Its input closes however this process ends. A program that hangs would not notice that. */
  private static final String GUARD = "read -r line; kill -s KILL -- -$0";

  private final String command;
  private final String token;
  private final String loginFrom;
  private @Nullable Process process;
  private CompletableFuture<URI> address = new CompletableFuture<>();
  private long startedAt;
  private boolean closed;

  AdapterProcess(String command, String token, String loginFrom) {
    this.command = command;
    this.token = token;
    this.loginFrom = loginFrom;
  }

  synchronized CompletableFuture<URI> address() {
    if (closed) {
      return CompletableFuture.failedFuture(failure("was stopped"));
    }
    if (process == null
        || (!process.isAlive() && System.nanoTime() - startedAt > RESTART_GAP.toNanos())) {
      start();
    }
    return address;
  }

  /** Ends the program, unless another has taken the place of the one that had this address. */
  @SuppressWarnings("ReferenceEquality") // Each start has a future of its own.
  synchronized void end(CompletableFuture<URI> hung) {
    if (process != null && address == hung) {
      kill(process);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (process != null) {
      kill(process);
    }
  }

  private void start() {
    ProcessBuilder builder = inOwnGroup(GATE, command);
    builder.environment().put(Message.TOKEN, token);
    leaveOwnLogin(builder.environment());
    Process started;
    try {
      started = builder.start();
      guard(started);
    } catch (IOException e) {
      address = CompletableFuture.failedFuture(failure("cannot be started: " + e.getMessage()));
      return;
    }
    CompletableFuture<URI> found = new CompletableFuture<>();
    process = started;
    address = found;
    startedAt = System.nanoTime();
    found.exceptionally(
        failure -> {
          kill(started);
          return null;
        });
    CompletableFuture.delayedExecutor(START_LIMIT.toSeconds(), TimeUnit.SECONDS)
        .execute(
            () ->
                found.completeExceptionally(
                    failure("printed no port in " + START_LIMIT.toSeconds() + " s")));
    Thread errors = daemon(() -> show(started.errorReader(UTF_8)));
    daemon(() -> readOutput(started, errors, found));
  }

  private static ProcessBuilder inOwnGroup(String script, String argument) {
    return new ProcessBuilder("setsid", "/bin/sh", "-c", script, argument);
  }

  private static void guard(Process program) throws IOException {
    try {
      Process guard =
          inOwnGroup(GUARD, Long.toString(program.pid()))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      var unused = program.onExit().thenRun(() -> closeInput(guard));
      program.getOutputStream().write('\n');
      program.getOutputStream().flush();
    } catch (IOException e) {
      program.destroyForcibly();
      throw e;
    }
  }

  private static void closeInput(Process guard) {
    try {
      guard.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A follower's program finds its own login under the store's names too, and no other login. */
  private void leaveOwnLogin(Map<String, String> variables) {
    for (String part : List.of("_USER", "_PASSWORD")) {
      String own = variables.get(loginFrom + part);
      variables.remove(Options.STORE_LOGIN + part);
      variables
          .keySet()
          .removeIf(name -> name.startsWith(Options.FOLLOWER_LOGIN) && name.endsWith(part));
      if (own != null) {
        variables.put(loginFrom + part, own);
        variables.put(Options.STORE_LOGIN + part, own);
      }
    }
  }

  private void readOutput(Process process, Thread errors, CompletableFuture<URI> found) {
    try (BufferedReader output = process.inputReader(UTF_8)) {
      String line = output.readLine();
      if (line == null) {
        int status = process.waitFor();
        errors.join(LAST_WORDS.toMillis());
        throw failure(
            "ended with status " + status + " before it printed its port; see its errors");
      }
      if (!line.strip().matches("[0-9]{1,5}")) {
        throw failure("must print its port, and nothing else, as its first line");
      }
      found.complete(URI.create("http://127.0.0.1:" + line.strip()));
      show(output);
    } catch (IOException | InterruptedException | RuntimeException e) {
      found.completeExceptionally(e);
    }
  }

  /** All that the program prints goes this way. No secret that is looked for spans two lines. */
  private void show(BufferedReader printed) {
    try (printed) {
      for (String line = printed.readLine(); line != null; line = printed.readLine()) {
        System.err.println(KnownSecrets.ofProcess().hide(line).replace(token, "[hidden]"));
      }
    } catch (IOException closed) {
      // The program has been killed.
    }
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "remote-output");
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  private static void kill(Process process) {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly();
    children.forEach(ProcessHandle::destroyForcibly);
  }

  private static StoreException failure(String what) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, "the program " + what);
  }
}
