package io.ledgerwatch.cli.process;

import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.cli.node.Life;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.SpareReaper;
import io.ledgerwatch.cli.plan.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Sees to it that no node, and no mounted disk, outlives its launcher. A paused node cannot notice
 * anything, and a real store's member does not try, so a shell waits on a pipe from the launcher.
 * However the launcher ends, the pipe closes, and the shell runs {@link #main}.
 */
public final class Reaper implements AutoCloseable {
  /** Among the first words of its command line, for whoever lists the processes. */
  private static final String NAME = "ledgerwatch-reaper";

  static final String WAIT = "trap '' HUP INT TERM; read -r line; exec \"$@\"";
  private static final String DETACHED = "trap '' HUP INT; exec \"$@\"";

  /** Ends the faults that the plan's commands applied. By name, as it uses this package. */
  private static final String LEFTOVERS = "io.ledgerwatch.cli.fault.Leftovers";

  private static final String ABANDONED = "io.ledgerwatch.cli.store.Abandoned";

  static final Duration TO_BE_FREE = Duration.ofSeconds(3);

  /** Well beyond the two waits of a reaping. */
  static final Duration TO_BE_REAPED = Duration.ofSeconds(60);

  /** The kernel gives a process's start from the time of its boot, which is in whole seconds. */
  private static final Duration START_IS_KNOWN_TO = Duration.ofSeconds(5);

  /** The descriptor on which each process of the run holds its node's registration open. */
  static final int MARK = 9;

  private final RunFolder folder;
  private final String id;
  private final FileChannel lock;
  private final Process shell;

  /** Takes the folder for this launcher, and ends whatever a dead one left running in it. */
  Reaper(RunFolder folder) throws IOException {
    this.folder = folder;
    id = folder.id();
    lock = openLock(folder);
    if (!take(lock, folder)) {
      lock.close();
      throw new UsageException("a run is under way in " + folder.root());
    }
    reap(folder);
    List<String> main =
        Jvm.command(
            Reaper.class.getName(),
            List.of("-D" + NAME, Occupants.flag(folder), "-Xmx32m", "-XX:+UseSerialGC"));
    main.add(folder.root().toString());
    List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", WAIT, NAME));
    command.addAll(main);
    shell =
        Tether.CONT.start(
            new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    new SpareReaper(Life.of(shell.pid()).orElse(null), main).write(folder);
    RunFolder.replace(folder.running(), Long.toString(ProcessHandle.current().pid()));
  }

  /** A held lock means that a new launcher has the folder, and has done the reaping. */
  public static void main(String[] args) throws IOException {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    try (FileChannel lock = openLock(folder)) {
      if (Shell.await(() -> tryLock(lock), System.nanoTime() + TimeUnit.SECONDS.toNanos(1))) {
        reap(folder);
      }
    } catch (NoSuchFileException folderDeleted) {
      endThoseOfADeletedFolder(folder);
    } finally {
      Disks.sweep(folder);
      startAbandoning(folder);
      if (Underway.any(folder) || OwingRuns.at(folder).stream().anyMatch(OwingRuns.Note::faults)) {
        helper(LEFTOVERS, folder).inheritIO().start().onExit().join();
      }
    }
  }

  /**
   * Has the adapters end what would harm the user's servers, if any asks for that. It may wait long
   * for a server, so it neither holds the launcher's terminal or pipes open, nor ends with them.
   */
  public static void startAbandoning(RunFolder folder) throws IOException {
    if (Files.exists(folder.toAbandon())
        || OwingRuns.at(folder).stream().anyMatch(note -> note.holds() && !note.hasFolder())) {
      ProcessBuilder waiter = helper(ABANDONED, folder);
      waiter.command().addAll(0, List.of("/bin/sh", "-c", DETACHED, NAME));
      waiter.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    }
  }

  private static ProcessBuilder helper(String mainClass, RunFolder folder) {
    List<String> command = Jvm.command(mainClass, List.of("-Xmx256m", "-XX:+UseSerialGC"));
    command.add(folder.root().toString());
    return new ProcessBuilder(command);
  }

  /** Ends what a dead launcher left running, or says that a live one has the folder. */
  public static boolean reapUnlessInUse(RunFolder folder) throws IOException {
    try (FileChannel lock = openLock(folder)) {
      boolean free = take(lock, folder);
      if (free && Files.exists(folder.running())) {
        reap(folder);
      } else if (free) {
        // The last reaper may have been killed at its work.
        Disks.detachAll(folder);
      }
      return free;
    }
  }

  /** A process that has registered itself as a node. */
  record Registered(String node, long pid, Path file) {
    /** One that began after the registration has only got the same id, as after a reboot. */
    Optional<ProcessHandle> process() {
      Instant latest = Instant.ofEpochMilli(file.toFile().lastModified()).plus(START_IS_KNOWN_TO);
      return ProcessHandle.of(pid)
          .filter(process -> process.info().startInstant().filter(latest::isBefore).isEmpty());
    }

    /** For when it has ended. */
    void forget(RunFolder folder) throws IOException {
      Clocks.cleanUpAfter(folder, node, pid);
      Files.deleteIfExists(file);
    }
  }

  static List<Registered> registered(RunFolder folder) throws IOException {
    try (Stream<Path> files = Files.list(folder.pids())) {
      return files
          .map(
              file -> {
                String name = file.getFileName().toString();
                int dot = name.lastIndexOf('.');
                long pid = Long.parseLong(name.substring(dot + 1));
                return new Registered(name.substring(0, dot), pid, file);
              })
          .toList();
    }
  }

  /**
   * Process ids are reused, and a zombie counts as alive. Neither has the folder among its words.
   */
  static boolean runsIn(RunFolder folder, ProcessHandle process) {
    // The path of one copy of a folder may be the end of another's.
    return Pattern.compile("(^|[\\s=:,])[^\\s/]*" + Pattern.quote(folder.root() + "/"))
        .matcher(process.info().commandLine().orElse(""))
        .find();
  }

  /** False once the folder has been deleted, also if another run has made it again. */
  boolean ownsFolder() {
    return folder.id().equals(id);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (ownsFolder()) {
        reap(folder);
      } else if (new RunFolder(folder.way()).id().equals(id)) {
        // It was moved, with its disks.
        reap(new RunFolder(folder.way().toRealPath()));
      } else {
        endThoseOfADeletedFolder(folder);
      }
    } catch (NoSuchFileException folderDeleted) {
      endThoseOfADeletedFolder(folder);
    }
    shell.destroyForcibly().onExit().join();
  }

  private static void reap(RunFolder folder) throws IOException {
    Files.deleteIfExists(folder.running());
    List<Registered> all = registered(folder);
    List<ProcessHandle> ours =
        all.stream()
            .flatMap(each -> each.process().stream())
            .filter(process -> runsIn(folder, process))
            .flatMap(process -> Stream.concat(process.descendants(), Stream.of(process)))
            // A spare reaper is the child of a node.
            .filter(process -> process.pid() != ProcessHandle.current().pid())
            .toList();
    ours.forEach(ProcessHandle::destroyForcibly);
    Shell.await(
        () -> ours.stream().noneMatch(process -> runsIn(folder, process)),
        System.nanoTime() + TimeUnit.SECONDS.toNanos(10));
    endOrphans(folder, mark -> true);
    FileUtils.deleteQuietly(ClusterKeys.under(folder.data()).folder().toFile());
    for (Registered each : all) {
      each.forget(folder);
    }
    Files.deleteIfExists(folder.secret());
    Files.deleteIfExists(folder.reserve());
    Disks.detachAll(folder);
  }

  /** A new run may have made the folder again, and its marks exist. */
  private static void endThoseOfADeletedFolder(RunFolder folder) throws IOException {
    endOrphans(folder, Files::notExists);
    Disks.sweep(folder);
  }

  /** Ends what a node forked and left behind. One may fork as it dies, so this looks again. */
  private static void endOrphans(RunFolder folder, Predicate<Path> which) throws IOException {
    Path pids = folder.pids().toFile().getCanonicalFile().toPath();
    Predicate<Path> marks = mark -> pids.equals(mark.getParent()) && which.test(mark);
    Shell.await(
        () -> {
          List<ProcessHandle> orphans =
              ProcessHandle.allProcesses().filter(process -> holdsMark(process, marks)).toList();
          orphans.forEach(ProcessHandle::destroyForcibly);
          return orphans.isEmpty();
        },
        System.nanoTime() + TimeUnit.SECONDS.toNanos(10));
  }

  private static boolean holdsMark(ProcessHandle process, Predicate<Path> marks) {
    Path link = Path.of("/proc/" + process.pid() + "/fd/" + MARK);
    try {
      // A stranger that copies the folder has the file open only to read it.
      return marks.test(Files.readSymbolicLink(link))
          && Files.getPosixFilePermissions(link, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE);
    } catch (IOException noneOrAnotherUsers) {
      return false;
    }
  }

  /** A lock that no live launcher holds is a reaper's, which lets go when it is done. */
  private static boolean take(FileChannel lock, RunFolder folder) {
    return Shell.await(() -> tryLock(lock), System.nanoTime() + TO_BE_FREE.toNanos())
        || (RunFolder.read(folder.running()).map(Long::valueOf).flatMap(Life::of).isEmpty()
            && Shell.await(() -> tryLock(lock), System.nanoTime() + TO_BE_REAPED.toNanos()));
  }

  private static FileChannel openLock(RunFolder folder) throws IOException {
    return FileChannel.open(
        folder.state().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private static boolean tryLock(FileChannel channel) {
    try {
      return channel.tryLock() != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
