package io.ledgerwatch.mvstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.AtomicFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link ReaderNode} could not learn again from its log after a restart. It is saved before
 * the audit is shown the commits that it covers, which is far more often than a checkpoint is.
 *
 * @param lastRead as {@link io.ledgerwatch.api.FollowedLog#lastRead} gives it
 * @param unjudged the first doubt that bars a pass, or nothing
 */
record ReaderNotes(String lastRead, String unjudged) {
  private static final Logger LOG = LoggerFactory.getLogger(ReaderNotes.class);
  private static final String FILE = "last-read";

  static ReaderNotes load(Path dataDir) {
    try {
      String[] lines = Files.readString(dataDir.resolve(FILE)).split("\n", 2);
      if (lines.length == 2) {
        return new ReaderNotes(lines[0], lines[1]);
      }
    } catch (IOException e) {
      LOG.debug("No earlier reader has left notes: {}", e.toString());
    }
    return new ReaderNotes("", "");
  }

  /** A reader with a full disk goes on, as one with an empty disk does. */
  void save(Path dataDir) {
    try {
      AtomicFile.replace(
          Files.createDirectories(dataDir).resolve(FILE),
          (lastRead + "\n" + unjudged).getBytes(UTF_8),
          false);
    } catch (IOException e) {
      LOG.debug("Cannot save the reader's notes: {}", e.toString());
    }
  }
}
