package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.MixTally;
import io.ledgerwatch.audit.exhibit.LimitExhibit;
import io.ledgerwatch.audit.judge.LimitRule;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.HoldPool;
import io.ledgerwatch.audit.workload.Workload;
import io.ledgerwatch.harness.facts.FactKeeper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks the limits that holds share. Write skew conserves money, so no other check can see it.
 *
 * <p>It takes a stretch that ends in a snapshot and has passed every other check. The snapshot says
 * which holds exist at the end, and the receipts say how that came about. So nothing is carried
 * from one stretch to the next, and a new leader needs no state.
 */
final class LimitAudit {
  private static final Comparator<MixTally.Placed> IN_ORDER =
      Comparator.comparingLong(MixTally.Placed::position)
          .thenComparingLong(MixTally.Placed::stream)
          .thenComparingLong(MixTally.Placed::sequence);

  private static final long PATIENCE_NANOS = Duration.ofSeconds(15).toNanos();

  private final LongSupplier nanoTime;
  private final HoldPool holds;
  private final Workload workload;
  private final boolean wanted;
  private final Layout layout;
  private final Windows windows;
  private final FactKeeper keeper;

  /** An operation on a hold, and the member and heartbeats of the history that showed it. */
  private record Shown(Transfer operation, String member, Window after, Window through) {}

  LimitAudit(Bank bank, Layout layout, Windows windows, FactKeeper keeper, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    holds = bank.holds();
    workload = new Workload(bank);
    wanted = bank.terms().mix().sharedLimits();
    this.layout = layout;
    this.windows = windows;
    this.keeper = keeper;
  }

  /**
   * Files the first breach between the verified heartbeat and a snapshot, and says whether it has
   * found none.
   *
   * @param last whether the stretch will be verified now, so that nothing more of it will be read
   */
  boolean holdThrough(Window end, boolean last) {
    if (!wanted) {
      return true;
    }
    List<Shown> all = new ArrayList<>();
    Window reached = readThrough(end, all);
    if (reached.ordinal() < end.ordinal()) {
      if (last) {
        keeper.owe("limits", unread(reached));
      }
      return true;
    }
    // The first member may yet show the commit, and then it can be named.
    boolean waits =
        !last && nanoTime.getAsLong() - firstUnplaced(all, end).markedAt < PATIENCE_NANOS;
    List<LimitExhibit> breach =
        firstBreach(all, end).filter(one -> one.exact() || !waits).stream().toList();
    if (!breach.isEmpty()) {
      String step = "Followed both holds of each shared limit through every commit.";
      keeper.file(breach, Check.LIMIT, keeper.now(), List.of(step));
    }
    return breach.isEmpty();
  }

  /** Takes each window from some member that has all of it, and says how far that leads. */
  private Window readThrough(Window end, List<Shown> into) {
    Window reached = windows.verified();
    for (Window window : windows.unverified()) {
      Window after = reached;
      Optional<String> member =
          layout.members().stream()
              .filter(one -> window.ordinal() <= end.ordinal() && shows(one, after, window))
              .max(Comparator.comparing(layout::hasMembersPositions));
      if (member.isPresent()) {
        window.history(member.get()).total().mix().limited().stream()
            .sorted(IN_ORDER)
            .forEach(one -> into.add(new Shown(drawn(one), member.get(), after, window)));
        reached = window;
      }
    }
    return reached;
  }

  private Window firstUnplaced(List<Shown> all, Window end) {
    return all.stream()
        .filter(one -> !layout.hasMembersPositions(one.member))
        .map(Shown::through)
        .findFirst()
        .orElse(end);
  }

  private boolean shows(String member, Window after, Window through) {
    return layout.listsCommits(member)
        && through.readOn().contains(member)
        && !through.history(member).isGap()
        && windows.commonStart(through, List.of(member)).ordinal() == after.ordinal();
  }

  /** The check against the intent log has shown that each receipt is the one that was drawn. */
  private Transfer drawn(MixTally.Placed one) {
    Receipt receipt = workload.draw(one.stream(), one.sequence());
    return Transfer.of(one.stream(), receipt, Outcome.COMMITTED, one.position(), false);
  }

  private Optional<LimitExhibit> firstBreach(List<Shown> all, Window end) {
    long present = end.snapshots.values().iterator().next().total().mix().present();
    Map<Integer, List<Transfer>> byPair = new TreeMap<>();
    Map<Transfer, Integer> places = new HashMap<>();
    for (int place = 0; place < all.size(); place++) {
      Transfer operation = all.get(place).operation;
      int number = holds.number(holds.of(operation));
      present ^= 1L << number;
      byPair.computeIfAbsent(number / 2, none -> new ArrayList<>()).add(operation);
      places.put(operation, place);
    }
    long atTheStart = present;
    ToIntFunction<LimitRule.Breach> place = breach -> places.getOrDefault(breach.last(), 0);
    return byPair.entrySet().stream()
        .flatMap(
            pair ->
                LimitRule.firstBreach(holds, existing(pair.getKey(), atTheStart), pair.getValue())
                    .stream())
        .min(Comparator.comparingInt(place))
        .map(breach -> exhibit(breach, all.get(place.applyAsInt(breach)), end));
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
    return new LimitExhibit(
        Stream.concat(Stream.of(last.member), others).distinct().toList(),
        breach.existing(),
        breach.operations(),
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
