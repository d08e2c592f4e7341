package io.ledgerwatch.harness.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.Versions;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.NumberingExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Filing;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.search.CapturedHistory;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.audit.search.WindowSearch;
import io.ledgerwatch.audit.search.WindowSearch.Side;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.check.Audit;
import io.ledgerwatch.harness.check.TalliedRead;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Turns a window whose history failed a check into exhibits, from the copies' first answers. */
final class WindowExaminer {
  private static final Duration FETCH_LIMIT = Duration.ofSeconds(8);
  private static final Duration SECOND_ANSWER_LIMIT = Duration.ofMillis(1500);
  private static final int MAX_KNOWN = 200_000;

  /** A part of one copy's history, in its own positions. */
  private record Question(String copy, KeyRange range, long after, long through) {}

  /** Where the second answers differ from the first, and whether all of them came. */
  private record Again(List<ListingExhibit> listings, boolean answered) {}

  /** The rows that were fetched of a window, at these versions of each copy, and what they show. */
  private record Found(
      List<Side> sides,
      Function<String, Versions> versions,
      WindowSearch search,
      Set<TransferId> known) {}

  private final Loop loop;
  private final Auditors auditors;
  private final Layout layout;
  private final IntentLogReader ledger;
  private final Audit audit;
  private final FactKeeper keeper;
  private final int slots;
  private final Executor slowWork;
  private final Renumbered renumbered;

  /** For each window, the transfers on which its copies differed. */
  private final NavigableMap<Long, Set<TransferId>> differing = new TreeMap<>();

  /**
   * For each copy, the windows about which it has given two answers. Later searches rely on neither
   * answer.
   */
  private final Map<String, NavigableSet<Long>> withdrawn = new HashMap<>();

  /** For each window that was examined, where every copy has its heartbeat. */
  private final Map<Long, Exhibit> numberings = new TreeMap<>();

  /** The windows whose rows have been asked for. */
  private final Set<Long> asked = new HashSet<>();

  /** Whether some search has gone without a part of its window in which the copies may differ. */
  private boolean leftOut;

  WindowExaminer(
      Auditors auditors,
      IntentLogReader ledger,
      Audit audit,
      FactKeeper keeper,
      int slots,
      Executor slowWork) {
    this.slots = slots;
    this.loop = audit.scope();
    this.auditors = auditors;
    this.layout = auditors.layout();
    this.ledger = ledger;
    this.audit = audit;
    this.keeper = keeper;
    this.slowWork = slowWork;
    renumbered = new Renumbered(layout, audit.windows(), keeper);
  }

  boolean isWithdrawn(String copy, long after, long through) {
    return !withdrawn(copy).subSet(after, false, through, true).isEmpty();
  }

  /** Whether a window has been searched in vain, so that it may hide an earlier bad commit. */
  boolean isUnread(Window window) {
    return asked.contains(window.ordinal()) && !differing.containsKey(window.ordinal());
  }

  /**
   * Files what the window shows. Completes with whether every copy and every outcome could be had.
   */
  CompletableFuture<Boolean> examine(Window end, Window.Failure failure) {
    Windows windows = audit.windows();
    List<String> read =
        layout.copies().stream()
            .filter(copy -> end.readOn().contains(copy) && !withdrawn(copy).contains(end.ordinal()))
            .toList();
    Map<String, TalliedRead> readings = new LinkedHashMap<>();
    Window start =
        windows.commonStart(end, read.stream().filter(copy -> !end.history(copy).isGap()).toList());
    for (String copy : read) {
      TalliedRead whole = windows.between(start, end, copy);
      readings.put(copy, whole.isGap() ? end.history(copy) : whole);
    }
    readings.values().removeIf(reading -> reading.pieces().isEmpty());
    if (!readings.isEmpty()) {
      asked.add(end.ordinal());
    }
    Narrower narrower = new Narrower(loop, auditors, slowWork, slots, readings.values());
    return narrower
        .first()
        .thenCompose(narrowing -> find(start, end, readings, narrower, narrowing))
        .thenComposeAsync(
            found -> {
              boolean all = found.map(some -> some.sides.size()).orElse(0) == readings.size();
              leftOut |= !all;
              return found
                  .map(some -> explain(start, end, some, failure))
                  .orElseGet(() -> CompletableFuture.completedFuture(true))
                  .thenCompose(complete -> completeFiled(end).thenApply(done -> complete && all));
            },
            loop);
  }

  /**
   * An earlier window's exhibit may say that a copy lacks what it has in a part that was left out.
   */
  private CompletableFuture<?> completeFiled(Window end) {
    return Futures.all(
        keeper.facts().filings().stream()
            .filter(filing -> leftOut && filing.exhibit() instanceof PlacementExhibit)
            .map(
                filing ->
                    withUnsearched(end, List.of(filing.exhibit()))
                        .thenAccept(
                            whole ->
                                keeper.file(
                                    whole, filing.check(), filing.reportedAt(), filing.steps())))
            .toList());
  }

