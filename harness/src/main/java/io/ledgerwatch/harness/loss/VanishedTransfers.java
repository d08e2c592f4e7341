package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.VanishedExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.offchain.Unverified;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.loss.LossCount.Found;
import io.ledgerwatch.harness.loss.OverwrittenSlots.Slots;
import io.ledgerwatch.harness.search.Looks;
import io.ledgerwatch.harness.search.SlotReader.Due;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Once a follower is found wrong, looks whether it has also lost transfers from before that. The
 * audit asks for each receipt only once, so a follower that is restored from a backup seems to go
 * wrong at the restore. The same look is made on any copy that is found wrong and has a gap in its
 * history. What a look finds is filed once the next has found it too.
 */
final class VanishedTransfers {
  private static final List<String> STEPS =
      List.of("A copy was found wrong.", "Held its slots against the log, twice.");

  /** A look is owed again when this changes. */
  private record Question(long wrongAt, boolean logClosed) {}

  private final CopySource source;
  private final Audit audit;
  private final FactKeeper keeper;
  private final String copy;
  private final Looks looks;
  private @Nullable Question asked;
  private @Nullable Question answered;
  private Optional<Transfer> lastFound = Optional.empty();

  /** The facts' filings when {@link #wrongAt} was worked out, as that takes time. */
  private List<?> judged = List.of();

  private long wrongAt;
  private boolean mayBeRestored;

  VanishedTransfers(CopySource source, String copy) {
    this.source = source;
    this.copy = copy;
    audit = source.audit();
    keeper = source.keeper();
    looks = new Looks(audit.scope());
  }

  boolean idle() {
    return !looks.isOwed(() -> asked == null || asked.equals(answered));
  }

  /**
   * Starts a look, if one is due.
   *
   * @param membersAreWhole false once the members have lost commits, which the follower may share
   */
  void advance(LossExaminer.Known known, boolean membersAreWhole) {
    asked = null;
    if (membersAreWhole
        && wrongAt() > 0
        && (hasAGap() || hasStrayBalances() || seemsRestored(known.logClosed()))) {
      Question question = new Question(wrongAt, known.logClosed());
      asked = question;
      if (!question.equals(answered)) {
        looks.start(question, () -> look(question, known));
      }
    }
  }

  private boolean seemsRestored(boolean logClosed) {
    return mayBeRestored && source.store().kind(copy).downstream() && hasOtherBalances(logClosed);
  }

  /**
   * Whether a copy that no heartbeat places has balances which do not follow from the verified
   * snapshot. It may have been rebuilt from an older backup, and have halted before it was read.
   */
  private boolean hasStrayBalances() {
    return source
        .filed(CopyStateMismatch.class)
        .filter(remains -> remains.copy().equals(copy) && remains.mishaps().local() == null)
        .flatMap(remains -> keeper.judge().anomalies(remains).stream())
        .anyMatch(anomaly -> anomaly.kind() != Kind.ABORTED_COMMIT && anomaly.commit() == null);
  }

  /** Whether the copy lacks a stretch of history that the audit has not cleared. */
  private boolean hasAGap() {
    return audit.windows().unverified().stream()
        .anyMatch(window -> window.readOn().contains(copy) && window.history(copy).isGap());
  }

  /** Where the other exhibits first show the copy wrong, or 0 if none does. */
  private long wrongAt() {
    Facts facts = keeper.facts();
    if (!judged.equals(facts.filings())) {
      judged = facts.filings();
      List<Filing> others =
          facts.filings().stream()
              .filter(one -> !(one.exhibit() instanceof VanishedExhibit))
              .toList();
      List<Finding> own =
          Grouping.entries(keeper.judge(), others, facts.coverage()).stream()
              .map(Grouping.Entry::finding)
              .filter(one -> one.copies().contains(copy))
              .filter(one -> one.copies().stream().noneMatch(this::isAnotherWriter))
              .filter(one -> !one.kind().equals(Kind.LOST_HISTORY.label()))
              .toList();
      wrongAt = own.stream().mapToLong(Finding::badAt).min().orElse(0);
      mayBeRestored = mayComeOfARestore(own);
    }
    return wrongAt;
  }

