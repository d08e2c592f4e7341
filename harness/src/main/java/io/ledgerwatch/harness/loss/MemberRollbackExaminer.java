package io.ledgerwatch.harness.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.LostMarker;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.judge.BookkeepingRule;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.audit.offchain.SurvivorSearch;
import io.ledgerwatch.audit.offchain.Unverified;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.facts.Shown;
import io.ledgerwatch.harness.facts.WorkDone;
import io.ledgerwatch.harness.loss.CopySource.Weighed;
import io.ledgerwatch.harness.loss.LossCount.Found;
import io.ledgerwatch.harness.search.SlotReader.Due;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a member that has lost commits which it had shown, and which another member keeps. No
 * window can tell, as the audit has passed them, and such a member may show no more heartbeats.
 * What a look finds is filed once the next has found it too.
 */
final class MemberRollbackExaminer {
  private static final List<String> STEPS =
      List.of(
          "A member had gone back, or showed no more heartbeats.",
          "Held its slots, as they are now, against the log and the other members', twice.");

  /** A member that goes on taking writes may never be found whole. */
  private static final int MAX_WEIGHINGS = 2;

  private static final int MISSED_HEARTBEATS = 4;
  private static final int MAX_PLACED = 16;

  /** Longer than the windows wait before they go on without a member's heartbeats. */
  private static final long STUCK_MILLIS = 5000;

  private final CopySource source;
  private final Audit audit;
  private final FactKeeper keeper;
  private final Weigher weigher;
  private final Uptimes uptimes;
  private Set<String> unconfirmed = Set.of();
  private final Map<String, Integer> weighings = new HashMap<>();

  /** For each member that lacks a heartbeat which it had shown, the last one sent before it did. */
  private final Map<String, Heartbeat> lacksSince = new HashMap<>();

  private boolean inDoubt;
  private boolean complete;
  private Shown noted = Shown.NONE;

  /** The losses and branches that were filed when the last look began. */
  private List<String> lookedAfter = List.of();

  MemberRollbackExaminer(CopySource source) {
    this.source = source;
    audit = source.audit();
    keeper = source.keeper();
    weigher = new Weigher(source);
    uptimes = new Uptimes(source);
  }

  /** Whether the last look found something for the first time. */
  boolean isConfirming() {
    return inDoubt;
  }

  /** Whether the last look was made with the log closed, and left nothing to weigh. */
  boolean isComplete() {
    return complete && lookedAfter.equals(accusations());
  }

  /** What is filed that a lapse may turn out to explain. */
  List<String> accusations() {
    return source
        .filed(Exhibit.class)
        .filter(one -> one.showsALoss() || one instanceof BranchExhibit)
        .map(Exhibit::subject)
        .sorted()
        .toList();
  }

  /** Whether that look found a minority of the members to have lost commits, and counted them. */
  boolean hasCountedAMinority() {
    return complete && !unconfirmed.isEmpty() && 2 * unconfirmed.size() < source.writers().size();
  }

  void tell(WorkDone done) {
    done.add("records weighed for a rollback", weigher.recordsRead());
  }

  /** Tells later leaders what this one has read. */
  void noteWhatIsShown() {
    uptimes.advance();
    Map<String, Shown.Through> now = new TreeMap<>();
    source.writers().forEach(copy -> now.put(copy, shownHere(copy)));
    if (!now.equals(noted.members())) {
      noted = new Shown(now, uptimes.tails());
      keeper.learn(Facts.of(noted));
    }
  }

  private Shown.Through shownHere(String copy) {
    Window last = audit.windows().lastAgreed(copy);
    return new Shown.Through(last.heartbeat(), audit.windows().position(last));
  }

  /** Where this leader has read the member, its own checks count: one may have failed since. */
  private Shown.Through shownToAnyLeader(String copy) {
    Shown.Through here = shownHere(copy);
    Shown.Through any = keeper.facts().part(Shown.NONE).members().getOrDefault(copy, here);
    boolean readHere =
        audit.windows().unverified().stream()
            .anyMatch(
                one -> one.heartbeat().equals(any.heartbeat()) && one.readOn().contains(copy));
    return any.ordinal() > here.ordinal() && !readHere ? any : here;
  }

