package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Findings;
import io.ledgerwatch.audit.Investigator;
import io.ledgerwatch.audit.Investigator.Conclusion;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Shard;
import io.ledgerwatch.audit.ShardTally;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Tallier;
import io.ledgerwatch.audit.Tally;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** A lead auditor in brief: it makes the checks on a model, and hands failures to a real search. */
final class ModelAudit {
  private static final KeyRange ACCOUNTS = KeyRange.table(Keys.ACCOUNTS);

  final Map<String, String> evidence = new HashMap<>();
  final Set<Conclusion> conclusions = EnumSet.noneOf(Conclusion.class);
  List<Finding> findings = List.of();

  /** Whether it only takes snapshots: no probes, no point reads and no ledger check. */
  boolean snapshotsOnly;

  /** Copies that a search reaches, though the checks have not got to them yet. */
  final Set<String> unchecked = new HashSet<>();

  /** How long the next leader spends on faults after the first. */
  Duration flood = Duration.ofHours(1);

  private final ModelLoad load;
  private final ModelStore store;
  private final Probes probes;
  private final List<Suspicion> waiting = new ArrayList<>();
  private final List<Suspicion> interrupted = new ArrayList<>();
  private final Map<String, Tally> expected = new HashMap<>();
  private Search search;
  private Map<Shard, ShardTally> sinceSnapshot = new HashMap<>();
  private long verified;
  private long snappedAt;
  private long checked;

  ModelAudit(ModelLoad load) {
    this.load = load;
    store = load.store;
    probes = new Probes(load.bank, store);
    verified = store.newest;
    snappedAt = verified;
    checked = verified;
    store.settled = verified;
    Tally opening = Tallier.opening(load.bank);
    ModelStore.COPIES.forEach(copy -> expected.put(copy, opening));
    changeLeader();
  }

  void changeLeader() {
    Patience patience =
        new Patience(Duration.ZERO, Duration.ofMillis(50), Duration.ofHours(1), flood);
    search =
        new Search(new Sources(load.bank, store, store, load.ledger), Clock.systemUTC(), patience);
  }

  void open() {
    Map<Shard, ShardTally> tallies = audit(copy -> Shard.snapshot(copy, ACCOUNTS, checked));
    if (anyCopy(copy -> !total(tallies, copy).rows().equals(expected.get(copy)))) {
      investigate(
          new Suspicion.Snapshot(Set.of(Check.TOTAL), checked, checked, List.of(), tallies));
    }
  }

  /** Ends a window, checks it, and searches whatever failed. */
  void window(boolean snapshot) {
    long after = checked;
    checked = load.heartbeat();
    if (!snapshotsOnly) {
      for (String copy : inReach()) {
        probes.newest(copy).join().ifPresent(waiting::add);
        probes.atPin(copy, verified, checked).join().ifPresent(waiting::add);
      }
    }
    store.settled = checked;
    if (store.hasHistory) {
      checkHistory(after);
    } else if (!snapshotsOnly) {
      PointAudit points = new PointAudit(load.bank, store, load.ledger);
      Set<Long> streams = load.ledger.streams.keySet();
      inReach().forEach(copy -> waiting.addAll(points.check(copy, after, checked, streams).join()));
    }
    if (snapshot) {
      checkSnapshot();
    }
    searchWaiting();
    if (snapshot
        && conclusions.isEmpty()
        && interrupted.isEmpty()
        && inReach().equals(ModelStore.COPIES)
        && load.ledger.inReach) {
      verified = checked;
    }
    store.dropFirstAnswers();
  }

  /** Checks the history from the verified version again, as for a copy that was out of reach. */
  void recheck() {
    checkHistory(verified);
    searchWaiting();
  }

  /** A search that cannot reach a copy which it needs is made again when every copy answers. */
  private void searchWaiting() {
    if (store.silent.isEmpty()) {
      interrupted.forEach(this::investigate);
      interrupted.clear();
    }
    for (Suspicion suspicion : waiting) {
      try {
        investigate(suspicion);
      } catch (StoreException e) {
        if (store.silent.isEmpty()) {
          throw e;
        }
        interrupted.add(suspicion);
      }
    }
    waiting.clear();
  }

