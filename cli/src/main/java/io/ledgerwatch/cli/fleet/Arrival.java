package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.UserState;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder that is in no run yet would join whichever comes, also a later night's. So it waits only
 * for as long as hosts may take to start, and only until its host is started with another folder.
 *
 * @param latest the file that names the folder with which this host was last started
 */
public record Arrival(RunFolder folder, Path latest) {
  private static final Logger LOG = LoggerFactory.getLogger(Arrival.class);

  public static Arrival of(RunFolder folder, Plan.Fleet fleet, String host) {
    String place = URLEncoder.encode(host + "-" + fleet.basePort(), StandardCharsets.UTF_8);
    return new Arrival(folder, UserState.dir().resolve("hosts").resolve(place));
  }

  /** Has any launcher give up that still waits in this host's place, with another folder. */
  public void announce() {
    try {
      Files.createDirectories(latest.resolveSibling(""));
      RunFolder.replace(latest, folder.root().toString());
    } catch (IOException e) {
      LOG.debug("An earlier launcher of this host is not told of this one", e);
    }
  }

  /** When a folder first waited for a run. Those of releases up to 0.4.0 do not say. */
  static Optional<Instant> timeOf(RunFolder folder) {
    return RunFolder.read(folder.arrived(), Instant::parse);
  }

  /** Gives what is left of the time to wait, which a restart does not renew. */
  Duration timeLeft(Duration limit, Instant now) throws IOException {
    if (timeOf(folder).isEmpty()) {
      RunFolder.replaceDurably(folder.arrived(), now.toString());
    }
    Duration left = limit.minus(Duration.between(timeOf(folder).orElseThrow(), now));
    if (left.isNegative()) {
      throw new UsageException(
          "This folder has waited for its run in vain, and must not join a later one. Name another folder with --out.");
    }
    return left;
  }

  /** A folder that gives way has ended, so that no restart takes it up again. */
  void requireLatest() throws IOException {
    Optional<String> named = Files.isReadable(latest) ? RunFolder.read(latest) : Optional.empty();
    if (named.filter(root -> !root.equals(folder.root().toString())).isPresent()) {
      Files.writeString(folder.ended(), "");
      throw new UsageException(
          "This host was started again for the run in %s, so this folder takes no part."
              .formatted(named.get()));
    }
  }
}
