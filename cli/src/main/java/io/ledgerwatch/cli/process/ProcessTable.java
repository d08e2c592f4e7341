package io.ledgerwatch.cli.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The machine's processes at one moment, for a kernel that lists no children. Each is asked for its
 * parent only once, or runs side by side would each read all of the others' again and again.
 */
final class ProcessTable {
  static final ProcessTable EMPTY = new ProcessTable();

  private final Map<Folder, Long> parents = new HashMap<>();
  private final Map<Long, List<Long>> children = new HashMap<>();

  /** A process that gets the id of an earlier one has a new folder in {@code /proc}. */
  private record Folder(long pid, Object inode, FileTime made) {}

  private ProcessTable() {}

  /** The table as it is now. */
  ProcessTable refreshed() {
    ProcessTable now = new ProcessTable();
    for (String name : Objects.requireNonNullElse(new File("/proc").list(), new String[0])) {
      folder(name).ifPresent(folder -> now.add(folder, this));
    }
    return now;
  }

  /** Parents come before their children. One that has become an orphan since is left out. */
  Stream<ProcessHandle> below(ProcessHandle parent) {
    return children.getOrDefault(parent.pid(), List.of()).stream()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .filter(child -> child.parent().equals(Optional.of(parent)))
        .flatMap(child -> Stream.concat(Stream.of(child), below(child)));
  }

  private void add(Folder folder, ProcessTable earlier) {
    long parent = Objects.requireNonNullElseGet(earlier.parents.get(folder), () -> parent(folder));
    parents.put(folder, parent);
    children.computeIfAbsent(parent, first -> new ArrayList<>()).add(folder.pid);
  }

  private static long parent(Folder of) {
    return ProcessHandle.of(of.pid)
        .flatMap(ProcessHandle::parent)
        .map(ProcessHandle::pid)
        .orElse(0L);
  }

  private static Optional<Folder> folder(String name) {
    if (!Character.isDigit(name.charAt(0))) {
      return Optional.empty();
    }
    try {
      var seen = Files.readAttributes(Path.of("/proc", name), BasicFileAttributes.class);
      return Optional.of(new Folder(Long.parseLong(name), seen.fileKey(), seen.lastModifiedTime()));
    } catch (IOException ended) {
      return Optional.empty();
    }
  }
}
