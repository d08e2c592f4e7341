package io.ledgerwatch.cli.process;

import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.cli.node.Descriptors;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.wire.Threads;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only way from a child's output to a log. Children append to a file that has no name, and this
 * process copies it to the log with the secrets masked. Unlike a pipe, the file neither holds a
 * child up while this process stands still, nor breaks one that outlives it.
 */
final class Spool {
  /** In the name that the file had, which its link still shows. */
  static final String NAME = ".ledgerwatch-spool";

  /** It is emptied once it has grown to this. */
  static final int MAX_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
  private static final int PIECE_BYTES = 256 << 10;
  private static final int COMPARED_BYTES = 256;
  private static final long COPY_MILLIS = 25;
  private static final Map<Path, Spool> BY_LOG = new ConcurrentHashMap<>();

  static {
    var unused =
        Executors.newSingleThreadScheduledExecutor(Threads.daemons("shared-spools"))
            .scheduleWithFixedDelay(
                () -> BY_LOG.values().forEach(Spool::copy),
                COPY_MILLIS,
                COPY_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private final OutputStream log;
  private final RandomAccessFile file;
  private final Path link;
  private final Mask mask = new Mask(KnownSecrets.ofProcess());
  private long copied;
  private @Nullable Drain drain;

  /** The last bytes that were copied. */
  private byte[] last = new byte[0];

  private Spool(Path log) throws IOException {
    this.log = new FileOutputStream(log.toFile(), true);
    Path named = Files.createTempFile(log.resolveSibling("."), NAME, "");
    file = new RandomAccessFile(named.toFile(), "rw");
    link = Descriptors.linkTo(named);
    Files.delete(named);
  }

  /** The spool of one of a run's logs. It lasts, since a child may leave others writing to it. */
  static synchronized Spool of(Path log) throws IOException {
    Secrets.learn(RunFolder.ofLog(log));
    Spool spool = BY_LOG.get(log);
    if (spool == null) {
      spool = new Spool(log);
      BY_LOG.put(log, spool);
    }
    return spool;
  }

  /** Puts in a log all that its children have written by now. */
  static void settle(Path log) {
    Spool spool = BY_LOG.get(log);
    if (spool != null) {
      spool.settle();
    }
  }

  /** Ends a run's logs. What a child writes after this reaches no file that has a name. */
  static synchronized void closeAll(RunFolder folder) throws IOException {
    for (Path log : List.copyOf(BY_LOG.keySet())) {
      if (log.startsWith(folder.logs())) {
        Objects.requireNonNull(BY_LOG.remove(log)).close();
      }
    }
  }

  /** By this, the same user's processes can open the file for as long as this process lives. */
  Path link() {
    return link;
  }

  /** The same for a user's command, which must begin with {@link Drain#WRITER}. */
  synchronized Path drainedLink() throws IOException {
    if (drain == null) {
      drain = new Drain(link);
    }
    return link;
  }

  private synchronized void settle() {
    copy();
    write(mask.settle());
  }

  private synchronized void close() throws IOException {
    try (log;
        file) {
      settle();
      file.setLength(0);
      if (drain != null) {
        drain.begin();
      }
    }
  }

  private synchronized void copy() {
    try {
      long length = file.length();
      while (copied != length && copyPiece()) {
        length = Math.max(copied, Math.min(length, file.length()));
      }
      if (copied >= MAX_BYTES && copied == file.length()) {
        file.setLength(0);
        rewind();
      }
    } catch (IOException e) {
      LOG.debug("A child's output cannot be read", e);
    }
  }

  /**
   * {@code >/dev/stderr} empties the file and writes from its start. To read on from the old place
   * could show the end of a secret without its beginning, so each read repeats a little of the
   * last.
   *
   * @return whether there may be more
   */
  private boolean copyPiece() throws IOException {
    byte[] bytes = new byte[last.length + PIECE_BYTES];
    file.seek(copied - last.length);
    int read = Math.max(0, file.read(bytes));
    if (read < last.length || !Arrays.equals(bytes, 0, last.length, last, 0, last.length)) {
      rewind();
      return true;
    }
    byte[] piece = Arrays.copyOfRange(bytes, last.length, read);
    copied += piece.length;
    last = Arrays.copyOfRange(bytes, Math.max(0, read - COMPARED_BYTES), read);
    write(mask.pass(piece));
    return piece.length > 0;
  }

  private void rewind() {
    copied = 0;
    last = new byte[0];
  }

  private void write(byte[] masked) {
    try {
      log.write(masked);
    } catch (IOException full) {
      LOG.debug("Some of a child's output is not kept", full);
    }
  }
}
