package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ledgerwatch.wire.Threads;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cache of parsed and verified classes, which every JVM of a run maps. The first run on each kind
 * of store notes what its nodes load, and writes the archive beside its load. No run fails for lack
 * of it. See journal/node-start-up.md.
 */
public final class ClassArchive implements AutoCloseable {
  /** Names the cache's folder. The start scripts set it, and know {@link #ARCHIVE} too. */
  private static final String PROPERTY = "ledgerwatch.classes";

  private static final String ARCHIVE = "classes.jsa";
  private static final String LEARNED = ".learned";
  private static final String DRAFT = ".draft";
  private static final Duration TO_FINISH = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);

  private final Path dir;
  private final Path learned;
  private final FileChannel lock;
  private final Thread writer = Threads.daemons("class-archive").newThread(this::write);
  private boolean closed;
  private @Nullable Process step;

  private ClassArchive(Path dir, Path learned, FileChannel lock) {
    this.dir = dir;
    this.learned = learned;
    this.lock = lock;
  }

  /** The options by which a new JVM shares this one's cache. */
  static List<String> flags() {
    return folder().map(ClassArchive::flags).orElse(List.of());
  }

  static List<String> flags(Path dir) {
    String property = "-D" + PROPERTY + "=" + dir;
    return Files.exists(dir.resolve(ARCHIVE))
        ? List.of(property, "-XX:SharedArchiveFile=" + dir.resolve(ARCHIVE), "-Xlog:cds*=off")
        : List.of(property);
  }

  /** Empty if the archive has this kind's classes, another run is at it, or it has no place. */
  public static Optional<ClassArchive> toLearn(String kind) {
    // The JVM has held the archive against its own release and the jars, and says so here.
    boolean fits = System.getProperty("java.vm.info", "").contains("sharing");
    return folder().flatMap(dir -> toLearn(dir, kind, fits));
  }

  static Optional<ClassArchive> toLearn(Path dir, String kind, boolean fits) {
    Path learned = dir.resolve(kind.replaceAll("\\W", "-") + LEARNED);
    boolean usable = fits && Files.exists(dir.resolve(ARCHIVE));
    if (usable && Files.exists(learned)) {
      return Optional.empty();
    }
    try {
      FileChannel lock =
          FileChannel.open(Files.createDirectories(dir).resolve("lock"), CREATE, WRITE);
      if (lock.tryLock() == null) {
        lock.close();
        return Optional.empty();
      }
      (usable ? Stream.of(DRAFT) : Stream.of(DRAFT, LEARNED, ARCHIVE))
          .forEach(ending -> files(dir, ending).forEach(File::delete));
      return Optional.of(new ClassArchive(dir, learned, lock));
    } catch (IOException | OverlappingFileLockException e) {
      LOG.debug("No class archive is written", e);
      return Optional.empty();
    }
  }

  /** The option by which a JVM notes the classes that it loads. */
  public String noting(String name) {
    return "-XX:DumpLoadedClassList=" + dir.resolve(name + DRAFT);
  }

  /** Starts to write the archive, once. The nodes should have done all of their usual work. */
  public synchronized void begin() {
    if (writer.getState() == Thread.State.NEW) {
      writer.start();
    }
  }

  /** Gives the writing a little more time, or short runs would begin it again and again. */
  public void await(BooleanSupplier hurried) {
    Shell.await(
        () -> !writer.isAlive() || hurried.getAsBoolean(), System.nanoTime() + TO_FINISH.toNanos());
  }

  void write() {
    try {
      Path list = dir.resolve("list" + DRAFT);
      Path archive = dir.resolve("archive" + DRAFT);
      // This stands for the launcher, which began before anything knew that it should take notes.
      run(List.of(noting("launcher")), "check");
      Files.write(list, classes(), ISO_8859_1);
      run(
          List.of(
              "-Xshare:dump",
              "-XX:SharedClassListFile=" + list,
              "-XX:SharedArchiveFile=" + archive));
      try (FileChannel written = FileChannel.open(archive)) {
        // A JVM does not notice an archive that a loss of power has torn.
        written.force(true);
      }
      publish(archive, list);
    } catch (IOException e) {
      LOG.debug("No class archive is written", e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    if (step != null) {
      step.destroyForcibly();
    }
    files(dir, DRAFT).forEach(File::delete);
    lock.close();
  }

  /** A node's last line may be half written. Classes of an adapter's own loader name a source. */
  private Set<String> classes() throws IOException {
    Set<String> all = new LinkedHashSet<>();
    for (String ending : List.of(DRAFT, LEARNED)) {
      for (File file : files(dir, ending)) {
        String text = Files.readString(file.toPath(), ISO_8859_1);
        text.substring(0, text.lastIndexOf('\n') + 1)
            .lines()
            .filter(line -> !line.contains(" source: "))
            .forEach(line -> all.add(line.replaceFirst(" id: [0-9]+$", "")));
      }
    }
    return all;
  }

  private void run(List<String> flags, String... arguments) throws IOException {
    List<String> command = Jvm.withNoArchive("io.ledgerwatch.cli.Main", flags);
    command.addAll(1, List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of(arguments));
    int status = start(new ProcessBuilder(command)).onExit().join().exitValue();
    if (status != 0) {
      throw new IOException(flags + " ended with status " + status);
    }
  }

  private synchronized Process start(ProcessBuilder builder) throws IOException {
    requireOpen();
    builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD);
    Process started = Tether.KILL.start(builder.directory(dir.toFile()));
    step = started;
    return started;
  }

  private synchronized void publish(Path archive, Path list) throws IOException {
    requireOpen();
    Files.move(archive, dir.resolve(ARCHIVE), ATOMIC_MOVE);
    Files.move(list, learned, ATOMIC_MOVE);
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("the run has ended");
    }
  }

  /** The JVM reads a colon in an archive's path as a separator. */
  private static Optional<Path> folder() {
    return Optional.ofNullable(System.getProperty(PROPERTY))
        .filter(path -> path.startsWith("/") && !path.contains(":"))
        .map(Path::of);
  }

  private static List<File> files(Path dir, String ending) {
    File[] found = dir.toFile().listFiles((parent, name) -> name.endsWith(ending));
    return List.of(Objects.requireNonNullElse(found, new File[0]));
  }
}
