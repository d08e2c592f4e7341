package io.ledgerwatch.cli.command;

import io.ledgerwatch.cli.launch.Launcher;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.View;
import io.ledgerwatch.report.view.MetricsServer;
import io.ledgerwatch.report.view.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The main job. */
@Command(
    name = "run",
    header = "Runs a plan to a verdict.",
    description =
        "Starts every node as its own process, moves money between accounts, audits every commit"
            + " on every copy, and stops the nodes.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:pass",
      "1:violation",
      "2:bad usage or bad plan",
      "3:inconclusive, interrupted, or an internal error",
      "4:pass, but an objective was missed"
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  ledgerwatch run",
      "  ledgerwatch run examples/full.toml --set duration=60s --out runs/tonight",
      "  ledgerwatch run --set bugs.0.name=lost-update --set bugs.0.at=3s",
      "  ledgerwatch run fleet.toml --host db7 --out /var/tmp/tonight"
    })
public final class RunCommand implements Callable<Integer> {
  @Mixin private PlanArguments arguments = new PlanArguments();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "Where the report, the evidence, the logs and the nodes' data go. It must hold no earlier"
              + " run. Default: a new folder under runs/.")
  private @Nullable Path out;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description =
          "Starts only the nodes that the plan's fleet places on this host. Needs --out. Run again"
              + " after a crash, it rejoins.")
  private @Nullable String host;

  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description = "Serves Prometheus metrics on this loopback port.")
  private @Nullable Integer metricsPort;

  @Option(
      names = "--keep-store",
      description =
          "After a violation, leaves a throwaway cluster or the reference store up until you"
              + " interrupt the command.")
  private boolean keepStore;

  /** A folder under {@code runs} that no other process picks. */
  public static Path newFolder() {
    String time =
        DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss")
            .withZone(ZoneOffset.UTC)
            .format(Instant.now());
    return Path.of("runs", time + "-" + ProcessHandle.current().pid());
  }

  @Override
  @SuppressWarnings("SystemConsoleNull") // The start script asks later JDKs for the same meaning.
  public Integer call() throws IOException {
    Plan plan = arguments.file().plan();
    if (host != null && out == null) {
      throw new UsageException("--host needs --out DIR, so that the host can rejoin from it");
    }
    if (keepStore && plan.fleet() != null && plan.store().endpoints().isEmpty()) {
      throw new UsageException("--keep-store is for a run on one machine");
    }
    Path dir = out == null ? newFolder() : out;
    View terminal = new Terminal(System.out, System.console() != null, dir);
    if (metricsPort == null) {
      return run(plan, dir, List.of(terminal));
    }
    try (MetricsServer metrics = serveMetrics(metricsPort)) {
      return run(plan, dir, List.of(metrics, terminal));
    }
  }

  /** A cluster that the user runs stays up in any case. */
  private int run(Plan plan, Path dir, List<View> views) throws IOException {
    boolean keep = keepStore && host == null && plan.store().endpoints().isEmpty();
    return (keep
            ? Launcher.runKeepingStore(plan, dir, views)
            : Launcher.run(plan, dir, host, views))
        .exitStatus();
  }

  private static MetricsServer serveMetrics(int port) {
    try {
      return new MetricsServer(port);
    } catch (IOException | IllegalArgumentException e) {
      throw new UsageException("--metrics-port " + port + ": " + e.getMessage(), e);
    }
  }
}
