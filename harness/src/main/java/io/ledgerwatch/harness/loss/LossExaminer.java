package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Slot;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.ForkSides;
import io.ledgerwatch.harness.facts.Overdue;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.Shown;
import io.ledgerwatch.harness.facts.SurvivingSlots;
import io.ledgerwatch.harness.facts.Tails;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.loss.LossCount.Found;
import io.ledgerwatch.harness.search.SlotReader;
import io.ledgerwatch.harness.search.SlotReader.Due;
import io.ledgerwatch.harness.search.SlotReader.Look;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the store still holds all that it acknowledged. A slot remembers the last
 * transfer that committed in it, and no worker writes over one that has lost a transfer. So the
 * slots, held against the log, give exactly what is gone, however far back the store went.
 */
public final class LossExaminer implements Examiner {

  private static final Duration SLOTS_LIMIT = Duration.ofSeconds(10);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(300);

  /** What one look finds may need a second to confirm it. */
  private static final int QUICK_LOOKS = 2;

  private static final int MOST_OVERDUE_STREAMS = 16;
  private static final Duration IN_PART = Duration.ofSeconds(30);

  /** The close has mostly counted a loss by then, and a second count would hold it up. */
  private static final Duration COUNT_WAIT = Duration.ofSeconds(15);

  /** The time that the ledger check gets to find the stream that a worker has hinted at. */
  private static final long HINT_NANOS = Duration.ofSeconds(15).toNanos();

  /** What the rest of the audit knows. When it changes, the slots are looked at again. */
  public record Known(
      LossExhibit.@Nullable Fork fork,
      List<Dispute> disputes,
      List<Transfer> marks,
      boolean logClosed,
      boolean contradicted) {
    /** Replies that the log's own count may lack. */
    public Stream<Transfer> told() {
      return Stream.concat(disputes.stream().map(Dispute::told), marks.stream());
    }
  }

  private final Loop loop;
  private final Auditors auditors;
  private final Layout layout;

  /** A member that Ledgerwatch feeds is not among them. It keeps what they lose, and goes on. */
  private final List<String> writers;

  private final IntentLogReader ledger;
  private final Audit audit;
  private final FactKeeper keeper;
  private final int slots;
  private final SlotReader reader;
  private final UnansweredLosses unanswered;
  private final Uptimes uptimes;
  private final Executor slowWork;
  private final AbandonedCommits abandoned;
  private @Nullable TransferId firstSeen;

  /** What was known before the last look that came to a result, and whether the log gave all. */
  private @Nullable Known lookedFor;

  /** All that such a look was ever made for. */
  private final Set<Known> everLookedFor = new HashSet<>();

  /** How many looks are still to go only to the transfers that an earlier leader found overdue. */
  private int quickLooks;

  /** Whether a look has gone to every slot since a loss was filed. */
  private boolean hasReadAllSlots;

  private boolean counted;
  private boolean spreading;
  private boolean looking;
  private long wokenAt;
  private @Nullable Known known;
  private @Nullable Known completeFor;

  public LossExaminer(CopySource source) {
    slowWork = source.slowWork();
    audit = source.audit();
    auditors = source.auditors();
    ledger = source.ledger();
    keeper = source.keeper();
    slots = source.slots();
    loop = audit.scope();
    layout = auditors.layout();
    writers = source.writers();
    abandoned = new AbandonedCommits(loop, source.store(), auditors.patience(), ledger);
    reader = new SlotReader(loop, source.store(), auditors, slots);
    unanswered = new UnansweredLosses(source);
    uptimes = new Uptimes(source);
    quickLooks = Overdue.open(keeper.facts()).isEmpty() ? 0 : QUICK_LOOKS;
  }

  /** Whether an earlier leader has left overdue transfers, whose slots are still to be read. */
  public boolean hasInheritedALook() {
    return quickLooks > 0 && !Overdue.open(keeper.facts()).isEmpty();
  }

  /** Saves the transfers that the ledger check or a worker misses, unless some are saved. */
  public void saveOverdue(List<TransferId> lacked) {
    Facts facts = keeper.facts();
    List<TransferId> missed =
        Stream.concat(audit.ledger().overdue().stream(), lacked.stream())
            .distinct()
            .limit(Overdue.MOST)
            .toList();
    if (!missed.isEmpty() && facts.filings().isEmpty() && Overdue.open(facts).isEmpty()) {
      // The next heartbeat may be on its way already.
      keeper.learn(Facts.of(new Overdue(facts.heartbeat().ordinal() + 2, missed)));
    }
  }

