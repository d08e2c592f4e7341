package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.ReportJson;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;

/** Reads a campaign's {@code results.jsonl}. */
public final class Results {
  private Results() {}

  public static <T> List<T> read(Path file, Class<T> line) {
    List<T> results;
    try (MappingIterator<T> lines = ReportJson.MAPPER.readerFor(line).readValues(file)) {
      results = lines.readAll();
    } catch (JacksonException e) {
      String place = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      throw new UsageException(
          file + place + ": cannot be read as a campaign's results: " + e.getOriginalMessage(), e);
    }
    if (results.isEmpty()) {
      throw new UsageException(file + ": holds no results");
    }
    return results;
  }
}
