package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.StallLimit;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.process.Jvm;
import io.ledgerwatch.cli.process.Parent;
import io.ledgerwatch.cli.process.Reaper;
import io.ledgerwatch.cli.process.Tether;
import io.ledgerwatch.cli.process.WarmJvm;
import io.ledgerwatch.cli.process.WarmJvms;
import io.ledgerwatch.report.Report;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.commons.io.file.PathUtils;

/**
 * The user's own {@code run} command in a process of its own, so that one which hangs costs only
 * itself. Its folder, its plan and what it printed lie side by side in {@code parent}.
 */
public record RunProcess(HeldFolder parent, String name, Plan plan) {
  /** By name, as in the start script: it is another program to this one. */
  private static final String MAIN_CLASS = "io.ledgerwatch.cli.Main";

  private static final String REFUSAL = "ledgerwatch: ";

  /** How long a run that is told to stop gets to end its processes. */
  private static final Duration STOPPING = Duration.ofSeconds(30);

  /** For a parent that is known by its name alone. */
  public RunProcess(Path parent, String name, Plan plan) {
    this(new HeldFolder(parent, parent), name, plan);
  }

  public Path folder() {
    return parent.name().resolve(name);
  }

  public Path log() {
    return parent.name().resolve(name + ".log");
  }

  /** Runs in a launcher that may have run other plans, printing to its log. Gives the status. */
  public int execute() throws IOException, InterruptedException {
    parent.requireInPlace();
    Files.writeString(reach(planFile()), plan.toToml());
    Files.writeString(reach(log()), "");
    Tether.require();
    WarmJvm launcher =
        WarmJvms.OF_PROCESS.begin(
            new WarmJvms.Use("launcher", MAIN_CLASS, flags(), arguments()), log());
    try {
      return await(launcher.process(), launcher.status());
    } finally {
      WarmJvms.OF_PROCESS.giveBack(launcher);
    }
  }

  /** Runs in a new process that prints to this one's terminal, and gives the exit status. */
  public int show() throws IOException, InterruptedException {
    Files.writeString(planFile(), plan.toToml());
    List<String> command = Jvm.command(MAIN_CLASS, flags());
    command.addAll(arguments());
    Process process = new ProcessBuilder(command).inheritIO().redirectErrorStream(true).start();
    return await(process, process.onExit().thenApply(Process::exitValue));
  }

  private static List<String> flags() {
    return List.of(
        "-Xmx1g",
        "-Xms16m",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-XX:CICompilerCount=1",
        "--enable-native-access=ALL-UNNAMED",
        Parent.flag());
  }

  private List<String> arguments() {
    return List.of("run", "--out=" + folder(), "--", planFile().toString());
  }

  private int await(Process process, CompletableFuture<Integer> status)
      throws InterruptedException {
    Thread stopWithUs = new Thread(() -> stop(process));
    try {
      Runtime.getRuntime().addShutdownHook(stopWithUs);
      Duration limit = StallLimit.of(plan).plus(plan.duration().multipliedBy(2)).plus(waits());
      status.get(limit.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException hung) {
      // It is stopped now, and its report says how far it came.
    } finally {
      if (!status.isDone()) {
        stop(process);
      }
      try {
        Runtime.getRuntime().removeShutdownHook(stopWithUs);
      } catch (IllegalStateException shuttingDown) {
        // The run was cut short by a signal, so it is no result, and no other may start.
        new CountDownLatch(1).await();
      }
    }
    return status.join();
  }

  /** Its report as it stands, while it is under way. */
  Optional<Report> reportSoFar() {
    try {
      return Optional.of(Report.read(reach(folder())));
    } catch (IOException none) {
      return Optional.empty();
    }
  }

  /**
   * What it has left, once its launcher has ended. If that was killed, the nodes are ended first,
   * since they may yet save a finding.
   */
  SavedRun settle() throws IOException {
    Path dir = parent.place().resolve(name);
    RunFolder run = new RunFolder(dir);
    try {
      if (Files.exists(run.running())) {
        var unused = Reaper.reapUnlessInUse(run);
      }
    } catch (IOException | OverlappingFileLockException e) {
      // What it has found counts all the same.
      System.err.println(name + " may have left a node or a disk behind: " + e);
    }
    new SavedRun(dir).completeIn(dir);
    return new SavedRun(dir);
  }

  boolean hasFolder() {
    return Files.exists(reach(folder()));
  }

  /** What to say of it if it has no report that fits its exit status. */
  String endingWithNoReport(int status) {
    String refusal =
        printed()
            .lines()
            .filter(line -> line.startsWith(REFUSAL))
            .map(line -> " It said: %.300s".formatted(line.substring(REFUSAL.length())))
            .findFirst()
            .orElse("");
    return "It ended with status %d and no report that says so; see %s.%s"
        .formatted(status, log().getFileName(), refusal);
  }

  /** A process that was killed may have ended in the middle of a character. */
  String printed() {
    try {
      return new String(Files.readAllBytes(reach(log())), StandardCharsets.UTF_8);
    } catch (IOException none) {
      return "";
    }
  }

  /** Deletes it, unless it has a finding. */
  void deleteIfClear() throws IOException {
    if (!new SavedRun(reach(folder())).hasAFinding()) {
      delete();
    }
  }

  /** Only for a run whose finding was planted, or is one that another run keeps. */
  public void delete() throws IOException {
    for (Path path : List.of(folder(), planFile(), log())) {
      if (Files.exists(reach(path))) {
        PathUtils.delete(reach(path));
      }
    }
  }

  private Path reach(Path named) {
    return parent.way().resolve(named.getFileName());
  }

  /** The most that faults can add by waiting for the store, and for their commands. */
  private Duration waits() {
    Duration all = plan.question(Effect.READY).isEmpty() ? Duration.ZERO : plan.pass().maxPause();
    for (Plan.Fault fault : plan.faults()) {
      all = all.plus(fault.effect().timeout());
      if (fault.waitsForStore()) {
        all =
            all.plus(fault.at())
                .plus(plan.pass().maxPause())
                .plus(Objects.requireNonNullElse(fault.length(), Duration.ZERO));
      }
    }
    return all;
  }

  private void stop(Process process) {
    process.destroy();
    process.onExit().completeOnTimeout(process, stopping().toSeconds(), TimeUnit.SECONDS).join();
    process.destroyForcibly();
  }

  /** Each command may be under way for a node, and be tried twice more, as may freeing a prefix. */
  private Duration stopping() {
    long commands = (long) plan.store().commands().size() * Topology.of(plan).nodes().size();
    boolean shared = !plan.store().endpoints().isEmpty() || !plan.followers().isEmpty();
    return STOPPING.plus(plan.longestCommand().multipliedBy(3 * (commands + (shared ? 1 : 0))));
  }

  private Path planFile() {
    return parent.name().resolve(name + ".toml");
  }
}
