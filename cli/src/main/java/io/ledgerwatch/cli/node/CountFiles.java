package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.type.TypeReference;

/** The files in which each life of a node says how often things have worked and failed. */
public enum CountFiles {
  /** By an ingredient's name. */
  SPELLINGS,
  /** See {@link WriteErrors}. */
  ERRORS;

  private static final Logger LOG = LoggerFactory.getLogger(CountFiles.class);
  private static final TypeReference<Map<String, Count>> BY_NAME = new TypeReference<>() {};

  void write(RunFolder folder, Map<String, Count> counts) {
    if (!counts.isEmpty()) {
      String name = stem() + ProcessHandle.current().pid() + ".json";
      try {
        RunFolder.replace(
            folder.reach(folder.state().resolve(name)), Json.MAPPER.writeValueAsString(counts));
      } catch (IOException e) {
        LOG.warn("The report may count too few {}: {}", this, e.getMessage());
      }
    }
  }

  /** The sums for this machine. A node that was killed has lost its last moment's counts. */
  public Map<String, Count> read(RunFolder folder) {
    Map<String, Count> sums = new TreeMap<>();
    try (Stream<Path> files = Files.list(folder.state())) {
      files
          .filter(file -> String.valueOf(file.getFileName()).matches(stem() + "[0-9]+\\.json"))
          .flatMap(CountFiles::unlessDamaged)
          .forEach(one -> one.forEach((name, count) -> sums.merge(name, count, Count::plus)));
    } catch (IOException e) {
      LOG.warn("The {} cannot be counted: {}", this, e.getMessage());
    }
    return sums;
  }

  /** These files are not synced, so a loss of power can leave one empty. */
  private static Stream<Map<String, Count>> unlessDamaged(Path file) {
    try {
      return RunFolder.read(file, json -> Json.MAPPER.readValue(json, BY_NAME)).stream();
    } catch (UsageException damaged) {
      LOG.warn("The report may count too little: {}", damaged.getMessage());
      return Stream.empty();
    }
  }

  private String stem() {
    return name().toLowerCase(Locale.ROOT) + "-";
  }
}
