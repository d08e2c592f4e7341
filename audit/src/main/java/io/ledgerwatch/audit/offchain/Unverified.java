package io.ledgerwatch.audit.offchain;

import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Workload;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The transfers that the last verified snapshot lacks, each with what the log says of it. A copy's
 * slots tell which of them it holds, so this needs neither history nor heartbeats.
 */
public final class Unverified {
  /** One transfer, and its state as {@link IntentLogReader.Outcomes} gives it. */
  record Logged(TransferId id, byte state, long position) {}

  private final Workload workload;
  private final int slots;
  private final Join.State verified;
  private final IntentLogReader.Page page;
  private final Set<TransferId> toldLate;
  private final List<Logged> passed;

  Unverified(
      Workload workload,
      int slots,
      Join.State verified,
      IntentLogReader.Page page,
      Set<TransferId> toldLate,
      List<Logged> passed) {
    this.passed = passed;
    this.workload = workload;
    this.toldLate = toldLate;
    this.slots = slots;
    this.verified = verified;
    this.page = page;
  }

  /**
   * Asks the log, which must be done after the copies were read. Empty if it cannot list them all.
   */
  public static CompletableFuture<Optional<Unverified>> ask(
      IntentLogReader ledger, Bank bank, int slots, Join.State verified) {
    Map<Long, Long> from = floors(verified);
    Predicate<IntentLogReader.Outcomes> trimmed =
        one -> one.first() > from.getOrDefault(one.stream(), 0L);
    return ledger
        .outcomes(from)
        .thenApply(
            page ->
                page.whole() && page.streams().stream().noneMatch(trimmed)
                    ? Optional.of(
                        new Unverified(
                            new Workload(bank), slots, verified, page, Set.of(), List.of()))
                    : Optional.empty());
  }

  /** The same, where a transfer is acknowledged if a late reply says so, however it was settled. */
  public Unverified withReplies(List<Dispute> disputes) {
    Set<TransferId> told =
        disputes.stream()
            .map(Dispute::told)
            .filter(one -> one.outcome() == Outcome.COMMITTED)
            .map(TransferId::of)
            .collect(Collectors.toSet());
    return new Unverified(workload, slots, verified, page, told, passed);
  }

  /**
   * The same, with the aborted transfers that a copy keeps and that the audit has already passed.
   * It passes one as soon as the log says "aborted", though that may be after the heartbeat.
   *
   * @param then the slots of the verified snapshot
   */
  public Unverified withKeptBy(Present copy, List<Rows> then) {
    Map<Long, Long> gained = new TreeMap<>(copy.reached());
    for (Rows rows : then) {
      for (int i = 0; i < rows.size(); i++) {
        long reached = Receipt.reached(Receipt.read(rows.values(), i));
        gained.computeIfPresent(rows.keys().get(i), (slot, now) -> now > reached ? now : null);
      }
    }
    Map<Long, Long> floors = floors(verified);
    List<Logged> kept =
        gained.entrySet().stream()
            .filter(slot -> slot.getValue() > 0)
            .map(slot -> new TransferId(Streams.ofSlotKey(slot.getKey()), slot.getValue() - 1))
            .filter(id -> id.sequence() < floors.getOrDefault(id.stream(), 0L))
            .map(id -> new Logged(id, IntentLogReader.Outcomes.ABORTED, 0))
            .toList();
    return new Unverified(workload, slots, verified, page, toldLate, kept);
  }

  /** For each stream, the sequence number below which all is verified. */
  public static Map<Long, Long> floors(Join.State verified) {
    Map<Long, Long> floors = verified.floors();
    verified.retired().keySet().forEach(stream -> floors.put(stream, Long.MAX_VALUE));
    return floors;
  }

  Stream<Logged> all() {
    return Stream.concat(
            passed.stream(),
            page.streams().stream()
                .filter(one -> !verified.retired().containsKey(one.stream()))
                .flatMap(this::of))
        .map(
            one ->
                toldLate.contains(one.id)
                    ? new Logged(one.id, IntentLogReader.Outcomes.ACKNOWLEDGED, one.position)
                    : one);
  }

