package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.view.RunResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.node.ObjectNode;

/** Reads a campaign's {@code results.jsonl}. */
public final class Results {
  private Results() {}

  public static <T> List<T> read(Path file, Class<T> line) {
    return read(file, tree -> ReportJson.MAPPER.treeToValue(tree, line));
  }

  public static List<RunResult> ofCampaign(Path file) {
    return read(file, RunResult::read);
  }

  private static <T> List<T> read(Path file, Function<ObjectNode, T> reader) {
    List<T> results = new ArrayList<>();
    try (MappingIterator<ObjectNode> lines =
        ReportJson.MAPPER.readerFor(ObjectNode.class).readValues(file)) {
      lines.forEachRemaining(line -> results.add(reader.apply(line)));
    } catch (JacksonException e) {
      String place = e instanceof JacksonIOException ? "" : ":" + (results.size() + 1);
      throw new UsageException(
          file + place + ": cannot be read as a campaign's results: " + e.getOriginalMessage(), e);
    }
    if (results.isEmpty()) {
      throw new UsageException(file + ": holds no results");
    }
    return results;
  }
}
