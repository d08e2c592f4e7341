package io.ledgerwatch.cli.node;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.commons.io.IOUtils;

/** Paths that lead to what this process has open, whatever becomes of its name. */
public final class Descriptors {
  /** Once one is closed its number is used again, and a late write would go to a stranger. */
  private static final Queue<FileChannel> HELD = new ConcurrentLinkedQueue<>();

  private Descriptors() {}

  /** Opens a folder for the rest of this process's life, or of its job if it is a warm one. */
  static Path hold(Path folder) throws IOException {
    HELD.add(FileChannel.open(folder));
    return linkTo(folder);
  }

  /** Only for when no thread is left that could write through one of these paths. */
  static void releaseAll() {
    for (FileChannel held = HELD.poll(); held != null; held = HELD.poll()) {
      IOUtils.closeQuietly(held);
    }
  }

  /** Java does not tell the number of a descriptor. */
  public static Path linkTo(Path opened) throws IOException {
    Path real = opened.toRealPath();
    File links = new File("/proc/self/fd").getCanonicalFile();
    for (File link : Objects.requireNonNullElse(links.listFiles(), new File[0])) {
      try {
        if (Files.readSymbolicLink(link.toPath()).equals(real)) {
          return link.toPath();
        }
      } catch (IOException closedMeanwhile) {
        // It was another's.
      }
    }
    throw new IOException(links + " does not list " + opened);
  }
}
