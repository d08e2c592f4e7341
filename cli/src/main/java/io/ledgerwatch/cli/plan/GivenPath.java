package io.ledgerwatch.cli.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a path that a person gave, so that its text and the file system agree on what it names. */
public final class GivenPath {
  private GivenPath() {}

  /** The same file, with no "..". After a link, that leads to the parent of the link's target. */
  public static Path plain(Path given) {
    Path path = Path.of(given.isAbsolute() ? "/" : "");
    for (Path name : given) {
      path = (name.toString().equals("..") ? real(path) : path).resolve(name).normalize();
    }
    return path.toString().isEmpty() ? given : path;
  }

  private static Path real(Path path) {
    try {
      return Files.exists(path) ? path.toRealPath() : path;
    } catch (IOException e) {
      throw new UsageException(path + ": cannot be read (" + e + ")", e);
    }
  }
}