  private CompletableFuture<List<Exhibit>> withUnsearched(Window end, List<Exhibit> exhibits) {
    return leftOut
        ? new UnsearchedReceipts(loop, auditors, audit.windows(), end).add(exhibits)
        : CompletableFuture.completedFuture(exhibits);
  }

  /** Fetches rows until they hold every receipt of the transfers that they put in doubt. */
  private CompletableFuture<Optional<Found>> find(
      Window start,
      Window end,
      Map<String, TalliedRead> readings,
      Narrower narrower,
      Narrowing narrowing) {
    leftOut |= narrowing.leavesOutDifferences();
    Function<String, Versions> versions =
        copy -> narrowing.versions(Objects.requireNonNull(readings.get(copy)));
    return histories(readings, narrowing)
        .thenCompose(
            histories -> {
              if (histories.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              List<Side> sides =
                  histories.entrySet().stream()
                      .map(entry -> side(entry.getKey(), entry.getValue(), start, end))
                      .toList();
              CompletableFuture<Found> searched = search(start, end, sides, versions);
              return narrowing.equals(Narrowing.NONE)
                  ? searched.thenApply(Optional::of)
                  : searched.thenComposeAsync(
                      found ->
                          narrower
                              .widen(narrowing, found.search.involved())
                              .thenCompose(
                                  wider ->
                                      wider.equals(narrowing)
                                          ? CompletableFuture.completedFuture(Optional.of(found))
                                          : find(start, end, readings, narrower, wider)),
                      loop);
            });
  }

  /** Copies whose tallies are equal in every way gave the same answer, so one speaks for all. */
  private CompletableFuture<Map<String, CapturedHistory>> histories(
      Map<String, TalliedRead> readings, Narrowing narrowing) {
    Map<PieceTally, CompletableFuture<CapturedHistory>> byTally = new HashMap<>();
    return auditors
        .patience()
        .some(
            loop,
            FETCH_LIMIT,
            List.copyOf(readings.keySet()),
            copy -> {
              TalliedRead reading = Objects.requireNonNull(readings.get(copy));
              Supplier<CompletableFuture<CapturedHistory>> own =
                  () ->
                      auditors
                          .captured(narrowing.pieces(reading), narrowing.versions(reading))
                          .thenApplyAsync(CapturedHistory::new, slowWork);
              return byTally.compute(
                  reading.total(),
                  (tally, same) ->
                      same == null
                          ? own.get()
                          : same.exceptionallyComposeAsync(failure -> own.get(), loop));
            });
  }

  private Side side(String copy, CapturedHistory history, Window start, Window end) {
    StepExhibit.Grain grain =
        layout.listsCommits(copy) ? StepExhibit.Grain.POSITION : StepExhibit.Grain.READS;
    boolean outran =
        layout.isNumbered(copy)
            && history.within(KeyRange.single(Heartbeat.KEY), 0, Long.MAX_VALUE).stream()
                .noneMatch(change -> change.own() == end.own(copy));
    boolean counts = !renumbered.in(start, end).contains(copy);
    return new Side(
        copy,
        history,
        grain,
        counts && layout.hasMembersPositions(copy),
        counts && layout.isNumbered(copy),
        keeper.judge().setting().borrowers().contains(copy),
        outran ? 0 : end.own(copy),
        audit.windows().between(start, end, copy).isGap() ? end.history(copy).pieces() : List.of());
  }

  private CompletableFuture<Found> search(
      Window start, Window end, List<Side> sides, Function<String, Versions> versions) {
    Bank bank = keeper.judge().setting().bank();
    long after = audit.windows().position(start);
    List<TransferId> suspects = audit.ledger().suspects(end.ordinal());
    Set<TransferId> known = new HashSet<>();
    differing.headMap(end.ordinal(), false).values().stream()
        .filter(ids -> known.size() < MAX_KNOWN)
        .forEach(known::addAll);
    return CompletableFuture.supplyAsync(
        () ->
            new Found(
                sides, versions, new WindowSearch(bank, sides, after, suspects, known), known),
        slowWork);
  }

  /** Reads show a wrong row only once it changes, and a gap can hide when it went wrong. */
  private Exhibit withItsGap(Exhibit exhibit, Window end) {
    Windows windows = audit.windows();
    return exhibit instanceof StepExhibit step
            && step.grain() == StepExhibit.Grain.READS
            && windows.between(windows.verified(), end, step.copy()).isGap()
        ? step.followingAGap()
        : exhibit;
  }

  /** Adds what the log and the copies can say of it, and files that. It starts on any thread. */
  private CompletableFuture<Boolean> explain(
      Window start, Window end, Found found, Window.Failure failure) {
    Judge judge = keeper.judge();
    List<Side> sides = found.sides;
    WindowSearch search = found.search;
    ToLongFunction<String> served = copy -> from(start, sides, copy);
    AtomicBoolean placed = new AtomicBoolean(true);
    ReceiptPositions positions =
        new ReceiptPositions(
            loop, auditors, served, audit.windows().position(start), end, () -> placed.set(false));
    List<Piece> workedOut =
        sides.stream()
            .filter(side -> side.grain() == StepExhibit.Grain.READS)
            .map(Side::copy)
            .map(copy -> Piece.history(copy, KeyRange.ALL, served.applyAsLong(copy), end.own(copy)))
            .toList();
    return logged(search.involved())
        .thenApply(records -> withTrustedVersions(records, sides))
        .thenCombineAsync(positions.ofSteps(search), search::exhibits, slowWork)
        .thenComposeAsync(positions::refine, loop)
        .thenComposeAsync(
            new PeerSteps(loop, auditors, workedOut, () -> placed.set(false))::add, loop)
        .thenComposeAsync(
            new EarlierReceipts(loop, auditors, judge, audit.windows(), start)::add, loop)
        .thenComposeAsync(exhibits -> withUnsearched(end, exhibits), loop)
        .thenComposeAsync(
            new HeldRows(
                    loop,
                    auditors,
                    audit.windows(),
                    slowWork,
                    search,
                    served,
                    () -> placed.set(false))
                ::add,
            loop)
        .thenCompose(new AppliedAborts(this::logged, search, slowWork)::count)
        .thenComposeAsync(
            all -> {
              differing.put(end.ordinal(), search.differing());
              List<Exhibit> faulty =
                  Stream.concat(
                          renumbered.upToASecondSlip(all).stream(), extended(search, found.known))
                      .map(exhibit -> withItsGap(exhibit, end))
                      .filter(exhibit -> !judge.anomalies(exhibit).isEmpty())
                      .toList();
              return askAgain(start, end, sides, found.versions, faulty)
                  .thenApply(
                      again -> file(start, end, sides, failure, faulty, again) && placed.get());
            },
            loop);
  }

  private CompletableFuture<List<Transfer>> logged(List<TransferId> ids) {
    return ledger.transfers(TransferId.byStream(ids));
  }

  /** Once the first member has misnumbered commits, so may the replies. */
  private List<Transfer> withTrustedVersions(List<Transfer> records, List<Side> sides) {
    boolean slipped =
        sides.stream()
            .anyMatch(side -> side.copy().equals(layout.members().get(0)) && !side.labels());
    return slipped
        ? records.stream()
            .map(one -> Transfer.of(one.stream(), one.receipt(), one.outcome(), 0, one.settled()))
            .toList()
        : records;
  }

  /** The exhibits of earlier windows whose transfers this one shows too. */
  private Stream<Exhibit> extended(WindowSearch search, Set<TransferId> known) {
    return keeper.facts().filings().stream()
        .map(Filing::exhibit)
        .filter(PlacementExhibit.class::isInstance)
        .map(PlacementExhibit.class::cast)
        .filter(one -> known.contains(one.id()) && search.differing().contains(one.id()))
        .map(search::extend);
  }

  private boolean file(
      Window start,
      Window end,
      List<Side> sides,
      Window.Failure failure,
      List<Exhibit> faulty,
      Again again) {
    List<ListingExhibit> listings = again.listings;
    List<String> steps =
        List.of(
            "The %s check failed between versions %d and %d."
                .formatted(
                    failure.check().name().toLowerCase(Locale.ROOT),
                    audit.windows().position(start),
                    audit.windows().position(end)),
            "Compared the captured changes of %s, commit by commit."
                .formatted(Explanation.names(sides.stream().map(Side::copy).toList())),
            !listings.isEmpty()
                ? "Asked again, a copy gave another answer."
                : again.answered
                    ? "Asked the blamed copies again, and none took its answer back."
                    : Filing.UNCONFIRMED);
    listings.forEach(listing -> withdrawn(listing.copy()).add(end.ordinal()));
    // A copy that lists its commits shows which one is the first misnumbered. For any other, the
    // positions of its heartbeats are the only evidence.
    Exhibit numbering = numbering(start, end, copy -> !layout.listsCommits(copy));
    if (listings.isEmpty()) {
      numberings.put(end.ordinal(), numbering(start, end, copy -> true));
    }
    keeper.file(
        listings.isEmpty()
            ? Stream.concat(faulty.stream(), Stream.of(numbering)).toList()
            : listings,
        failure.check(),
        failure.at(),
        steps);
    return listings.isEmpty()
        && again.answered
        && sides.stream()
            .filter(Side::numbered)
            .map(Side::copy)
            .noneMatch(renumbered.in(start, end)::contains)
        && faulty.stream().noneMatch(WindowExaminer::lacksOutcome);
  }

  /** For when no transfer shows the cause: numbers that slip in an idle run show in heartbeats. */
  void fileNumberings(Instant reportedAt) {
    keeper.file(List.copyOf(numberings.values()), Check.AGREEMENT, reportedAt, List.of());
  }

  private Exhibit numbering(Window start, Window end, Predicate<String> wanted) {
    Map<String, Long> positions = new TreeMap<>();
    end.readOn().stream()
        .filter(copy -> layout.promisesPositions(copy) && wanted.test(copy))
        .forEach(copy -> positions.put(copy, end.own(copy)));
    return new NumberingExhibit(end.heartbeat(), audit.windows().position(start), positions);
  }

  private static boolean lacksOutcome(Exhibit exhibit) {
    return exhibit instanceof PlacementExhibit placement
        && (placement.logged() == null || placement.logged().outcome() == Outcome.UNKNOWN);
  }

  /** A listing that was wrong only once is a wrong read, and no commit is to blame for it. */
  private CompletableFuture<Again> askAgain(
      Window start,
      Window end,
      List<Side> sides,
      Function<String, Versions> versions,
      List<Exhibit> faulty) {
    Set<Question> questions = new LinkedHashSet<>();
    for (Exhibit exhibit : faulty) {
      keeper.judge().anomalies(exhibit).stream()
          .flatMap(anomaly -> anomaly.copies().stream())
          .filter(layout::listsCommits)
          .filter(copy -> sides.stream().anyMatch(side -> side.copy().equals(copy)))
          .forEach(
              copy ->
                  questions(exhibit, copy, from(start, sides, copy), end.own(copy))
                      .forEach(questions::add));
    }
    return auditors
        .patience()
        .some(
            loop,
            SECOND_ANSWER_LIMIT,
            List.copyOf(questions),
            question ->
                auditors
                    .read(
                        Piece.history(
                            question.copy, question.range, question.after, question.through))
                    .thenApply(
                        again ->
                            new Capture(
                                List.of(),
                                List.of(
                                    again.changesIn(KeyRange.ALL, versions.apply(question.copy))))))
        .thenApply(
            answers ->
                new Again(
                    sides.stream()
                        .flatMap(side -> listing(start, end, side, answers).stream())
                        .toList(),
                    answers.size() == questions.size()));
  }

  /** The position above which a copy serves all of the window. */
  private static long from(Window start, List<Side> sides, String copy) {
    return sides.stream()
        .filter(side -> side.copy().equals(copy))
        .flatMap(side -> side.only().stream())
        .mapToLong(Piece::after)
        .max()
        .orElseGet(() -> start.own(copy));
  }

  private Optional<ListingExhibit> listing(
      Window start, Window end, Side side, Map<Question, Capture> answers) {
    Set<Change> first = new LinkedHashSet<>();
    Set<Change> second = new LinkedHashSet<>();
    answers.forEach(
        (question, answer) -> {
          if (question.copy.equals(side.copy())) {
            first.addAll(side.history().within(question.range, question.after, question.through));
            second.addAll(RowSearch.changes(answer));
          }
        });
    List<Change> onlyFirst =
        first.stream().filter(change -> !second.contains(change)).limit(100).toList();
    List<Change> onlySecond =
        second.stream().filter(change -> !first.contains(change)).limit(100).toList();
    Windows windows = audit.windows();
    return first.equals(second)
        ? Optional.empty()
        : Optional.of(
            new ListingExhibit(
                side.copy(),
                windows.position(start),
                windows.upperBound(end),
                onlyFirst,
                onlySecond));
  }

  /** A step is asked for whole, since the row that a listing left out is in no exhibit. */
  private static Stream<Question> questions(
      Exhibit exhibit, String copy, long after, long through) {
    if (exhibit instanceof PlacementExhibit placement) {
      return placement.copies().stream()
          .flatMap(shown -> shown.receipts().stream())
          .map(write -> new Question(copy, KeyRange.single(write.slot().key()), after, through));
    }
    StepExhibit step = (StepExhibit) exhibit;
    return step.changes().isEmpty()
        ? step.keys().stream().map(key -> new Question(copy, KeyRange.single(key), after, through))
        : Stream.of(step.changes().get(0).own())
            .map(own -> new Question(copy, KeyRange.ALL, own - 1, own));
  }

  private NavigableSet<Long> withdrawn(String copy) {
    return withdrawn.computeIfAbsent(copy, none -> new TreeSet<>());
  }
}
