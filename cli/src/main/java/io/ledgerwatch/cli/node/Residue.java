package io.ledgerwatch.cli.node;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a job has left in this process that could act during the next job: threads, sockets and open
 * files. Nothing is taken on trust from the code that should have closed them, so an adapter that
 * leaks costs a cold start, and never a wrong answer.
 */
final class Residue {
  /**
   * These serve the whole process, and do only what another thread has asked for. The names of our
   * own begin with {@code shared-}.
   */
  private static final Pattern SHARED_THREADS =
      Pattern.compile(
          "(ForkJoinPool.commonPool|CompletableFutureDelayScheduler|process reaper|(JNA )?Cleaner"
              + "|Attach Listener|globalEventExecutor|PostgreSQL-JDBC-|MariaDb-timeout|BufferPoolPruner"
              + "|grpc-shared-|shared-).*");

  /** Code, the kernel's devices, and the pipes to children. */
  private static final Pattern SHARED_FILES = Pattern.compile(".*\\.jar|/dev/.*|pipe:.*");

  private static final Duration TO_END = Duration.ofMillis(800);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(5);

  private final Set<Thread> threadsBefore = Set.copyOf(Thread.getAllStackTraces().keySet());
  private final Set<String> filesBefore = openFiles().collect(Collectors.toSet());

  /**
   * Waits a moment for a job's threads to end, frees what only they could still use, and names what
   * is left.
   */
  List<String> afterAJob() {
    threads().forEach(Thread::interrupt);
    List<String> threads =
        awaitNone(() -> threads().map(thread -> "the thread " + thread.getName()));
    if (!threads.isEmpty()) {
      return threads;
    }
    Descriptors.releaseAll();
    return awaitNone(this::files);
  }

  private Stream<String> files() {
    return openFiles()
        .filter(file -> !filesBefore.contains(file))
        .filter(file -> !SHARED_FILES.matcher(file).matches());
  }

  private static List<String> awaitNone(Supplier<Stream<String>> found) {
    long deadline = System.nanoTime() + TO_END.toNanos();
    List<String> left = found.get().toList();
    while (!left.isEmpty() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
      left = found.get().toList();
    }
    return left;
  }

  private Stream<Thread> threads() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(each -> !threadsBefore.contains(each.getKey()))
        .filter(each -> !SHARED_THREADS.matcher(each.getKey().getName()).matches())
        .filter(each -> !isSpareWorker(each.getValue()))
        .map(Map.Entry::getKey);
  }

  /** A pool's thread that has no task and no timer, and will end when none has come for a while. */
  private static boolean isSpareWorker(StackTraceElement[] stack) {
    String frames =
        Arrays.stream(stack)
            .map(frame -> frame.getClassName() + "." + frame.getMethodName())
            .collect(Collectors.joining(" "));
    return frames.contains("Queue.poll java.util.concurrent.ThreadPoolExecutor.getTask")
        && !frames.contains("DelayedWorkQueue");
  }

  private static Stream<String> openFiles() {
    return Stream.of(Objects.requireNonNull(new File("/proc/self/fd").listFiles()))
        .flatMap(
            link -> {
              try {
                return Stream.of(Files.readSymbolicLink(link.toPath()).toString());
              } catch (IOException closedMeanwhile) {
                return Stream.empty();
              }
            });
  }
}
