package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.cli.node.WarmLoop;
import io.ledgerwatch.wire.Json;
import io.ledgerwatch.wire.Threads;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A child process that runs a {@link WarmLoop}, and its latest job. Thread-safe. */
public final class WarmJvm {
  private static final Logger LOG = LoggerFactory.getLogger(WarmJvm.class);

  /** A process that it started may keep its pipe open after it has exited. */
  private static final long LAST_WORDS_MILLIS = 200;

  private final WarmJvms.Use use;
  private final Process process;
  private final PrintStream orders;
  private CompletableFuture<Integer> status = CompletableFuture.completedFuture(0);
  private PrintStream output = new PrintStream(PrintStream.nullOutputStream(), true, UTF_8);
  private long cpuMillisBeforeJob;

  /** Starts the JVM that this use needs, and gives it no job. */
  WarmJvm(WarmJvms.Use use) throws IOException {
    this.use = use;
    List<String> command = Jvm.command(use.mainClass(), use.flags());
    command.add(1, "-D" + WarmLoop.PROPERTY + "=" + use.name());
    // It may be paused when this process dies, and must wake to notice that.
    process = Tether.CONT.start(new ProcessBuilder(command).redirectErrorStream(true));
    orders = new PrintStream(process.getOutputStream(), true, UTF_8);
    CompletableFuture<Void> heard =
        CompletableFuture.runAsync(
            this::listen, task -> Threads.daemons("shared-output").newThread(task).start());
    var unused =
        process
            .onExit()
            .thenCompose(
                any -> heard.completeOnTimeout(null, LAST_WORDS_MILLIS, TimeUnit.MILLISECONDS))
            .whenComplete((any, failure) -> finish(process.exitValue()));
  }

  /** That for which it was started. */
  WarmJvms.Use use() {
    return use;
  }

  public Process process() {
    return process;
  }

  /** The exit status of its latest job, or its own if it ends before the job does. */
  public synchronized CompletableFuture<Integer> status() {
    return status;
  }

  synchronized boolean isBusy() {
    return process.isAlive() && !status.isDone();
  }

  synchronized boolean isIdle() {
    return process.isAlive() && status.isDone();
  }

  synchronized long cpuMillisBeforeJob() {
    return cpuMillisBeforeJob;
  }

  synchronized void begin(List<String> arguments, Path log) throws IOException {
    output = new PrintStream(new FileOutputStream(log.toFile(), true), true, UTF_8);
    status = new CompletableFuture<>();
    cpuMillisBeforeJob = process.info().totalCpuDuration().map(Duration::toMillis).orElse(0L);
    orders.println(Json.MAPPER.writeValueAsString(new WarmLoop.Order(log.toString(), arguments)));
    if (!process.isAlive()) {
      finish(process.exitValue());
    }
  }

  /** For a job that goes on until it is told to end. */
  synchronized void endJob() {
    if (isBusy()) {
      orders.println();
    }
  }

  /** An idle one exits when its orders end. */
  void dismiss() {
    orders.close();
  }

  /** Besides its answers, the pipe has what the JVM itself prints, as when it crashes. */
  private void listen() {
    try (BufferedReader lines = process.inputReader(UTF_8)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        hear(line);
      }
    } catch (IOException e) {
      LOG.debug("{} can no longer be heard", use.name(), e);
    }
  }

  private synchronized void hear(String line) {
    int done = line.indexOf(WarmLoop.DONE);
    if (done < 0) {
      output.println(line);
    } else {
      finish(Integer.parseInt(line.substring(done + WarmLoop.DONE.length())));
    }
  }

  private synchronized void finish(int exitStatus) {
    output.close();
    status.complete(exitStatus);
  }
}
