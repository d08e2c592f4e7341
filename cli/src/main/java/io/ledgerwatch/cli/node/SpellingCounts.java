package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.type.TypeReference;

/** The files in which each life of a node says how often each spelling or statement has worked. */
public final class SpellingCounts {
  private static final Logger LOG = LoggerFactory.getLogger(SpellingCounts.class);
  private static final TypeReference<Map<String, Count>> BY_NAME = new TypeReference<>() {};

  private SpellingCounts() {}

  static void write(RunFolder folder, Store store) {
    Map<String, Count> counts = store.spellingCounts();
    if (!counts.isEmpty()) {
      String name = "spellings-" + ProcessHandle.current().pid() + ".json";
      try {
        RunFolder.replace(
            folder.reach(folder.state().resolve(name)), Json.MAPPER.writeValueAsString(counts));
      } catch (IOException e) {
        LOG.warn("The report may count too few uses of the spellings: {}", e.getMessage());
      }
    }
  }

  /** The sums for this machine. A node that was killed has lost its last moment's counts. */
  public static Map<String, Count> read(RunFolder folder) {
    Map<String, Count> sums = new TreeMap<>();
    try (Stream<Path> files = Files.list(folder.state())) {
      files
          .filter(file -> String.valueOf(file.getFileName()).matches("spellings-[0-9]+\\.json"))
          .flatMap(f -> RunFolder.read(f, json -> Json.MAPPER.readValue(json, BY_NAME)).stream())
          .forEach(one -> one.forEach((name, count) -> sums.merge(name, count, Count::plus)));
    } catch (IOException e) {
      LOG.warn("The uses of the spellings cannot be counted: {}", e.getMessage());
    }
    return sums;
  }
}
