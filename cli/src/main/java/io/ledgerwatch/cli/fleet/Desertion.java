package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.cli.node.Doors.Sign;
import io.ledgerwatch.cli.node.Panel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that the other hosts have left while this one was cut off from them, so that it need
 * not wait out the plan's longest pause. Hosts that were in reach all along and have no nodes up
 * prove nothing: they have crashed or been killed, since they would have told this one of the end.
 */
public final class Desertion {
  /** A change of leader takes less, and so costs no connection. */
  private static final long UNLED_NANOS = Duration.ofSeconds(3).toNanos();

  /** In this time a host that is being restarted has its launcher listening again. */
  private static final long IDLE_NANOS = Duration.ofSeconds(8).toNanos();

  private final Panel panel;
  private final List<String> others;
  private final Function<String, Sign> knock;
  private final Executor threads;
  private final LongSupplier nanoTime;
  private volatile long ledAtNanos;
  private volatile boolean certain;
  private int turn;
  private boolean wasCutOff;
  private @Nullable Long idleSinceNanos;

  public Desertion(
      String host,
      List<String> hostsWithNodes,
      Function<String, Sign> knock,
      Executor threads,
      LongSupplier nanoTime) {
    this.knock = knock;
    this.threads = threads;
    this.nanoTime = nanoTime;
    panel = Panel.of(host, hostsWithNodes);
    others = panel.hosts().subList(1, panel.hosts().size());
    turn = hostsWithNodes.indexOf(host);
    ledAtNanos = nanoTime.getAsLong();
  }

  /** Says that an auditor has told of a leader that works. Any thread may call it. */
  public void led() {
    ledAtNanos = nanoTime.getAsLong();
    certain = false;
  }

  /** Why this host must give up now, if it must. Any thread may call it. */
  public Optional<Reason> reason() {
    String text =
        "Most other hosts were out of reach, and now run no nodes. If the run has ended, `collect` has its verdict.";
    return Optional.of(new Reason(ReasonCode.NO_LEADER, text)).filter(any -> certain);
  }

  /**
   * Call it about once a second, on a thread that may wait. It tries one host, since a whole fleet
   * does this while its store is down, and the others only if that one is out of reach or may have
   * left.
   */
  public void look() {
    if (nanoTime.getAsLong() - ledAtNanos < UNLED_NANOS || others.isEmpty()) {
      wasCutOff = false;
      certain = false;
      idleSinceNanos = null;
      return;
    }
    if (idleSinceNanos == null) {
      Sign sign = knock.apply(others.get(Math.floorMod(turn++, others.size())));
      wasCutOff = wasCutOff || (sign == Sign.OUT_OF_REACH && areMost(sign));
      if (!wasCutOff || sign != Sign.IDLE) {
        return;
      }
    }
    long now = nanoTime.getAsLong();
    Long since = areMost(Sign.IDLE) ? Objects.requireNonNullElse(idleSinceNanos, now) : null;
    idleSinceNanos = since;
    certain = since != null && now - since >= IDLE_NANOS;
  }

  /** It tries them all at once, since each that is out of reach takes seconds to tell. */
  private boolean areMost(Sign sign) {
    Map<String, CompletableFuture<Sign>> signs = new HashMap<>();
    others.forEach(
        other ->
            signs.put(other, CompletableFuture.supplyAsync(() -> knock.apply(other), threads)));
    return panel.isQuorum(
        others.stream()
            .filter(other -> Objects.requireNonNull(signs.get(other)).join() == sign)
            .toList());
  }
}
