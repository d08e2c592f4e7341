package io.ledgerwatch.cli.launch;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.report.Words;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A pause that began while nobody led, so that no leader could count it whole. Word of an earlier
 * commit may come after it, so it lasts until a transfer commits that was logged later.
 */
final class Outage {
  /** An auditor that has come back may lead so long with the time that it had. */
  private static final long SETTLED_MILLIS = 4000;

  /** With more load than this unseen, the run went on, and its leaders counted the pauses. */
  private static final long WENT_ON_MILLIS = 11_000;

  /** A pause that ended so shortly before a leader was heard again is a part of the outage. */
  private static final long ADJOINS_MILLIS = 2000;

  private final long loadMillis;
  private final long elapsedMillis;
  private final long sinceMillis;

  /** The first answer in which load had gone on. */
  private @Nullable RunState back;

  private long backAtMillis;

  /** The count of commits cannot pass this by late word alone. */
  private long mostCommitted = Long.MAX_VALUE;

  /** When a new transfer was known to have committed, by the run's clock. */
  private long endedMillis = Long.MAX_VALUE;

  private long uncountedMillis;
  private long adjoiningMillis;
  private long longestMillis;
  private boolean settled;
  private boolean wentOn;

  /** Begins at a time of the launcher's clock, when the run's own clock showed this much. */
  Outage(long loadMillis, long elapsedMillis, long sinceMillis) {
    this.loadMillis = loadMillis;
    this.elapsedMillis = elapsedMillis;
    this.sinceMillis = sinceMillis;
  }

  void saw(RunState state, long nowMillis) {
    boolean loading = state.phase() == RunState.Phase.LOAD;
    if (back == null && loading && state.loadMillis() > loadMillis) {
      back = state;
      backAtMillis = nowMillis;
    }
    if (back == null) {
      return;
    }
    long uncounted = nowMillis - sinceMillis - (state.elapsedMillis() - elapsedMillis);
    // An old answer makes it look longer.
    uncountedMillis = hasEnded() ? Math.min(uncountedMillis, uncounted) : uncounted;
    Counts counts = state.counts();
    if (!hasEnded() && (!loading || counts.committed() > mostCommitted)) {
      endedMillis = state.elapsedMillis();
    }
    // The counts that a new leader shows at first are those that it inherited.
    if (counts.recorded() > back.counts().recorded()) {
      mostCommitted = Math.min(mostCommitted, counts.committed() + counts.unknown());
    }
    adjoiningMillis = pausesAfter(state, back.elapsedMillis() - ADJOINS_MILLIS).sum();
    longestMillis = pausesAfter(state, elapsedMillis).max().orElse(0);
    settled |= !loading || state.loadMillis() >= back.loadMillis() + SETTLED_MILLIS;
    wentOn |= state.loadMillis() - loadMillis - (nowMillis - backAtMillis) > WENT_ON_MILLIS;
  }

  /** A leader speaks for itself of a pause that is too long by its own count. */
  Optional<Reason> exceeds(Duration maxPause) {
    long pause = Math.max(0, uncountedMillis) + Math.max(adjoiningMillis, longestMillis);
    long limit = maxPause.toMillis();
    if (!settled || wentOn || pause <= limit || longestMillis > limit) {
      return Optional.empty();
    }
    return Optional.of(
        new Reason(
            ReasonCode.LOAD_LOST,
            "Load was paused for longer than the plan allows: for %s, from when the harness went down."
                .formatted(Words.span(pause))));
  }

  boolean isOver() {
    return wentOn || (settled && hasEnded());
  }

  private boolean hasEnded() {
    return endedMillis != Long.MAX_VALUE;
  }

  private LongStream pausesAfter(RunState state, long millis) {
    return state.pauses().stream()
        .filter(one -> one.atMillis() + one.millis() > Math.max(millis, elapsedMillis))
        .filter(one -> one.atMillis() < endedMillis)
        .mapToLong(RunState.Pause::millis);
  }
}
