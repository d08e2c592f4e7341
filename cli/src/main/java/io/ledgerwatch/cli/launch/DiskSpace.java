package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;

/** Watches the disk of a run's folder, and holds back room on it for the verdict and evidence. */
final class DiskSpace {
  private static final long FULL_BYTES = Units.MB;
  private static final long RESERVE_BYTES = 8 * Units.MB;

  private final RunFolder folder;
  private volatile boolean wasFull;

  DiskSpace(RunFolder folder) {
    this.folder = folder;
  }

  /** Refuses a disk that is full already. */
  static void requireRoom(RunFolder folder) {
    if (freeBytes(folder) < FULL_BYTES) {
      throw new UsageException(
          "the disk of %s is full; make room, or name another folder with --out"
              .formatted(folder.root()));
    }
  }

  /** The bytes are random, so that a file system that compresses must still find room for them. */
  void reserve() throws IOException {
    giveBack();
    byte[] bytes = new byte[(int) Math.min(RESERVE_BYTES, freeBytes(folder) / 4)];
    new SplittableRandom().nextBytes(bytes);
    Files.write(folder.reserve(), bytes);
  }

  void look() {
    wasFull |= freeBytes(folder) < FULL_BYTES;
  }

  /** For when the nodes have stopped, and cannot take the room first. */
  void giveBack() {
    look();
    folder.reserve().toFile().delete();
  }

  Optional<Reason> shortage() {
    return Optional.of(
            new Reason(ReasonCode.DISK_FULL, "The disk of " + folder.root() + " was full."))
        .filter(reason -> wasFull);
  }

  private static long freeBytes(RunFolder folder) {
    Path existing = folder.root();
    while (!Files.exists(existing)) {
      existing = existing.resolve("..").normalize();
    }
    File file = existing.toFile();
    return file.getTotalSpace() == 0 ? Long.MAX_VALUE : file.getUsableSpace();
  }
}
