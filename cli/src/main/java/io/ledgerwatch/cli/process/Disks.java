package io.ledgerwatch.cli.process;

import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives a node a disk that can lose power: an ext4 image, mounted on its data folder for the length
 * of the run. {@code disk.sh} does the work.
 */
public final class Disks {
  private static final String SCRIPT = Shell.script("disk.sh");
  private static final String IMAGE = ".img";
  private static final long MAX_BYTES = 64L << 30;

  private Disks() {}

  /** What this machine lacks, if it cannot have such disks. */
  public static Optional<String> lack() {
    return Shell.failure(SCRIPT, List.of("probe"));
  }

  /** Mounts a new disk with the folder's files on it. The image takes room only as it fills. */
  public static void attach(RunFolder folder, String node, Path dataDir) throws IOException {
    Files.createDirectories(folder.disks());
    Files.createSymbolicLink(
        link(image(folder, node)),
        folder.disks().relativize(Files.createDirectories(dataDir).toAbsolutePath()));
    long bytes = Math.min(MAX_BYTES, Files.getFileStore(dataDir).getUsableSpace());
    run("attach", folder, node, Long.toString(bytes));
  }

  /** Drops every write that was not synced. The node must be dead. */
  public static void cutPower(RunFolder folder, String node) throws IOException {
    run("cut-power", folder, node, "");
  }

  /** Keeps a later loss of power from taking back what a fault has done to a node's files. */
  public static void sync(RunFolder folder, String node) throws IOException {
    if (Files.exists(image(folder, node))) {
      run("sync", folder, node, "");
    }
  }

  /** Turns every disk back into a plain folder with the same files. The nodes must be dead. */
  static void detachAll(RunFolder folder) throws IOException {
    if (!Files.isDirectory(folder.disks())) {
      return;
    }
    List<Path> links;
    try (Stream<Path> files = Files.list(folder.disks())) {
      links = files.filter(Files::isSymbolicLink).toList();
    }
    Optional<IOException> failure =
        Pool.askEach(links, link -> detach(folder, link)).values().stream()
            .flatMap(Optional::stream)
            .findFirst();
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  private static Optional<IOException> detach(RunFolder folder, Path link) {
    try {
      run("detach", folder, link.getFileName().toString(), "");
      Files.deleteIfExists(link);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }

  /** Unmounts the disks of a run whose folder was deleted before they could be detached. */
  static void sweep(RunFolder folder) {
    var unused = Shell.failure(SCRIPT, List.of("sweep", folder.disks().toString()));
  }

  private static void run(String verb, RunFolder folder, String node, String size)
      throws IOException {
    Path image = image(folder, node);
    String at = mountPoint(folder, link(image)).toString();
    Optional<String> failure = Shell.failure(SCRIPT, List.of(verb, image.toString(), at, size));
    if (failure.isPresent()) {
      throw new IOException("the disk of " + at + " failed to " + verb + ": " + failure.get());
    }
  }

  /** It is always inside the folder that holds the image, wherever that was when the run began. */
  private static Path mountPoint(RunFolder folder, Path link) throws IOException {
    Path at =
        folder.ownData(link.resolveSibling(Files.readSymbolicLink(link)).normalize().toString());
    if (!at.toFile().getCanonicalFile().toPath().startsWith(folder.root().toRealPath())) {
      throw new IOException(at + " leads out of the run's folder, so no disk is mounted there");
    }
    return at;
  }

  private static Path image(RunFolder folder, String node) {
    return folder.disks().resolve(node + IMAGE);
  }

  /** Points to where the image is mounted, for whoever cleans up after a dead launcher. */
  private static Path link(Path image) {
    String name = image.toString();
    return Path.of(name.substring(0, name.length() - IMAGE.length()));
  }
}
