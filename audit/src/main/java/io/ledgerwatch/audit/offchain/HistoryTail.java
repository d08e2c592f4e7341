package io.ledgerwatch.audit.offchain;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.exhibit.CopyStateMismatch;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.judge.Anomaly;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.search.RowSearch;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A copy's own history from some heartbeat to its end, in order. */
public record HistoryTail(List<Exhibit.Change> changes) {
  /** Stands for a history that cannot be read. */
  public static final HistoryTail NONE = new HistoryTail(List.of());

  private static final int MAX_STEPS = 4;
  private static final int MAX_KEYS = 64;

  /**
   * Only the last acknowledged one counts, and it is among so many unless all lost their replies.
   */
  private static final int LATEST_COMMON = 4096;

  public HistoryTail {
    changes = changes.stream().sorted(Comparator.comparingLong(Exhibit.Change::own)).toList();
  }

  public static HistoryTail of(Capture history) {
    return new HistoryTail(RowSearch.changes(history));
  }

  /** The tails of different rows of one copy, as one. */
  public static HistoryTail merge(List<HistoryTail> tails) {
    return new HistoryTail(tails.stream().flatMap(one -> one.changes.stream()).toList());
  }

  /**
   * The first commits that are wrong in themselves. A wrong amount is not one of them: with no
   * other copy to compare, it may only have replaced a damaged row. Nor is a leg that is left out
   * and whose account is right now, which a damaged row may have had no need of, or has no row.
   *
   * @param position gives the members' position for one of the copy's own
   * @param wrong the accounts that do not follow from the copy's slots now
   */
  public List<StepExhibit> wrongSteps(
      Judge judge, String copy, LongUnaryOperator position, List<CopyStateMismatch.Balance> wrong) {
    return changes.stream()
        .collect(Collectors.groupingBy(Exhibit.Change::own, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(at -> step(copy, position.applyAsLong(at.getKey()), at.getKey(), at.getValue()))
        .filter(step -> judge.anomalies(step).stream().anyMatch(one -> stands(one, wrong)))
        .limit(MAX_STEPS)
        .map(step -> step.changes().size() <= MAX_KEYS ? step : shortened(judge, step))
        .toList();
  }

  private static boolean stands(Anomaly anomaly, List<CopyStateMismatch.Balance> wrong) {
    boolean lacksALeg = anomaly.kind() == Kind.MISSING_LEG && !anomaly.transfers().isEmpty();
    return lacksALeg
        ? anomaly.accounts().stream()
            .anyMatch(
                account ->
                    wrong.stream()
                        .anyMatch(row -> row.key() == account.account() && row.is() != null))
        : anomaly.kind() != Kind.WRONG_AMOUNT;
  }

  /** The same, less the markers that another copy lists alike. Its heartbeats stay. */
  public HistoryTail withoutMarkersOf(HistoryTail other) {
    Set<Exhibit.Change> shared = Set.copyOf(other.changes);
    return new HistoryTail(
        changes.stream()
            .filter(one -> one.key() == Heartbeat.KEY || !shared.contains(one))
            .toList());
  }

  /** Less its balances and most of the receipts that are common. It still ends where it did. */
  HistoryTail thinned(Predicate<TransferId> isCommon) {
    Deque<Exhibit.Change> kept = new ArrayDeque<>();
    int common = 0;
    for (int i = changes.size() - 1; i >= 0; i--) {
      Exhibit.Change change = changes.get(i);
      boolean needed =
          transfer(change).map(TransferId::of).filter(isCommon).isPresent()
              ? ++common <= LATEST_COMMON
              : !Text.isAccount(change.key());
      if (needed || kept.isEmpty()) {
        kept.addFirst(change);
      }
    }
    return new HistoryTail(List.copyOf(kept));
  }

  long end() {
    return changes.isEmpty() ? 0 : changes.get(changes.size() - 1).own();
  }

  /** The first change to one of these rows after the last heartbeat, and after a position. */
  Optional<Exhibit.Change> afterItsHeartbeats(Set<Long> keys, long shared) {
    long last = Math.max(shared, heartbeats().isEmpty() ? 0 : heartbeats().lastKey());
    return changes.stream().filter(one -> keys.contains(one.key()) && one.own() > last).findFirst();
  }

  /** The position of each transfer's receipt. */
  public Map<TransferId, Long> receipts() {
    Map<TransferId, Long> positions = new HashMap<>();
    for (Exhibit.Change change : changes) {
      transfer(change).ifPresent(one -> positions.putIfAbsent(TransferId.of(one), change.own()));
    }
    return positions;
  }

  /**
   * The transfers that some slots hold now or have held in this stretch, and whose receipts no
   * change here wrote. Most are simply older than the stretch.
   */
  public List<Transfer> unlisted(Map<Long, String> slotsNow) {
    Map<TransferId, Long> listed = receipts();
    return Stream.concat(
            changes.stream().flatMap(change -> transfer(change.key(), change.before()).stream()),
            new TreeMap<>(slotsNow)
                .entrySet().stream()
                    .flatMap(slot -> transfer(slot.getKey(), slot.getValue()).stream()))
        .filter(one -> !listed.containsKey(TransferId.of(one)))
        .toList();
  }

  /** Whether its first heartbeat, if it has any, replaced this one. */
  public boolean goesOnFrom(Heartbeat heartbeat) {
    return changes.stream()
        .filter(change -> change.key() == Heartbeat.KEY)
        .limit(1)
        .allMatch(first -> heartbeat.equals(Text.heartbeat(first.before())));
  }

  /** Whether it has another heartbeat in the place of this one, and never had this. */
  public boolean passesOver(Heartbeat heartbeat) {
    Collection<Heartbeat> written = heartbeats().values();
    return !written.contains(heartbeat)
        && written.stream().anyMatch(other -> other.ordinal() == heartbeat.ordinal());
  }

  /** Each heartbeat that it wrote, by position. */
  NavigableMap<Long, Heartbeat> heartbeats() {
    NavigableMap<Long, Heartbeat> written = new TreeMap<>();
    changes.stream()
        .filter(change -> change.key() == Heartbeat.KEY)
        .forEach(change -> written.put(change.own(), Text.heartbeat(change.after())));
    return written;
  }

  private static StepExhibit step(String copy, long position, long own, List<Exhibit.Change> all) {
    List<Long> keys = all.stream().flatMap(HistoryTail::concerned).distinct().toList();
    return new StepExhibit(
        copy, StepExhibit.Grain.POSITION, position, own, keys, all, List.of(), List.of());
  }

  /** A large commit is shown by its first wrong rows, with all that bears on them. */
  private static StepExhibit shortened(Judge judge, StepExhibit step) {
    List<Long> keys =
        Stream.concat(
                judge.anomalies(step).get(0).accounts().stream().map(Finding.Account::account),
                step.changes().stream()
                    .filter(
                        one ->
                            Text.isSlot(one.key())
                                && !Text.isBookkeeping(one.key(), one.after())
                                && transfer(one).isEmpty())
                    .map(Exhibit.Change::key))
            .limit(MAX_KEYS)
            .toList();
    List<Exhibit.Change> bearing =
        step.changes().stream().filter(one -> concerned(one).anyMatch(keys::contains)).toList();
    return new StepExhibit(
        step.copy(),
        step.grain(),
        step.position(),
        step.commit(),
        keys,
        bearing,
        List.of(),
        List.of());
  }

  /** The row that a change wrote, and the accounts that it names if it is a receipt. */
  private static Stream<Long> concerned(Exhibit.Change change) {
    return Stream.concat(
        Stream.of(change.key()), transfer(change).stream().flatMap(one -> one.accounts().stream()));
  }

  private static Optional<Transfer> transfer(Exhibit.Change change) {
    return transfer(change.key(), change.after());
  }

  private static Optional<Transfer> transfer(long key, @Nullable String value) {
    return Optional.ofNullable(Text.receipt(key, value))
        .filter(receipt -> !receipt.fences())
        .map(receipt -> Transfer.unknown(Streams.ofSlotKey(key), receipt));
  }
}