  /** Whether some member's slots have been held against the log. */
  public boolean hasLooked() {
    return lookedFor != null;
  }

  /** Whether that was done for what the log and the history differ in, as far as it ever can be. */
  public boolean hasLookedIntoIt() {
    return lookedFor != null && lookedFor.contradicted && (counted || lookedFor.logClosed);
  }

  /** Whether they have been held against every reply that the store ever gave. */
  public boolean hasCounted() {
    return lookedFor != null && lookedFor.logClosed && counted && keeper.facts().canCountLosses();
  }

  /** Whether a slot has been seen to lack a commit, and no later look has shown it. */
  public boolean hasCandidate() {
    return firstSeen != null;
  }

  /** False while a loss that has been seen once has yet to be seen a second time. */
  @Override
  public boolean idle() {
    return !hasCandidate() || keeper.facts().loss().isPresent();
  }

  /** Whether the last look was made after the log had closed, and left no copy out. */
  public boolean isComplete() {
    return known != null && known.equals(completeFor);
  }

  /**
   * Whether a member that is behind may have yet to apply a loss, so that those which have it only
   * seem to be a minority. After a fork, only a look with the log closed can rule that out, and
   * only if members read the past.
   */
  public boolean maySpread() {
    boolean forked =
        known != null
            && known.fork != null
            && layout.repliesHavePositions()
            && layout.kind(layout.members().get(0)).oldReads();
    return spreading || (forked && (lookedFor == null || !lookedFor.logClosed));
  }

  /** Only the first look that comes to a result on each state of what is known counts. */
  @Override
  public void tell(WorkDone done) {
    done.add("looks at the slots", everLookedFor.size());
  }

  /**
   * Where there are too many slots to read them all, the transfers that workers lack say which to
   * read. The ledger check finds the same ones, but after a takeover it is many seconds behind.
   */
  public Consumer<Heartbeat> sending(List<TransferId> lacked) {
    if (known == null) {
      return heartbeat -> {};
    }
    List<TransferId> overdue =
        Stream.of(
                hasInheritedALook() ? Overdue.open(keeper.facts()) : List.<TransferId>of(),
                audit.ledger().overdue(),
                hasManySlots() ? lacked : List.<TransferId>of())
            .flatMap(List::stream)
            .distinct()
            .toList();
    Due due = new Due(audit.ledger().decided(), overdue, known);
    return heartbeat -> reader.sent(heartbeat, due);
  }

  /** Nothing suggests a loss. */
  public void rest() {
    known = null;
    lookedFor = null;
    reader.forget();
  }

  public void advance(Known now, Instant since) {
    wokenAt = known == null ? loop.nanoTime() : wokenAt;
    known = now;
    if (!looking && !isComplete() && reader.hasSent()) {
      looking = true;
      loop.when(
          examine(now.fork, now.disputes, since),
          (done, failure) -> {
            Futures.crashOn(failure);
            loop.schedule(
                hasInheritedALook() ? Duration.ZERO : BETWEEN_LOOKS, () -> looking = false);
          });
    }
  }

  private CompletableFuture<Void> examine(
      LossExhibit.@Nullable Fork fork, List<Dispute> disputes, Instant since) {
    return reader
        .lookAtAll()
        .thenCompose(
            byCopy -> {
              List<Look> looks = List.copyOf(byCopy.values());
              List<Look> current =
                  sides()
                      .survivors(
                          looks.stream()
                              .filter(look -> look.due() != null && writers.contains(look.copy()))
                              .toList(),
                          Look::shown,
                          LossExaminer::isPastAFork,
                          writers.size());
              return examine(current, looks, fork, since)
                  .thenCompose(
                      ended ->
                          Futures.all(
                              disputes.stream()
                                  .limit(4)
                                  .map(dispute -> file(dispute, looks, since))
                                  .toList()))
                  .thenAccept(filed -> {});
            });
  }

