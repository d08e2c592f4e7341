package io.ledgerwatch.report;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Outage;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.RunState;
import io.ledgerwatch.audit.Verdict;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Gathers what the launcher learns into a {@link Report}, and hands it to the views. The verdict is
 * a fail from the first finding on, and a pass only in {@link #finish}. Any thread may call it.
 */
public final class Reporter {
  /** How many faults, and how many pauses, a report keeps. */
  public static final int MAX_EVENTS = 500;

  private static final int MAX_REMARKS = 20;

  /** How far workers may have run on beyond the last state that was heard. */
  private static final long UNHEARD_MILLIS = 3_600_000;

  private static final Reason UNFINISHED =
      new Reason(ReasonCode.UNFINISHED, "The run has not reached a verdict.");

  private final Setup setup;
  private final InstantSource clock;
  private final List<View> views;
  private final SteadyState steady = new SteadyState();
  private final Timeline timeline = new Timeline();
  private final Chronicle chronicle = new Chronicle();
  private final FaultBook faults;
  private final NavigableMap<Long, RunState.Pause> pauses = new TreeMap<>();
  private final Map<String, Evidence> evidence = new HashMap<>();

  /** False for a run of a release that recorded no outages. */
  private boolean timed = true;

  private WorkerRecords.Extent extent = WorkerRecords.Extent.ALL_WORKERS;
  private @Nullable RunState state;
  private List<Finding> findings = List.of();
  private List<Violation> recalled = List.of();
  private List<String> nodesDown = List.of();
  private Resources resources = Resources.NONE;
  private Resources peaks = Resources.NONE;
  private final BitSet faultNumbers = new BitSet();
  private int faultsBefore;
  private Coverage coverage = Coverage.UNKNOWN;
  private LongFunction<String> label = Long::toString;
  private final Map<String, String> knownLabels = new HashMap<>();

  /** By a violation's id and its bad version, which a search may yet narrow. */
  private final Map<String, List<String>> knownLookups = new HashMap<>();

  private final Set<String> warnings = new LinkedHashSet<>();
  private final Set<Reason> causes = new LinkedHashSet<>();
  private @Nullable LostPayments lostPayments;
  private @Nullable Report finished;

  /**
   * What is known before the run starts.
   *
   * @param plan the effective plan, with its TOML names and no secrets
   * @param copies the names of the copies, in order
   */
  public record Setup(
      JsonNode plan, Duration duration, int nodes, List<String> copies, Objectives objectives) {}

  private record Evidence(@Nullable String path, List<String> lookups) {}

  /** Starts by showing a report that says inconclusive. */
  public Reporter(Setup setup, InstantSource clock, List<View> views) {
    this.setup = setup;
    this.clock = clock;
    this.views = List.copyOf(views);
    faults = new FaultBook(setup.plan().at("/harness/worker_nodes").asInt(0));
    publish();
  }

  /** Goes on from an earlier report of the same run: its timeline, faults, pauses and peaks. */
  public synchronized void resume(Report earlier) {
    addWhatItSaw(earlier);
    timeline.resume(earlier.timeline());
    earlier.faults().forEach(this::fault);
    earlier.pauses().forEach(pause -> keep(pauses, pause.atMillis(), pause));
    faultsBefore = earlier.faultsApplied();
    timed = earlier.outages() != null;
    faults.add(Objects.requireNonNullElse(earlier.outages(), List.of()), 0);
    peaks = earlier.resources();
    coverage = earlier.coverage();
  }

  /**
   * Takes from a report of the same run what only its host may have learnt: warnings, the store's
   * leaders and logs, and its names for commits. The store need not be there to ask again.
   */
  public synchronized void addWhatItSaw(Report other) {
    chronicle.add(other);
    other.warnings().forEach(this::keepWarning);
    knownLabels.putAll(other.story().labels());
    other.violations().stream()
        .filter(violation -> !violation.lookups().isEmpty())
        .forEach(
            violation ->
                knownLookups.put(violation.id() + " " + violation.badAt(), violation.lookups()));
    if (!other.story().leaders().isEmpty()) {
      // A fault keeps its first kind, and only this host could tell a leader from a standby.
      other.faults().forEach(this::fault);
    }
  }

  private boolean keepWarning(String text) {
    return warnings.size() < MAX_REMARKS && warnings.add(text);
  }

  public synchronized void note(String line) {
    views.forEach(view -> view.note(Masking.ofProcess().text(line)));
  }

  public synchronized void coverage(Coverage known) {
    coverage = known;
  }

  /** Takes the last counts of the coverage, when the store can no longer be asked for the rest. */
  public synchronized void counts(
      List<Coverage.IngredientUse> ingredients, List<Coverage.WriteError> errors) {
    coverage =
        new Coverage(
            coverage.ledgerwatch(), coverage.members(), coverage.followers(), ingredients, errors);
  }

  /** Takes the way in which the store's own tools print a position. */
  public synchronized void labels(LongFunction<String> storesOwn) {
    // An adapter may have to ask a program for it, and a report is built several times a second.
    Map<Long, String> asked = new HashMap<>();
    label = version -> asked.computeIfAbsent(version, storesOwn::apply);
  }

  /** Takes something that the reader should know, and that is no reason against a pass. */
  public synchronized void warn(String text) {
    if (keepWarning(text)) {
      note("warning: " + text);
    }
  }

  /**
   * Rules out a pass. The reason comes first, because what the harness then sees follows from it.
   */
  public synchronized void cause(Reason reason) {
    if (causes.size() < MAX_REMARKS && causes.add(reason)) {
      note(reason.code() + ": " + reason.text());
    }
  }

  public synchronized void lostPayments(LostPayments list) {
    lostPayments = list;
  }

  public Chronicle chronicle() {
    return chronicle;
  }

  public synchronized List<Finding> findings() {
    return findings;
  }

  public synchronized List<AppliedFault> faults() {
    List<AppliedFault> listed = faults.entries().faults();
    return timed ? listed : listed.stream().map(fault -> fault.with("", null, null, null)).toList();
  }

  /** Takes an earlier report's violations, which fail the run even if no state has them. */
  public synchronized void recall(List<Violation> violations) {
    recalled = List.copyOf(violations);
  }

  /** Whether the last state ended in the auditors' pass. */
  public synchronized boolean isProven() {
    RunState.Ending ending = state == null ? null : state.ending();
    return ending != null && ending.verdict() == Verdict.PASS;
  }

  /** Takes a polled state. */
  public synchronized void state(RunState polled) {
    RunState next = steady.after(polled, clock.instant());
    // What the opening has found out is said at once. Later warnings have figures that still grow.
    if (state != null && state.loadStartedAt() == null) {
      polled.warnings().forEach(this::warn);
    }
    state = next;
    chronicle.state(next);
    if (next.loadStartedAt() != null) {
      timeline.add(next, nodesDown.size(), resources);
    }
    // Late word may take a pause back. Only those that a state has no room for are kept from
    // before.
    if (next.loadStartedAt() != null) {
      boolean full = next.pauses().size() >= RunState.MAX_PAUSES;
      pauses.tailMap(full ? next.pauses().get(0).atMillis() : 0, true).clear();
    }
    next.pauses().forEach(pause -> keep(pauses, pause.atMillis(), pause));
    // A leader that has not yet heard of a finding does not take it back.
    if (!next.findings().isEmpty()) {
      findings = next.findings();
    }
  }

  /** Takes the outages that the nodes remember, which are all that there are from that time on. */
  public synchronized void outages(List<Outage> known, long wholeFromMillis) {
    timed = true;
    faults.add(known, wholeFromMillis);
    if (faults.lacksOutages()) {
      warn("only the longest " + Words.count(OutageBook.MOST) + " outages are listed");
    }
  }

  /**
   * Works out latency and recovery from the workers' records. After a night that takes seconds, in
   * which other threads are not held up.
   */
  public void measure(WorkerRecords records) {
    Report before;
    List<AppliedFault> all;
    synchronized (this) {
      before = current();
      all = faults.all();
    }
    Set<Integer> listed =
        before.faults().stream().map(AppliedFault::number).collect(Collectors.toSet());
    Measures measures =
        new Measures(records, all, listed, before.progress().elapsedMillis() + UNHEARD_MILLIS);
    synchronized (this) {
      faults.measured(measures, before.transfers());
      extent = records.extent();
    }
  }

  /** Takes a fault when it is applied, and again under the same number when more is known. */
  public synchronized void fault(AppliedFault fault) {
    faultNumbers.set(fault.number());
    Instant start = state == null ? null : state.loadStartedAt();
    faults.add(
        fault, start == null ? Map.of() : chronicle.leadersAt(start.plusMillis(fault.atMillis())));
  }

  /** Takes the nodes that are dead, paused or cut off now. */
  public synchronized void nodesDown(Collection<String> nodes) {
    nodesDown = List.copyOf(nodes);
  }

  public synchronized void resources(Resources now) {
    resources = now;
    peaks = peaks.peak(now);
  }

  /**
   * Takes where a finding's evidence was written.
   *
   * @param path from the run's folder
   * @param lookups commands that show the wrong rows in the store itself; may be empty
   */
  public synchronized void evidence(String findingId, String path, List<String> lookups) {
    evidence.put(findingId, new Evidence(path, lookups));
  }

  /** Shows the run as it stands. Call it after each poll; costly views pace themselves. */
  public synchronized void publish() {
    if (finished == null) {
      show(current());
    }
  }

  /** The final report, or else the run as it stands. */
  public synchronized Report current() {
    List<Reason> reasons = Stream.concat(causes.stream(), Stream.of(UNFINISHED)).toList();
    return finished == null ? report(reasons, false, false) : finished;
  }

  /**
   * Gives the final report: a fail if any state had findings, a pass if the last state ended in one
   * and there are no objections, and otherwise inconclusive. Later calls return the same report.
   *
   * @param objections the launcher's own reasons against a pass, such as an interrupt
   */
  public synchronized Report finish(List<Reason> objections) {
    if (finished == null) {
      RunState.Ending ending = state == null ? null : state.ending();
      List<Reason> reasons = new ArrayList<>(causes);
      reasons.addAll(ending == null ? List.of() : ending.reasons());
      reasons.addAll(objections);
      boolean proven = isProven();
      if (!proven && reasons.isEmpty()) {
        reasons.add(UNFINISHED);
      }
      finished = report(reasons.stream().distinct().toList(), proven, true);
      show(finished);
    }
    return finished;
  }

  private void show(Report report) {
    views.forEach(view -> view.show(report));
  }

  private Report report(List<Reason> reasons, boolean proven, boolean ended) {
    Masking masking = Masking.ofProcess();
    LongFunction<String> shownLabel =
        version ->
            masking.name(
                Objects.requireNonNullElseGet(
                    knownLabels.get(Long.toString(version)), () -> label.apply(version)));
    List<Violation> violations =
        findings.isEmpty()
            ? recalled
            : findings.stream()
                .map(finding -> violation(finding, masking, shownLabel))
                .sorted(Violation.ORDER)
                .toList();
    RunState known = state == null ? NoState.YET : state;
    Counts counts = known.counts();
    FaultBook.Entries entries = faults.entries();
    List<Outage> outages = timed ? entries.outages() : null;
    return new Report(
        Report.FORMAT,
        recalled.isEmpty() ? RunState.Ending.of(findings, reasons, proven).verdict() : Verdict.FAIL,
        masking.reasons(violations.isEmpty() ? reasons : withViolations(reasons, violations)),
        known.loadStartedAt(),
        new Report.Transfers(
            counts.recorded(),
            counts.committed(),
            counts.aborted(),
            counts.unknown(),
            counts.wereUnknown(),
            known.unanswered(),
            Timeline.perSecond(counts.committed(), known.loadMillis()),
            timeline.latestPerSecond(),
            known.verifiedTransfers(),
            Timeline.perSecond(known.verifiedTransfers(), known.elapsedMillis())),
        asText(setup.copies(), copy -> known.verifiedThrough().getOrDefault(copy, 0L)),
        violations,
        lostPayments,
        ended,
        clock.instant(),
        new Report.Progress(
            known.phase(),
            state == null ? null : known.leader(),
            known.elapsedMillis(),
            known.loadMillis(),
            setup.duration().toMillis(),
            setup.nodes(),
            nodesDown),
        known.gauges(),
        asText(
            known.checkedThrough().keySet().stream().sorted().toList(),
            (Check check) -> known.checkedThrough().getOrDefault(check, 0L)),
        known.reads(),
        masking.texts(known.notChecked()),
        masking.coverage(coverage),
        masking.texts(
            Stream.concat(warnings.stream(), known.warnings().stream()).distinct().toList()),
        Math.max(faultsBefore, faultNumbers.cardinality()),
        faults(),
        List.copyOf(pauses.values()),
        outages,
        entries.latency(),
        timed ? entries.recovery() : Recovery.NONE,
        setup
            .objectives()
            .judge(known.loadStartedAt() == null ? null : outages, entries.recovery(), extent),
        chronicle.story(known.loadStartedAt(), violations, shownLabel),
        peaks,
        masking.tree(setup.plan()),
        timeline.samples());
  }

  private Violation violation(Finding finding, Masking masking, LongFunction<String> shownLabel) {
    Evidence kept = evidence.getOrDefault(finding.id(), new Evidence(null, List.of()));
    List<String> lookups =
        knownLookups.getOrDefault(finding.id() + " " + finding.badAt(), kept.lookups());
    return Violation.of(
        finding,
        kept.path(),
        lookups.stream().map(masking::name).toList(),
        hasAFollowersNumber(finding) ? Long::toString : shownLabel);
  }

  /** A commit that no member has is given in its copy's positions, which the store cannot print. */
  private boolean hasAFollowersNumber(Finding finding) {
    Long commit = finding.firstBadCommit();
    List<String> followers =
        setup
            .plan()
            .path("followers")
            .valueStream()
            .map(one -> one.path("name").asString(""))
            .toList();
    return commit != null
        && commit != finding.badAt()
        && !finding.copies().isEmpty()
        && followers.containsAll(finding.copies());
  }

  private static List<Reason> withViolations(List<Reason> reasons, List<Violation> violations) {
    List<Reason> all = new ArrayList<>();
    violations.forEach(violation -> all.add(new Reason(ReasonCode.VIOLATION, violation.summary())));
    reasons.stream()
        .filter(reason -> !reason.equals(UNFINISHED) && reason.code() != ReasonCode.VIOLATION)
        .forEach(all::add);
    return all;
  }

  private static <K> Map<K, String> asText(List<K> keys, Function<K, Long> version) {
    Map<K, String> text = new LinkedHashMap<>();
    keys.forEach(key -> text.put(key, version.apply(key).toString()));
    return text;
  }

  private static <K, V> void keep(NavigableMap<K, V> latest, K key, V value) {
    latest.put(key, value);
    if (latest.size() > MAX_EVENTS) {
      latest.pollFirstEntry();
    }
  }
}