  CompletableFuture<Void> look(LossExaminer.Known known) {
    Look look = new Look(known);
    List<String> accusations = accusations();
    weigher.beginARound();
    return source
        .ofEachWriter(copy -> source.row(copy, Heartbeat.KEY))
        .thenApply(
            shown ->
                shown.entrySet().stream()
                    .filter(one -> !look.isMisread(one.getKey(), Heartbeat.read(one.getValue(), 0)))
                    .filter(
                        one ->
                            look.mayHaveGoneBack(one.getKey(), Heartbeat.read(one.getValue(), 0))
                                || look.isOverlooked(one.getKey())
                                || look.isSpared(one.getKey()))
                    .map(Map.Entry::getKey)
                    .toList())
        .thenCompose(
            suspects -> suspects.isEmpty() ? completedFuture(List.of()) : look.at(suspects))
        .thenAcceptAsync(
            found -> take(found, known.logClosed() && !look.missedAWitness, accusations),
            audit.scope());
  }

  private void take(List<MemberRollback> found, boolean isFinal, List<String> accusations) {
    lookedAfter = accusations;
    List<MemberRollback> confirmed =
        found.stream().filter(one -> unconfirmed.contains(one.copy())).toList();
    unconfirmed = found.stream().map(MemberRollback::copy).collect(Collectors.toSet());
    inDoubt = confirmed.size() < found.size();
    found.stream()
        .filter(MemberRollback::whole)
        .forEach(one -> weighings.put(one.copy(), MAX_WEIGHINGS));
    complete = isFinal && unconfirmed.stream().noneMatch(this::isUnweighed);
    if (!confirmed.isEmpty()) {
      keeper.file(confirmed, Check.LEDGER, keeper.now(), STEPS);
    }
  }

  private boolean isUnweighed(String copy) {
    return weighings.getOrDefault(copy, 0) < MAX_WEIGHINGS;
  }

  /** What a member lacks, and where another's history lists some transfers. */
  private record Order(Found found, Map<TransferId, Long> listed) {}

  /** What the audit knew before any member was read. */
  private final class Look {
    private final Progress verified = audit.progress();
    private final Map<String, Shown.Through> shown = new TreeMap<>();
    private final Map<String, Long> passedByUnkept = new HashMap<>();
    private final List<BranchExhibit> branches = source.filed(BranchExhibit.class).toList();
    private final Map<String, Predicate<Heartbeat>> frozen = new HashMap<>();
    private final Due due;
    private final List<String> spared;

    /** Whether a member that is blamed for a loss did not answer. */
    private volatile boolean missedAWitness;

    Look(LossExaminer.Known known) {
      due = new Due(audit.ledger().decided(), audit.ledger().overdue(), known);
      source.writers().forEach(copy -> shown.put(copy, shownToAnyLeader(copy)));
      lacksSince.forEach(
          (copy, last) -> frozen.put(copy, new FrozenRows(source).since(copy, last)));
      spared =
          shown.keySet().stream()
              .filter(copy -> known.logClosed() && source.mayKeepALoss(copy))
              .toList();
    }

    /**
     * Notes the heartbeat that a member shows, and says whether its own history contradicts that.
     */
    boolean isMisread(String copy, Heartbeat shows) {
      if (shows.lacks(had(copy).heartbeat())) {
        lacksSince.putIfAbsent(copy, keeper.facts().heartbeat());
      } else {
        lacksSince.remove(copy);
      }
      return frozen.getOrDefault(copy, any -> false).test(shows);
    }

    /** After a fork it may show a later ordinal, of a heartbeat that was built on its old one. */
    boolean mayHaveGoneBack(String copy, Heartbeat shows) {
      Heartbeat had = had(copy).heartbeat();
      LossExhibit.Fork fork = due.known().fork();
      return shows.lacks(had) || (fork != null && fork.builtOn().lacks(had));
    }

    /**
     * A member that loses commits before the audit has read them is for its windows to judge. But
     * once it has diverged they may find nothing, or set it against the others the wrong way round.
     */
    boolean isOverlooked(String copy) {
      boolean showsNoMore =
          audit.windows().unverified().stream()
                  .filter(window -> window.ordinal() > had(copy).ordinal())
                  .filter(
                      window ->
                          2 * window.readOn().stream().filter(shown::containsKey).count()
                              > shown.size())
                  .filter(window -> !window.readOn().contains(copy))
                  .count()
              > MISSED_HEARTBEATS;
      if (!due.known().logClosed() || !showsNoMore) {
        return false;
      }
      Facts facts = keeper.facts();
      List<String> blamed =
          Grouping.entries(keeper.judge(), facts.filings(), facts.coverage()).stream()
              .flatMap(entry -> source.store().copies().stream().filter(entry.finding()::mayBeOn))
              .toList();
      return unconfirmed.contains(copy)
          || (blamed.isEmpty()
              ? facts.clock().stalledMillis() > STUCK_MILLIS
              : blamed.stream().anyMatch(one -> !one.equals(copy) && shown.containsKey(one)));
    }

