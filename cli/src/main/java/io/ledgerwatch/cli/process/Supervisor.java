package io.ledgerwatch.cli.process;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.report.ReportJson;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The nodes on this machine, and {@code nodes.json}. It restarts nothing by itself: a node that is
 * killed from outside stays dead. One thread uses it.
 */
public final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  static final int MAX_LOG_BYTES = 8 << 20;
  private static final long STOP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RunFolder folder;
  private final Reaper reaper;
  private final PathLock path;
  private final Map<String, NodeProcess> nodes = new LinkedHashMap<>();
  private List<NodeProcess.Entry> listed = List.of();

  public Supervisor(RunFolder folder) throws IOException {
    this.folder = folder;
    Files.createDirectories(folder.pids());
    Files.createDirectories(folder.logs());
    reaper = new Reaper(folder);
    Files.deleteIfExists(folder.cuts());
    path = PathLock.hold(folder);
  }

  /** The nodes that a folder's last launcher listed. */
  public static List<NodeProcess.Entry> listed(RunFolder folder) {
    try {
      return List.of(
          ReportJson.MAPPER.readValue(folder.nodesFile().toFile(), NodeProcess.Entry[].class));
    } catch (JacksonException e) {
      LOG.debug("No node was started, or the list did not survive", e);
      return List.of();
    }
  }

  public void start(List<NodeProcess> more) throws IOException {
    for (NodeProcess node : more) {
      nodes.put(node.node().name(), node);
      node.start();
    }
    list(entries());
  }

  public RunFolder folder() {
    return folder;
  }

  public Collection<NodeProcess> nodes() {
    return nodes.values();
  }

  /** Empty if the node does not run on this machine. */
  public Optional<NodeProcess> node(String name) {
    return Optional.ofNullable(nodes.get(name));
  }

  /** The run's folder has been deleted, so nothing more may be written to its path. */
  public static final class FolderLost extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  public boolean ownsFolder() {
    return reaper.ownsFolder();
  }

  /**
   * Takes in what outside tools have done. A full disk only delays it.
   *
   * @throws FolderLost if that is what they have done
   */
  public void refresh() {
    if (!ownsFolder()) {
      throw new FolderLost();
    }
    try {
      for (Reaper.Registered each : Reaper.registered(folder)) {
        Optional<ProcessHandle> process = ProcessHandle.of(each.pid());
        NodeProcess node = nodes.get(each.node());
        // Its id may be in use again already.
        if (process.isEmpty() || (node != null && node.isEndedChild(each.pid()))) {
          each.forget(folder);
        } else if (node != null && !node.alive() && Reaper.runsIn(folder, process.get())) {
          node.adopt(process.get());
        }
      }
      List<NodeProcess.Entry> entries = entries();
      if (!entries.equals(listed)) {
        list(entries);
      }
      for (String name : nodes.keySet()) {
        cap(folder.log(name));
      }
    } catch (IOException e) {
      LOG.debug("The list of nodes is not up to date", e);
    }
  }

  /** Why a node of Ledgerwatch's own has failed, if one has. */
  public Optional<String> crash() {
    return nodes().stream()
        .filter(node -> node.node().role() != Node.Role.MEMBER)
        .flatMap(node -> node.crash().stream())
        .findFirst();
  }

  /** Stops some nodes. All that matters is on their disks already, so it waits little. */
  public void stop(Predicate<Node> which) {
    List<NodeProcess> some = nodes().stream().filter(node -> which.test(node.node())).toList();
    some.forEach(NodeProcess::terminate);
    long deadline = System.nanoTime() + STOP_NANOS;
    // Ratis takes longer than that to close, so a commit node would be killed all the same.
    some.stream()
        .filter(node -> node.node().role() != Node.Role.COMMIT)
        .forEach(node -> node.awaitEnd(deadline));
    some.forEach(NodeProcess::kill);
    some.forEach(NodeProcess::awaitDeath);
    some.forEach(NodeProcess::giveBackJvm);
    if (ownsFolder()) {
      refresh();
    }
  }

  @Override
  public void close() throws IOException {
    try (path;
        reaper) {
      stop(node -> true);
    } finally {
      Spool.closeAll(folder);
    }
  }

  private List<NodeProcess.Entry> entries() {
    return nodes().stream().map(NodeProcess::entry).toList();
  }

  private void list(List<NodeProcess.Entry> entries) throws IOException {
    RunFolder.replace(
        folder.nodesFile(),
        ReportJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(entries));
    listed = entries;
  }

  /** Its spool appends to a log, so the file can be cut short while it is open. */
  static void cap(Path log) throws IOException {
    if (log.toFile().length() > MAX_LOG_BYTES) {
      Files.copy(log, Path.of(log + ".old"), StandardCopyOption.REPLACE_EXISTING);
      try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
        file.truncate(0);
      }
    }
  }
}
