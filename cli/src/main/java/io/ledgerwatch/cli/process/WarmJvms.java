package io.ledgerwatch.cli.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The children of this process that wait for another job: a campaign's launchers, or a launcher's
 * nodes. None outlives this process. Thread-safe.
 */
public final class WarmJvms {
  public static final WarmJvms OF_PROCESS = new WarmJvms();

  private static final long TO_EXIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Set<WarmJvm> idle = new LinkedHashSet<>();

  private WarmJvms() {}

  /**
   * A job, and the JVM that it needs.
   *
   * @param name a JVM takes only jobs of one name, since other jobs run other code
   */
  public record Use(String name, String mainClass, List<String> flags, List<String> arguments) {}

  /** Gives the job to an idle JVM with the same options, or else to a new one in its place. */
  public synchronized WarmJvm begin(Use use, Path output) throws IOException {
    idle.removeIf(each -> !each.isIdle());
    Optional<WarmJvm> waiting =
        idle.stream().filter(each -> each.use().name().equals(use.name())).findFirst();
    waiting.ifPresent(idle::remove);
    Optional<WarmJvm> fitting = waiting.filter(each -> each.use().flags().equals(use.flags()));
    if (fitting.isEmpty()) {
      waiting.ifPresent(WarmJvm::dismiss);
    }
    WarmJvm jvm = fitting.isPresent() ? fitting.get() : new WarmJvm(use);
    jvm.begin(use.arguments(), output);
    return jvm;
  }

  /** Keeps it for another job, if it has finished its last and left nothing behind. */
  public synchronized void giveBack(WarmJvm jvm) {
    if (jvm.isIdle()) {
      idle.add(jvm);
    }
  }

  /** Ends the idle ones, for a command that is about to exit and promises to leave no process. */
  public synchronized void dismissAll() {
    idle.forEach(WarmJvm::dismiss);
    Shell.await(
        () -> idle.stream().noneMatch(each -> each.process().isAlive()),
        System.nanoTime() + TO_EXIT_NANOS);
    idle.forEach(each -> each.process().destroyForcibly());
    idle.clear();
  }
}