  private boolean isAnotherWriter(String other) {
    return !other.equals(copy) && source.writers().contains(other);
  }

  /** A history of its own would list any commit that changed or deleted its rows. */
  private boolean mayComeOfARestore(List<Finding> entries) {
    List<String> kinds = entries.stream().map(Finding::kind).toList();
    return !kinds.contains(Kind.MALFORMED_ROW.label())
        && (keeper.judge().setting().borrowers().contains(copy)
            || !keeper.judge().setting().listsCommits()
            || kinds.contains(Kind.MISSING_COMMIT.label())
            || kinds.contains(Kind.DAMAGED_ROW.label())
            || kinds.contains(Kind.UNDONE_COMMIT.label()));
  }

  /**
   * Receipts that are gone beside right balances are damage, and no loss. One snapshot under load
   * does not tell: it is rolled back by the receipts, which may have gone just then.
   */
  private boolean hasOtherBalances(boolean logClosed) {
    List<Boolean> differ =
        audit.windows().unverified().stream()
            .flatMap(window -> differsFromAMember(window.snapshots()).stream())
            .toList();
    int times = Collections.frequency(differ, true);
    return times > 1 || (logClosed && times > 0 && differ.get(differ.size() - 1));
  }

  private Optional<Boolean> differsFromAMember(Map<String, TalliedRead> snapshots) {
    TalliedRead own = snapshots.get(copy);
    return source.writers().stream()
        .flatMap(member -> Stream.ofNullable(own == null ? null : snapshots.get(member)))
        .findFirst()
        .map(theirs -> !theirs.total().rows().equals(Objects.requireNonNull(own).total().rows()));
  }

  private CompletableFuture<Void> look(Question question, LossExaminer.Known known) {
    Due due = new Due(audit.ledger().decided(), audit.ledger().overdue(), known);
    return source
        .everySlot(copy)
        .thenCompose(
            now ->
                now.isEmpty()
                    ? completedFuture(null)
                    : searchNowAndEarlier(now.get(), due, question.wrongAt)
                        .thenAcceptAsync(found -> take(question, found), audit.scope()));
  }

  private void take(Question question, Optional<VanishedExhibit> found) {
    Optional<Transfer> first = found.map(VanishedExhibit::first);
    boolean confirmed = first.isEmpty() || first.equals(lastFound);
    lastFound = first;
    if (confirmed) {
      answered = question;
      found.ifPresent(gone -> keeper.file(List.of(gone), Check.LEDGER, keeper.now(), STEPS));
    }
  }

  /** Where the slots as they are now cannot name the first lost transfer, earlier ones may. */
  private CompletableFuture<Optional<VanishedExhibit>> searchNowAndEarlier(
      Present now, Due due, long wrongAt) {
    return search(Slots.of(now), due, wrongAt)
        .thenComposeAsync(
            current ->
                current.filter(VanishedExhibit::isTheFirst).isPresent()
                    ? completedFuture(current)
                    : searchEarlier(now, due, wrongAt).thenApply(found -> found.or(() -> current)),
            audit.scope());
  }

  private CompletableFuture<Optional<VanishedExhibit>> searchEarlier(
      Present now, Due due, long wrongAt) {
    return new OverwrittenSlots(source, copy, now, wrongAt)
        .read()
        .thenComposeAsync(
            earlier ->
                earlier
                    .map(slots -> search(slots, due, wrongAt))
                    .orElse(completedFuture(Optional.empty())),
            audit.scope());
  }