  /** Whether a copy has a transfer. Of one that is not committed, only its own receipt says so. */
  boolean isIn(Present copy, Logged one) {
    long beyond = copy.reached(one.id, slots) - one.id.sequence();
    return IntentLogReader.Outcomes.isAborted(one.state) ? beyond == 1 : beyond > 0;
  }

  /**
   * False if the log is too far behind: a slot has moved on, and its outcome is open. So it is if a
   * slot holds a transfer that the log lacks, as when the log's disks have gone back.
   */
  public boolean canTell(Present copy) {
    Map<Long, Long> ends = floors(verified);
    page.streams()
        .forEach(one -> ends.merge(one.stream(), one.first() + one.states().length, Math::max));
    return copy.reached().entrySet().stream()
            .allMatch(
                slot -> slot.getValue() <= ends.getOrDefault(Streams.ofSlotKey(slot.getKey()), 0L))
        && all()
            .filter(one -> one.state == IntentLogReader.Outcomes.OPEN)
            .noneMatch(one -> copy.reached(one.id, slots) > one.id.sequence() + 1);
  }

  /** Those that had no reply, and were settled as aborted. */
  public Stream<TransferId> fenced() {
    return all().filter(one -> one.state == IntentLogReader.Outcomes.FENCED).map(Logged::id);
  }

  /** How many committed transfers a copy lacks. */
  public long lackedBy(Present copy) {
    return all()
        .filter(
            one ->
                one.state != IntentLogReader.Outcomes.OPEN
                    && !IntentLogReader.Outcomes.isAborted(one.state))
        .filter(one -> !isIn(copy, one))
        .count();
  }

  /** Whether a committed transfer is in the verified snapshot. */
  public boolean isVerified(TransferId id) {
    Join.Floor floor = verified.streams().get(id.stream());
    return verified.retired().containsKey(id.stream())
        || (floor != null
            && (id.sequence() < floor.sequence()
                || BitSet.valueOf(floor.shown()).get((int) (id.sequence() - floor.sequence()))));
  }

  /** Whether a copy has a transfer that committed, verified or not. */
  public boolean isKept(Present copy, TransferId id) {
    return copy.reached(id, slots) > id.sequence();
  }

  long slotKey(TransferId id) {
    return Streams.slotKey(id.stream(), id.sequence(), slots);
  }

  Stream<Transfer> keptBy(Present copy) {
    return all().filter(one -> isIn(copy, one)).map(this::transfer);
  }

  /** Those that a copy has, and that the log has as committed. */
  public Stream<Transfer> committedOn(Present copy) {
    return keptBy(copy).filter(one -> one.outcome() == Outcome.COMMITTED);
  }

  Transfer transfer(Logged one) {
    Receipt intent = workload.draw(one.id.stream(), one.id.sequence());
    Outcome outcome =
        one.state == IntentLogReader.Outcomes.OPEN
            ? Outcome.UNKNOWN
            : IntentLogReader.Outcomes.isAborted(one.state) ? Outcome.ABORTED : Outcome.COMMITTED;
    return Transfer.of(
        one.id.stream(),
        intent,
        outcome,
        one.position,
        IntentLogReader.Outcomes.isSettled(one.state));
  }

  private Stream<Logged> of(IntentLogReader.Outcomes stream) {
    Join.Floor floor = verified.streams().get(stream.stream());
    long first = floor == null ? 0 : floor.sequence();
    BitSet shown = floor == null ? new BitSet() : BitSet.valueOf(floor.shown());
    return IntStream.range(0, stream.states().length)
        .filter(i -> stream.first() + i >= first && !shown.get((int) (stream.first() + i - first)))
        .mapToObj(
            i ->
                new Logged(
                    new TransferId(stream.stream(), stream.first() + i),
                    stream.states()[i],
                    stream.positions()[i]));
  }
}
