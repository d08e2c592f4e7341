package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Exhibit.Change;
import io.ledgerwatch.audit.judge.Exhibit.CommitView;
import io.ledgerwatch.audit.judge.Shown;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Gathers what every copy and the log say of some versions, in three rounds for all of them. */
final class Examiner {
  private static final int MAX_SLOTS = 8;

  private final Sources sources;
  private final Reach reach;

  /** A version's changes by a copy's history, and the receipts that it wrote. */
  private record Listed(boolean all, List<Change> history, List<Shown> receipts) {}

  Examiner(Inquiry inquiry) {
    this.sources = inquiry.sources;
    this.reach = inquiry.reach;
  }

  List<Exhibit.Commit> gather(Lead lead) {
    List<Long> versions = lead.versions();
    reach.settle();
    Map<String, List<Listed>> listed =
        reach.ask(copy -> Futures.each(versions, v -> list(copy, v)));
    List<Transfer> log = new ArrayList<>(lead.transfers());
    List<Ledger.Excerpt> excerpts = log(versions, listed);
    log.addAll(Excerpts.transfers(excerpts));
    List<Matter> matters = new ArrayList<>();
    for (int i = 0; i < versions.size(); i++) {
      Matter matter = new Matter(versions.get(i), lead.keys());
      for (List<Listed> copy : listed.values()) {
        matter.add(copy.get(i));
      }
      matter.add(log);
      matters.add(matter);
    }
    Map<String, List<List<Change>>> reads =
        reach.ask(copy -> Futures.each(matters, one -> around(copy, one.version, one.keys)));
    List<Exhibit.Commit> exhibits = new ArrayList<>();
    for (int i = 0; i < matters.size(); i++) {
      Matter matter = matters.get(i);
      Map<String, List<Change>> later = later(matter);
      List<CommitView> views = new ArrayList<>();
      for (Map.Entry<String, List<List<Change>>> read : reads.entrySet()) {
        String copy = read.getKey();
        List<Listed> own = listed.get(copy);
        if (own != null) {
          views.add(
              new CommitView(
                  copy,
                  own.get(i).all() && lead.trustsHistory(),
                  own.get(i).history(),
                  read.getValue().get(i),
                  later.getOrDefault(copy, List.of())));
        }
      }
      exhibits.add(
          new Exhibit.Commit(
              matter.version, views, List.copyOf(matter.logged), matter.trimmed(excerpts)));
    }
    return exhibits;
  }

  private CompletableFuture<Listed> list(String copy, long version) {
    if (!sources.hasHistory()) {
      KeyRange slots = KeyRange.table(Keys.RECEIPTS);
      return Reads.scan(sources.store(), copy, version - 1, slots)
          .thenCombineAsync(Reads.scan(sources.store(), copy, version, slots), Examiner::compare);
    }
    return sources
        .changes(copy, KeyRange.ALL, version - 1, version, new ByVersion())
        .thenApply(
            changes -> {
              List<Change> history = changes.listed(version);
              List<Shown> receipts =
                  history.stream().flatMap(c -> Shown.in(c.key(), c.after()).stream()).toList();
              return new Listed(changes.hasAllOf(version), history, receipts);
            });
  }

  private static Listed compare(List<Rows> before, List<Rows> after) {
    List<Shown> receipts =
        Reads.differing(before, after)
            .limit(MAX_SLOTS)
            .boxed()
            .flatMap(slot -> Shown.in(slot, Reads.value(after, slot)).stream())
            .toList();
    return new Listed(false, List.of(), receipts);
  }

  private List<Ledger.Excerpt> log(List<Long> versions, Map<String, List<Listed>> listed) {
    long after = versions.get(0) - 1;
    long through = versions.get(versions.size() - 1);
    Map<Long, Set<Long>> wanted = new HashMap<>();
    listed.values().stream()
        .flatMap(List::stream)
        .flatMap(one -> one.receipts().stream())
        .forEach(
            shown ->
                wanted
                    .computeIfAbsent(shown.stream(), stream -> new TreeSet<>())
                    .add(shown.receipt().sequence()));
    if (!sources.hasHistory()) {
      Futures.await(sources.ledger().tally(after, through)).streams().entrySet().stream()
          .filter(stream -> stream.getValue().committed().count() > 0)
          .forEach(stream -> wanted.putIfAbsent(stream.getKey(), Set.of()));
    }
    return Futures.await(Excerpts.read(sources.ledger(), after, through, wanted));
  }

  /** Reads the accounts of transfers that show here, where the log says that they committed. */
  private Map<String, List<Change>> later(Matter matter) {
    List<Transfer> elsewhere =
        matter.logged.stream().filter(transfer -> transfer.version() > matter.version).toList();
    if (elsewhere.isEmpty()) {
      return Map.of();
    }
    return reach.askAny(
        copy ->
            Futures.each(elsewhere, one -> around(copy, one.version(), Set.of(one.from())))
                .thenApply(reads -> reads.stream().flatMap(List::stream).toList()));
  }

  private CompletableFuture<List<Change>> around(String copy, long version, Set<Long> keys) {
    long[] wanted = Reads.array(keys);
    return Reads.rows(sources.store(), copy, version - 1, wanted)
        .thenCombine(
            Reads.rows(sources.store(), copy, version, wanted),
            (was, is) ->
                IntStream.range(0, wanted.length)
                    .mapToObj(
                        i ->
                            new Change(
                                version,
                                wanted[i],
                                Text.of(was.values(), i),
                                Text.of(is.values(), i)))
                    .toList());
  }

  /** The rows and transfers that one version involves, on any copy or by the log. */
  private final class Matter {
    final long version;
    final Set<Long> keys;
    final Set<Shown> receipts = new LinkedHashSet<>();
    final Set<Transfer> logged = new LinkedHashSet<>();

    Matter(long version, Set<Long> keys) {
      this.version = version;
      this.keys = new TreeSet<>(keys);
    }

    void add(Listed listed) {
      listed.history().forEach(change -> keys.add(change.key()));
      for (Shown shown : listed.receipts()) {
        receipts.add(shown);
        keys.add(shown.slot());
        addAccounts(shown.receipt().from(), shown.receipt().to());
      }
    }

    void add(List<Transfer> log) {
      for (Transfer transfer : log) {
        if ((transfer.outcome() == Outcome.COMMITTED && transfer.version() == version)
            || receipts.stream().anyMatch(shown -> shown.isOf(transfer))) {
          logged.add(transfer);
          addAccounts(transfer.from(), transfer.to());
        }
      }
    }

    List<Exhibit.Trimmed> trimmed(List<Ledger.Excerpt> excerpts) {
      return Excerpts.trimmed(excerpts).stream()
          .filter(trimmed -> receipts.stream().anyMatch(trimmed::covers))
          .toList();
    }

    private void addAccounts(long from, long to) {
      List.of(from, to).stream().filter(sources.bank().keys()::contains).forEach(keys::add);
    }
  }
}
