package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.MixTally;
import io.ledgerwatch.audit.exhibit.LimitExhibit;
import io.ledgerwatch.audit.judge.Grouping;
import io.ledgerwatch.audit.judge.LimitRule;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.HoldPool;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the limits that holds share. Write skew conserves money, so no other check can see it.
 *
 * <p>It reads two things: a member's snapshot, which says which holds exist, and the receipts in
 * the members' history from there on. It needs neither the intent log nor the other copies, and
 * goes on up to the first finding of any other check.
 *
 * <p>Another fault can look like a breach, as when a void is lost. So a breach is filed only when
 * the other checks have had their say on what came before it, and it is dropped if one explains it.
 */
public final class LimitAudit {
  private static final Comparator<MixTally.Placed> IN_ORDER =
      Comparator.comparingLong(MixTally.Placed::position)
          .thenComparingLong(MixTally.Placed::stream)
          .thenComparingLong(MixTally.Placed::sequence);

  /** How long a breach waits for the first member, without which its commit cannot be named. */
  private static final long FOR_THE_MEMBER_NANOS = Duration.ofSeconds(15).toNanos();

  /** How long it waits for another check that stands still, as when the log has no quorum. */
  private static final long FOR_THE_OTHERS_NANOS = Duration.ofSeconds(5).toNanos();

  /** A breach that waits is looked at again no sooner, since that goes through its stretch. */
  private static final long REST_NANOS = Duration.ofMillis(100).toNanos();

  /** These find a wrong answer, and leave the history as it is. */
  private static final Set<Check> OF_ANSWERS =
      Set.of(Check.PROBE, Check.SUM, Check.STATEMENT, Check.QUERY, Check.TABLES);

  private final LongSupplier nanoTime;
  private final HoldPool holds;
  private final Workload workload;
  private final boolean wanted;
  private final Layout layout;
  private final Windows windows;
  private final IntentLogAudit ledger;
  private final FactKeeper keeper;

  /** The last snapshot through which the limits have held, or could not be checked. */
  private Window held;

  /** The last operation on each hold up to there, so that a breach can name both placings. */
  private final Map<Long, Transfer> lastOperations = new HashMap<>();

  /** Since when a breach has waited to be filed or dropped. */
  private @Nullable Long undecidedSince;

  private long restsUntil;

  /** The window through which every copy has been read. */
  private long checked;

  /** Whether a breach has been filed, so that nothing later is of interest. */
  private boolean broken;

  /** An operation on a hold, and the member and heartbeats of the history that showed it. */
  private record Shown(Transfer operation, String member, Window after, Window through) {}

  /** The operations from {@link #held} on, and how far the members' history leads without a gap. */
  private record Stretch(List<Shown> operations, Window reached) {}

  /** {@code last} is the operation at which both holds exist. */
  private record Breach(LimitExhibit exhibit, Shown last, boolean awaitsTheFirstMember) {}

  LimitAudit(
      Bank bank,
      Layout layout,
      Windows windows,
      IntentLogAudit ledger,
      FactKeeper keeper,
      LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    holds = bank.holds();
    workload = new Workload(bank);
    wanted = bank.terms().mix().sharedLimits();
    this.layout = layout;
    this.windows = windows;
    this.ledger = ledger;
    this.keeper = keeper;
    held = windows.verified();
    restsUntil = nanoTime.getAsLong();
  }

  Window held() {
    return held;
  }

  /** The last window that may be called verified. After a finding, none is anyway. */
  long clearedThrough() {
    return wanted && keeper.facts().filings().isEmpty() ? held.ordinal() : Long.MAX_VALUE;
  }

  /** Whether it has seen a breach, and has neither filed it nor found it explained. */
  public boolean isUndecided() {
    return undecidedSince != null;
  }

  /**
   * Goes from snapshot to snapshot, for as long as no other check has failed on them.
   *
   * @param checked the window through which every copy has been read
   * @param gathered whether the copies that are not there yet have had their time
   */
  void advance(long checked, Predicate<Window> gathered) {
    this.checked = checked;
    if (!wanted || broken || nanoTime.getAsLong() - restsUntil < 0) {
      return;
    }
    for (Window end : windows.after(held.ordinal())) {
      if (!end.isSound() || (end.ordinal() > checked && !gathered.test(end))) {
        return;
      } else if (present(end).isPresent() && !holdsThrough(end)) {
        restsUntil = nanoTime.getAsLong() + REST_NANOS;
        return;
      }
    }
  }

