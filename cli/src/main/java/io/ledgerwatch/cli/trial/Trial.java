package io.ledgerwatch.cli.trial;

import io.ledgerwatch.audit.evidence.Replay;
import io.ledgerwatch.audit.evidence.UnreadableEvidenceException;
import io.ledgerwatch.cli.Main;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.process.Jvm;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One run to be judged. It is the user's own {@code run} command in a process of its own, so its
 * exit status is judged too, and one that hangs costs only itself.
 */
record Trial(String name, Plan plan) {
  /** Beyond the plan's own times: start-up on a busy machine, and the promised time to name. */
  private static final Duration GRACE = Duration.ofMinutes(8);

  List<String> copies() {
    return plan.hostedStore().orElseThrow().copies();
  }

  /** The run's folder, and beside it the plan and what the run printed. */
  List<Path> files(Path parent) {
    return List.of(parent.resolve(name), planFile(parent), parent.resolve(name + ".log"));
  }

  /** Runs in a new folder under {@code parent}, printing to a file beside it. */
  Score run(Path parent) throws IOException, InterruptedException {
    return run(parent, Redirect.to(parent.resolve(name + ".log").toFile()));
  }

  Score run(Path parent, Redirect output) throws IOException, InterruptedException {
    Path dir = parent.resolve(name);
    Files.writeString(planFile(parent), plan.toToml());
    Process process =
        new ProcessBuilder(command(planFile(parent), dir))
            .redirectInput(Redirect.INHERIT)
            .redirectErrorStream(true)
            .redirectOutput(output)
            .start();
    Thread stopWithUs = new Thread(process::destroy);
    try {
      Runtime.getRuntime().addShutdownHook(stopWithUs);
      Duration limit =
          GRACE
              .plus(plan.duration().multipliedBy(2))
              .plus(plan.pass().maxPause())
              .plus(plan.harness().auditDelay());
      process.waitFor(limit.toSeconds(), TimeUnit.SECONDS);
    } finally {
      process.destroyForcibly();
      Runtime.getRuntime().removeShutdownHook(stopWithUs);
    }
    int status = process.waitFor();
    Report report;
    try {
      report = Report.read(dir);
    } catch (IOException e) {
      return Judge.broken(name, plan, "exit status " + status + ", and " + e.getMessage());
    }
    return Judge.score(
        name,
        plan,
        report,
        status,
        Strike.read(new RunFolder(dir).planted()),
        violation -> replays(dir, violation));
  }

  private Path planFile(Path parent) {
    return parent.resolve(name + ".toml");
  }

  private static List<String> command(Path plan, Path dir) {
    List<String> command =
        Jvm.command(
            Main.class,
            List.of("-Xmx1g", "-Xms16m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("run", "--out=" + dir, "--", plan.toString()));
    return command;
  }

  private static boolean replays(Path dir, Violation reported) {
    try {
      return reported.evidence() != null
          && Replay.of(dir.resolve(reported.evidence())).findings().stream()
              .anyMatch(
                  again ->
                      Objects.equals(
                              Objects.toString(again.firstBadCommit(), null),
                              reported.firstBadCommit())
                          && Set.copyOf(again.copies()).equals(Set.copyOf(reported.copies())));
    } catch (UnreadableEvidenceException e) {
      return false;
    }
  }
}
