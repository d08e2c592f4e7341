package io.ledgerwatch.promises;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Notes how long the log nodes' segments are just before a batch is sent. Segments only grow, so
 * whatever lies within those lengths was written before the batch left, and no clock is needed.
 * Each segment gets a hard link in the record, which outlives a wipe of the node's folder.
 */
final class LogDisks {
  private final File data;
  private final Path record;
  private final Map<File, Long> lengths = new HashMap<>();

  LogDisks(Path run, Path record) {
    this.data = run.resolve("data").toFile();
    this.record = record;
  }

  void look(Consumer<String> lines) {
    for (String node : list(data)) {
      if (node.startsWith("log-")) {
        File intents = new File(data, node + "/intents");
        for (String name : list(intents)) {
          if (name.endsWith(".segment")) {
            keep(node, new File(intents, name).toPath());
          }
        }
      }
    }
    for (Map.Entry<File, Long> kept : lengths.entrySet()) {
      long length = kept.getKey().length();
      if (length != kept.setValue(length)) {
        lines.accept("disk " + kept.getKey().getName() + " " + length);
      }
    }
  }

  private void keep(String node, Path segment) {
    try {
      Object inode = Files.getAttribute(segment, "unix:ino");
      // A link cannot leave its file system, and a node may have been given one of its own.
      Path disk = record.resolve("disks").resolve(node);
      Path folder = Files.isDirectory(disk) ? disk : record;
      Path link = folder.resolve(node + "." + inode + "." + segment.getFileName());
      if (lengths.putIfAbsent(link.toFile(), 0L) != null) {
        return;
      }
      if (Files.getAttribute(folder, "unix:dev").equals(Files.getAttribute(segment, "unix:dev"))) {
        Files.createLink(link, segment);
      } else {
        // A disk that loses power. What it had not synced must be gone from the record too.
        Files.createSymbolicLink(link, segment);
      }
    } catch (NoSuchFileException | FileAlreadyExistsException expected) {
      // The folder is being wiped, or another process has made the link.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String[] list(File folder) {
    String[] names = folder.list();
    return names == null ? new String[0] : names;
  }
}
