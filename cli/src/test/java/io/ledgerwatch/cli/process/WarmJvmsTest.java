package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jna.internal.Cleaner;
import io.ledgerwatch.cli.node.WarmLoop;
import io.ledgerwatch.wire.ThreadLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmJvmsTest {
  @TempDir Path dir;

  /** Its jobs print their first argument, leave behind what that names, and give the second. */
  public static final class Child {
    private static final List<AutoCloseable> KEPT = new ArrayList<>();

    private Child() {}

    public static void main(String[] args) throws Exception {
      System.exit(WarmLoop.serve((words, parent) -> job(words[0], Integer.parseInt(words[1]))));
    }

    private static int job(String leaves, int status) throws IOException {
      System.out.println(leaves);
      switch (leaves) {
        case "timer" -> new ThreadLoop("timer").every(Duration.ofHours(1), () -> {});
        case "socket" -> KEPT.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        case "dump" -> KEPT.addAll(new ArrayList<>(Integer.MAX_VALUE / 2));
        case "memory" -> {
          return freesUnusedMemory() ? status : 9;
        }
        default -> {}
      }
      return status;
    }

    /** JNA frees its memory on one thread, which it does not start again after an interrupt. */
    private static boolean freesUnusedMemory() {
      AtomicBoolean freed = new AtomicBoolean();
      Cleaner.getCleaner().register(KEPT, () -> {});
      Cleaner.getCleaner().register(new Object(), () -> freed.set(true));
      System.gc();
      return Shell.await(freed::get, System.nanoTime() + Duration.ofSeconds(20).toNanos());
    }
  }

  @AfterEach
  void dismiss() {
    WarmJvms.OF_PROCESS.dismissAll();
  }

  @Test
  void oneProcessDoesJobAfterJobEachWithItsOwnOutputAndStatus() throws IOException {
    long first = run("this", 1, "-Xmx64m");
    assertThat(run("that", 0, "-Xmx64m")).isEqualTo(first);
    assertThat(dir.resolve("this")).hasContent("this");
    assertThat(dir.resolve("that")).hasContent("that");
  }

  @ParameterizedTest
  @ValueSource(strings = {"timer", "socket"})
  void aProcessInWhichAJobLeftSomethingGetsNoOtherJob(String left) throws IOException {
    long first = run(left, 4, "-Xmx64m");
    assertThat(ProcessHandle.of(first)).isEmpty();
    assertThat(run("nothing", 0, "-Xmx64m")).isNotEqualTo(first);
  }

  @Test
  void nativeMemoryIsStillFreedInALaterJob() throws IOException {
    assertThat(run("memory", 0, "-Xmx64m")).isEqualTo(run("memory", 0, "-Xmx64m"));
  }

  @Test
  void aJobThatNeedsOtherOptionsGetsAnotherProcess() throws IOException {
    assertThat(run("this", 0, "-Xmx64m")).isNotEqualTo(run("that", 0, "-Xmx96m"));
  }

  @Test
  void theLastWordsOfAJvmThatDiesAreInItsJobsOutput() throws IOException {
    run("dump", 3, "-Xmx64m");
    assertThat(dir.resolve("dump")).content().contains("OutOfMemoryError");
  }

  /** Gives the id of the process that did the job. */
  private long run(String leaves, int status, String heap) throws IOException {
    WarmJvm jvm =
        WarmJvms.OF_PROCESS.begin(
            new WarmJvms.Use(
                "child",
                Child.class.getName(),
                List.of(heap, "-XX:+ExitOnOutOfMemoryError", "-XX:TieredStopAtLevel=1"),
                List.of(leaves, Integer.toString(status))),
            dir.resolve(leaves));
    assertThat(jvm.status()).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(status);
    WarmJvms.OF_PROCESS.giveBack(jvm);
    return jvm.process().pid();
  }
}
