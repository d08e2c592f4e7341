package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads a campaign's {@code results.jsonl}. */
public final class Results {
  /** The field of each line that says how the campaign stands if the file ends there. */
  static final String CAMPAIGN = "campaign";

  static final String UNFINISHED = "unfinished";

  private static final JsonMapper STORED =
      ReportJson.MIGRATION
          .add(Charter.class, "ingredients", List.of())
          .add(Charter.class, "release", "")
          .on(ReportJson.MAPPER.rebuild());

  private Results() {}

  public static <T> List<T> read(Path file, Class<T> line) {
    List<T> results = lines(file, line);
    if (results.isEmpty()) {
      throw new UsageException(file + ": holds no results");
    }
    return results;
  }

  /** None if the campaign ended before its first run did. */
  public static List<RunResult> ofCampaign(Path file) {
    return lines(file, RunResult.class);
  }

  /**
   * The campaign's verdict by the file's last line, or {@link #UNFINISHED} if the file is empty or
   * cut short. Releases up to 0.4.0 gave none.
   */
  static Optional<String> lastWord(Path file) {
    List<ObjectNode> lines;
    try {
      lines = read(file, ObjectNode.class);
    } catch (UsageException emptyOrTorn) {
      return Optional.of(UNFINISHED);
    }
    return lines.get(lines.size() - 1).path(CAMPAIGN).stringValueOpt();
  }

  /**
   * Those of a campaign that may have had no run yet. A line that was torn is left out, so its run
   * counts as one whose line is lost.
   */
  static <T> List<T> soFar(Path file, Class<T> line) {
    if (Files.notExists(file)) {
      return List.of();
    }
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
          .lines()
          .flatMap(text -> whole(text).stream())
          .map(fields -> STORED.treeToValue(fields, line))
          .toList();
    } catch (IOException | JacksonException e) {
      throw new UsageException(
          file + ": cannot be read as a campaign's results: " + e.getMessage(), e);
    }
  }

  private static Optional<JsonNode> whole(String line) {
    try {
      return Optional.of(ReportJson.MAPPER.readTree(line)).filter(JsonNode::isObject);
    } catch (JacksonException torn) {
      return Optional.empty();
    }
  }

  private static <T> List<T> lines(Path file, Class<T> type) {
    List<T> results = new ArrayList<>();
    try (MappingIterator<ObjectNode> lines =
        ReportJson.MAPPER.readerFor(ObjectNode.class).readValues(file)) {
      lines.forEachRemaining(line -> results.add(STORED.treeToValue(line, type)));
    } catch (JacksonException e) {
      String place = e instanceof JacksonIOException ? "" : ":" + (results.size() + 1);
      throw new UsageException(
          file + place + ": cannot be read as a campaign's results: " + e.getOriginalMessage(), e);
    }
    return results;
  }
}
