package io.ledgerwatch.harness.lead;

import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.harness.check.KeptPast;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's hold on the store's history. */
public final class Pin {
  /** Outlasts the five minutes in which a commit is to be named, even if nobody renews it. */
  private static final Duration LEASE = Duration.ofMinutes(6);

  /** How long a wide store's pin is left alone while it has not moved, and there is much room. */
  private static final Duration WIDE_REST = Duration.ofSeconds(4);

  private static final double FULL = 0.8;
  private static final double ROOMY = 0.6;

  private final Loop loop;
  private final Optional<Pins> pins;
  private final FactKeeper keeper;
  private final long restNanos;

  /** Progress that this leader has seen, from that at which the store was last pinned. */
  private final NavigableMap<Long, Progress> seen = new TreeMap<>();

  /**
   * For each of those, the kept past that the facts had before it. A successor may know no later
   * one.
   */
  private final Map<Long, KeptPast> keptBefore = new HashMap<>();

  private @Nullable Progress saved;
  private double used;
  private boolean full;
  private Map<String, Long> pinned = Map.of();
  private long pinnedAt;
  private boolean renewing;
  private String failure = "";

  /**
   * Takes over, with the share in use as the leader before last saw it.
   *
   * @param wide whether the store has many nodes, each of which a renewal calls
   */
  Pin(Loop loop, Optional<Pins> pins, FactKeeper keeper, boolean wide) {
    restNanos = wide ? WIDE_REST.toNanos() : 0;
    this.loop = loop;
    this.pins = pins;
    this.keeper = keeper;
    used = keeper.view().gauges().historyUsed();
    full = used > FULL;
  }

  /** The latest progress that is on two disks; null before the first. */
  @Nullable Progress savedProgress() {
    return saved;
  }

  /** The share of the store's budget for history that is in use. */
  double used() {
    return used;
  }

  /** Whether load must pause, so that no pinned history is lost. */
  public boolean full() {
    return full;
  }

  /** A sentence, after a space, on why the pin cannot do its work; or nothing. */
  public String trouble() {
    String cause = pins.flatMap(Pins::trouble).orElse(failure);
    return cause.isEmpty() ? "" : " The store said: " + cause;
  }

  /**
   * Renews the pin and moves it forward.
   *
   * @param savedTwice the window of the progress on two nodes' disks, where any successor can start
   * @param summedFrom a window from which the store's own totals that are under way may read. The
   *     pin waits there, unless the history is getting too large
   * @param doubted where the pin waits in the same way, for the sake of doubtful reads
   */
  void renew(Progress latest, long savedTwice, long summedFrom, Optional<KeptPast> doubted) {
    seen.put(latest.window(), latest);
    keptBefore.putIfAbsent(latest.window(), keeper.facts().part(KeptPast.NONE));
    Map.Entry<Long, Progress> safe = seen.floorEntry(savedTwice);
    if (safe != null) {
      saved = safe.getValue();
      Long kept = seen.floorKey(used > ROOMY ? savedTwice : Math.min(savedTwice, summedFrom));
      seen.headMap(Objects.requireNonNullElse(kept, seen.firstKey())).clear();
      keptBefore.keySet().retainAll(seen.keySet());
    }
    if (renewing || saved == null) {
      return;
    }
    Progress oldest = seen.firstEntry().getValue();
    Map<String, Long> positions = new TreeMap<>(oldest.positions());
    doubted.ifPresent(
        past -> {
          KeptPast kept = used > ROOMY ? new KeptPast(oldest.window(), positions) : past;
          keeper.learn(Facts.of(kept));
          KeptPast spread = used > ROOMY ? kept : keptBefore.getOrDefault(oldest.window(), kept);
          Stream.of(keeper.facts().part(KeptPast.NONE), spread)
              .forEach(
                  one ->
                      one.positions().forEach((copy, at) -> positions.merge(copy, at, Math::min)));
        });
    if (pins.isEmpty()) {
      return;
    }
    boolean idle = positions.equals(pinned) && failure.isEmpty() && used < ROOMY / 2;
    if (idle && loop.nanoTime() - pinnedAt < restNanos) {
      return;
    }
    pinned = positions;
    pinnedAt = loop.nanoTime();
    renewing = true;
    loop.when(
        pins.get().pin(Pins.AUDIT, positions, LEASE),
        (share, error) -> {
          renewing = false;
          failure = error == null ? "" : String.valueOf(StoreException.of(error).getMessage());
          if (error == null) {
            used = share;
            full = used > (full ? ROOMY : FULL);
          } else if (StoreException.of(error).kind() == StoreException.Kind.COLLECTED) {
            keeper.ruleOutPass(
                new Reason(
                    ReasonCode.HISTORY_LOST, "The store has dropped pinned history: " + failure));
          }
        });
  }
}
