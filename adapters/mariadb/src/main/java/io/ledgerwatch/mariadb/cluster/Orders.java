package io.ledgerwatch.mariadb.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.AtomicFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * The files by which the operator and a member's {@code replica.sh} talk. They lie outside the
 * member's folder, so no fault touches them.
 */
record Orders(Path folder) {
  /** A member that was wiped counts as having data until it has started again. */
  boolean hasData() {
    return !Files.exists(folder.resolve("empty"));
  }

  /** The script removes the order last, so that is looked at first. */
  boolean awaitsData() {
    return !Files.exists(folder.resolve("fill")) && !hasData();
  }

  /** Kills the server, and has it ask for new data. */
  void discard(String why) {
    write("empty", why + ", so its data is replaced");
  }

  /** Kills this life of the server, if it is not over, and starts the next. */
  void restart(long life, String why) {
    write("stop." + life, why);
  }

  /** Whether no later life has begun. */
  boolean isLatest(long life) {
    try {
      return Files.readString(folder.resolve("life")).strip().equals(Long.toString(life));
    } catch (IOException noneYet) {
      return false;
    }
  }

  void create() {
    write("fill", "create");
  }

  void copy(int donorPort) {
    write("fill", "copy " + donorPort);
  }

  /** Where a donor is to put its clone. Nothing is there. */
  Path placeForClone() {
    Path clone = folder.resolve("clone");
    try (Stream<Path> left = Files.exists(clone) ? Files.walk(clone) : Stream.empty()) {
      for (Path each : left.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(each);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return clone;
  }

  private void write(String name, String line) {
    try {
      AtomicFile.replace(folder.resolve(name), (line + "\n").getBytes(UTF_8), false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