  /**
   * While the log is open, a large table of slots is read only for the streams that have overdue
   * transfers, unless nothing has shown in time what is wrong. All slots are counted once the log
   * has closed, and also once before that if it stays open for long. A leader that has inherited
   * such transfers begins with them too, as it may not last long.
   */
  private CompletableFuture<Void> examine(
      List<Look> current, List<Look> looks, LossExhibit.@Nullable Fork fork, Instant since) {
    Due due = current.stream().findFirst().map(Look::due).orElse(null);
    if (isOutdated(due)) {
      return CompletableFuture.completedFuture(null);
    }
    boolean quick = hasInheritedALook();
    quickLooks -= quick && due != null ? 1 : 0;
    if (due == null
        || fork != null
        || due.known().logClosed()
        || !(quick || (hasManySlots() && mayWaitForTheClose(due, since)))) {
      hasReadAllSlots |= due != null && keeper.facts().loss().isPresent();
      return auditors
          .patience()
          .some(loop, SLOTS_LIMIT, current, member -> rings(member, KeyRange.table(Keys.RECEIPTS)))
          .thenCompose(members -> examine(members, looks, fork, since));
    }
    List<Long> streams =
        due.overdue().stream()
            .map(TransferId::stream)
            .distinct()
            .limit(MOST_OVERDUE_STREAMS)
            .toList();
    return auditors
        .patience()
        .some(
            loop,
            SLOTS_LIMIT,
            streams.isEmpty() ? List.of() : current,
            member -> rings(member, streams))
        .thenCompose(members -> fileOverdue(List.copyOf(members.values()), due, looks, since));
  }

  /** A look from before the log closed would only delay the exact count of a known loss. */
  private boolean isOutdated(@Nullable Due due) {
    return due != null
        && !due.known().logClosed()
        && known != null
        && known.logClosed
        && keeper.facts().loss().map(LossExhibit::first).isPresent();
  }

  private boolean mayWaitForTheClose(Due due, Instant since) {
    Facts facts = keeper.facts();
    if (facts.filings().isEmpty()) {
      return due.known().contradicted()
          ? keeper.now().isBefore(since.plus(IN_PART))
          : loop.nanoTime() - wokenAt < HINT_NANOS;
    }
    return hasReadAllSlots
        || facts.loss().isEmpty()
        || keeper.now().isBefore(facts.filings().get(0).namedAt().plus(COUNT_WAIT));
  }

  private CompletableFuture<Void> fileOverdue(
      List<Map<Long, long[]>> members, Due due, List<Look> looks, Instant since) {
    Map<Long, long[]> kept = LossCount.keptBy(1, members, slots);
    List<TransferId> lost =
        due.overdue().stream()
            .filter(id -> kept.containsKey(id.stream()) && LossCount.isLost(kept, id))
            .toList();
    return ledger
        .transfers(TransferId.byStream(lost))
        .thenComposeAsync(
            records ->
                LossCount.ofOverdue(records, layout.repliesHavePositions())
                    .map(
                        found ->
                            reader
                                .slots(found.first(), looks)
                                .thenAccept(
                                    views ->
                                        file(found, null, views, due.known(), looks, null, since)))
                    .orElse(CompletableFuture.completedFuture(null)),
            loop);
  }

  private boolean hasManySlots() {
    return auditors.cells().areMany()
        && (long) audit.ledger().decided().size() * slots > auditors.room().slots();
  }

  private CompletableFuture<Map<Long, long[]>> rings(Look member, KeyRange range) {
    return reader.rings(member, range, hasManySlots() ? slowWork : Runnable::run);
  }

  private CompletableFuture<Map<Long, long[]>> rings(Look member, List<Long> streams) {
    return Futures.all(streams.stream().map(one -> rings(member, Streams.slotKeys(one))).toList())
        .thenApply(
            each -> {
              Map<Long, long[]> all = new HashMap<>();
              each.forEach(all::putAll);
              return all;
            });
  }