    /** Whether, at the close, all the others are said to have lost what this member keeps. */
    boolean isSpared(String copy) {
      return spared.contains(copy);
    }

    CompletableFuture<List<MemberRollback>> at(List<String> suspects) {
      return source
          .unkept()
          .map(this::noteWhoHas)
          .orElse(completedFuture(null))
          .thenCompose(noted -> source.ofEachWriter(copy -> source.present(copy, false)))
          .thenCompose(
              all -> {
                missedAWitness =
                    all.size() < shown.size() && suspects.stream().anyMatch(spared::contains);
                return Futures.all(
                    suspects.stream()
                        .filter(copy -> all.containsKey(copy) && isBehindAnother(copy, all))
                        .map(copy -> at(copy, all))
                        .toList());
              })
          .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
    }

    /** The member that acknowledged a write which was not kept may have taken no other. */
    private CompletableFuture<Void> noteWhoHas(LostMarker write) {
      return source
          .ofEachWriter(copy -> source.row(copy, write.key()))
          .thenAccept(
              rows ->
                  rows.forEach(
                      (copy, row) -> {
                        if (BookkeepingRule.shows(write.key(), write.written(), Text.of(row, 0))) {
                          passedByUnkept.put(copy, write.after());
                        }
                      }));
    }

    /** Whether it has that write, which is as recent as the last heartbeat that it had shown. */
    private boolean hasALateUnkept(String copy) {
      return passedByUnkept.getOrDefault(copy, -1L) >= had(copy).heartbeat().floor();
    }

    /** What every member lacks is the {@link LossExaminer}'s to count. */
    private boolean isBehindAnother(String copy, Map<String, Present> all) {
      Present own = all.get(copy);
      return own != null && all.values().stream().anyMatch(own::isBehind);
    }

    /** The balances are read only for a member that is known to have lost commits. */
    private CompletableFuture<Optional<MemberRollback>> at(String copy, Map<String, Present> all) {
      if (!due.known().logClosed() || !unconfirmed.contains(copy) || !isUnweighed(copy)) {
        return at(copy, Optional.ofNullable(all.get(copy)), all, Optional.empty());
      }
      weighings.merge(copy, 1, Integer::sum);

      return source
          .weighed(copy)
          .thenCompose(
              now ->
                  now.isEmpty()
                      ? at(copy, Optional.ofNullable(all.get(copy)), all, Optional.empty())
                      : at(copy, now.map(Weighed::now), all, now.map(Weighed::weight)));
    }

    private CompletableFuture<Optional<MemberRollback>> at(
        String copy, Optional<Present> now, Map<String, Present> all, Optional<Long> weight) {
      Present own = now.orElseThrow();
      LossCount count =
          new LossCount(
              source.auditors(),
              source.ledger(),
              audit,
              source.bank(),
              source.slots(),
              own.rings(source.slots()),
              due);
      return count
          .first(List.of(), Optional.empty())
          .thenComposeAsync(
              found ->
                  found.isEmpty()
                      ? completedFuture(Optional.empty())
                      : source
                          .log(verified)
                          .thenComposeAsync(
                              log ->
                                  order(found.get(), own, all, log)
                                      .thenComposeAsync(
                                          order -> judge(copy, own, all, order, log, weight),
                                          audit.scope()),
                              audit.scope()),
              audit.scope());
    }

