package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.node.RunFolder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Holds up each sync of one life of a node, with strace, which ends when that life does. */
public final class SlowDisk implements AutoCloseable {
  private static final String SYNCS = "fsync,fdatasync,msync,sync_file_range,syncfs";

  private final Process strace;

  /** What this machine lacks, if it cannot slow a disk. */
  public static Optional<String> lack() {
    String probe =
        "command -v strace >/dev/null || { echo 'the program strace'; exit 1; };"
            + " scope=/proc/sys/kernel/yama/ptrace_scope;"
            + " [ $(id -u) = 0 ] || [ ! -e $scope ] || [ $(cat $scope) = 0 ]"
            + " || { echo 'root, or kernel.yama.ptrace_scope = 0'; exit 1; }";
    return Shell.failure(probe, List.of());
  }

  public SlowDisk(RunFolder folder, NodeProcess node, Duration delay) throws IOException {
    Path log = folder.log(node.node().name() + ".strace");
    List<String> command = new ArrayList<>(List.of("strace", "-f", "-qq", "-o", "/dev/null"));
    command.addAll(List.of("-e", "trace=" + SYNCS));
    command.addAll(List.of("-e", "inject=" + SYNCS + ":delay_enter=" + delay.toMillis() * 1000));
    node.family().forEach(process -> command.addAll(List.of("-p", Long.toString(process.pid()))));
    strace =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    Path status = Path.of("/proc", Long.toString(node.pid()), "status");
    String traced = "TracerPid:\t" + strace.pid() + "\n";
    Shell.await(
        () -> !strace.isAlive() || Meter.read(status).contains(traced),
        System.nanoTime() + TimeUnit.SECONDS.toNanos(10));
    if (node.alive() && !Meter.read(status).contains(traced)) {
      close();
      throw new IOException(
          "strace could not attach: " + String.join(" ", Shell.lastLines(log, 1)));
    }
  }

  /** The kernel lets the node go on when its tracer dies. */
  @Override
  public void close() {
    strace.destroyForcibly().onExit().join();
  }
}
