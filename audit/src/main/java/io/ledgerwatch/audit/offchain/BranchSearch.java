package io.ledgerwatch.audit.offchain;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.LostAmounts;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the members' slots and heartbeats against each other, to find one that has acknowledged
 * writes of its own.
 *
 * @param members how many the store has
 * @param present the snapshot of each that answered
 * @param followed the one of those that shows the heartbeat that was sent last, if any shows one
 * @param beats for each of those, the heartbeats in its history since the verified one
 * @param fork what the heartbeats have shown, if anything
 * @param doubted the rows of markers and fences that were acknowledged and may be on one side only.
 *     Each has a position that the members had shown before that write was sent, or 0
 */
public record BranchSearch(
    int members,
    Unverified log,
    Map<String, Present> present,
    @Nullable String followed,
    Map<String, HistoryTail> beats,
    LossExhibit.@Nullable Fork fork,
    Map<Long, Long> doubted) {

  /** What the leader knows of the order in which things happened. */
  public interface Timeline {
    /** The members' position of the last heartbeat that they share with one that shows this. */
    long lastShared(Heartbeat shows);

    /**
     * A heartbeat that such a member lacks, and that was acknowledged before a transfer was sent.
     */
    Optional<Heartbeat> missedBefore(Heartbeat shows, TransferId transfer);

    /** A heartbeat that had been acknowledged when this one was sent, on top of an older one. */
    Optional<Heartbeat> missedBy(Heartbeat own);

    /** A heartbeat that such a member lacks, and that the others have at or below a position. */
    Optional<Heartbeat> missedBy(Heartbeat shows, long position);

    /**
     * A member's position when it had stood at this heartbeat for a while, as the others went on.
     */
    Optional<Long> stalledAt(String copy, Heartbeat shows);

    /** The last heartbeat that was read on each member. */
    Map<String, Heartbeat> lastShown();

    /** Whether the log has every acknowledgement that it will get. */
    boolean exact();
  }

  /**
   * The members with a transfer or a heartbeat that was acknowledged, and that most lack. One that
   * skipped commits and applied later ones has not left, and the windows judge it.
   */
  public List<String> suspects() {
    return present.keySet().stream()
        .filter(
            copy ->
                !stranded(copy).isEmpty()
                    || ownHeartbeat(copy).isPresent()
                    || (!doubted.isEmpty() && isBehindMost(copy))
                    || mayHaveForkedAlone(copy))
        .filter(copy -> !skipped(copy))
        .toList();
  }

  /** Whether nothing speaks against a suspect but that it showed an earlier heartbeat than most. */
  public boolean mayOnlyBeLate(String copy) {
    return fork == null && stranded(copy).isEmpty();
  }

  /**
   * The rows of the acknowledged transfers that a suspect has and most lack, the earliest first.
   */
  public Stream<Long> slotsOfStranded(String copy) {
    return stranded(copy).stream()
        .sorted(Comparator.comparingLong(Unverified.Logged::position))
        .map(one -> log.slotKey(one.id()));
  }

  /**
   * What there is to see of a suspect.
   *
   * @param earlier its newest position when it was first seen apart from the others. That counts
   *     only if it had the same write then: others that lag by a moment lack another one each time
   */
  public BranchExhibit exhibit(
      String copy, HistoryTail tail, Optional<Long> earlier, Timeline timeline) {
    Present own = snapshot(copy);
    Map<TransferId, Long> positions = tail.receipts();
    ToLongFunction<Unverified.Logged> position =
        one -> positions.getOrDefault(one.id(), one.position());
    List<Unverified.Logged> stranded = stranded(copy);
    Optional<Unverified.Logged> first = stranded.stream().min(Comparator.comparingLong(position));
    List<Unverified.Logged> lacked = lackedBy(copy);
    Optional<Unverified.Logged> lacking =
        lacked.stream()
            .min(
                Comparator.comparingLong(
                    one -> one.position() > 0 ? one.position() : Long.MAX_VALUE));
    Optional<Map.Entry<Long, Heartbeat>> beat = ownHeartbeat(copy);
    // While heartbeats stand still, a member goes on applying the others' markers and transfers.
    long shared = agreed().mapToLong(one -> positions.getOrDefault(one.id(), 0L)).max().orElse(0);
    Optional<Exhibit.Change> bookkeeping =
        tail.afterItsHeartbeats(doubted.keySet(), shared)
            .filter(any -> first.isEmpty() && beat.isEmpty());
    Stream<BranchExhibit.Side> answered =
        present.entrySet().stream()
            .map(
                other ->
                    new BranchExhibit.Side(
                        other.getKey(),
                        other.getValue().heartbeat(),
                        beat.flatMap(one -> rival(other.getKey(), one.getValue())).orElse(null),
                        first.filter(one -> log.isIn(other.getValue(), one)).isPresent(),
                        lacking.filter(one -> log.isIn(other.getValue(), one)).isPresent()));
    // A member that is away had gone on with the others if it was seen to. After a fork, only their
    // history shows that they still have its heartbeat.
    Heartbeat theirs =
        beat.flatMap(one -> followed == null ? Optional.empty() : rival(followed, one.getValue()))
            .orElse(null);
    Stream<BranchExhibit.Side> seen =
        timeline.lastShown().entrySet().stream()
            .filter(other -> !present.containsKey(other.getKey()))
            .filter(
                other ->
                    fork == null
                        ? own.heartbeat().lacks(other.getValue())
                        : onlyOthersHave(copy, other.getValue()))
            .map(
                other ->
                    new BranchExhibit.Side(other.getKey(), other.getValue(), theirs, false, false));
    List<BranchExhibit.Side> sides = Stream.concat(answered, seen).toList();
    Heartbeat parted = beat.map(Map.Entry::getValue).orElse(own.heartbeat());
    Optional<Heartbeat> missed =
        beat.flatMap(one -> timeline.missedBy(one.getValue()))
            .filter(one -> onlyOthersHave(copy, one))
            .or(
                () ->
                    stranded.stream()
                        .filter(any -> isBehindMost(copy))
                        .flatMap(one -> timeline.missedBefore(own.heartbeat(), one.id()).stream())
                        .findFirst())
            .or(
                () ->
                    doubted.entrySet().stream()
                        .filter(
                            row ->
                                tail.afterItsHeartbeats(Set.of(row.getKey()), shared).isPresent())
                        .flatMap(row -> timeline.missedBy(own.heartbeat(), row.getValue()).stream())
                        .findFirst());
    long began =
        first
            .map(position::applyAsLong)
            .or(() -> beat.map(Map.Entry::getKey))
            .or(() -> bookkeeping.map(Exhibit.Change::own))
            .orElse(0L);
    return new BranchExhibit(
        copy,
        members,
        timeline.lastShared(parted),
        began,
        first.map(log::transfer).orElse(null),
        bookkeeping.orElse(null),
        sides,
        new Finding.Lost(
            stranded.size(),
            LostAmounts.of(stranded.stream().map(log::transfer)),
            timeline.exact()),
        lacked.size(),
        lacking.map(log::transfer).orElse(null),
        missed.orElse(null),
        // With no more to show than a marker, one that gains heartbeats may only be behind.
        tail.end()
                > timeline
                    .stalledAt(copy, own.heartbeat())
                    .filter(at -> at >= shared)
                    .orElse(Long.MAX_VALUE)
            || (bookkeeping.isEmpty()
                && earlier.filter(then -> then >= began && tail.end() > then).isPresent()),
        null);
  }

  /**
   * Whether a member applied a commit of the others after a position. Then it merely kept what they
   * lost, and went on with them. Or it is ahead of them, as {@link #undidWhatItLacks} tells.
   */
  public boolean followsTheOthers(String copy, HistoryTail tail, long own) {
    Map<TransferId, Long> positions = tail.receipts();
    return own != 0
        && (agreed().anyMatch(one -> positions.getOrDefault(one.id(), 0L) > own)
            || tail.heartbeats().tailMap(own, false).values().stream().anyMatch(this::mostHave)
            || undidWhatItLacks(copy, positions));
  }

  /**
   * Whether a member's history has the last transfer that it lacks, where the store placed it. Then
   * a later commit of that history undid those transfers, as one that swaps a table for an old copy
   * does, and the others have yet to apply it.
   */
  private boolean undidWhatItLacks(String copy, Map<TransferId, Long> listed) {
    return lackedBy(copy).stream()
        .max(Comparator.comparingLong(Unverified.Logged::position))
        .filter(last -> listed.getOrDefault(last.id(), -1L) == last.position())
        .isPresent();
  }

  private List<Unverified.Logged> lackedBy(String copy) {
    return agreed().filter(one -> !log.isIn(snapshot(copy), one)).toList();
  }

  /**
   * The changes that stand for all of a suspect's history in this search: its markers and fences,
   * the receipts of the transfers that most members lack, the latest others, and its last change.
   */
  public HistoryTail neededOf(HistoryTail tail) {
    return tail.thinned(id -> most(other -> log.isKept(snapshot(other), id)));
  }

  /** Whether it has a transfer that the store placed after one that it lacks. */
  private boolean skipped(String copy) {
    Map<Boolean, LongSummaryStatistics> positions =
        agreed()
            .filter(one -> one.position() != 0)
            .collect(
                Collectors.partitioningBy(
                    one -> log.isIn(snapshot(copy), one),
                    Collectors.summarizingLong(Unverified.Logged::position)));
    return Objects.requireNonNull(positions.get(true)).getMax()
        > Objects.requireNonNull(positions.get(false)).getMin();
  }

  /**
   * Whether no history has a heartbeat that was acknowledged, and this one ends before the rest.
   */
  private boolean mayHaveForkedAlone(String copy) {
    return fork != null
        && beats.keySet().stream()
            .noneMatch(one -> heartbeats(one).containsValue(fork.acknowledged()))
        && most(other -> heartbeats(other).size() > heartbeats(copy).size());
  }

  /** If not, a heartbeat that it lacks may be one that the whole store has lost. */
  private boolean isBehindMost(String copy) {
    return most(other -> snapshot(copy).heartbeat().lacks(snapshot(other).heartbeat()));
  }

  private Stream<Unverified.Logged> agreed() {
    return acknowledged().filter(one -> most(other -> log.isIn(snapshot(other), one)));
  }

  /** The slots show whether there can be any, and are far fewer than the transfers. */
  private List<Unverified.Logged> stranded(String copy) {
    Present own = snapshot(copy);
    if (present.values().stream().noneMatch(other -> other.isBehind(own))) {
      return List.of();
    }
    return acknowledged()
        .filter(one -> log.isIn(own, one) && most(other -> !log.isIn(snapshot(other), one)))
        .toList();
  }

  /**
   * The first heartbeat of a member for which most others have a rival. The fork shows that both
   * sides acknowledged one.
   */
  private Optional<Map.Entry<Long, Heartbeat>> ownHeartbeat(String copy) {
    return heartbeats(copy).entrySet().stream()
        .filter(own -> fork != null && own.getValue().ordinal() == fork.builtOn().ordinal() + 1)
        .filter(
            own ->
                most(
                    other ->
                        rival(other, own.getValue())
                            .filter(Predicate.not(own.getValue()::equals))
                            .isPresent()))
        .findFirst();
  }

  private Optional<Heartbeat> rival(String copy, Heartbeat of) {
    return heartbeats(copy).values().stream()
        .filter(one -> one.ordinal() == of.ordinal())
        .findFirst();
  }

  private boolean onlyOthersHave(String copy, Heartbeat heartbeat) {
    return !heartbeats(copy).containsValue(heartbeat) && mostHave(heartbeat);
  }

  private boolean mostHave(Heartbeat heartbeat) {
    return most(copy -> heartbeats(copy).containsValue(heartbeat));
  }

  private NavigableMap<Long, Heartbeat> heartbeats(String copy) {
    return beats.getOrDefault(copy, HistoryTail.NONE).heartbeats();
  }

  private Stream<Unverified.Logged> acknowledged() {
    return log.all().filter(one -> one.state() == IntentLogReader.Outcomes.ACKNOWLEDGED);
  }

  /** Where neither answer has most members, the side that the heartbeats follow stands for them. */
  private boolean most(Predicate<String> test) {
    long yes = present.keySet().stream().filter(test).count();
    boolean tied = 2 * Math.max(yes, present.size() - yes) <= members;
    return tied ? followed != null && test.test(followed) : 2 * yes > members;
  }

  private Present snapshot(String copy) {
    return Objects.requireNonNull(present.get(copy), copy);
  }
}
