package io.ledgerwatch.audit.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The heartbeats in one history. Recent ones are remembered, so that a copy that lags by minutes
 * does not cost minutes of history at each call. Thread-safe.
 */
public final class HeartbeatIndex {
  private static final int MAX_KEPT = 8192;
  private static final Known NOTHING = new Known(Long.MAX_VALUE, List.of());

  private final Copy history;
  private volatile Known known = NOTHING;

  /** All heartbeats above a position, as far as history went. */
  private record Known(long after, List<SeenHeartbeat> beats) {}

  public HeartbeatIndex(Copy history) {
    this.history = history;
  }

  /** The heartbeats above a position, oldest first. */
  public CompletableFuture<List<SeenHeartbeat>> above(long position) {
    Known old = known;
    return history
        .newest()
        .thenCompose(newest -> extend(old, position, newest))
        .thenApply(
            now -> {
              List<SeenHeartbeat> beats = now.beats();
              int extra = beats.size() - MAX_KEPT;
              known =
                  extra <= 0
                      ? now
                      : new Known(
                          beats.get(extra - 1).position(), beats.subList(extra, beats.size()));
              return beats.stream().filter(beat -> beat.position() > position).toList();
            });
  }

  /**
   * The heartbeats from the one that a copy shows, which must be above a position. It is "not yet"
   * until history has that one and some more.
   */
  public CompletableFuture<List<SeenHeartbeat>> from(String shown, long position, int more) {
    return above(position)
        .thenApply(
            beats -> {
              int at = beats.stream().map(SeenHeartbeat::text).toList().indexOf(shown);
              if (at < 0 || at + more >= beats.size()) {
                throw Waits.notYet("history has not gone on from the heartbeat that it shows");
              }
              return beats.subList(at, beats.size());
            });
  }

  /** The last heartbeat is read again, as a failover may have taken it back. */
  private CompletableFuture<Known> extend(Known old, long position, long newest) {
    if (position < old.after() || old.beats().isEmpty()) {
      return anew(position, newest);
    }
    SeenHeartbeat last = old.beats().get(old.beats().size() - 1);
    if (last.position() <= position) {
      return anew(position, newest);
    }
    return read(history, last.position() - 1, newest)
        .thenCompose(
            fresh -> {
              int at = fresh.indexOf(last);
              if (at < 0) {
                return anew(position, newest);
              }
              List<SeenHeartbeat> all = new ArrayList<>(old.beats());
              all.addAll(fresh.subList(at + 1, fresh.size()));
              return completedFuture(new Known(old.after(), all));
            });
  }

  private CompletableFuture<Known> anew(long position, long newest) {
    return read(history, position, newest).thenApply(beats -> new Known(position, beats));
  }

  public static CompletableFuture<List<SeenHeartbeat>> read(
      Copy history, long after, long through) {
    return history
        .changes(WantedRows.HEARTBEAT, after, through)
        .thenApply(
            changes ->
                IntStream.range(0, changes.size())
                    .mapToObj(
                        i ->
                            new SeenHeartbeat(
                                changes.versions().get(i), SeenHeartbeat.text(changes.after(), i)))
                    .toList());
  }
}
