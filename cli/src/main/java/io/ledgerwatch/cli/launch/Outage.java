package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the pause that no auditor could count, because the whole fleet was down. A host that comes
 * back knows by its own clock how long it was away, and sees how much load there was meanwhile.
 */
final class Outage {
  private static final Logger LOG = LoggerFactory.getLogger(Outage.class);

  /** An auditor that has come back with this host may lead so long with the time that it had. */
  private static final long SETTLED_MILLIS = 4000;

  /** With more load than this between them, the run went on, and its leaders counted the pauses. */
  private static final long WENT_ON_MILLIS = 15_000;

  private final RunFolder folder;
  private final Duration maxPause;
  private @Nullable Seen before;
  private long firstMillis = -1;
  private long latestMillis;

  private record Seen(long loadMillis, long elapsedMillis, long epochMillis) {}

  Outage(RunFolder folder, Duration maxPause) {
    this.folder = folder;
    this.maxPause = maxPause;
    before =
        RunFolder.read(folder.loadSeen())
            .map(text -> Json.MAPPER.readValue(text, Seen.class))
            .orElse(null);
    latestMillis = before == null ? -1 : before.loadMillis;
  }

  /** Takes what a poll said at this time of the host's clock. It may wait for the disk. */
  Optional<Reason> saw(RunState state, Instant now) {
    long loadMillis = state.loadMillis();
    if (state.phase() != RunState.Phase.LOAD || loadMillis <= latestMillis) {
      return Optional.empty();
    }
    latestMillis = loadMillis;
    firstMillis = firstMillis < 0 ? loadMillis : firstMillis;
    Seen last = before;
    if (last == null) {
      keep(new Seen(loadMillis, state.elapsedMillis(), now.toEpochMilli()));
    } else if (loadMillis >= firstMillis + SETTLED_MILLIS) {
      before = null;
      long load = loadMillis - last.loadMillis;
      long uncounted =
          now.toEpochMilli() - last.epochMillis - (state.elapsedMillis() - last.elapsedMillis);
      // Any one of the pauses that the leaders counted meanwhile may adjoin it.
      long pause =
          uncounted
              + state.pauses().stream()
                  .filter(one -> one.atMillis() + one.millis() > last.elapsedMillis)
                  .mapToLong(RunState.Pause::millis)
                  .max()
                  .orElse(0);
      if (load <= WENT_ON_MILLIS && pause > maxPause.toMillis()) {
        return Optional.of(
            new Reason(
                ReasonCode.LOAD_LOST,
                "Load was paused for longer than the plan allows: for %s, while hosts were down."
                    .formatted(Words.span(pause))));
      }
    }
    return Optional.empty();
  }

  private void keep(Seen seen) {
    try {
      RunFolder.replaceDurably(folder.loadSeen(), Json.MAPPER.writeValueAsString(seen));
    } catch (IOException e) {
      LOG.debug("The next poll writes it", e);
    }
  }
}
