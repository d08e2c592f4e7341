package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.report.Words;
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

  private record Seen(long loadMillis, long epochMillis) {}

  Outage(RunFolder folder, Duration maxPause) {
    this.folder = folder;
    this.maxPause = maxPause;
    before =
        RunFolder.read(folder.loadSeen())
            .map(text -> text.split(" ", 2))
            .map(words -> new Seen(Long.parseLong(words[0]), Long.parseLong(words[1])))
            .orElse(null);
    latestMillis = before == null ? -1 : before.loadMillis;
  }

  /** Takes what a poll said at this time of the host's clock. It may wait for the disk. */
  Optional<Reason> saw(RunState.Phase phase, long loadMillis, Instant now) {
    if (phase != RunState.Phase.LOAD || loadMillis <= latestMillis) {
      return Optional.empty();
    }
    latestMillis = loadMillis;
    firstMillis = firstMillis < 0 ? loadMillis : firstMillis;
    Seen last = before;
    if (last == null) {
      keep(loadMillis, now);
    } else if (loadMillis >= firstMillis + SETTLED_MILLIS) {
      before = null;
      long load = loadMillis - last.loadMillis;
      long pause = now.toEpochMilli() - last.epochMillis - load;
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

  private void keep(long loadMillis, Instant now) {
    try {
      RunFolder.replaceDurably(folder.loadSeen(), loadMillis + " " + now.toEpochMilli());
    } catch (IOException e) {
      LOG.debug("The next poll writes it", e);
    }
  }
}
