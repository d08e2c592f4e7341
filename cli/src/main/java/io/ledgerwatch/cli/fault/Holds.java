package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.report.AppliedFault;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Tells when each fault that has an {@code until} is over. One thread uses it. */
final class Holds {
  private final StoreStateWaits vigils;
  private final BiConsumer<Episode, String> ranOut;

  /** By episode, who led the store when it struck. */
  private final Map<Integer, StoreStateWaits.Deposed> deposed = new HashMap<>();

  private final Map<Integer, StoreStateWait> waits = new HashMap<>();

  /** {@code ranOut} is told of each fault that ends for lack of time, in a few words. */
  Holds(StoreStateWaits vigils, BiConsumer<Episode, String> ranOut) {
    this.vigils = vigils;
    this.ranOut = ranOut;
  }

  void strikes(Episode episode, StoreStateWaits.Deposed leader) {
    if (episode.fault().until() == Plan.Until.LEADER_CHANGED) {
      deposed.put(episode.number(), leader);
    }
  }

  /** For one that has taken effect. It says yes only once. */
  boolean isOver(Episode episode, long nowMillis, long committedMillis, boolean timeIsUp) {
    Plan.Until until = Objects.requireNonNull(episode.fault().until());
    StoreStateWait vigil =
        waits.computeIfAbsent(
            episode.number(),
            number ->
                until == Plan.Until.READY
                    ? vigils.forReadiness()
                    // A launcher that takes a fault up knows only whom it struck.
                    : vigils.forSuccessorOf(
                        Objects.requireNonNullElse(
                            deposed.remove(number),
                            new StoreStateWaits.Deposed(
                                episode.nodes().get(0), Optional.empty()))));
    if (!vigil.isOver(nowMillis, committedMillis)) {
      if (!timeIsUp || vigil.lack().isEmpty()) {
        return false;
      }
      ranOut.accept(
          episode,
          "the wait for \"%s\"%s%s"
              .formatted(Spelling.word(until), AppliedFault.RAN_OUT, vigil.lack().orElseThrow()));
    }
    waits.remove(episode.number());
    return true;
  }
}
