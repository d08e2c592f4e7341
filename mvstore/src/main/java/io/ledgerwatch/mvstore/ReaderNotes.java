package io.ledgerwatch.mvstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.AtomicFile;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link ReaderNode} could not learn again from its log after a restart. It is saved before
 * the audit is shown the commits that it covers, which is far more often than a checkpoint is.
 *
 * @param lastRead as {@link io.ledgerwatch.api.FollowedLog#lastRead} gives it
 * @param unjudged the first doubt that bars a pass, or nothing
 * @param restated the values that wait in {@link RestatedRows}
 * @param stale rows that wait in {@link StaleRows}
 */
record ReaderNotes(
    String lastRead, String unjudged, List<RestatedRows.Stated> restated, List<Long> stale) {
  private static final Logger LOG = LoggerFactory.getLogger(ReaderNotes.class);

  private static final String FILE = "last-read";
  private static final Pattern STATED = Pattern.compile("([0-9]+)=(\\S*)");
  private static final Pattern STALE = Pattern.compile("!([0-9]+)");

  static ReaderNotes load(Path dataDir) {
    try {
      String[] lines = Files.readString(dataDir.resolve(FILE)).split("\n", 3);
      if (lines.length == 3) {
        return new ReaderNotes(
            lines[0],
            lines[2],
            STATED.matcher(lines[1]).results().map(ReaderNotes::stated).toList(),
            STALE.matcher(lines[1]).results().map(row -> Long.parseLong(row.group(1))).toList());
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("No earlier reader has left notes: {}", e.toString());
    }
    return new ReaderNotes("", "", List.of(), List.of());
  }

  /** A reader with a full disk goes on, as one with an empty disk does. */
  void save(Path dataDir) {
    String rows =
        Stream.concat(
                restated.stream()
                    .map(row -> row.key() + "=" + URLEncoder.encode(row.value(), UTF_8)),
                stale.stream().map(key -> "!" + key))
            .collect(Collectors.joining(" "));
    try {
      AtomicFile.replace(
          Files.createDirectories(dataDir).resolve(FILE),
          String.join("\n", lastRead, rows, unjudged).getBytes(UTF_8),
          false);
    } catch (IOException e) {
      LOG.debug("Cannot save the reader's notes: {}", e.toString());
    }
  }

  private static RestatedRows.Stated stated(MatchResult row) {
    return new RestatedRows.Stated(
        Long.parseLong(row.group(1)), URLDecoder.decode(row.group(2), UTF_8));
  }
}
