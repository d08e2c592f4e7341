package io.ledgerwatch.harness.loss;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.LostAmounts;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit.NoReply;
import io.ledgerwatch.audit.join.RecentReceipts;
import io.ledgerwatch.audit.offchain.Unverified;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.SurvivingSlots;
import io.ledgerwatch.harness.search.SlotReader.Due;
import io.ledgerwatch.harness.search.SlotReader.Look;
import io.ledgerwatch.wire.Loop;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The members' slots, held against the log: the first transfer that they lack, and the totals. */
final class LossCount {
  private static final int MAX_CANDIDATES = 4096;

  /**
   * The first transfer that is known to be lost, and the totals.
   *
   * @param startKnown whether no acknowledged transfer before it can be lost too
   */
  record Found(
      Transfer first,
      long position,
      boolean startKnown,
      IntentLogReader.Loss totals,
      NoReply unanswered) {
    Found(Transfer first, long position, boolean startKnown, IntentLogReader.Loss totals) {
      this(first, position, startKnown, totals, NoReply.NONE);
    }

    /** The same, beginning at a listed transfer. Only an acknowledged one convicts a copy. */
    Found at(LastCommits.Placed placed, boolean isTheStart) {
      Transfer listed = placed.transfer();
      long at = placed.position();
      return listed.wasFenced()
          ? new Found(first, at, isTheStart, totals, NoReply.beginningWith(listed, at))
          : new Found(listed, at, isTheStart, totals);
    }

    Found with(IntentLogReader.Loss figures) {
      return new Found(first, position, startKnown, figures, unanswered);
    }

    Found with(NoReply others) {
      return new Found(first, position, startKnown, totals, others);
    }
  }

  private final Loop loop;
  private final Auditors auditors;
  private final IntentLogReader ledger;
  private final Audit audit;
  private final Bank bank;
  private final int slots;
  private final Due due;
  private final Map<Long, Long> dueBelow;

  /** For each stream, what each of its slots has {@link Receipt#reached}. */
  private final Map<Long, long[]> reached;

  private final CompletableFuture<IntentLogReader.Loss> counted;

  /** Asks the log to count what these slots lack. */
  LossCount(
      Auditors auditors,
      IntentLogReader ledger,
      Audit audit,
      Bank bank,
      int slots,
      Map<Long, long[]> reached,
      Due due) {
    this.loop = audit.scope();
    this.auditors = auditors;
    this.ledger = ledger;
    this.audit = audit;
    this.bank = bank;
    this.slots = slots;
    this.due = due;
    this.reached = reached;
    // A stream that was not named when the slots were read is retired, or else has opened since.
    dueBelow = new HashMap<>(due.decided());
    audit.ledger().decided().keySet().forEach(stream -> dueBelow.putIfAbsent(stream, 0L));
    counted = ledger.lost(reached, due.decided());
  }

  /** Empty if nothing is lost. {@code filed} is what an earlier look found. */
  CompletableFuture<Optional<Found>> first(List<Look> looks, Optional<LossExhibit> filed) {
    return find()
        .thenCompose(found -> placed(found, looks))
        .thenCompose(found -> orSettledEarlier(found, looks))
        .thenCompose(this::bounded)
        .thenApply(found -> found.map(one -> asFiled(one, filed)));
  }

  /** The last resort for a loss with no known start is the log of the leader that made it. */
  CompletableFuture<Optional<Found>> withStart(Optional<Found> found, AbandonedCommits abandoned) {
    if (found.isEmpty()) {
      return CompletableFuture.completedFuture(found);
    }
    LossExhibit.Fork fork = due.known().fork();
    Heartbeat survivor = fork == null ? audit.windows().verified().heartbeat() : fork.builtOn();
    return abandoned
        .withStart(found.get(), survivor.floor(), this::isLost, this::isDue)
        .thenApply(Optional::of);
  }

  /**
   * Of two that are equally early, the one stays for which the copies have been examined. So does a
   * start that was known then, as what showed it may be gone.
   */
  private Found asFiled(Found found, Optional<LossExhibit> filed) {
    LossExhibit loss = filed.orElse(null);
    Transfer first = loss == null ? null : loss.first();
    if (loss == null || first == null || !isLost(TransferId.of(first))) {
      return found;
    }
    boolean same =
        loss.position() == found.position
            && (found.position > 0 || mayBeFirst(first, found.totals));
    boolean stillTheStart =
        loss.knowsItsStart()
            && loss.fork() != null
            && !found.startKnown
            && (found.position == 0 || loss.position() <= found.position);
    return same || stillTheStart
        ? new Found(first, loss.position(), found.startKnown || stillTheStart, found.totals)
        : found;
  }

