package io.ledgerwatch.cli.process;

import io.ledgerwatch.api.kit.HaltNote;
import io.ledgerwatch.cli.node.NodeMain;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Node;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * One node through all of its lives, whether the launcher or an outside tool began them. The
 * launcher's thread reads it while a fault's thread acts on it.
 */
public final class NodeProcess {
  /**
   * Every start goes through this. It registers before it looks for the launcher, and the reaper
   * does the reverse, so none can slip between them. The registration stays open as a descriptor
   * that whatever the node forks inherits, by which {@link Reaper} knows an orphan. The link to a
   * dead launcher's {@link Spool} could lead to a stranger's file, so it is looked at first.
   */
  private static final String START =
      """
      exec %d>"$1/$0.$$"; read -r spool <"$3"; \
      case $([ -e "$2" ] && readlink "$spool") in *%s*) ;; \
      *) echo 'the run has ended' >&2; exit 2;; esac; \
      shift 3; exec "$@" >>"$spool" 2>&1"""
          .formatted(Reaper.MARK, Spool.NAME);

  /** The statuses of a JVM that failed by itself: to start, for lack of memory, or by a bug. */
  private static final Set<Integer> CRASHES = Set.of(1, 2, 3, NodeMain.CRASHED, 126, 127, 134);

  /** The statuses of a program that was told to end: in good order, or by HUP, INT, KILL, TERM. */
  private static final Set<Integer> TOLD = Set.of(0, 129, 130, 137, 143);

  private final Node node;
  private final String address;
  private final Path dataDir;
  private final RunFolder folder;
  private final Program program;
  private final Breakdowns breakdowns;

  /** The processes of this life that were ever seen, for those that outlive their parent. */
  private final Set<ProcessHandle> seen = new LinkedHashSet<>();

  private volatile List<String> command;
  private @Nullable Process child;
  private @Nullable ProcessHandle handle;
  private Optional<WarmJvms.Use> warmUse = Optional.empty();

  /** The JVM of this life, if it is one that serves other runs too. */
  private @Nullable WarmJvm warm;

  private volatile boolean damaged;
  private volatile boolean emptied;
  private volatile boolean upgraded;

  /** The id of the last life that was seen to have started on its files. */
  private volatile long servedPid;

  private volatile long loggedBefore;

  /**
   * What a node runs.
   *
   * @param again gives the words for a later start, and may wait for other nodes
   * @param upgraded does the same once the node has been upgraded
   * @param orderlyStop the signal that stops it for an upgrade
   */
  public record Program(
      List<String> first,
      Supplier<List<String>> again,
      Supplier<List<String>> upgraded,
      String orderlyStop) {
    public Program(List<String> first, Supplier<List<String>> again) {
      this(first, again, again, "TERM");
    }

    public static Program always(List<String> words) {
      return new Program(words, () -> words);
    }

    /** The same, run through a command such as {@code env}. */
    public Program through(List<String> prefix) {
      return new Program(
          join(prefix, first),
          () -> join(prefix, again.get()),
          () -> join(prefix, upgraded.get()),
          orderlyStop);
    }
  }

  public NodeProcess(RunFolder folder, Node node, String address, Path dataDir, Program program) {
    this.folder = folder;
    this.node = node;
    this.address = address;
    this.dataDir = dataDir;
    this.program = program;
    breakdowns = new Breakdowns(folder.log(node.name()), HaltNote.of(dataDir));
    command = registering(program.first);
  }

  /** An entry of {@code nodes.json}. The pid is that of the latest life, even if it is over. */
  public record Entry(
      String name,
      String role,
      String side,
      long pid,
      boolean alive,
      String address,
      String dataDir,
      List<String> command) {}

  /** Lets its first life be a job of a warm JVM. Every later life is a process of its own. */
  public synchronized void beginWarm(WarmJvms.Use use) {
    warmUse = Optional.of(use);
  }

  public Node node() {
    return node;
  }

  public String address() {
    return address;
  }

