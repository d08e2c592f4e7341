package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.judge.Filing;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The log that a close has verified, as far as a witness who turns up later could contradict it.
 *
 * @param position that of the last heartbeat
 * @param ends how many intents each stream has
 * @param unheard the settlements for which a reply may exist, and was never handed in
 */
public record Proof(long position, Map<Long, Long> ends, Settlements unheard)
    implements Part<Proof> {
  public static final Proof NONE = new Proof(0, Map.of(), Settlements.NONE);

  @Override
  public Proof merge(Proof other) {
    Map<Long, Long> both = new TreeMap<>(ends);
    other.ends.forEach((stream, end) -> both.merge(stream, end, Math::max));
    return new Proof(Math.max(position, other.position), both, unheard.merge(other.unheard));
  }

  /** Whether a reply tells of a commit that streams of these lengths cannot hold. */
  static boolean lacks(Map<Long, Long> ends, Transfer told) {
    return told.outcome() == Outcome.COMMITTED
        && told.sequence() >= ends.getOrDefault(told.stream(), 0L);
  }

  /** What some replies have against it. */
  Stream<Facts> contradictions(List<Transfer> replies, Instant now) {
    Function<Transfer, Optional<Transfer>> settlements = unheard.finder();
    List<Filing> disputes =
        replies.stream()
            .map(told -> new Dispute(told, settlements.apply(told).orElse(told)))
            .filter(dispute -> dispute.told().outcome() != dispute.settled().outcome())
            .map(dispute -> filing(dispute, now))
            .toList();
    Stream<Facts> unrecorded =
        replies.stream()
            .filter(told -> lacks(ends, told))
            .limit(1)
            .map(told -> new Reason(ReasonCode.RECORDS_LOST, Dispute.unrecorded(told)))
            .map(Facts::obstacle);
    return Stream.concat(Stream.of(Facts.filed(disputes)), unrecorded);
  }

  private Filing filing(Dispute dispute, Instant now) {
    long at = Math.max(dispute.told().version(), dispute.settled().version());
    return new Filing(
        new DisputeExhibit(dispute, at, position, List.of()),
        Check.LEDGER,
        now,
        now,
        List.of("After the close, a node's disk had a reply that contradicts a settlement."));
  }
}