  /** With no positions, only the first lost transfer of its stream can be the first of all. */
  static boolean mayBeFirst(Transfer lost, IntentLogReader.Loss totals) {
    return totals.first().stream()
        .filter(one -> one.stream() == lost.stream())
        .findFirst()
        .equals(Optional.of(lost));
  }

  /** A settlement has a position only if reads say when a row was written, as MongoDB's do not. */
  private CompletableFuture<Optional<Found>> orSettledEarlier(
      Optional<Found> found, List<Look> looks) {
    if (found.isEmpty() || !hasUnplaced(found.get().totals().first())) {
      return CompletableFuture.completedFuture(found);
    }
    long named = found.get().position() == 0 ? Long.MAX_VALUE : found.get().position();
    Map<String, Long> through = new LinkedHashMap<>();
    looks.forEach(look -> through.put(look.copy(), Math.min(named, look.own())));
    LossExhibit.Fork fork = due.known().fork();
    long after = fork == null ? audit.progress().position() : fork.builtOn().floor();
    return new LastCommits(loop, auditors, ledger)
        .firstListed(audit.ledger().settledAt(), after, through, this::isLost)
        .thenApply(
            first ->
                first
                    .filter(one -> one.position() <= named)
                    .map(one -> found.get().at(one, true))
                    .or(() -> found));
  }

  /**
   * Where replies give positions, one that was settled with none may have come first. So may one
   * that a router acknowledged with none.
   */
  private boolean hasUnplaced(Collection<Transfer> lost) {
    return auditors.layout().repliesHavePositions()
        && lost.stream()
            .anyMatch(
                one -> (one.settled() || auditors.layout().isSharded()) && one.version() == 0);
  }

  /**
   * A transfer with no reply is counted only if its fence came before the loss. Once some are among
   * the lost, those that were fenced too late to tell make the figures lower bounds.
   */
  private CompletableFuture<Optional<Found>> bounded(Optional<Found> found) {
    if (found.isEmpty() || found.get().totals().first().stream().noneMatch(Transfer::settled)) {
      return CompletableFuture.completedFuture(found);
    }
    return Unverified.ask(ledger, bank, slots, audit.progress().join())
        .thenApplyAsync(
            log ->
                log.filter(one -> one.fenced().findAny().isEmpty()).isPresent()
                    ? found
                    : found.map(one -> one.with(one.totals.inexact())),
            loop);
  }

  /** What the log has counted. Ask only once {@link #first} has completed. */
  IntentLogReader.Loss totals() {
    return counted.join();
  }

  /** What it has held against the log, for an exhibit of this fullness. */
  SurvivingSlots slots(long fullness) {
    return SurvivingSlots.of(fullness, due.known().logClosed(), dueBelow, reached);
  }

  /** How far each slot has got on at least so many members. */
  static Map<Long, long[]> keptBy(int holders, List<Map<Long, long[]>> members, int slots) {
    Map<Long, long[]> kept = new HashMap<>();
    members.forEach(member -> member.keySet().forEach(stream -> kept.put(stream, new long[slots])));
    long[] none = new long[slots];
    long[] each = new long[members.size()];
    kept.forEach(
        (stream, ring) -> {
          List<long[]> rings = members.stream().map(one -> one.getOrDefault(stream, none)).toList();
          for (int slot = 0; slot < slots; slot++) {
            for (int member = 0; member < each.length; member++) {
              each[member] = rings.get(member)[slot];
            }
            Arrays.sort(each);
            ring[slot] = each[each.length - holders];
          }
        });
    return kept;
  }

  /** The earliest of some transfers that no member has, which need not be all that are lost. */
  static Optional<Found> ofOverdue(List<Transfer> records, boolean repliesHavePositions) {
    ToLongFunction<Transfer> position = one -> repliesHavePositions ? one.version() : 0;
    List<Transfer> lost =
        records.stream()
            .filter(one -> one.outcome() == Outcome.COMMITTED)
            .sorted(Comparator.comparingLong(position))
            .toList();
    IntentLogReader.Loss totals =
        new IntentLogReader.Loss(lost.size(), LostAmounts.of(lost.stream()), lost, 0, false);
    return lost.stream()
        .findFirst()
        .map(first -> new Found(first, position.applyAsLong(first), lost.size() == 1, totals));
  }

  /** A receipt may be newer than the read of the slots, so only what was due by then counts. */
  private boolean isDue(TransferId id) {
    return id.sequence() < dueBelow.getOrDefault(id.stream(), Long.MAX_VALUE);
  }

  private boolean isLost(TransferId id) {
    return isLost(reached, id);
  }

