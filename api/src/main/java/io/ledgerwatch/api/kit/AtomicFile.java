package io.ledgerwatch.api.kit;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Replaces a file so that a reader sees the old one or the new, and never a part. */
public final class AtomicFile {
  private AtomicFile() {}

  /** Replaces a file that has one writer. If {@code durably}, it also survives a loss of power. */
  public static void replace(Path file, byte[] bytes, boolean durably) throws IOException {
    Path draft = file.resolveSibling("." + file.getFileName() + ".draft");
    Files.write(draft, bytes);
    commit(draft, file, durably);
  }

  /** The same, for a draft that the caller has written beside the file. */
  public static void commit(Path draft, Path file, boolean durably) throws IOException {
    if (durably) {
      force(draft);
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    if (durably) {
      force(file.toAbsolutePath().resolveSibling("."));
    }
  }

  private static void force(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
