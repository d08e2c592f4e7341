package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.plan.ExitStatus;
import io.ledgerwatch.wire.Threads;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Ties a run to the command that started it, such as a campaign, which may be killed outright. */
public final class Parent {
  private static final String PROPERTY = "ledgerwatch.parent";
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  private Parent() {}

  /** The JVM option for a child of this process. */
  public static String flag() {
    return "-D" + PROPERTY + "=" + ProcessHandle.current().pid();
  }

  /** If this process was given that option, it ends as after a signal once its parent is gone. */
  public static void follow() {
    Long parent = Long.getLong(PROPERTY);
    if (parent != null) {
      Threads.daemons("parent").newThread(() -> exitWithout(parent)).start();
    }
  }

  private static void exitWithout(long parent) {
    while (ProcessHandle.current().parent().filter(now -> now.pid() == parent).isPresent()) {
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }
    System.exit(ExitStatus.INCONCLUSIVE);
  }
}