  /** Whether to go on to the next snapshot. */
  private boolean holdsThrough(Window end) {
    Stretch stretch = readThrough(end);
    Breach breach = firstBreach(stretch).orElse(null);
    if (breach != null) {
      boolean cleared = ledger.cleared() >= breach.last.through.ordinal();
      // Once there is a finding, what the log has against the history is weighed with that.
      if (cleared || keeper.facts().filings().isEmpty()) {
        decide(breach, cleared || (hasWaited() && ledger.overdue().isEmpty()));
      }
      return false;
    }
    if (stretch.reached == end) {
      held = end;
      stretch.operations.forEach(this::remember);
      undecidedSince = keeper.facts().filings().isEmpty() ? null : undecidedSince;
    } else if (end.ordinal() <= checked) {
      keeper.owe("limits", unread(stretch.reached));
      held = end;
      lastOperations.clear();
    }
    return held == end;
  }

  /** One with another member's position could not stand beside those of a later breach. */
  private void remember(Shown one) {
    if (layout.hasMembersPositions(one.member)) {
      lastOperations.put(holds.of(one.operation), one.operation);
    } else {
      lastOperations.remove(holds.of(one.operation));
    }
  }

  /**
   * Judges the history that no sound snapshot follows. It is for when every failed check has been
   * searched, so that the findings say which part of that history can be trusted.
   *
   * @param accounted the last window before which the log can have nothing to add
   * @return that window, or an earlier one if the limits may have been broken in between
   */
  public Window judgeUpToTheFindings(Window accounted) {
    if (!wanted || broken) {
      return accounted;
    }
    Stretch stretch = readThrough(windows.last());
    Breach breach = firstBreach(stretch).orElse(null);
    if (breach == null) {
      undecidedSince = null;
      return earlier(accounted, stretch.reached);
    }
    List<Finding> findings = findings();
    if (findings.stream().anyMatch(one -> comesFirst(one, breach.exhibit))) {
      undecidedSince = null;
      return accounted;
    }
    if (findings.stream().anyMatch(one -> mayExplain(one, breach.exhibit))) {
      undecidedSince = null;
    } else {
      long window = breach.last.through.ordinal();
      // Only a later snapshot shows that the history has left out no void.
      boolean scanned =
          windows.after(window - 1).stream().anyMatch(one -> present(one).isPresent());
      decide(breach, (scanned && accounted.ordinal() >= window) || hasWaited());
    }
    return broken ? accounted : earlier(accounted, breach.last.after);
  }

  private static Window earlier(Window one, Window other) {
    return one.ordinal() <= other.ordinal() ? one : other;
  }

  private List<Finding> findings() {
    Facts facts = keeper.facts();
    return Grouping.entries(keeper.judge(), facts.filings(), facts.coverage()).stream()
        .map(Grouping.Entry::finding)
        .toList();
  }

  /** Only a finding about the stored rows or their history puts what follows it in doubt. */
  private static boolean comesFirst(Finding finding, LimitExhibit breach) {
    return !OF_ANSWERS.contains(finding.check())
        && Objects.requireNonNullElse(finding.firstBadCommit(), finding.badAt()) <= latest(breach);
  }

  /** Whether a finding that has only bounds may have come first, and have touched these holds. */
  private boolean mayExplain(Finding finding, LimitExhibit breach) {
    long hold = holds.of(breach.operations().get(0));
    return finding.firstBadCommit() == null
        && finding.goodThrough() < latest(breach)
        && (finding.lost() != null
            || Stream.concat(
                    finding.accounts().stream().map(Finding.Account::account),
                    finding.transfers().stream().map(holds::of))
                .anyMatch(key -> key == hold || key == holds.partner(hold)));
  }

  private static long latest(LimitExhibit breach) {
    List<Transfer> operations = breach.operations();
    return breach.exact() ? operations.get(operations.size() - 1).version() : breach.through();
  }

  private boolean hasWaited() {
    return undecidedSince != null && nanoTime.getAsLong() - undecidedSince > FOR_THE_OTHERS_NANOS;
  }

  private void decide(Breach breach, boolean othersHaveSpoken) {
    broken = othersHaveSpoken && !breach.awaitsTheFirstMember;
    undecidedSince =
        broken ? null : Objects.requireNonNullElse(undecidedSince, nanoTime.getAsLong());
    if (broken) {
      String step = "Followed both holds of each shared limit through every commit.";
      keeper.file(List.of(breach.exhibit), Check.LIMIT, keeper.now(), List.of(step));
    }
  }

  /** A bit for each hold that a member's snapshot has at a window. */
  private Optional<Long> present(Window window) {
    return layout.members().stream()
        .flatMap(member -> Stream.ofNullable(window.snapshots.get(member)))
        .map(snapshot -> snapshot.total().mix().present())
        .findFirst();
  }