    /**
     * Where replies have no positions, a member that keeps the lost transfers has some for the
     * first of them, and for the latest that this one shares with it.
     */
    private CompletableFuture<Order> order(
        Found found, Present own, Map<String, Present> all, Optional<Unverified> log) {
      Optional<String> witness =
          all.keySet().stream()
              .filter(source.auditors().layout()::hasMembersPositions)
              .filter(copy -> holds(all.get(copy), found.first()))
              .findFirst();
      if (found.first().version() > 0 || witness.isEmpty()) {
        return completedFuture(new Order(found, Map.of()));
      }
      List<Transfer> lost = found.totals().first().stream().limit(MAX_PLACED).toList();
      Stream<Transfer> latest =
          log.stream()
              .flatMap(one -> one.committedOn(own))
              .filter(one -> mostHold(one, all))
              .sorted(Comparator.comparingLong(Transfer::sequence).reversed())
              .limit(MAX_PLACED);
      long after = audit.windows().verified().own(witness.get());
      return Futures.all(
              Stream.concat(lost.stream(), latest)
                  .map(one -> Streams.slotKey(one.stream(), one.sequence(), source.slots()))
                  .distinct()
                  .map(key -> source.history(witness.get(), KeyRange.single(key), after))
                  .toList())
          .thenApply(
              read -> {
                Map<TransferId, Long> at =
                    HistoryTail.merge(read.stream().flatMap(Optional::stream).toList()).receipts();
                // One that is not listed was verified, and so came before all that are.
                return new Order(
                    lost.stream()
                        .map(
                            one ->
                                new LastCommits.Placed(
                                    one, at.getOrDefault(TransferId.of(one), 0L)))
                        .min(Comparator.comparingLong(LastCommits.Placed::position))
                        .filter(first -> first.position() > 0 && found.position() == 0)
                        .map(first -> found.at(first, false))
                        .orElse(found),
                    at);
              });
    }

    private CompletableFuture<Optional<MemberRollback>> judge(
        String copy,
        Present own,
        Map<String, Present> all,
        Order order,
        Optional<Unverified> log,
        Optional<Long> weight) {
      CompletableFuture<Boolean> byTokens =
          isSpared(copy)
              ? uptimes.isAloneInLosingItsTail(copy, had(copy).heartbeat())
              : completedFuture(false);
      return byTokens.thenCompose(alone -> judge(copy, own, all, order, log, weight, alone));
    }

    /**
     * @param aloneLostItsTail whether the members' tokens say that only this one can have gone back
     */
    private CompletableFuture<Optional<MemberRollback>> judge(
        String copy,
        Present own,
        Map<String, Present> all,
        Order order,
        Optional<Unverified> log,
        Optional<Long> weight,
        boolean aloneLostItsTail) {
      Found found = order.found();
      // With no positions to order them by, only a verified one is known to have been shown.
      Transfer lacked =
          found.totals().first().stream()
              .filter(one -> found.position() == 0 && isVerified(one, log))
              .findFirst()
              .orElse(found.first());
      TransferId first = TransferId.of(lacked);
      boolean wasVerified = isVerified(lacked, log);
      Shown.Through had = had(copy);
      boolean wentBack = own.heartbeat().lacks(had.heartbeat());
      // A version alone does not show that it had the transfer: the others may have used it again.
      boolean wasShown =
          found.position() > 0
              && found.position() <= had.position()
              && wentBack
              && !audit.ledger().cameAfter(first, had.ordinal());
      boolean seen = wasVerified || wasShown;
      // It may have shown only heartbeats. To lose those is still more than to be deposed.
      boolean wentBackAlone = wentBack && due.known().fork() == null;
      List<Transfer> itsOwn =
          log.filter(any -> wentBackAlone || isSpared(copy)).stream()
              .flatMap(one -> one.committedOn(own))
              .filter(one -> !mostHold(one, all))
              .toList();
      // One that keeps what the others have lost took it before all that it lacks.
      boolean lackedFirst = aloneLostItsTail || allFollow(itsOwn, found.totals().first());
      if (!seen
          && (found.position() == 0
              || !mostHold(lacked, all)
              || !(wentBackAlone || lackedFirst || isOverlooked(copy)))) {
        return completedFuture(Optional.empty());
      }
      Map<String, Long> reached = new TreeMap<>();
      all.forEach((member, slots) -> reached.put(member, slots.reached(first, source.slots())));
      reached.put(copy, own.reached(first, source.slots()));
      long before = seen ? had.ordinal() : windowOf(found.position());
      // A new leader does not know what came after a heartbeat, but positions order what most hold.
      boolean byPositions = due.known().fork() == null || (!seen && lackedFirst);
      long after = seen ? had.position() : found.position();
      boolean wentBackFromMost = (wentBackAlone || aloneLostItsTail) && mostHold(lacked, all);
      Transfer later =
          log.stream()
              .flatMap(one -> one.committedOn(own))
              .filter(
                  one ->
                      wasVerified
                          || audit.ledger().cameAfter(TransferId.of(one), before)
                          || (byPositions && position(one, order) > after && mostHold(one, all)))
              .filter(one -> seen || mostHold(one, all))
              .findFirst()
              // Its backup was of their history, so it took what they lack after it went back.
              .or(() -> itsOwn.stream().filter(any -> wentBackFromMost).findFirst())
              .orElse(null);
      boolean shared =
          wentBackFromMost || (later != null && mostHold(lacked, all) && mostHold(later, all));
      long shownThrough =
          wasShown || (wasVerified && found.position() > 0) ? had.position() : verified.position();
      long lost = found.totals().transfers();
      long passed =
          Math.max(passed(copy, own), wentBackAlone && hasALateUnkept(copy) ? had.position() : 0);
      return weight
          .map(sum -> weigher.search(verified.join(), log, own, sum, lost))
          .orElse(completedFuture(Optional.empty()))
          .thenCombineAsync(
              wentBack ? uptimes.mayHaveRunSince(copy, had.heartbeat()) : completedFuture(false),
              (search, sameLife) ->
                  Optional.of(
                          new MemberRollback(
                              copy,
                              shownThrough,
                              lacked,
                              found.position(),
                              found.startKnown(),
                              reached,
                              passed,
                              later,
                              shared,
                              new Finding.Lost(
                                  lost,
                                  found.totals().amount(),
                                  found.totals().exact()
                                      && !found.totals().mayEndLater()
                                      && due.known().logClosed()),
                              search.filter(SurvivorSearch::isWhole).isPresent(),
                              sameLife))
                      .filter(lapse -> !keeper.judge().anomalies(lapse).isEmpty()),
              source.slowWork());
    }

