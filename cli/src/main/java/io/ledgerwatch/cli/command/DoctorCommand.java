package io.ledgerwatch.cli.command;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.cli.doctor.Doctor;
import io.ledgerwatch.cli.doctor.Signal;
import io.ledgerwatch.cli.fault.HostProbe;
import io.ledgerwatch.cli.launch.Deployment;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.store.ExternalStore;
import io.ledgerwatch.report.Masking;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Examines a store before a night is spent on it. */
@Command(
    name = "doctor",
    header = "Checks that a store and its adapter keep the adapter contract.",
    description =
        "Brings up the plan's store, writes under its prefix, reads every copy, and removes what it wrote."
            + " An earlier run's rows under that prefix are removed too.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:every check holds",
      "1:a check failed",
      "2:bad usage, or the store refused the plan",
      "3:interrupted"
    })
public final class DoctorCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Mixin private PlanArguments arguments = new PlanArguments();

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "How long a version must stay readable. Default: 3.")
  private int retentionSeconds = 3;

  @Override
  public Integer call() throws IOException {
    if (retentionSeconds < 0) {
      throw new UsageException("--retention must not be negative");
    }
    Plan plan = arguments.file().plan();
    try (Signal signal = new Signal()) {
      Path dir = Files.createTempDirectory("ledgerwatch-doctor");
      boolean keepLogs = false;
      try {
        boolean healthy = examine(plan, dir, signal);
        List<HostProbe> hosts = HostProbe.ofEachMember(plan);
        for (HostProbe host : hosts) {
          Doctor.Status status = host.isUsable() ? Doctor.Status.OK : Doctor.Status.FAILED;
          host.summary().forEach(line -> print(new Doctor.Result("host", status, line)));
        }
        keepLogs = !healthy;
        System.out.println(
            healthy
                ? "The contract holds."
                : "The contract is broken, so a run's verdict could not be trusted. Logs: "
                    + dir.resolve("logs"));
        boolean reached = hosts.stream().allMatch(HostProbe::isUsable);
        if (!reached) {
          System.out.println("The built-in faults do not reach every member.");
        }
        return healthy && reached ? 0 : 1;
      } catch (CancellationException stopped) {
        System.out.println("Interrupted. What was written has been removed.");
        return Signal.STATUS;
      } finally {
        delete(keepLogs ? dir.resolve("data") : dir);
      }
    }
  }

  private boolean examine(Plan plan, Path dir, Signal signal) throws IOException {
    Deployment deployment = Deployment.storeOnly(plan, dir, Doctor.ACCOUNTS);
    // Only now is the prefix ours to empty.
    try (deployment;
        Store store = deployment.openStore()) {
      Doctor doctor =
          new Doctor(store, plan.store().style(), PATIENCE, signal::came, DoctorCommand::print);
      boolean healthy =
          doctor.examine(Duration.ofSeconds(retentionSeconds), plan.bank().terms(), plan.checks());
      for (Follower log : Topology.readers(plan.followers()).values()) {
        print(
            new Doctor.Result(
                "follower", Doctor.Status.OK, "commits can be rebuilt from " + log.name()));
      }
      doctor.outlook().forEach(System.out::println);
      return healthy;
    } finally {
      if (!plan.store().endpoints().isEmpty()) {
        ExternalStore.remove(plan.store());
      }
    }
  }

  private static void print(Doctor.Result result) {
    String status = result.status().name();
    System.out.printf(
        "%-7s %-15s %s%n",
        result.status() == Doctor.Status.FAILED ? status : status.toLowerCase(Locale.ROOT),
        result.check(),
        Masking.ofProcess().text(result.detail()));
  }

  private static void delete(Path dir) throws IOException {
    try (Stream<Path> files = Files.walk(Files.createDirectories(dir))) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
