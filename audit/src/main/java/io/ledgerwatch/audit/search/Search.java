package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Auditors;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Investigator;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Shard;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.UnreadableEvidenceException;
import io.ledgerwatch.audit.judge.Casebook;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Setting;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The investigator of one leader. It remembers what it has found, and joins repeats to it. */
public final class Search implements Investigator {
  /** How many entries one search traces back. The next search carries on. */
  private static final int MAX_MISREADS = 32;

  private final Sources sources;
  private final Setting setting;
  private final Clock clock;
  private final Casebook casebook;
  private final Reach reach;
  private final KnownDamage damage = new KnownDamage();
  private final Set<String> traced = new HashSet<>();
  private Set<Finding> handedOver = Set.of();
  private long faultNanos;

  public Search(Bank bank, Store store, Auditors auditors, Ledger ledger, Clock clock) {
    this(new Sources(bank, store, auditors, ledger), clock, Patience.DEFAULT);
  }

  Search(Sources sources, Clock clock, Patience patience) {
    Store store = sources.store();
    this.sources = sources;
    this.setting = new Setting(sources.bank(), store.copies(), store.changeStream().isPresent());
    this.clock = clock;
    this.casebook = new Casebook(setting);
    this.reach = new Reach(store, patience);
  }

  @Override
  public Result investigate(Suspicion suspicion, long verified) {
    if (suspicion instanceof Suspicion.Review review) {
      String trouble = review(review, verified);
      traceMisreads(verified);
      return new Result(Conclusion.VIOLATION, changes(), trouble);
    }
    // A store that is wrong everywhere must not keep its run from ending.
    if (faultNanos > reach.patience().flood().toNanos()
        && casebook.hasFaultIn(Long.MIN_VALUE, lastCleanVersion(suspicion))) {
      return new Result(Conclusion.VIOLATION, List.of(), "");
    }
    long startedAt = System.nanoTime();
    boolean afterFirst = !casebook.isEmpty();
    Inquiry inquiry = new Inquiry(sources, reach, casebook, damage, clock, verified);
    Result otherwise = inquiry.run(() -> search(suspicion, inquiry));
    if (inquiry.explained()) {
      Set<String> missed = reach.missed();
      traceMisreads(verified);
      faultNanos += afterFirst ? System.nanoTime() - startedAt : 0;
      return new Result(Conclusion.VIOLATION, changes(), "", missed);
    }
    reach.requireSuspects();
    // Damage is carried from snapshot to snapshot, and fails their checks with no new fault.
    boolean carried = otherwise.conclusion() == Conclusion.UNEXPLAINED && !casebook.isEmpty();
    return carried ? new Result(Conclusion.VIOLATION, changes(), "") : otherwise;
  }

  /** Returns what kept a copy unexamined, if anything did. Its entry still lists it as such. */
  private String review(Suspicion.Review review, long verified) {
    String trouble = "";
    review.cases().forEach(this::adopt);
    reach.expect(review.returned());
    for (Casebook.Entry entry : casebook.entries()) {
      Finding finding = entry.finding();
      if (!Collections.disjoint(finding.unexamined(), review.returned())) {
        Inquiry inquiry = new Inquiry(sources, reach, casebook, damage, clock, verified);
        try {
          inquiry.open(finding.check(), finding.badAt(), review.returned());
          new SecondLook(inquiry, entry).take();
        } catch (StoreException e) {
          trouble = String.valueOf(e.getMessage());
        }
      }
    }
    return trouble;
  }

  /** An entry that is traced to its cause joins it, and the next wrong amount takes its place. */
  private void traceMisreads(long verified) {
    for (int i = 0; i < MAX_MISREADS && sources.hasHistory(); i++) {
      Finding next =
          casebook.entries().stream()
              .map(Casebook.Entry::finding)
              .filter(one -> Misread.mayBe(one, setting) && !traced.contains(one.id()))
              .findFirst()
              .orElse(null);
      if (next == null
          || !new Misread(new Inquiry(sources, reach, casebook, damage, clock, verified), next)
              .trace()) {
        return;
      }
      traced.add(next.id());
    }
  }