  static boolean isLost(Map<Long, long[]> reached, TransferId id) {
    long[] ring = reached.get(id.stream());
    return ring == null || ring[(int) (id.sequence() % ring.length)] <= id.sequence();
  }

  /** Gives a position to a loss that has none, if a member's own log outlived its rows. */
  private CompletableFuture<Optional<Found>> placed(Optional<Found> found, List<Look> looks) {
    if (found.isEmpty() || found.get().position() != 0) {
      return CompletableFuture.completedFuture(found);
    }
    Map<String, Long> newest = new LinkedHashMap<>();
    looks.forEach(look -> newest.put(look.copy(), look.own()));
    Window verified = audit.windows().verified();
    LossExhibit.Fork fork = due.known().fork();
    boolean beginsLater = fork == null || !fork.builtOn().lacks(verified.heartbeat());
    return new LastCommits(loop, auditors, ledger)
        .first(verified, newest, this::isLost)
        .thenApply(first -> first.map(one -> found.get().at(one, beginsLater)).or(() -> found));
  }

  /** Whether the history has shown a transfer of the log, so that its commit may be sound. */
  private boolean mayBeOnlyItsReceipt(Transfer lost, IntentLogReader.Loss inTheLog, boolean seen) {
    Long floor = audit.progress().join().floors().get(lost.stream());
    boolean verified =
        floor == null
            ? !audit.ledger().decided().containsKey(lost.stream())
            : lost.sequence() < floor;
    return seen
        || (verified && inTheLog.first().contains(lost) && due.known().disputes().isEmpty());
  }

  /** The first receipt that is gone may be that of a transfer whose reply was still due. */
  private static Found fromAFencedOne(
      Found found, RecentReceipts.Place gone, List<Transfer> records) {
    return records.stream()
        .filter(one -> one.wasFenced() && gone.id().equals(TransferId.of(one)))
        .filter(one -> found.position == 0 || gone.position() < found.position)
        .findFirst()
        .map(one -> found.at(new LastCommits.Placed(one, gone.position()), true))
        .orElse(found);
  }

  private CompletableFuture<Optional<Found>> find() {
    Optional<RecentReceipts.Place> seen =
        audit.ledger().past().firstLost(id -> isDue(id) && isLost(id));
    List<TransferId> wanted =
        Stream.concat(
                seen.stream().map(RecentReceipts.Place::id),
                due.overdue().stream().filter(this::isLost))
            .limit(MAX_CANDIDATES)
            .toList();
    return counted.thenCombineAsync(
        ledger.transfers(TransferId.byStream(wanted)),
        (loss, records) -> {
          // With the log down, the workers' own records and late replies still show a part.
          Map<TransferId, Transfer> lost = new LinkedHashMap<>();
          Stream.of(loss.first().stream(), records.stream(), due.known().told())
              .flatMap(some -> some)
              .filter(one -> one.outcome() == Outcome.COMMITTED && isLost(TransferId.of(one)))
              .forEach(one -> lost.putIfAbsent(TransferId.of(one), one));
          boolean byReplies = auditors.layout().repliesHavePositions();
          ToLongFunction<Transfer> position =
              one ->
                  seen.filter(place -> place.id().equals(TransferId.of(one)))
                      .map(RecentReceipts.Place::position)
                      .orElse(byReplies ? one.version() : 0);
          List<Transfer> told = List.copyOf(lost.values());
          long amount = LostAmounts.of(told.stream());
          IntentLogReader.Loss totals =
              told.size() > loss.transfers()
                  ? new IntentLogReader.Loss(told.size(), amount, told, loss.highest(), false)
                  : loss;
          boolean inOrder = !hasUnplaced(told);
          // Until the log has closed, an earlier transfer may not have been due yet.
          boolean countedAll = inOrder && totals.exact() && due.known().logClosed();
          // With no heartbeat gone, a single transfer is no stretch of history.
          boolean alone = due.known().fork() == null && totals.transfers() <= 1;
          return lost.values().stream()
              .min(
                  Comparator.comparingLong(
                      one ->
                          position.applyAsLong(one) == 0
                              ? Long.MAX_VALUE
                              : position.applyAsLong(one)))
              .map(
                  first ->
                      new Found(
                          first,
                          position.applyAsLong(first),
                          alone
                              ? !mayBeOnlyItsReceipt(first, loss, seen.isPresent())
                              : countedAll
                                  || seen.filter(
                                          place -> place.position() == position.applyAsLong(first))
                                      .isPresent(),
                          inOrder ? totals : totals.inexact()))
              .map(found -> seen.map(place -> fromAFencedOne(found, place, records)).orElse(found));
        },
        loop);
  }
}
