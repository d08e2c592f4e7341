package io.ledgerwatch.harness.worker;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.harness.FolderId;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;

/** The file {@code replies} in a node's data folder. It is never synced. */
public final class ReplyFile implements ReplyDisk, AutoCloseable {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final Path dataDir;
  private final Path file;
  private final Path incomplete;

  /** A stream, as a channel would be closed for good by an interrupt of a store's thread. */
  private OutputStream out = OutputStream.nullOutputStream();

  private boolean closed;

  public ReplyFile(Path dataDir) {
    this.dataDir = dataDir;
    file = dataDir.resolve("replies");
    incomplete = dataDir.resolve("replies.incomplete");
  }

  @Override
  public String identity() throws IOException {
    return Files.readAllLines(BOOT_ID).get(0) + " " + FolderId.of(dataDir);
  }

  @Override
  public byte[] read() throws IOException {
    if (Files.exists(file)) {
      return Files.readAllBytes(file);
    }
    if (!Files.exists(incomplete)) {
      return new byte[0];
    }
    byte[] pages = Files.readAllBytes(incomplete);
    return Arrays.copyOf(pages, pages.length + 1);
  }

  @Override
  public synchronized void replace(byte[] bytes) throws IOException {
    if (closed) {
      return;
    }
    out.close();
    Path next = Files.createDirectories(dataDir).resolve("replies.new");
    out = new FileOutputStream(next.toFile());
    out.write(bytes);
    AtomicFile.commit(next, file, false);
    // If it stays, it does no harm: it is read only when there is no other.
    incomplete.toFile().delete();
  }

  @Override
  public synchronized void append(byte[] bytes) throws IOException {
    out.write(bytes);
  }

  @Override
  public void markIncomplete() throws IOException {
    Files.move(file, incomplete, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Its node has stopped. A reply that comes later is dropped, as it is when it comes to a dead
   * process, and does not make the file incomplete.
   */
  @Override
  public synchronized void close() throws IOException {
    OutputStream open = out;
    out = OutputStream.nullOutputStream();
    closed = true;
    open.close();
  }
}
