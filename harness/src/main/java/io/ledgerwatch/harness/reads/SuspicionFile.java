package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The file {@code suspicions.json} in a node's data folder. Readers wait for each write, so it is
 * not synced: it outlives the process, and the auditors' facts outlive the machine.
 */
public final class SuspicionFile {
  private static final Logger LOG = LoggerFactory.getLogger(SuspicionFile.class);

  private final Path dataDir;
  private final Path file;

  public SuspicionFile(Path dataDir) {
    this.dataDir = dataDir;
    file = dataDir.resolve("suspicions.json");
  }

  /** A file that cannot be read bars a pass for good. */
  public Suspicions load() {
    return read().orElseGet(() -> Suspicions.ofDamaged(file));
  }

  /** Empty if the file cannot be read now, as while its disk has no power. */
  public Optional<Suspicions> read() {
    try {
      return Optional.of(FactFiles.STORED.readValue(Files.readAllBytes(file), Suspicions.class));
    } catch (NoSuchFileException e) {
      return Optional.of(Suspicions.NONE);
    } catch (IOException | JacksonException e) {
      LOG.debug("Cannot read {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  public void save(Suspicions all) {
    try {
      Files.createDirectories(dataDir);
      AtomicFile.replace(file, Json.MAPPER.writeValueAsBytes(all), false);
    } catch (IOException e) {
      LOG.warn("Cannot save {}, so only the auditors will: {}", file, e.getMessage());
    }
  }
}
