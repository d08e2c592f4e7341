package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.harness.time.RunTime;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.time.InstantSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the run's time over a crash of this host, by its own wall clock. If every host went down,
 * nothing else knows for how long.
 */
final class TimeNote {
  private static final Logger LOG = LoggerFactory.getLogger(TimeNote.class);

  private record Seen(long elapsedMillis, long epochMillis) {}

  private final RunFolder folder;
  private final RunTime time;
  private final InstantSource wallClock;

  /** Takes up what an earlier launcher of this folder last knew. */
  TimeNote(RunFolder folder, RunTime time, InstantSource wallClock) {
    this.folder = folder;
    this.time = time;
    this.wallClock = wallClock;
    RunFolder.read(folder.loadSeen())
        .map(text -> Json.MAPPER.readValue(text, Seen.class))
        .map(seen -> seen.elapsedMillis + Math.max(0, wallClock.millis() - seen.epochMillis))
        .ifPresent(time::suggest);
  }

  /** It waits for the disk, on any thread. */
  void keep() {
    Seen seen = new Seen(time.best(), wallClock.millis());
    if (seen.elapsedMillis == RunTime.UNKNOWN) {
      return;
    }
    try {
      RunFolder.replaceDurably(folder.loadSeen(), Json.MAPPER.writeValueAsString(seen));
    } catch (IOException e) {
      LOG.debug("The next poll writes it", e);
    }
  }
}
