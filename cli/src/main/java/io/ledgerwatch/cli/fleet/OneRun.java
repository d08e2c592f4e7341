package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.Report;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Refuses to read the folders of two runs as one. */
public final class OneRun {
  /** Two leaders of one run may each have started its load, a moment apart. */
  private static final Duration SAME_START = Duration.ofSeconds(10);

  /** It keeps no report, since those of a large fleet do not fit in memory together. */
  private record Host(
      RunFolder folder,
      Optional<Identity> identity,
      Optional<Instant> loadStart,
      Optional<Instant> lastWord) {
    static Host of(RunFolder folder, Optional<Report> report) {
      return new Host(
          folder,
          Identity.read(folder),
          report.map(Report::loadStartedAt),
          report.map(Report::updatedAt));
    }
  }

  private OneRun() {}

  /** Throws a {@link UsageException} that names a folder which may be of another run. */
  public static void require(
      List<RunFolder> folders, Function<RunFolder, Optional<Report>> reports) {
    List<Host> hosts =
        folders.parallelStream().map(one -> Host.of(one, reports.apply(one))).toList();
    Predicate<Host> tookPart = host -> host.identity().isPresent() || host.loadStart().isPresent();
    List<Host> inside = hosts.stream().filter(tookPart).toList();
    if (inside.isEmpty()) {
      return;
    }
    Host first = inside.get(0);
    for (Host host : inside) {
      if (!sameRun(first, host)) {
        throw new UsageException(
            "%s and %s are of different runs"
                .formatted(first.folder().root(), host.folder().root()));
      }
    }
    // A host that never reached the others has no identity. It may as well be of a later night.
    Optional<Instant> lastWord =
        inside.stream().flatMap(host -> host.lastWord().stream()).max(Comparator.naturalOrder());
    for (Host host : hosts.stream().filter(tookPart.negate()).toList()) {
      Instant begun =
          Arrival.timeOf(host.folder())
              .orElse(Instant.ofEpochMilli(host.folder().plan().toFile().lastModified()));
      if (2 * inside.size() <= hosts.size() || lastWord.filter(begun::isAfter).isPresent()) {
        throw new UsageException(
            "%s took no part in the run of %s; give only the folders of one run"
                .formatted(host.folder().root(), first.folder().root()));
      }
    }
  }

  /** Release 0.2.0 gave a run no identity. */
  private static boolean sameRun(Host one, Host other) {
    if (one.identity().isPresent() || other.identity().isPresent()) {
      return one.identity().equals(other.identity());
    }
    return Duration.between(one.loadStart().orElseThrow(), other.loadStart().orElseThrow())
            .abs()
            .compareTo(SAME_START)
        <= 0;
  }
}
