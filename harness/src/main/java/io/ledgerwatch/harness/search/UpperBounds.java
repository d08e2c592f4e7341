package io.ledgerwatch.harness.search;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.loss.CopySource;
import io.ledgerwatch.harness.loss.Examiner;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The one place that gives an upper bound to what was seen at no known position. That bound is the
 * position of a heartbeat which was sent after this leader had heard of the exhibit. How far the
 * audit has read would not do: the store is always further.
 */
final class UpperBounds implements Examiner {
  /** The member that gives positions may never come back. The exhibit then stays unbounded. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private final CopySource source;
  private final FactKeeper keeper;
  private final Loop loop;
  private final Map<String, Wanted> byObservation = new HashMap<>();

  private final class Wanted {
    final long since = loop.nanoTime();

    /** The heartbeats that were sent since. One that is refused says nothing. */
    final Set<Heartbeat> sent = new HashSet<>();

    /** The ordinal of one of them that was acknowledged. */
    long heartbeat = Long.MAX_VALUE;

    Optional<Long> position = Optional.empty();
  }

  UpperBounds(CopySource source) {
    this.source = source;
    keeper = source.keeper();
    loop = source.audit().scope();
  }

  /** To be called as a heartbeat is about to be sent. The result takes it once it has its value. */
  Consumer<Heartbeat> sending() {
    List<Wanted> earlier = unbounded().map(this::wanted).toList();
    return heartbeat -> earlier.forEach(one -> one.sent.add(heartbeat));
  }

  @Override
  public boolean idle() {
    return unbounded()
        .map(this::wanted)
        .allMatch(one -> one.position.isEmpty() && loop.nanoTime() - one.since > PATIENCE_NANOS);
  }

  void advance() {
    for (Filing filing : unbounded().toList()) {
      Wanted wanted = wanted(filing);
      Heartbeat acknowledged = keeper.facts().heartbeat();
      if (wanted.sent.contains(acknowledged)) {
        wanted.heartbeat = Math.min(wanted.heartbeat, acknowledged.ordinal());
      }
      wanted.position = wanted.position.or(() -> positionFrom(wanted.heartbeat));
      wanted.position.ifPresent(
          position ->
              keeper.learn(
                  Facts.filed(List.of(filing.with(filing.exhibit().boundedBy(position))))));
    }
  }

  /** A reply gives it at once, however far behind the audit is. */
  private Optional<Long> positionFrom(long ordinal) {
    return keeper.facts().part(Chain.NONE).terms().stream()
        .filter(
            term ->
                source.auditors().layout().repliesHavePositions()
                    && term.last().ordinal() >= ordinal)
        .flatMap(term -> Stream.ofNullable(term.position()))
        .findFirst()
        .or(() -> source.audit().windows().firstPositionFrom(ordinal));
  }

  /** Once the store has gone back, a later heartbeat may have an earlier position. */
  private Stream<Filing> unbounded() {
    Facts facts = keeper.facts();
    return facts.fork() != null
        ? Stream.empty()
        : facts.filings().stream().filter(one -> one.exhibit().awaitsABound());
  }

  private Wanted wanted(Filing filing) {
    return byObservation.computeIfAbsent(filing.exhibit().observation(), none -> new Wanted());
  }
}