  private void adopt(Case found) {
    try {
      List<Exhibit> exhibits = Evidence.parse(found.evidence()).exhibits();
      casebook.adopt(new Casebook.Entry(found.finding(), exhibits));
      for (Exhibit exhibit : exhibits) {
        if (exhibit instanceof Exhibit.Row row) {
          damage.add(
              row.key(),
              row.version(),
              row.copies().stream()
                  .flatMap(view -> view.claims().stream())
                  .map(Exhibit.Claim::value)
                  .toList());
        }
      }
    } catch (UnreadableEvidenceException e) {
      throw new IllegalStateException("a node handed over evidence that it cannot have made", e);
    }
  }

  private Result search(Suspicion suspicion, Inquiry inquiry) {
    Tracer tracer = new Tracer(inquiry);
    if (suspicion instanceof Suspicion.Receipts receipts) {
      inquiry.open(Check.LEDGER, receipts.through(), List.of(receipts.copy()));
      return new LedgerSearch(inquiry, tracer, receipts).search();
    }
    if (suspicion instanceof Suspicion.History history) {
      inquiry.open(first(history.failed()), history.through(), copies(history.tallies().keySet()));
      new HistorySearch(inquiry, tracer).search(history);
    } else if (suspicion instanceof Suspicion.Snapshot snapshot) {
      Collection<String> copies = copies(snapshot.tallies().keySet());
      inquiry.open(first(snapshot.failed()), snapshot.through(), copies);
      new SnapshotSearch(inquiry, tracer, snapshot).search();
    } else if (suspicion instanceof Suspicion.Balances balances) {
      inquiry.open(Check.LEDGER, balances.after().version(), List.of(balances.copy()));
      new BalanceSearch(inquiry, tracer, balances).search();
    } else if (suspicion instanceof Suspicion.Probe probe) {
      inquiry.open(Check.PROBE, probe.answer().version(), List.of(probe.copy()));
      new PointSearch(inquiry, tracer).search(probe);
    } else {
      Suspicion.Dispute dispute = (Suspicion.Dispute) suspicion;
      long version = Math.max(dispute.told().version(), dispute.settled().version());
      inquiry.open(Check.LEDGER, version, List.of());
      new PointSearch(inquiry, tracer).search(dispute);
    }
    return new Result(Conclusion.UNEXPLAINED, List.of(), inquiry.unexplained());
  }

  private List<Case> changes() {
    List<Case> cases = new ArrayList<>();
    Set<Finding> current = new HashSet<>();
    for (Casebook.Entry entry : casebook.entries()) {
      current.add(entry.finding());
      if (!handedOver.contains(entry.finding())) {
        cases.add(new Case(entry.finding(), Evidence.of(setting, entry).toJson()));
      }
    }
    handedOver = current;
    return cases;
  }

  /** A version at or below which a suspicion has nothing to say. */
  private static long lastCleanVersion(Suspicion suspicion) {
    if (suspicion instanceof Suspicion.History history) {
      return history.after();
    } else if (suspicion instanceof Suspicion.Snapshot snapshot) {
      return snapshot.after();
    } else if (suspicion instanceof Suspicion.Receipts receipts) {
      return receipts.after();
    } else if (suspicion instanceof Suspicion.Balances balances) {
      return balances.before().version();
    }
    return suspicion instanceof Suspicion.Probe probe ? probe.answer().version() : 0;
  }

  private static Check first(Set<Check> failed) {
    return failed.stream().sorted().findFirst().orElse(Check.AGREEMENT);
  }

  private static Collection<String> copies(Set<Shard> pieces) {
    return pieces.stream().map(Shard::copy).distinct().toList();
  }
}
