package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The file {@code changes.jsonl} in a node's data folder, with a line for each of its {@link
 * UnjudgedChanges}. It is never synced, and exists only while there are some.
 */
public final class ChangeFile implements UnjudgedChanges.Disk {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeFile.class);

  private final Path file;
  private final Consumer<Suspicions> damaged;

  /** {@code damaged} is given what stands for the lines that cannot be read. */
  public ChangeFile(Path dataDir, Consumer<Suspicions> damaged) {
    this.damaged = damaged;
    file = dataDir.resolve("changes.jsonl");
  }

  /** A process that dies while it writes leaves half a line, and all before that counts. */
  @Override
  public List<BalanceChange> load() {
    List<BalanceChange> all = new ArrayList<>();
    try {
      String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
      text.substring(0, text.lastIndexOf('\n') + 1)
          .lines()
          .forEach(line -> all.add(Json.MAPPER.readValue(line, BalanceChange.class)));
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException | JacksonException e) {
      LOG.debug("{} has only {} changes: {}", file, all.size(), e.getMessage());
      damaged.accept(Suspicions.ofDamaged(file));
    }
    return all;
  }

  @Override
  public void append(List<BalanceChange> more) {
    try {
      Files.write(file, lines(more), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      LOG.debug("Cannot add to {}: {}", file, e.getMessage());
    }
  }

  @Override
  public void replace(List<BalanceChange> all) {
    try {
      if (all.isEmpty()) {
        Files.deleteIfExists(file);
      } else {
        AtomicFile.replace(file, lines(all), false);
      }
    } catch (IOException e) {
      LOG.debug("Cannot replace {}: {}", file, e.getMessage());
    }
  }

  private static byte[] lines(List<BalanceChange> changes) {
    return changes.stream()
        .map(one -> Json.MAPPER.writeValueAsString(one) + "\n")
        .collect(Collectors.joining())
        .getBytes(StandardCharsets.UTF_8);
  }
}
