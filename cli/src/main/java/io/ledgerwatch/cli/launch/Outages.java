package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices each time that this launcher has heard of no leader for a while, or was down itself, and
 * holds the {@link Outage} that may have begun then against the plan.
 */
final class Outages {
  private static final Logger LOG = LoggerFactory.getLogger(Outages.class);

  private final RunFolder folder;
  private final Duration maxPause;
  private final long gapMillis;
  private final List<Outage> open = new ArrayList<>();

  /** The last answer in which the run's clock had moved. */
  private @Nullable RunState led;

  private long ledAtMillis;
  private long loadMillis = -1;
  private boolean loadMoved;

  private record Seen(long loadMillis, long elapsedMillis, long epochMillis) {}

  /**
   * Takes up what an earlier launcher of this folder last saw.
   *
   * @param gap the longest time between two answers of a leader that means nothing
   * @param nowMillis {@code now} on the launcher's own clock
   */
  Outages(RunFolder folder, Duration maxPause, Duration gap, Instant now, long nowMillis) {
    this.folder = folder;
    this.maxPause = maxPause;
    gapMillis = gap.toMillis();
    long shift = nowMillis - now.toEpochMilli();
    RunFolder.read(folder.loadSeen())
        .map(text -> Json.MAPPER.readValue(text, Seen.class))
        .map(seen -> new Outage(seen.loadMillis, seen.elapsedMillis, seen.epochMillis + shift))
        .ifPresent(open::add);
  }

  /** Takes what a poll said, and tells of a pause that was too long. */
  Optional<Reason> saw(RunState state, long nowMillis) {
    loadMoved = state.phase() == RunState.Phase.LOAD && state.loadMillis() > loadMillis;
    loadMillis = loadMoved ? state.loadMillis() : loadMillis;
    RunState last = led;
    if (last == null || state.elapsedMillis() > last.elapsedMillis()) {
      if (last != null
          && last.phase() == RunState.Phase.LOAD
          && Math.max(nowMillis - ledAtMillis, state.elapsedMillis() - last.elapsedMillis())
              > gapMillis) {
        open.add(new Outage(last.loadMillis(), last.elapsedMillis(), ledAtMillis + gapMillis));
      }
      led = state;
      ledAtMillis = nowMillis;
    }
    open.forEach(outage -> outage.saw(state, nowMillis));
    Optional<Reason> reason =
        open.stream().flatMap(outage -> outage.exceeds(maxPause).stream()).findFirst();
    open.removeIf(outage -> reason.isPresent() || outage.isOver());
    return reason;
  }

  /** Whether the last answer showed load going on, with no outage in doubt. */
  boolean loadGoesOn() {
    return loadMoved && open.isEmpty();
  }

  /** Has a later launcher count from this answer. It waits for the disk, on any thread. */
  void keep(RunState state, Instant heardAt) {
    Seen seen = new Seen(state.loadMillis(), state.elapsedMillis(), heardAt.toEpochMilli());
    try {
      RunFolder.replaceDurably(folder.loadSeen(), Json.MAPPER.writeValueAsString(seen));
    } catch (IOException e) {
      LOG.debug("The next poll writes it", e);
    }
  }
}
