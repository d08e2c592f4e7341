package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * How a throwaway cluster's operator tells the launcher that a member has stopped at a commit that
 * its data contradicts. The operator will replace that data, after which nothing else shows the
 * damage. The note lies outside the member's folder, so no fault touches it.
 */
public record HaltNote(Path file) {
  public static HaltNote of(Path dataDir) {
    return new HaltNote(dataDir.resolveSibling("halts").resolve(dataDir.getFileName()));
  }

  /** Replaces any earlier note. {@code what} is a clause, such as "it lacks a row". */
  public void write(String what) {
    try {
      Files.createDirectories(file.resolveSibling(""));
      AtomicFile.replace(file, what.getBytes(UTF_8), false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Optional<String> read() {
    try {
      return Optional.of(Files.readString(file));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
