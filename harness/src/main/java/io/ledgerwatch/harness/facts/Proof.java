package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.harness.log.Settlements;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Unheard;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The log that a close has verified, as far as a witness who turns up later could contradict it.
 *
 * @param position that of the last heartbeat
 * @param ends how many intents each stream has
 * @param unheard the settlements for which a reply may exist, and was never handed in. Where it
 *     leaves their outcomes out, a reply is held against the closures on the log's disks
 */
public record Proof(long position, Map<Long, Long> ends, Settlements unheard)
    implements Part<Proof> {
  public static final Proof NONE = new Proof(0, Map.of(), Settlements.NONE);

  /** The room for outcomes. Those of a million transfers or so fit. */
  private static final long OUTCOME_BYTES = 1 << 20;

  /**
   * A stream is retired once its worker has long written another without handing its replies in. So
   * only a disk that was replaced, or that of a log node which is away, can still have them.
   */
  private static final Comparator<Unheard> LIKELIEST_REPLIES =
      Comparator.comparing((Unheard one) -> one.closure().retiredAt() != null)
          .thenComparingInt(one -> -Streams.epoch(one.stream()))
          .thenComparingLong(Unheard::stream);

  /** Every node is sent it, so it has only the outcomes that a witness is likeliest to ask for. */
  public static Proof of(long position, Map<Long, Long> ends, List<Unheard> unheard) {
    List<List<Transfer>> streams =
        unheard.stream().sorted(LIKELIEST_REPLIES).map(Unheard::transfers).toList();
    return new Proof(position, new TreeMap<>(ends), Settlements.within(OUTCOME_BYTES, streams));
  }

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

  /** What some disks have against it. */
  Stream<Facts> contradictions(List<Testimony> disks, Instant now) {
    Settlements.Finder own = unheard.finder();
    List<Testimony> leftOut =
        disks.stream().filter(one -> one.told().stream().anyMatch(own::isLeftOut)).toList();
    Settlements.Finder all = withTheClosuresOf(leftOut, disks).finder();
    List<Transfer> replies = disks.stream().flatMap(one -> one.told().stream()).toList();
    List<Filing> disputes =
        replies.stream()
            .map(told -> new Dispute(told, all.settlement(told).orElse(told)))
            .filter(dispute -> dispute.told().outcome() != dispute.settled().outcome())
            .map(dispute -> filing(dispute, now))
            .toList();
    Stream<Facts> unrecorded =
        replies.stream()
            .filter(told -> lacks(ends, told))
            .limit(1)
            .map(told -> new Reason(ReasonCode.RECORDS_LOST, Dispute.unrecorded(told)))
            .map(Facts::obstacle);
    return Stream.of(
            Stream.of(Facts.filed(disputes)),
            unrecorded,
            leftOut.stream().map(one -> Facts.of(comparison(one, all))))
        .flatMap(some -> some);
  }

  /** The closures are merged first, since only together may they fill an outline. */
  private Settlements withTheClosuresOf(List<Testimony> some, List<Testimony> disks) {
    Set<Long> streams = some.stream().map(Testimony::stream).collect(Collectors.toSet());
    return unheard.merge(
        disks.stream()
            .filter(one -> streams.contains(one.stream()))
            .map(Testimony::closed)
            .reduce(Settlements.NONE, Settlements::merge));
  }

  /**
   * Replies that cannot be compared here are a debt, which whoever has a log node's disk too pays.
   * Two disks may have different replies of one stream, so the debt is named after them.
   */
  private static Owed comparison(Testimony replies, Settlements.Finder settlements) {
    String stream = Streams.name(replies.stream());
    String id = "replies of " + stream + " " + new Encoded<>(replies.told()).hash();
    String text =
        "After the close, a disk had replies of stream %s, whose settlements are only on the log nodes' disks. Run collect on the hosts' folders, with their data."
            .formatted(stream);
    return replies.told().stream().anyMatch(settlements::isLeftOut)
        ? Owed.debt(id, new Reason(ReasonCode.UNKNOWN_OUTCOMES, text))
        : Owed.payment(id);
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