  public Path dataDir() {
    return dataDir;
  }

  public synchronized long pid() {
    return handle == null ? 0 : handle.pid();
  }

  Entry entry() {
    return new Entry(
        node.name(), node.label(), node.side(), pid(), alive(), address, dataDir + "", command);
  }

  public synchronized boolean alive() {
    if (warm != null) {
      return warm.isBusy();
    }
    return child != null ? child.isAlive() : handle != null && Reaper.runsIn(folder, handle);
  }

  synchronized void start() {
    try {
      Files.createDirectories(folder.reach(dataDir));
      Files.deleteIfExists(folder.crash(node.name()));
      Path log = folder.log(node.name());
      boolean first = child == null && handle == null;
      if (first) {
        RunFolder.replace(folder.reach(folder.spool(node.name())), Spool.of(log).link() + "\n");
      }
      Spool.settle(log);
      loggedBefore = log.toFile().length();
      warm = null;
      if (first && warmUse.isPresent()) {
        warm = WarmJvms.OF_PROCESS.begin(warmUse.get(), Spool.of(log).link());
        child = warm.process();
        handle = child.toHandle();
        return;
      }
      // A node of our own must live to start a spare reaper, which also ends the run's faults.
      Tether tether = node.role() == Node.Role.MEMBER ? Tether.KILL : Tether.CONT;
      child =
          tether.start(
              new ProcessBuilder(command)
                  .redirectInput(new File("/dev/null"))
                  .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                  .redirectErrorStream(true));
      handle = child.toHandle();
      if (emptied) {
        damaged = false;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + node.name(), e);
    }
  }

  /**
   * Asks it to stop, says whether it did so in time, and has its next lives run the new release.
   */
  public boolean stopToUpgrade(Duration patience) {
    upgraded = true;
    Shell.signal(program.orderlyStop, family().stream().limit(1).toList());
    return awaitEnd(System.nanoTime() + patience.toNanos());
  }

  /** Starts its next life, once the last one is over. */
  public void restart() {
    kill();
    awaitDeath();
    command = registering((upgraded ? program.upgraded : program.again).get());
    start();
  }

  synchronized boolean isEndedChild(long pid) {
    return child != null && child.pid() == pid && !child.isAlive();
  }

  /** Takes a process that an outside tool started as this node, unless the node is running. */
  synchronized void adopt(ProcessHandle started) {
    if (!alive()) {
      warm = null;
      child = null;
      handle = started;
    }
  }

  /** Asks it to stop. */
  synchronized void terminate() {
    if (warm != null) {
      warm.endJob();
    } else {
      family().stream().findFirst().ifPresent(ProcessHandle::destroy);
    }
  }

  /** For when its last life is over. */
  synchronized void giveBackJvm() {
    if (warm != null) {
      WarmJvms.OF_PROCESS.giveBack(warm);
    }
  }

  /** Kills it as a crash would: no process of it gets to react to the death of another. */
  public void kill() {
    if (family().size() > 1) {
      pause();
    }
    known().forEach(ProcessHandle::destroyForcibly);
  }

  /** Waits, after {@link #kill}, until its files and its port are free. */
  public void awaitDeath() {
    // A process that is inside a sync dies only when the disk has answered.
    if (!awaitEnd(System.nanoTime() + TimeUnit.MINUTES.toNanos(2))) {
      throw new IllegalStateException(node.name() + " was killed two minutes ago, and lives still");
    }
  }

  /** A zombie counts as alive, but has no program. */
  boolean awaitEnd(long deadlineNanos) {
    return Shell.await(
        () -> !alive() && known().stream().allMatch(each -> each.info().command().isEmpty()),
        deadlineNanos);
  }

  /** A process may fork just before it stops, so this goes on until no new one shows. */
  public void pause() {
    List<ProcessHandle> stopped = List.of();
    for (List<ProcessHandle> all = family(); !stopped.containsAll(all); all = family()) {
      Shell.signal("STOP", all);
      stopped = all;
    }
  }

