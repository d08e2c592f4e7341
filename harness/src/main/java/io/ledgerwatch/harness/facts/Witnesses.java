package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.harness.log.format.Unheard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What has been heard of the intent log and of those who write it.
 *
 * @param committed the most commits that the log has ever counted
 * @param outlived for some streams, the last acknowledged commit that the worker was known to hold
 *     while its log had no quorum, or that the store showed and took back. Its reply must be heard
 * @param marks the latest acknowledged commits that witnesses have told of. They reach the audit
 *     even when the log does not
 * @param testified the nodes whose disks a launcher has read, and handed in, during the close
 * @param deaf the worker nodes that were heard during the close, and heard no answer. They cannot
 *     hand in their replies, so their launchers do
 */
public record Witnesses(
    long committed,
    List<TransferId> outlived,
    List<Transfer> marks,
    List<String> testified,
    List<String> deaf)
    implements Part<Witnesses> {
  public static final Witnesses NONE = new Witnesses(0, List.of(), List.of(), List.of(), List.of());

  private static final int MAX_OUTLIVED = 4096;
  private static final int MAX_MARKS = 64;
  private static final Comparator<TransferId> LATEST =
      Comparator.<TransferId>comparingInt(id -> Streams.epoch(id.stream()))
          .thenComparingLong(TransferId::sequence)
          .thenComparingLong(TransferId::stream)
          .reversed();

  public static Facts counted(long committed) {
    return Facts.of(new Witnesses(committed, List.of(), List.of(), List.of(), List.of()));
  }

  public static Facts told(List<TransferId> outlived, List<Transfer> marks) {
    return Facts.of(of(outlived, marks));
  }

  private static Witnesses of(List<TransferId> outlived, List<Transfer> marks) {
    return new Witnesses(0, outlived, marks, List.of(), List.of());
  }

  public static Facts testified(String node) {
    return Facts.of(new Witnesses(0, List.of(), List.of(), List.of(node), List.of()));
  }

  public static Facts deaf(String node) {
    return Facts.of(new Witnesses(0, List.of(), List.of(), List.of(), List.of(node)));
  }

  /**
   * Tests whether a worker may have been known to hold the reply to one of some settlements. A full
   * list has dropped its earliest entries, so it says yes of whatever could have been one of them.
   */
  public Predicate<Unheard> mayHaveOutlived() {
    Map<Long, Long> held = new HashMap<>();
    outlived.forEach(id -> held.merge(id.stream(), id.sequence(), Math::max));
    boolean full = outlived.size() == MAX_OUTLIVED;
    return settled -> {
      Long sequence = held.get(settled.stream());
      return (sequence != null && settled.has(sequence))
          || (full && settled.first().filter(this::mayHaveDropped).isPresent());
    };
  }

  private boolean mayHaveDropped(TransferId transfer) {
    return LATEST.compare(transfer, outlived.get(MAX_OUTLIVED - 1)) > 0;
  }

  @Override
  public Witnesses merge(Witnesses other) {
    return new Witnesses(
        Math.max(committed, other.committed),
        Stream.concat(outlived.stream(), other.outlived.stream())
            .collect(Collectors.toMap(TransferId::stream, id -> id, BinaryOperator.minBy(LATEST)))
            .values()
            .stream()
            .sorted(LATEST)
            .limit(MAX_OUTLIVED)
            .toList(),
        latest(Stream.concat(marks.stream(), other.marks.stream())),
        Stream.concat(testified.stream(), other.testified.stream()).distinct().sorted().toList(),
        Stream.concat(deaf.stream(), other.deaf.stream()).distinct().sorted().toList());
  }

  /**
   * Each stream's latest mark goes before any stream's second. Otherwise the streams that go on
   * would push out the last mark of one that ended when the store went back.
   */
  private static List<Transfer> latest(Stream<Transfer> marks) {
    List<Transfer> all =
        marks
            .distinct()
            .sorted(
                Comparator.comparingLong(Transfer::version)
                    .reversed()
                    .thenComparing(TransferId::of, LATEST))
            .toList();
    Map<Long, Integer> seen = new HashMap<>();
    Map<Transfer, Integer> ranks = new HashMap<>();
    all.forEach(mark -> ranks.put(mark, seen.merge(mark.stream(), 1, Integer::sum)));
    return all.stream()
        .sorted(Comparator.comparingInt(mark -> ranks.getOrDefault(mark, 0)))
        .limit(MAX_MARKS)
        .toList();
  }

  @Override
  public List<Reason> doubts(Setting setting, Facts facts) {
    Progress progress = facts.progress();
    return progress == null
        ? List.of()
        : beyond(progress.join().transfers(), facts.part(Proof.NONE).ends());
  }

  /** What the witnesses have against a closed log with so many commits, and these streams. */
  public List<Reason> beyond(long commits, Map<Long, Long> ends) {

    return Stream.concat(
            marks.stream().filter(mark -> Proof.lacks(ends, mark)).map(Dispute::unrecorded),
            Stream.of(
                    String.format(
                        Locale.ROOT,
                        "The log once counted %,d committed transfers, and now %,d are accounted for.",
                        committed,
                        commits))
                .filter(any -> commits < committed))
        .limit(1)
        .map(text -> new Reason(ReasonCode.RECORDS_LOST, text))
        .toList();
  }

  @Override
  public List<Witnesses> slices() {
    return Stream.of(
            Stream.of(
                new Witnesses(committed, List.of(), List.of(), List.of(), List.of()),
                new Witnesses(0, List.of(), List.of(), testified, deaf)),
            Buckets.of(outlived, TransferId::stream, some -> of(some, List.of())),
            Buckets.of(marks, Transfer::stream, some -> of(List.of(), some)))
        .flatMap(some -> some)
        .toList();
  }
}
