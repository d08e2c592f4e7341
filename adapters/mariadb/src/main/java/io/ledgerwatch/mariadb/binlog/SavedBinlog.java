package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.sql.Connections;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Reads a binlog from its files, with no server. */
public final class SavedBinlog {
  public static final Pattern FILE_NAME = Pattern.compile(".+\\.[0-9]{6,}");

  /** How a file begins, unless MySQL has encrypted it. */
  private static final byte[] MAGIC = {(byte) 0xFE, 'b', 'i', 'n'};

  private SavedBinlog() {}

  /**
   * A reader for one file. It takes the columns to be in the order that a live member has now,
   * since no server can list this file's alterations.
   */
  public static CommitReader reader(Database database, Connections live, CommitOrder order) {
    List<String> files = live.call(Binlog::files);
    CommitReader.Place now = new CommitReader.Place(files.get(files.size() - 1), Long.MAX_VALUE);
    Function<CommitReader.Place, CommitEvents> gatherers = CommitEvents.forOneFeed(database, live);
    return new CommitReader(inTheFile -> gatherers.apply(now), order, CommitReader.Prepares.NONE);
  }

  /**
   * Passes on a file's commits up to its end, or fails at the first event that cannot be read. A
   * server that was killed may have written only a part of its last one.
   */
  public static void read(Path file, CommitReader reader, Consumer<CommitReader.Commit> commits)
      throws IOException {
    EventDecoder decoder = new EventDecoder(reader);
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
        throw new IOException(file + " is no plain binlog");
      }
      for (byte[] event = EventDecoder.next(in); event.length > 0; event = EventDecoder.next(in)) {
        decoder.accept(event).forEach(commits);
      }
    }
  }
}