  public void resume() {
    Shell.signal("CONT", family());
  }

  /** A store's member may be many processes, as PostgreSQL is. Our own nodes are one each. */
  List<ProcessHandle> family() {
    return family(Descendants::of);
  }

  synchronized List<ProcessHandle> family(Function<ProcessHandle, Stream<ProcessHandle>> below) {
    seen.removeIf(process -> !process.isAlive());
    if (handle != null && handle.isAlive() && (warm == null || warm.isBusy())) {
      seen.add(handle);
      if (node.role() == Node.Role.MEMBER) {
        below.apply(handle).forEach(seen::add);
      }
    }
    return known();
  }

  /** Empties its folder. It must be dead. */
  public void wipe() {
    try {
      // The life that refused these files stays excused until the next has begun.
      servedPid = 0;
      FileUtils.cleanDirectory(Files.createDirectories(folder.reach(dataDir)).toFile());
      emptied = true;
      Files.deleteIfExists(folder.crash(node.name()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot wipe " + node.name(), e);
    }
  }

  /** Says that a fault has damaged its files, which gives it the right to refuse them. */
  public synchronized void damaged() {
    emptied = false;
    damaged = true;
  }

  /** Whether it runs on damaged files, and has yet to be seen to work on them. */
  public boolean isOnProbation() {
    return damaged && servedPid != pid() && alive();
  }

  /** Says that this life has worked on its files. */
  public void served(long pid) {
    servedPid = pid;
  }

  /**
   * Whether it has stopped because of its damaged files: as it started on them, or later with words
   * that say so. Any other end is a crash, like that of a node that was never damaged.
   */
  public synchronized boolean refusedDamage() {
    if (!damaged || ownEnd().isEmpty()) {
      return false;
    }
    return servedPid != pid()
        || LastWords.blameFiles(
            RunFolder.read(folder.crash(node.name())).orElse(""),
            folder.log(node.name()),
            loggedBefore);
  }

  /** The lines of its latest life that best say how that ended. */
  public List<String> lastWords() {
    return LastWords.quote(folder.log(node.name()), loggedBefore);
  }

  /** What to tell the user if it has failed by itself, rather than been killed. */
  public synchronized Optional<String> crash() {
    return ownEnd().filter(any -> !refusedDamage());
  }

  /** Its {@link Breakdowns} since the last call, unless a fault has damaged its files. */
  public List<String> newBreakdowns() {
    boolean excused = damaged;
    return breakdowns.news().stream().filter(any -> !excused).toList();
  }

  private Optional<String> ownEnd() {
    if (alive()) {
      return Optional.empty();
    }
    return RunFolder.read(folder.crash(node.name()))
        .filter(text -> !text.isEmpty())
        .or(
            () ->
                status()
                    .filter(
                        status ->
                            node.role() == Node.Role.MEMBER
                                ? !TOLD.contains(status)
                                : CRASHES.contains(status))
                    .map(
                        status ->
                            "%s ended with status %d. See %s."
                                .formatted(node.name(), status, folder.log(node.name()))));
  }

  private synchronized Optional<Integer> status() {
    return Optional.ofNullable(child).filter(process -> !process.isAlive()).map(Process::exitValue);
  }

  /** What the process of this life had used before it became this node. */
  synchronized long cpuMillisBefore(ProcessHandle process) {
    return warm != null && process.equals(handle) ? warm.cpuMillisBeforeJob() : 0;
  }

  /** A warm JVM that has finished its job is no longer this node's. */
  private synchronized List<ProcessHandle> known() {
    if (warm != null && warm.isIdle()) {
      seen.remove(handle);
    }
    return List.copyOf(seen);
  }

  private List<String> registering(List<String> words) {
    List<String> start = new ArrayList<>(List.of("/bin/sh", "-c", START, node.name()));
    Stream.of(folder.pids(), folder.running(), folder.spool(node.name()))
        .forEach(path -> start.add(path.toString()));
    return join(start, words);
  }

  private static List<String> join(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
