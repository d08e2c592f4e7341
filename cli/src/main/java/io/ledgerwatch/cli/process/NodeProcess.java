package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.node.NodeMain;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** One node through all of its lives, whether the launcher or an outside tool began them. */
public final class NodeProcess {
  /**
   * Every start goes through this. It registers before it looks for the launcher, and the reaper
   * does the reverse, so none can slip between them.
   */
  private static final String START =
      ": >\"$1/$0.$$\"; [ -e \"$2\" ] || { echo 'the run has ended' >&2; exit 2; };"
          + " log=$3; shift 3; exec \"$@\" >>\"$log\" 2>&1";

  /** The statuses of a JVM that failed by itself: to start, for lack of memory, or by a bug. */
  private static final Set<Integer> CRASHES = Set.of(1, 2, 3, NodeMain.CRASHED, 126, 127, 134);

  private final Node node;
  private final String address;
  private final Path dataDir;
  private final RunFolder folder;
  private final List<String> command = new ArrayList<>();
  private @Nullable Process child;
  private @Nullable ProcessHandle handle;

  public NodeProcess(
      RunFolder folder, Node node, String address, Path dataDir, List<String> program) {
    this.folder = folder;
    this.node = node;
    this.address = address;
    this.dataDir = dataDir;
    command.addAll(List.of("/bin/sh", "-c", START, node.name()));
    Stream.of(folder.pids(), folder.running(), folder.log(node.name()))
        .forEach(path -> command.add(path.toString()));
    command.addAll(program);
  }

  /** An entry of {@code nodes.json}. The pid is that of the latest life, even if it is over. */
  record Entry(
      String name,
      String role,
      String side,
      long pid,
      boolean alive,
      String address,
      String dataDir,
      List<String> command) {}

  public Node node() {
    return node;
  }

  Path dataDir() {
    return dataDir;
  }

  public long pid() {
    return handle == null ? 0 : handle.pid();
  }

  Entry entry() {
    return new Entry(
        node.name(), node.label(), node.side(), pid(), alive(), address, dataDir + "", command);
  }

  public boolean alive() {
    return child != null ? child.isAlive() : handle != null && Reaper.runsIn(folder, handle);
  }

  public void start() {
    try {
      Files.createDirectories(dataDir);
      child =
          new ProcessBuilder(command)
              .redirectInput(new File("/dev/null"))
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectErrorStream(true)
              .start();
      handle = child.toHandle();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + node.name(), e);
    }
  }

  boolean isEndedChild(long pid) {
    return child != null && child.pid() == pid && !child.isAlive();
  }

  /** Takes a process that an outside tool started as this node. */
  void adopt(ProcessHandle started) {
    child = null;
    handle = started;
  }

  /** Asks it to stop. */
  void terminate() {
    if (handle != null) {
      handle.destroy();
    }
  }

  /** Kills it as a crash would. It does not wait, so that the nodes of one fault die together. */
  public void kill() {
    if (handle != null) {
      family().forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** Waits, after {@link #kill}, until its files and its port are free. */
  public void awaitDeath() {
    // A process that is inside a sync dies only when the disk has answered.
    if (!awaitEnd(System.nanoTime() + TimeUnit.MINUTES.toNanos(2))) {
      throw new IllegalStateException(node.name() + " was killed two minutes ago, and lives still");
    }
  }

  boolean awaitEnd(long deadlineNanos) {
    return Shell.await(() -> !alive(), deadlineNanos);
  }

  public void pause() {
    Shell.signal("STOP", family());
  }

  public void resume() {
    Shell.signal("CONT", family());
  }

  /** A store's member may be many processes, as PostgreSQL is. Our own nodes are one each. */
  private List<ProcessHandle> family() {
    if (handle == null) {
      return List.of();
    }
    return node.role() == Node.Role.MEMBER
        ? Stream.concat(Stream.of(handle), handle.descendants()).toList()
        : List.of(handle);
  }

  /** Empties its folder. It must be dead. */
  public void wipe() {
    try {
      PathUtils.cleanDirectory(Files.createDirectories(dataDir));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot wipe " + node.name(), e);
    }
  }

  /** What to tell the user if a node of Ledgerwatch's own has failed, rather than been killed. */
  Optional<String> crash() {
    return Optional.ofNullable(child)
        .filter(process -> node.role() != Node.Role.MEMBER && !process.isAlive())
        .map(Process::exitValue)
        .filter(CRASHES::contains)
        .map(
            status ->
                "%s ended with status %d. See %s."
                    .formatted(node.name(), status, folder.log(node.name())));
  }
}
