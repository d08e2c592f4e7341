package io.ledgerwatch.harness.lead;

import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.RunState.Waits;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.harness.time.Effort;
import io.ledgerwatch.harness.worker.Holdup;
import io.ledgerwatch.harness.worker.Load;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The worker nodes as a leader hears of them. */
public final class HeardWorkers {
  private static final long SILENCE_NANOS = Duration.ofMillis(1500).toNanos();

  /** History is kept for a silent node's reads for this long, in case it only stands still. */
  private static final long HELD_NANOS = Duration.ofSeconds(30).toNanos();

  private record Heard(Load.Status status, long at) {}

  private final Loop loop;
  private final LongSupplier patienceNanos;

  private final Map<String, Heard> nodes = new HashMap<>();
  private long committed;
  private Effort told = Effort.NONE;
  private long acknowledgedAt;

  HeardWorkers(Loop loop, LongSupplier patienceNanos) {
    this.loop = loop;
    this.patienceNanos = patienceNanos;
    acknowledgedAt = loop.nanoTime() - SILENCE_NANOS;
  }

  void hear(String node, Load.Status status) {
    Heard before = nodes.put(node, new Heard(status, loop.nanoTime()));
    // A lower count is from a new life of the node, or has come late through another auditor.
    committed += before == null ? 0 : Math.max(0, status.committed() - before.status().committed());
    if (before != null && status.acknowledged() > before.status().acknowledged()) {
      acknowledgedAt = loop.nanoTime();
    }
    told = told.plus(status.effort());
  }

  /** Whether some node has just told of a transfer that the store acknowledged. */
  public boolean areCommitting() {
    return loop.nanoTime() - acknowledgedAt < SILENCE_NANOS;
  }

  /** What the nodes have told of since the last call. */
  Effort takeEffort() {
    Effort taken = told;
    told = Effort.NONE;
    return taken;
  }

  /** About how many transfers have committed since this leader first heard each node. */
  public long committed() {
    return committed;
  }

  public int up() {
    return (int) recent().count();
  }

  /** How many nodes could carry load now. */
  public int able() {
    return (int) recent().filter(Load.Status::able).count();
  }

  /** Whether a node that is up has yet to close its streams, or to hand their replies in. */
  boolean busy() {
    return recent().anyMatch(status -> !isDone(status));
  }

  boolean isDone(String node) {
    Heard heard = nodes.get(node);
    return heard != null && isDone(heard.status());
  }

  private static boolean isDone(Load.Status status) {
    return status.stopped() && !status.handingIn();
  }

  /** Transfers that workers have found missing from their slots. */
  List<TransferId> lacked() {
    return recent().flatMap(status -> Stream.ofNullable(status.lacked())).toList();
  }

  public boolean awaitAudit() {
    return recent().anyMatch(Load.Status::awaitsAudit);
  }

  /** The window after which some node's reads need history; beyond every window if none do. */
  long historyNeededAfter() {
    return heardWithin(HELD_NANOS)
        .mapToLong(Load.Status::historyNeededAfter)
        .filter(window -> window > 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** What their own reads left open. */
  ReadCounts reads() {
    List<Load.Status> all = nodes.values().stream().map(Heard::status).toList();
    return ReadCounts.ofWorkers(
        all.stream().mapToLong(Load.Status::readsNotJudged).sum(),
        all.stream()
            .map(Load.Status::balancesLeftOut)
            .filter(Objects::nonNull)
            .reduce(ReadCounts.LeftOut.NONE, ReadCounts.LeftOut::plus));
  }

  /** That of the median node, by how long it was held up. */
  public Optional<Holdup> holdup() {
    List<Holdup> all =
        nodes.values().stream()
            .flatMap(heard -> Stream.ofNullable(heard.status().holdup()))
            .sorted(Comparator.comparingInt(Holdup::percent))
            .toList();
    return all.stream().skip(all.size() / 2).findFirst();
  }

  Waits waits() {
    return recent()
        .map(Load.Status::waits)
        .max(Comparator.comparingLong(Waits::maxMicros))
        .orElse(Waits.NONE);
  }

  /** How many could carry load and are not late. The others' share should be taken up. */
  public int ableOnTime() {
    return (int) heardWithin(SILENCE_NANOS).filter(Load.Status::able).count();
  }

  private Stream<Load.Status> recent() {
    return heardWithin(SILENCE_NANOS + patienceNanos.getAsLong());
  }

  private Stream<Load.Status> heardWithin(long silence) {
    long now = loop.nanoTime();
    return nodes.values().stream().filter(heard -> now - heard.at() < silence).map(Heard::status);
  }
}
