package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.join.SlotMoves;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Carries the fingerprint of the slots across a stretch of which no copy has the history. The
 * ledger check knows what each transfer replaced, unless its deputy is new. Then the log does.
 */
final class SlotBridge {
  /** The log answers with what is within reach, so a record may be missing only for a moment. */
  private static final int TRIES = 3;

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

  /** The ledger check at a window. */
  record End(long window, Join.State join) {}

  private record Span(long from, long to) {}

  private final Loop loop;
  private final RunSpec spec;
  private final IntentLogReader log;
  private final Runnable moved;
  private final Map<Span, OptionalLong> known = new HashMap<>();
  private boolean busy;

  SlotBridge(Loop loop, RunSpec spec, IntentLogReader log, Runnable moved) {
    this.loop = loop;
    this.spec = spec;
    this.log = log;
    this.moved = moved;
  }

  /** What was added, if that can be known; nothing while the log is being asked. */
  Optional<OptionalLong> added(End from, End to) {
    OptionalLong joined = to.join.slots().since(from.join.slots());
    if (joined.isPresent()) {
      return Optional.of(joined);
    }
    OptionalLong added = known.get(new Span(from.window, to.window));
    if (added == null && !busy) {
      busy = true;
      ask(from, to, TRIES);
    }
    return Optional.ofNullable(added);
  }

  /** Lets go of the stretches that begin before a window. */
  void forgetBefore(long window) {
    known.keySet().removeIf(span -> span.from < window);
  }

  private void ask(End from, End to, int tries) {
    loop.when(
        SlotMoves.between(log, Hash.key(spec.bank().seed()), spec.slots(), from.join, to.join),
        (added, failure) -> {
          Futures.crashOn(failure);
          if (added.isEmpty() && tries > 1) {
            loop.schedule(BETWEEN_TRIES, () -> ask(from, to, tries - 1));
            return;
          }
          known.put(new Span(from.window, to.window), added);
          busy = false;
          moved.run();
        });
  }
}