  private CompletableFuture<Optional<VanishedExhibit>> search(Slots then, Due due, long before) {
    Map<Long, long[]> rings = then.slots().rings(source.slots());
    return new LossCount(
            source.auditors(), source.ledger(), audit, source.bank(), source.slots(), rings, due)
        .first(List.of(), Optional.empty())
        .thenComposeAsync(
            found ->
                found
                    .filter(one -> through(one) < before)
                    .filter(one -> !then.appliedLater().contains(TransferId.of(one.first())))
                    .map(
                        one ->
                            witnessed(
                                then.slots(),
                                one,
                                before,
                                isTheStart(one) && hideNone(then, one, due)))
                    .orElse(completedFuture(Optional.empty())),
            audit.scope());
  }

  /** The lacking transfer's position, or else one that it cannot have come after. */
  private long through(Found found) {
    if (found.position() > 0) {
      return found.position();
    }
    return isVerified(found.first()) ? audit.progress().position() : Finding.UNBOUNDED;
  }

  /** All before a verified transfer have their outcomes, so the log need not have closed. */
  private boolean isTheStart(Found found) {
    return found.position() > 0
        && (found.startKnown() || (found.totals().exact() && isVerified(found.first())));
  }

  private boolean isVerified(Transfer transfer) {
    return transfer.sequence()
        < Unverified.floors(audit.progress().join()).getOrDefault(transfer.stream(), 0L);
  }

  private CompletableFuture<Optional<VanishedExhibit>> witnessed(
      Present now, Found found, long wrongAt, boolean isTheStart) {
    Transfer first = found.first();
    long key = Streams.slotKey(first.stream(), first.sequence(), source.slots());
    long through = through(found);
    return source
        .ofEachWriter(member -> source.row(member, key))
        .thenApply(
            rows ->
                rows.entrySet().stream()
                    .filter(row -> !row.getKey().equals(copy))
                    .map(
                        row ->
                            new VanishedExhibit(
                                copy,
                                first,
                                through,
                                isTheStart,
                                wrongAt,
                                now.reached(TransferId.of(first), source.slots()),
                                now.heartbeat().floor(),
                                row.getKey(),
                                Receipt.reached(Receipt.read(row.getValue(), 0))))
                    .filter(gone -> !keeper.judge().anomalies(gone).isEmpty())
                    .findFirst());
  }

  /** Whether no later transfer can have taken the slot of one that was lost before the first. */
  private boolean hideNone(Slots then, Found found, Due due) {
    Present earliest = then.baseline();
    if (earliest == null) {
      return false;
    }
    Map<Long, long[]> baseline = earliest.rings(source.slots());
    return then.slots().rings(source.slots()).entrySet().stream()
        .filter(stream -> due.decided().containsKey(stream.getKey()))
        .filter(stream -> mayHaveTurnedUnseen(stream.getKey(), baseline, found.first()))
        .allMatch(
            stream ->
                hidesNone(
                    stream.getValue(),
                    found.totals().sentLater().getOrDefault(stream.getKey(), Long.MAX_VALUE)));
  }

  /**
   * Whether a stream may have written over a lost transfer before the baseline. Only an unverified
   * transfer can have done that. Unless the copy has lost verified transfers too, the ring must
   * also have gone round once since the last verified one.
   */
  private boolean mayHaveTurnedUnseen(long stream, Map<Long, long[]> baseline, Transfer first) {
    long end = Arrays.stream(baseline.getOrDefault(stream, new long[0])).max().orElse(0);
    long verified = Unverified.floors(audit.progress().join()).getOrDefault(stream, 0L);
    return end > verified + (isVerified(first) ? 0 : source.slots() - 1);
  }

  /** A ring that has gone round must still hold a transfer from before those that it lacks. */
  private static boolean hidesNone(long[] ring, long lacksFrom) {
    long end = Arrays.stream(ring).max().orElseThrow();
    return end <= ring.length
        || (lacksFrom < end
            && LongStream.range(end - ring.length, lacksFrom)
                .anyMatch(sequence -> ring[(int) (sequence % ring.length)] == sequence + 1));
  }
}
