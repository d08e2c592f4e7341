package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Footprint;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Units;
import io.ledgerwatch.cli.plan.UsageException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How many runs a command has going at once. */
public final class Jobs {
  /** It uses so many only while it starts, so a few less do too. */
  private static final double CORES_A_RUN = 4;

  private static final long BYTES_A_RUN = 3 * Units.GB;
  private static final long SMALL_RATE = 5000;
  private static final Pattern ALLOWED_CORES = Pattern.compile("Cpus_allowed:\\s*([0-9a-f,]+)");
  private static final Pattern TICKS_OF_A_CORE = Pattern.compile("cpu(\\d+) (\\d+(?: \\d+){7})");

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description =
          "Runs at once. Default: a quarter of the cores, and in a campaign more while cores are idle; 1 above 5,000 transfers/s.")
  private @Nullable Integer given;

  /** For small runs. */
  public int count() {
    if (given != null && (given < 1 || given > 256)) {
      throw new UsageException("--jobs: expected 1 to 256, not " + given);
    }
    long room = Math.min(Math.round(cores() / CORES_A_RUN), runsInMemory());
    return given == null ? (int) Math.max(1, room) : given;
  }

  /** For runs of one plan. A cluster that the user runs takes one at a time. */
  public int of(Plan plan) {
    if (isShared(plan) && given != null && given != 1) {
      throw new UsageException(
          "--jobs: runs on a cluster of yours would share its prefix, so they go one at a time");
    }
    return given == null && goesAlone(plan) ? 1 : count();
  }

  /** For a campaign, whose later runs are warm and so take much less. */
  Headroom headroom(Plan plan) {
    int least = of(plan);
    boolean fixed = given != null || goesAlone(plan);
    int most = fixed ? least : (int) Math.max(least, Math.min(cores(), runsInMemory()));
    return new Headroom(least, most, Jobs::busySeconds, System::nanoTime);
  }

  private static boolean isShared(Plan plan) {
    return !plan.store().endpoints().isEmpty() || !plan.followers().isEmpty();
  }

  private static boolean goesAlone(Plan plan) {
    return isShared(plan) || plan.load().rate() == 0 || plan.load().rate() > SMALL_RATE;
  }

  private static int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  private static long runsInMemory() {
    return Footprint.machineMemoryBytes() / BYTES_A_RUN;
  }

  private static double busySeconds() {
    String stat = RunFolder.read(Path.of("/proc/stat")).orElse("");
    return busySeconds(stat, RunFolder.read(Path.of("/proc/self/status")).orElse("")) / cores();
  }

  /**
   * Counts all work on the cores that this process may run on, also that of others and the waits
   * for a disk. It is not a number if the kernel's files do not say.
   */
  static double busySeconds(String stat, String status) {
    Matcher allowed = ALLOWED_CORES.matcher(status);
    if (!allowed.find()) {
      return Double.NaN;
    }
    BigInteger mask = new BigInteger(allowed.group(1).replace(",", ""), 16);
    return TICKS_OF_A_CORE
        .matcher(stat)
        .results()
        .filter(core -> mask.testBit(Integer.parseInt(core.group(1))))
        // user, nice, system, idle, iowait, irq, softirq, steal; in hundredths of a second
        .map(core -> Stream.of(core.group(2).split(" ")).mapToLong(Long::parseLong).toArray())
        .mapToDouble(ticks -> (LongStream.of(ticks).sum() - ticks[3]) / 100.0)
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }
}
