package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** How far an audit has got, for those who pace the load, close the run or report on it. */
public final class AuditStatus {
  private final Loop loop;
  private final Windows windows;
  private final Map<String, CopyAudit> copies;
  private final IntentLogAudit ledger;
  private final Checks checks;
  private final List<SideCheck> sideChecks;
  private final QueryAudit queries;
  private final LimitAudit limits;

  AuditStatus(
      Loop loop,
      Windows windows,
      Map<String, CopyAudit> copies,
      IntentLogAudit ledger,
      Checks checks,
      List<SideCheck> sideChecks,
      QueryAudit queries,
      LimitAudit limits) {
    this.limits = limits;
    this.sideChecks = sideChecks;
    this.queries = queries;
    this.loop = loop;
    this.windows = windows;
    this.copies = copies;
    this.ledger = ledger;
    this.checks = checks;
  }

  /**
   * Whether every copy has been checked through a snapshot at or after a window, with any result.
   */
  public boolean hasSnapshotFrom(long window) {
    return owedAtTheClose().isEmpty()
        && copies.keySet().stream().allMatch(copy -> lastSnapshot(copy).ordinal() >= window);
  }

  /**
   * Whether a new snapshot must be ordered: every one from this window on has been checked, and
   * some copy was missing from it.
   *
   * @param toVerify whether all copies must have it at one heartbeat
   */
  public boolean needsSnapshotFrom(long window, boolean toVerify) {
    long dealtWith = Math.min(slowest(CopyAudit::checkedThrough), ledger.joined());
    List<Window> snapshots =
        windows.after(window - 1).stream().filter(one -> one.snapshot).toList();
    return snapshots.stream().allMatch(one -> one.ordinal() <= dealtWith)
        && owedAtTheClose().isEmpty()
        && (toVerify ? snapshots.stream().noneMatch(this::isVerifiable) : !hasSnapshotFrom(window));
  }

  /** Whether the ledger check has been given all that it needs through a window. */
  public boolean hasJoined(long window) {
    return Math.min(ledger.joined(), ledger.polledWindow()) >= window;
  }

  /** Whether a copy's history and snapshots have been checked through a window, with any result. */
  public boolean hasChecked(String copy, long window) {
    return Objects.requireNonNull(copies.get(copy)).checkedThrough() >= window;
  }

  /**
   * The last window before which the log can have nothing to add.
   *
   * @param counted whether the closed log has been held against the slots
   */
  public Window accounted(boolean counted) {
    long through = counted ? ledger.joined() : ledger.cleared();
    return windows.reach(window -> window.ordinal() <= through, window -> true);
  }

  /** The last heartbeat through which a copy's history and snapshot have been checked. */
  public Window lastSnapshot(String copy) {
    return windows.reach(window -> true, window -> window.snapshots.containsKey(copy));
  }

  /** What the checks through a window are waiting for, in words. */
  public String waitingFor(long window) {
    List<String> waits = new ArrayList<>();
    copies.forEach(
        (copy, audit) -> {
          if (audit.checkedThrough() < window) {
            waits.add(copy + " (" + audit.trouble() + ")");
          }
        });
    if (waits.isEmpty()) {
      waits.addAll(owedAtTheClose());
    }
    if (ledger.polledWindow() < window || (waits.isEmpty() && ledger.cleared() < window)) {
      waits.add("the intent log");
    }
    return String.join("; ", waits);
  }

  /** How far each stage has got, for a node's log. */
  public String inHeartbeats() {
    return "Heartbeat %d is marked, %d read on every copy, %d checked, %d joined, %d cleared and %d verified"
        .formatted(
            windows.last().ordinal(),
            slowest(CopyAudit::historyThrough),
            slowest(CopyAudit::checkedThrough),
            ledger.joined(),
            ledger.cleared(),
            windows.verified().ordinal());
  }

  /** What the next step of progress is waiting for. */
  public String waitingFor() {
    return waitingFor(
        windows.unverified().stream()
            .filter(window -> window.snapshot)
            .findFirst()
            .orElse(windows.last())
            .ordinal());
  }

  /** How old the last verified heartbeat is. */
  public long lagNanos() {
    return loop.nanoTime() - windows.verified().markedAt;
  }

  /** Shared limits are checked on the members, and no copy is verified beyond that. */
  public Map<String, Long> verifiedThrough() {
    Map<String, Long> verified = new LinkedHashMap<>();
    for (String copy : copies.keySet()) {
      Window passed =
          checks.hasSharedLimits()
              ? windows.verified()
              : windows.lastPassed(copy, ledger.cleared());
      verified.put(copy, windows.position(passed));
    }
    return verified;
  }

  /**
   * If the rows of one of some copies have passed their checks through a window, which needs no
   * log: a position at or after it.
   */
  public Optional<Long> passedBeyond(long window, List<String> some) {
    return some.stream()
        .map(copy -> windows.lastPassed(copy, Long.MAX_VALUE))
        .filter(passed -> passed.ordinal() >= window)
        .map(passed -> windows.shownAt(passed).orElse(Finding.UNBOUNDED))
        .min(Long::compare);
  }

  public Map<Check, Long> checkedThrough() {
    long histories = position(slowest(CopyAudit::historyThrough));
    long snapshots =
        copies.keySet().stream()
            .mapToLong(copy -> windows.position(lastSnapshot(copy)))
            .min()
            .orElseThrow();
    Map<Check, Long> checked = new EnumMap<>(Check.class);
    checked.put(Check.TOTAL, snapshots);
    checked.put(Check.COMMITS, histories);
    checked.put(Check.CONTINUITY, snapshots);
    if (checks.hasSharedLimits()) {
      checked.put(Check.LIMIT, windows.position(limits.held()));
    }
    checked.put(Check.AGREEMENT, histories);
    checked.put(Check.LEDGER, position(ledger.cleared()));
    queries.heldThrough().ifPresent(position -> checked.put(Check.QUERY, position));
    return checked;
  }

  public Map<String, Long> drift() {
    return checks.drift();
  }

  public long snapshotNanos() {
    return copies.values().stream().mapToLong(CopyAudit::snapshotNanos).max().orElse(0);
  }

  private List<String> owedAtTheClose() {
    return sideChecks.stream().flatMap(check -> check.waitingFor().stream()).toList();
  }

  private boolean isVerifiable(Window window) {
    return ledger.isSavedAt(window) && window.snapshots.size() == copies.size();
  }

  private long position(long ordinal) {
    return windows.position(windows.reach(window -> window.ordinal() <= ordinal, window -> true));
  }

  private long slowest(ToLongFunction<CopyAudit> through) {
    return copies.values().stream().mapToLong(through).min().orElseThrow();
  }
}
