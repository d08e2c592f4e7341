package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Tells runs in other containers that a path is in use, even once its folder is deleted. They see
 * none of this run's processes, but share a folder above it. So one byte of each such folder is
 * locked, which stands for the rest of the path.
 */
final class PathLock implements AutoCloseable {
  private record Place(OpenFolder folder, long offset) {}

  private final List<Place> places = new ArrayList<>();

  private PathLock(RunFolder run) {
    Path path = real(run);
    for (Path above = path; above != null; above = above.getParent()) {
      UUID hash = UUID.nameUUIDFromBytes(above.relativize(path).toString().getBytes(UTF_8));
      long offset = hash.getMostSignificantBits() >>> 2;
      OpenFolder.of(above).ifPresent(folder -> places.add(new Place(folder, offset)));
    }
  }

  static PathLock hold(RunFolder run) {
    PathLock lock = new PathLock(run);
    lock.onOwnMount().forEach(place -> place.folder().lock(place.offset()));
    return lock;
  }

  static boolean isHeld(RunFolder run) {
    try (PathLock test = new PathLock(run)) {
      return test.onOwnMount().stream().anyMatch(place -> place.folder().isLocked(place.offset()));
    }
  }

  /** Beyond its own mount, the same path may be another folder. */
  private List<Place> onOwnMount() {
    return places.stream()
        .takeWhile(place -> place.folder().mount().equals(places.get(0).folder().mount()))
        .toList();
  }

  private static Path real(RunFolder run) {
    try {
      return run.root().toFile().getCanonicalFile().toPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    places.forEach(place -> place.folder().close());
    places.clear();
  }
}
