package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Effect;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Damages one file of a dead node, at a byte that is drawn from all that its files hold. */
final class Damage {
  private Damage() {}

  /** Says what it did. */
  static String inflict(Path dataDir, Effect effect, long seed) throws IOException {
    String glob = Objects.requireNonNullElse(effect.file(), "*");
    NavigableMap<Long, Path> byStart = new TreeMap<>();
    long bytes = 0;
    for (Path file : matching(dataDir, glob)) {
      long used = usedBytes(file);
      if (used > 0) {
        byStart.put(bytes, file);
        bytes += used;
      }
    }
    if (bytes == 0) {
      throw new IOException("no file with data in " + dataDir + " matches \"" + glob + "\"");
    }
    SplittableRandom random = new SplittableRandom(seed);
    long drawn = (long) (random.nextDouble() * bytes);
    var hit = Objects.requireNonNull(byStart.floorEntry(drawn));
    long offset = drawn - hit.getKey();
    Path name = dataDir.relativize(hit.getValue());
    try (RandomAccessFile file = new RandomAccessFile(hit.getValue().toFile(), "rw")) {
      if (effect.variant().equals(Effect.TRUNCATE)) {
        file.setLength(offset);
        return "cut %s to %d bytes".formatted(name, offset);
      }
      int bit = random.nextInt(Byte.SIZE);
      file.seek(offset);
      int flipped = file.read() ^ (1 << bit);
      file.seek(offset);
      file.write(flipped);
      return "flipped bit %d of byte %d in %s".formatted(bit, offset, name);
    }
  }

  /** Links are not followed, because they may lead out of the node's folder. */
  private static List<Path> matching(Path dataDir, String glob) throws IOException {
    PathMatcher matcher = dataDir.getFileSystem().getPathMatcher("glob:" + glob);
    try (Stream<Path> tree = Files.walk(dataDir)) {
      return tree.filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
          .filter(
              file ->
                  matcher.matches(file.getFileName()) || matcher.matches(dataDir.relativize(file)))
          .sorted()
          .toList();
    }
  }

  /** Stores fill their logs with zeros in advance, and damage out there would test nothing. */
  private static long usedBytes(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] block = new byte[1 << 16];
      for (long end = file.length(); end > 0; end -= block.length) {
        int length = (int) Math.min(block.length, end);
        file.seek(end - length);
        file.readFully(block, 0, length);
        for (int i = length - 1; i >= 0; i--) {
          if (block[i] != 0) {
            return end - length + i + 1;
          }
        }
      }
      return 0;
    }
  }
}