  /**
   * The store has lost what no member has; what only some lack, they have skipped. After a fork it
   * has lost what most lack, or else what any does, as that one may have gone back alone.
   */
  private CompletableFuture<Void> examine(
      Map<Look, Map<Long, long[]>> members,
      List<Look> looks,
      LossExhibit.@Nullable Fork fork,
      Instant since) {
    if (members.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // After a fork, what is due must be due on as many members as have to hold it.
    Look holder =
        fork == null
            ? members.keySet().iterator().next()
            : members.keySet().stream()
                .sorted(Comparator.comparingLong(look -> look.shown().ordinal()))
                .toList()
                .get(members.size() / 2);
    Due due = Objects.requireNonNull(holder.due());
    if (fork == null || !keeper.facts().part(Chain.NONE).metAnotherRun()) {
      return count(members, due, looks, fork, since);
    }
    // Both runs may have used the same streams. The slots then seem to keep what was verified
    // before the restore, though the store can have nothing of this run.
    Map<Long, Long> verified = audit.progress().join().floors();
    Map<Long, long[]> kept = LossCount.keptBy(members.size(), List.copyOf(members.values()), slots);
    return ledger
        .lost(kept, verified)
        .thenCombine(ledger.lost(Map.of(), verified), Map::entry)
        .thenComposeAsync(
            both -> {
              if (both.getKey().transfers() >= both.getValue().transfers()) {
                return count(members, due, looks, fork, since);
              }
              // No slot can tell which later transfers are lost too.
              noneNamed(both.getValue().inexact(), due.known(), looks, fork, since);
              return CompletableFuture.<Void>completedFuture(null);
            },
            loop);
  }

  private CompletableFuture<Void> count(
      Map<Look, Map<Long, long[]>> members,
      Due due,
      List<Look> looks,
      LossExhibit.@Nullable Fork fork,
      Instant since) {
    IntFunction<LossCount> counts =
        holders ->
            new LossCount(
                auditors,
                ledger,
                audit,
                keeper.judge().setting().bank(),
                slots,
                LossCount.keptBy(holders, List.copyOf(members.values()), slots),
                due);
    LossCount count = counts.apply(fork == null ? 1 : (members.size() + 1) / 2);
    return first(count, looks)
        .thenCompose(
            found -> {
              if (found.isPresent()) {
                return name(found.get(), count, due, looks, fork, since);
              }
              if (fork == null) {
                noneNamed(count.totals(), due.known(), looks, null, since);
                return CompletableFuture.completedFuture(null);
              }
              return first(counts.apply(members.size()), looks)
                  .thenCompose(
                      some -> {
                        if (some.isPresent() && mayFollow(some.get(), fork)) {
                          return name(some.get(), null, due, looks, fork, since);
                        }
                        noneNamed(count.totals(), due.known(), looks, fork, since);
                        return CompletableFuture.completedFuture(null);
                      });
            });
  }

  /** Ends a look that has found a lost transfer. */
  private CompletableFuture<Void> name(
      Found acknowledged,
      @Nullable LossCount count,
      Due due,
      List<Look> looks,
      LossExhibit.@Nullable Fork fork,
      Instant since) {
    boolean closed = due.known().logClosed();
    return unanswered
        .add(acknowledged, due.known())
        .thenCompose(
            found ->
                reader
                    .slots(found.first(), looks)
                    // Before the close, a member that has restarted may still be catching up.
                    .thenCompose(
                        views ->
                            fork != null && closed
                                ? reader.withSetbacks(
                                    views, found.first(), keeper.facts().part(Shown.NONE))
                                : CompletableFuture.completedFuture(views))
                    .thenCompose(views -> withALoneKeeper(found, views, looks, due))
                    .thenCompose(
                        views ->
                            (closed
                                    ? reader.hasYetToReachAMember(found.first(), looks, views)
                                    : CompletableFuture.completedFuture(false))
                                .thenAccept(
                                    awaited -> {
                                      spreading = awaited;
                                      file(found, count, views, due.known(), looks, fork, since);
                                    })));
  }

  private ForkSides sides() {
    return new ForkSides(keeper.facts().part(Chain.NONE));
  }

  /** Whether it shows a heartbeat that was sent after a fork was known. */
  private static boolean isPastAFork(Look look) {
    Due due = look.due();
    return due != null && due.known().fork() != null;
  }

  /** The copies that have taken heartbeats since a fork, on the side that never went back. */
  private List<String> returnedTo(List<Look> looks) {
    ForkSides sides = sides();
    return looks.stream()
        .filter(look -> isPastAFork(look) && sides.isIntact(look.shown()))
        .map(Look::copy)
        .toList();
  }

  private CompletableFuture<Optional<Found>> first(LossCount count, List<Look> looks) {
    return count
        .first(looks, keeper.facts().loss())
        .thenCompose(found -> count.withStart(found, abandoned));
  }

  /**
   * A member that alone has an unverified transfer may have been deposed with it. It may also have
   * gone back, and have taken it afterwards, unless its tokens or its slots rule that out, or it
   * takes no writes.
   */
  private CompletableFuture<List<Slot>> withALoneKeeper(
      Found found, List<Slot> views, List<Look> looks, Due due) {
    List<Slot> keepers =
        views.stream()
            .filter(slot -> layout.members().contains(slot.copy()) && holds(slot, found.first()))
            .toList();
    Progress verified = audit.progress();
    if (keepers.size() != 1
        || !writers.contains(keepers.get(0).copy())
        || (found.position() > 0 && found.position() <= verified.position())) {
      return CompletableFuture.completedFuture(views);
    }
    return uptimes
        .keptItsTail(keepers.get(0).copy(), verified.heartbeat())
        .thenCompose(
            kept ->
                kept
                    ? CompletableFuture.completedFuture(true)
                    : lacksOnlyLaterOnes(keepers.get(0).copy(), found, looks, due))
        .thenApply(
            kept ->
                views.stream()
                    .map(slot -> !kept && keepers.contains(slot) ? slot.perhapsTakenAlone() : slot)
                    .toList());
  }

  /**
   * Whether a member has the heartbeats that the others missed, and every transfer that was sent
   * before the loss began. The heartbeats alone would not do, as it may have applied them after it
   * went back.
   */
  private CompletableFuture<Boolean> lacksOnlyLaterOnes(
      String member, Found found, List<Look> looks, Due due) {
    Map<Long, Long> earlier = new HashMap<>(due.decided());
    earlier.putAll(found.totals().sentLater());
    List<Look> intact =
        looks.stream()
            .filter(look -> look.copy().equals(member) && sides().isIntact(look.shown()))
            .toList();
    return auditors
        .patience()
        .some(loop, SLOTS_LIMIT, intact, look -> rings(look, KeyRange.table(Keys.RECEIPTS)))
        .thenCompose(
            read ->
                Futures.all(
                    read.values().stream().map(rings -> ledger.lost(rings, earlier)).toList()))
        .thenApplyAsync(
            lacked -> lacked.stream().anyMatch(loss -> loss.exact() && loss.transfers() == 0),
            loop);
  }

  private boolean holds(Slot slot, Transfer transfer) {
    long key = Streams.slotKey(transfer.stream(), transfer.sequence(), slots);
    return Receipt.reached(Text.receipt(key, slot.value())) > transfer.sequence();
  }

  private static boolean mayFollow(Found found, LossExhibit.Fork fork) {
    return found.position() == 0 || found.position() > fork.builtOn().floor();
  }

  /**
   * Whether a member alone has the heartbeats that the others lack, and gives no token to tell a
   * failover from its having gone back first.
   */
  private boolean mayHaveBeatAlone(String copy, List<Look> looks) {
    ForkSides sides = sides();
    List<String> intact =
        looks.stream()
            .filter(look -> writers.contains(look.copy()) && sides.isIntact(look.shown()))
            .map(Look::copy)
            .toList();
    return intact.equals(List.of(copy))
        && keeper.facts().part(Tails.NONE).tokens().getOrDefault(copy, "").isEmpty();
  }

  /** Ends a look that names no lost transfer. A fork is filed all the same, with these totals. */
  private void noneNamed(
      IntentLogReader.Loss totals,
      Known then,
      List<Look> looks,
      LossExhibit.@Nullable Fork fork,
      Instant since) {
    firstSeen = null;
    spreading = false;
    // A heartbeat that was sent before the fork was known may itself be among the lost.
    ForkSides sides = sides();
    Predicate<Look> placed =
        look ->
            fork == null ? look.due() != null : isPastAFork(look) || sides.forkedAt(look.shown());
    List<Slot> views =
        looks.stream()
            .map(
                look ->
                    new Slot(look.copy(), placed.test(look) && !sides.isIntact(look.shown()), null))
            .map(slot -> mayHaveBeatAlone(slot.copy(), looks) ? slot.perhapsTakenAlone() : slot)
            .toList();
    boolean everyCopy = looks.stream().filter(placed).count() == layout.copies().size();
    // A copy that is away may share in a fork, or hold a disputed transfer.
    boolean concernsNoCopy = fork == null && then.disputes().isEmpty();
    looked(then, totals.exact(), concernsNoCopy || everyCopy);
    if (fork != null) {
      file(
          new LossExhibit(
              fork,
              null,
              0,
              fork.builtOn().floor(),
              pastTheLoss(looks, fork),
              new Finding.Lost(
                  totals.transfers(), totals.amount(), totals.exact() && then.logClosed()),
              mayBeUnlisted(fork, looks) ? List.of() : views,
              false,
              totals.mayEndLater(),
              LossExhibit.NoReply.NONE),
          since);
    }
  }

  /**
   * Whether a member that is away may have kept the lost heartbeats out of its history. The others
   * would then never have been given them, so nothing shows that they lost any.
   */
  private boolean mayBeUnlisted(LossExhibit.Fork fork, List<Look> looks) {
    Windows windows = audit.windows();
    boolean listed =
        fork.builtOn().lacks(windows.verified().heartbeat())
            || windows.unverified().stream()
                .anyMatch(
                    one ->
                        one.heartbeat().equals(fork.acknowledged())
                            && one.readOn().stream().anyMatch(layout::listsCommits));
    return !listed && !looks.stream().map(Look::copy).toList().containsAll(layout.members());
  }

  private void looked(Known then, boolean exact, boolean everyCopy) {
    // A count may be a bound only because a log node's answer was lost, so it gets a second try.
    boolean last = exact || then.equals(lookedFor);
    counted = exact || (counted && then.equals(lookedFor));
    everLookedFor.add(then);
    lookedFor = then;
    completeFor = then.logClosed && everyCopy && last && !spreading ? then : null;
  }

  /** How far the audit has read is no such bound, unless it has read a heartbeat that is lost. */
  private long pastTheLoss(List<Look> looks, LossExhibit.@Nullable Fork fork) {
    Windows windows = audit.windows();
    boolean known =
        looks.stream()
                .anyMatch(look -> look.due() != null && layout.hasMembersPositions(look.copy()))
            || (fork != null
                && windows.unverified().stream()
                    .anyMatch(
                        one -> fork.builtOn().lacks(one.heartbeat()) && windows.isPlaced(one)));
    return known ? upperBound(looks) : Finding.UNBOUNDED;
  }

  /** The highest position that the members have shown. */
  private long upperBound(List<Look> looks) {
    LongStream newest =
        looks.stream().filter(look -> layout.hasMembersPositions(look.copy())).mapToLong(Look::own);
    return Math.max(audit.windows().latestPosition(), newest.max().orElse(0));
  }

  /**
   * Files a loss of the whole store. What one copy lacks is left to the checks on its history.
   *
   * @param count null unless it is of all the slots of the surviving side
   */
  private void file(
      Found found,
      @Nullable LossCount count,
      List<Slot> read,
      Known then,
      List<Look> looks,
      LossExhibit.@Nullable Fork fork,
      Instant since) {
    Transfer first = found.first();
    long bound = pastTheLoss(looks, fork);
    // They were never given what the other side took alone, and so have lost nothing.
    List<String> intact = returnedTo(looks);
    List<Slot> views =
        read.stream()
            .map(
                slot ->
                    intact.contains(slot.copy()) && !holds(slot, first)
                        ? new Slot(slot.copy(), false, slot.value())
                        : slot)
            .toList();
    Predicate<Slot> holds = slot -> holds(slot, first);
    List<Slot> members =
        views.stream()
            .filter(slot -> slot.current() && layout.members().contains(slot.copy()))
            .toList();
    if (fork == null && (members.isEmpty() || members.stream().anyMatch(holds))) {
      return;
    }
    // One member's word may be a wrong read, so without the others it must be said twice.
    boolean confirmed =
        fork != null
            || members.size() == layout.members().size()
            || TransferId.of(first).equals(firstSeen);
    firstSeen = TransferId.of(first);
    if (confirmed) {
      IntentLogReader.Loss totals = found.totals();
      long verified = then.disputes().isEmpty() ? audit.progress().position() : 0;
      // Only known outcomes are counted, and until the log closes more can come.
      boolean exact = totals.exact() && then.logClosed();
      long after = fork == null ? verified : fork.builtOn().floor();
      long through =
          Math.max(
              totals.highest(), found.position() == 0 ? bound : audit.windows().latestPosition());
      List<Slot> seen = withEarlier(first, views);
      // A count from fewer members than the last may include what those alone have skipped.
      boolean fromFewer =
          seen.stream()
                  .filter(slot -> slot.current() && layout.members().contains(slot.copy()))
                  .count()
              > members.size();
      LossExhibit counted =
          new LossExhibit(
              fork,
              first,
              found.position(),
              after,
              through,
              highest(new Finding.Lost(totals.transfers(), totals.amount(), exact), fork),
              seen,
              !found.startKnown(),
              totals.mayEndLater(),
              found.unanswered());
      // The earlier count then stands, but these members lack the transfer too.
      file(
          keeper
              .facts()
              .loss()
              .filter(last -> fromFewer && last.lost().exact())
              .map(last -> last.seenIn(seen))
              .orElse(counted),
          since);
      if (count != null && !fromFewer) {
        keep(count.slots(counted.fullness()));
      }
      boolean everyCopy =
          seen.stream()
                  .filter(
                      slot -> slot.current() || holds.test(slot) || intact.contains(slot.copy()))
                  .count()
              == layout.copies().size();
      if (!abandoned.isReading()) {
        looked(then, exact, everyCopy);
      }
    }
  }

  private void keep(SurvivingSlots counted) {
    if (counted.fullness() > keeper.facts().part(SurvivingSlots.NONE).fullness()) {
      keeper.learn(Facts.of(counted));
    }
  }

  /**
   * A lower bound falls as the log drops its oldest records. The earlier one still holds, and must
   * not keep out the exhibit of a look that has reached more copies.
   */
  private Finding.Lost highest(Finding.Lost counted, LossExhibit.@Nullable Fork fork) {
    return keeper
        .facts()
        .loss()
        .map(LossExhibit::lost)
        .filter(earlier -> fork != null && !counted.exact() && !earlier.exact())
        .filter(earlier -> earlier.transfers() > counted.transfers())
        .orElse(counted);
  }

  /** What a copy has shown of this transfer stays true when it is out of reach, or behind. */
  private List<Slot> withEarlier(Transfer first, List<Slot> views) {
    List<Slot> earlier =
        keeper
            .facts()
            .loss()
            .filter(loss -> first.equals(loss.first()))
            .map(LossExhibit::slots)
            .orElse(List.of());
    return layout.copies().stream()
        .flatMap(
            copy ->
                Stream.concat(views.stream(), earlier.stream())
                    .filter(slot -> slot.copy().equals(copy))
                    .max(Comparator.comparing(Slot::current))
                    .stream())
        .toList();
  }

  private void file(LossExhibit loss, Instant since) {
    List<String> steps =
        List.of(
            loss.fork() == null
                ? "A committed transfer was in no window by the time it was due."
                : "The store accepted a heartbeat on top of one that was older than the last it had acknowledged.",
            "Held every slot against the transfers that the log has as acknowledged.",
            "Read the first lost transfer's slot on each copy.");
    keeper.file(List.of(loss), loss.fork() == null ? Check.LEDGER : Check.HEARTBEAT, since, steps);
  }

  private CompletableFuture<Boolean> file(Dispute dispute, List<Look> looks, Instant since) {
    long position =
        LongStream.of(
                dispute.told().version(),
                audit.ledger().settledAt().getOrDefault(TransferId.of(dispute.told()), 0L),
                dispute.settled().version())
            .filter(one -> one > 0)
            .findFirst()
            .orElse(0);
    return reader
        .slots(dispute.told(), looks)
        .thenApply(
            views -> {
              boolean bounded =
                  looks.stream().anyMatch(look -> layout.hasMembersPositions(look.copy()));
              long through = bounded ? upperBound(looks) : Finding.UNBOUNDED;
              Exhibit exhibit = new DisputeExhibit(dispute, position, through, views);
              keeper.file(
                  List.of(exhibit),
                  Check.LEDGER,
                  since,
                  List.of(
                      "A worker handed in a reply that contradicts a settlement.",
                      "Read that transfer's slot on each copy."));
              return true;
            });
  }
}
