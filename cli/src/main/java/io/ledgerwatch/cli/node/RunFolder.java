package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/**
 * The files of a run. Those under {@code state} are for its own processes, not for users. A path
 * that users or other programs are given begins with {@code root}; the others begin with {@code
 * way}.
 *
 * @param way how this process reaches the folder: by its name, or as {@link #held}
 */
public record RunFolder(Path root, Path way) {
  private static final String TENTHS = "tenths.";

  public RunFolder {
    root = root.toAbsolutePath().normalize();
    way = way.toAbsolutePath().normalize();
  }

  public RunFolder(Path root) {
    this(root, root);
  }

  /**
   * The folder that has the name now. Once it is deleted, writes fail: they neither make it again,
   * nor land in another run's that has taken the name.
   */
  public RunFolder held() throws IOException {
    return new RunFolder(root, Descriptors.hold(root));
  }

  /** For this process to write to a path that begins with {@code root}. */
  public Path reach(Path named) {
    return way.resolve(root.relativize(named));
  }

  /** The run to which a file of {@link #log} belongs. */
  public static RunFolder ofLog(Path log) {
    return new RunFolder(log.resolveSibling(".."));
  }

  public Path nodesFile() {
    return way.resolve("nodes.json");
  }

  public Path planted() {
    return way.resolve("planted.jsonl");
  }

  public Path data() {
    return root.resolve("data");
  }

  public Path data(String node) {
    return data().resolve(node);
  }

  /**
   * A node's data folder, given the path at which an earlier launcher knew it. This folder may have
   * been copied or moved since, and that path be another run's.
   */
  public Path ownData(String stored) {
    String data = "/" + data().getFileName() + "/";
    Path own =
        Path.of(stored).startsWith(data())
            ? Path.of(stored)
            : data().resolve(stored.replaceFirst(".*" + data, ""));
    if (!own.normalize().startsWith(data()) || own.normalize().equals(data())) {
      throw new UsageException(root + " is damaged: " + stored + " is no node's folder in it");
    }
    return own.normalize();
  }

  public Path logs() {
    return root.resolve("logs");
  }

  public Path log(String node) {
    return logs().resolve(node + ".log");
  }

  public Path state() {
    return way.resolve("state");
  }

  private Path namedState() {
    return root.resolve("state");
  }

  /** The effective plan. Only launchers read it. */
  public Path plan() {
    return namedState().resolve("plan.toml");
  }

  public Path wiring() {
    return state().resolve("wiring.json");
  }

  /** Holds the run's {@link Identity}. */
  public Path identity() {
    return state().resolve("identity");
  }

  public Path idFile() {
    return namedState().resolve("id");
  }

  /** Tells this folder from any other that has its path before or after it. It may have none. */
  public String id() {
    return read(idFile()).orElse("");
  }

  public Path secret() {
    return namedState().resolve("secret");
  }

  /** The partitions in force: a {@link NetworkFault} on each line. */
  public Path cuts() {
    return state().resolve("cuts");
  }

  /** Holds the launcher's process id. No node starts without it. */
  public Path running() {
    return namedState().resolve("running");
  }

  /** Holds an empty file {@code NAME.PID} for each process that was started. */
  public Path pids() {
    return namedState().resolve("pids");
  }

  /** Holds the time at which a fleet's host first waited for its run. */
  public Path arrived() {
    return state().resolve("arrived");
  }

  /** Tells of the starts of a fleet's host that ended with no verdict. */
  public Path attempts() {
    return state().resolve("attempts.json");
  }

  /** Holds the mark of the run for which this host has claimed a real store's prefix. */
  public Path claimed() {
    return state().resolve("claimed");
  }

  /** How much load a fleet's host last knew of, and when by its own clock. */
  public Path loadSeen() {
    return state().resolve("load-seen");
  }

  /** Marks a run that has put something on the user's servers which must not outlast a kill. */
  public Path toAbandon() {
    return state().resolve("to-abandon");
  }

  /** Marks a fleet's run as over, so that nothing rejoins it. */
  public Path ended() {
    return state().resolve("ended");
  }

  /** A worker node's latency and rate. It is kept out of the reach of faults on the node's disk. */
  public Path tenths(String node) {
    return state().resolve(TENTHS + node);
  }

  /** Those of every worker node that has run here. */
  public Stream<Path> tenths() {
    return Stream.ofNullable(state().toFile().list())
        .flatMap(Stream::of)
        .filter(name -> name.startsWith(TENTHS))
        .map(state()::resolve);
  }

  /** Says why a node crashed. */
  public Path crash(String node) {
    return state().resolve("crash." + node);
  }

  /** Says where a node's output goes, on its way to its log. */
  public Path spool(String node) {
    return namedState().resolve("spool." + node);
  }

  /** Holds the images of disks that can lose power. */
  public Path disks() {
    return namedState().resolve("disks");
  }

  /** Holds how far a node's clock is shifted. */
  public Path clock(String node) {
    return namedState().resolve("clock." + node);
  }

  public Path backups() {
    return state().resolve("backups");
  }

  /** The copy of a node's files to which the restore with this number goes back. */
  public Path backup(int number, String node) {
    return backups().resolve(Integer.toString(number)).resolve(node);
  }

  /** Takes up room that the last report may need. */
  public Path reserve() {
    return state().resolve("reserve");
  }

  /** The names in the folder that a run writes to. */
  public List<Path> entries() {
    return List.of(
        state(),
        data(),
        logs(),
        nodesFile(),
        planted(),
        root.resolve("evidence"),
        root.resolve("report.json"),
        root.resolve("report.html"),
        root.resolve("lost.csv"),
        root.resolve("junit.xml"),
        root.resolve("metrics.prom"));
  }

  /** Replaces a file so that no reader sees it half written. */
  public static void replace(Path file, String text) throws IOException {
    AtomicFile.replace(file, text.getBytes(StandardCharsets.UTF_8), false);
  }

  /** The same for a file that must also survive a loss of power. */
  public static void replaceDurably(Path file, String text) throws IOException {
    AtomicFile.replace(file, text.getBytes(StandardCharsets.UTF_8), true);
  }

  /** The text of a file, if it exists. */
  public static Optional<String> read(Path file) {
    try {
      return Optional.of(Files.readString(file));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same, parsed. If it is damaged, a {@link UsageException} names it. */
  public static <T> Optional<T> read(Path file, Function<String, T> parser) {
    try {
      return read(file).map(parser);
    } catch (JacksonException | DateTimeParseException | UncheckedIOException e) {
      throw new UsageException(file + " is damaged, or cannot be read", e);
    }
  }
}