  /** Takes each window from some member that has all of it. */
  private Stretch readThrough(Window end) {
    List<Shown> all = new ArrayList<>();
    Window reached = held;
    for (Window window : windows.after(held.ordinal())) {
      Window after = reached;
      Optional<String> member =
          layout.members().stream()
              .filter(one -> window.ordinal() <= end.ordinal() && shows(one, after, window))
              .max(Comparator.comparing(layout::hasMembersPositions));
      if (member.isPresent()) {
        window.history(member.get()).total().mix().limited().stream()
            .sorted(IN_ORDER)
            .map(this::drawn)
            .filter(operation -> holds.sharesALimit(holds.of(operation)))
            .forEach(operation -> all.add(new Shown(operation, member.get(), after, window)));
        reached = window;
      }
    }
    return new Stretch(all, reached);
  }

  /** The first member may yet show the commit, and then it can be named. */
  private boolean awaitsTheFirstMember(List<Shown> all, Shown last) {
    return !layout.hasMembersPositions(last.member)
        && last.through.ordinal() > checked
        && all.stream()
            .filter(one -> !layout.hasMembersPositions(one.member))
            .allMatch(one -> nanoTime.getAsLong() - one.through.markedAt < FOR_THE_MEMBER_NANOS);
  }

  private boolean shows(String member, Window after, Window through) {
    return layout.listsCommits(member)
        && through.readOn().contains(member)
        && !through.history(member).isGap()
        && windows.commonStart(through, List.of(member)).ordinal() == after.ordinal();
  }

  /** A receipt that is not the one that was drawn is for the check against the log to find. */
  private Transfer drawn(MixTally.Placed one) {
    Receipt receipt = workload.draw(one.stream(), one.sequence());
    return Transfer.of(one.stream(), receipt, Outcome.COMMITTED, one.position(), false);
  }

  private Optional<Breach> firstBreach(Stretch stretch) {
    List<Shown> all = stretch.operations;
    long atTheStart = present(held).orElseThrow();
    Map<Integer, List<Transfer>> byPair = new TreeMap<>();
    Map<Transfer, Integer> places = new HashMap<>();
    for (int place = 0; place < all.size(); place++) {
      Transfer operation = all.get(place).operation;
      int pair = holds.number(holds.of(operation)) / 2;
      byPair.computeIfAbsent(pair, none -> new ArrayList<>()).add(operation);
      places.put(operation, place);
    }
    ToIntFunction<LimitRule.Breach> place = breach -> places.getOrDefault(breach.last(), 0);
    return byPair.entrySet().stream()
        .flatMap(
            pair ->
                LimitRule.firstBreach(holds, existing(pair.getKey(), atTheStart), pair.getValue())
                    .stream())
        .min(Comparator.comparingInt(place))
        .map(
            breach -> {
              Shown last = all.get(place.applyAsInt(breach));
              return new Breach(
                  exhibit(breach, last, stretch.reached), last, awaitsTheFirstMember(all, last));
            });
  }

  private List<Long> existing(int pair, long present) {
    return IntStream.of(2 * pair, 2 * pair + 1)
        .filter(number -> (present >> number & 1) == 1)
        .mapToObj(holds::numbered)
        .toList();
  }

  private LimitExhibit exhibit(LimitRule.Breach breach, Shown last, Window end) {
    Stream<String> others =
        windows.after(last.through.ordinal() - 1).stream()
            .filter(window -> window.ordinal() <= end.ordinal())
            .flatMap(window -> layout.copies().stream().filter(window.readOn()::contains));
    long first = breach.operations().get(0).version();
    List<Transfer> placings =
        breach.existing().stream()
            .flatMap(hold -> Stream.ofNullable(lastOperations.get(hold)))
            .filter(one -> one.move(holds.of(one)) > 0 && one.version() < first)
            .limit(1)
            .toList();
    return new LimitExhibit(
        Stream.concat(Stream.of(last.member), others).distinct().toList(),
        breach.existing().stream()
            .filter(hold -> placings.stream().noneMatch(one -> holds.of(one) == hold))
            .toList(),
        Stream.concat(placings.stream(), breach.operations().stream()).toList(),
        layout.hasMembersPositions(last.member),
        windows.position(last.after),
        windows.upperBound(last.through));
  }

  private Reason unread(Window after) {
    return new Reason(
        ReasonCode.HISTORY_LOST,
        "The shared limits could not be checked after version %d, as no member's history has every commit there."
            .formatted(windows.position(after)));
  }
}