  /** Reviews the entries as a leader does, with the copies that answer now. */
  void review() {
    List<Investigator.Case> cases =
        findings.stream().map(one -> new Investigator.Case(one, evidence.get(one.id()))).toList();
    investigate(new Suspicion.Review(cases, Set.copyOf(inReach())));
  }

  Investigator.Result investigate(Suspicion suspicion) {
    Investigator.Result result = search.investigate(suspicion, verified);
    conclusions.add(result.conclusion());
    findings =
        Findings.merge(findings, result.cases().stream().map(Investigator.Case::finding).toList());
    result.cases().forEach(one -> evidence.put(one.finding().id(), one.evidence()));
    return result;
  }

  private void checkHistory(long after) {
    Map<Shard, ShardTally> tallies =
        audit(copy -> Shard.history(copy, KeyRange.ALL, after, checked));
    sinceSnapshot.putAll(tallies);
    expected.replaceAll((copy, rows) -> rows.plus(total(tallies, copy).rows()));
    if (anyCopy(copy -> !total(tallies, copy).commitsMatchReceipts())) {
      waiting.add(new Suspicion.History(Set.of(Check.COMMITS), after, checked, tallies));
    } else if (disagree(copy -> total(tallies, copy).changes())) {
      waiting.add(new Suspicion.History(Set.of(Check.AGREEMENT), after, checked, tallies));
    }
    String copy = inReach().get(0);
    Map<Long, Tally> receipts = total(tallies, copy).streams();
    Map<Long, Ledger.StreamTally> logged = load.ledger.tally(after, checked).join().streams();
    Set<Long> streams = new HashSet<>(receipts.keySet());
    streams.addAll(logged.keySet());
    streams.removeIf(
        stream ->
            logged.containsKey(stream)
                && logged
                    .get(stream)
                    .committed()
                    .equals(receipts.getOrDefault(stream, Tally.ZERO)));
    if (!streams.isEmpty()) {
      waiting.add(new Suspicion.Receipts(copy, after, checked, streams));
    }
  }

  private void checkSnapshot() {
    Map<Shard, ShardTally> tallies = audit(copy -> Shard.snapshot(copy, ACCOUNTS, checked));
    Set<Check> failed = EnumSet.noneOf(Check.class);
    if (anyCopy(copy -> !total(tallies, copy).conserves(load.bank))) {
      failed.add(Check.TOTAL);
    }
    if (store.hasHistory
        && anyCopy(copy -> !total(tallies, copy).rows().equals(expected.get(copy)))) {
      failed.add(Check.CONTINUITY);
    }
    if (disagree(copy -> total(tallies, copy).rows())) {
      failed.add(Check.AGREEMENT);
    }
    sinceSnapshot.putAll(tallies);
    if (!failed.isEmpty()) {
      waiting.add(new Suspicion.Snapshot(failed, snappedAt, checked, List.of(), sinceSnapshot));
    }
    expected.replaceAll((copy, rows) -> total(tallies, copy).rows());
    sinceSnapshot = new HashMap<>(tallies);
    snappedAt = checked;
  }

  private Map<Shard, ShardTally> audit(Function<String, Shard> shard) {
    Map<Shard, ShardTally> tallies = new HashMap<>();
    inReach().forEach(copy -> tallies.putAll(store.audit(shard.apply(copy))));
    return tallies;
  }

  private List<String> inReach() {
    return ModelStore.COPIES.stream()
        .filter(copy -> !store.silent.contains(copy) && !unchecked.contains(copy))
        .toList();
  }

  private boolean anyCopy(Predicate<String> test) {
    return inReach().stream().anyMatch(test);
  }

  private boolean disagree(Function<String, Tally> tally) {
    return inReach().stream().map(tally).distinct().count() > 1;
  }

  private static ShardTally total(Map<Shard, ShardTally> tallies, String copy) {
    return tallies.entrySet().stream()
        .filter(piece -> piece.getKey().copy().equals(copy))
        .map(Map.Entry::getValue)
        .reduce(ShardTally.ZERO, ShardTally::plus);
  }
}