    private long position(Transfer transfer, Order order) {
      long told = source.auditors().layout().repliesHavePositions() ? transfer.version() : 0;
      return order.listed().getOrDefault(TransferId.of(transfer), told);
    }

    /** Whether some share a stream with the earlier ones, and each of those comes later in it. */
    private static boolean allFollow(List<Transfer> transfers, List<Transfer> earlier) {
      Map<Long, Long> first =
          earlier.stream()
              .collect(Collectors.toMap(Transfer::stream, Transfer::sequence, Math::min));
      return transfers.stream()
          .filter(one -> first.containsKey(one.stream()))
          .map(one -> one.sequence() > first.getOrDefault(one.stream(), 0L))
          .reduce(Boolean::logicalAnd)
          .orElse(false);
    }

    private boolean mostHold(Transfer transfer, Map<String, Present> all) {
      return 2 * all.values().stream().filter(one -> holds(one, transfer)).count() > shown.size();
    }

    private boolean holds(@Nullable Present member, Transfer transfer) {
      return member != null
          && member.reached(TransferId.of(transfer), source.slots()) > transfer.sequence();
    }

    /** The ordinal of the first heartbeat that is known to follow a position. */
    private long windowOf(long position) {
      return audit.windows().unverified().stream()
          .filter(window -> window.heartbeat().floor() >= position)
          .mapToLong(Window::ordinal)
          .findFirst()
          .orElse(Long.MAX_VALUE);
    }

    private static boolean isVerified(Transfer transfer, Optional<Unverified> log) {
      return log.filter(one -> one.isVerified(TransferId.of(transfer))).isPresent();
    }

    /**
     * A position on the members that a snapshot has passed, by what it shows, by a write that it
     * took after a heartbeat that it missed, or by its own.
     */
    private long passed(String copy, Present now) {
      boolean numbered = source.auditors().layout().promisesPositions(copy);
      long byRows = Math.max(now.heartbeat().floor(), passedByUnkept.getOrDefault(copy, 0L));
      long byBranch =
          branches.stream()
              .filter(branch -> branch.copy().equals(copy))
              .flatMap(branch -> Stream.ofNullable(branch.missed()))
              .mapToLong(Heartbeat::floor)
              .reduce(0, Math::max);
      return Math.max(Math.max(byRows, byBranch), numbered ? now.position() : 0);
    }

    private Shown.Through had(String copy) {
      return Objects.requireNonNull(shown.get(copy), copy);
    }
  }
}
