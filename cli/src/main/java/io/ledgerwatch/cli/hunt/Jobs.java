package io.ledgerwatch.cli.hunt;

import com.sun.management.OperatingSystemMXBean;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.cli.plan.UsageException;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How many runs a command has going at once. */
public final class Jobs {
  /** It uses so many only while it starts, so a few less do too. */
  private static final double CORES_A_RUN = 4;

  private static final long BYTES_A_RUN = 3 * Units.GB;
  private static final long SMALL_RATE = 5000;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "Runs at once. Default: a quarter of the cores, or 1 above 5,000 transfers/s.")
  private @Nullable Integer given;

  /** For small runs. */
  public int count() {
    if (given != null && (given < 1 || given > 256)) {
      throw new UsageException("--jobs: expected 1 to 256, not " + given);
    }
    OperatingSystemMXBean machine =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long room =
        Math.min(
            Math.round(machine.getAvailableProcessors() / CORES_A_RUN),
            machine.getTotalMemorySize() / BYTES_A_RUN);
    return given == null ? (int) Math.max(1, room) : given;
  }

  /** For runs of one plan. A cluster that the user runs takes one at a time. */
  public int of(Plan plan) {
    boolean shared = !plan.store().endpoints().isEmpty() || !plan.followers().isEmpty();
    if (shared && given != null && given != 1) {
      throw new UsageException(
          "--jobs: runs on a cluster of yours would share its prefix, so they go one at a time");
    }
    boolean large = plan.load().rate() == 0 || plan.load().rate() > SMALL_RATE;
    return given == null && (shared || large) ? 1 : count();
  }
}
