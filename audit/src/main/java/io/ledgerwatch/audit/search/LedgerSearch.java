package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Intents;
import io.ledgerwatch.audit.Investigator.Conclusion;
import io.ledgerwatch.audit.Investigator.Result;
import io.ledgerwatch.audit.Ledger;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Shard;
import io.ledgerwatch.audit.ShardTally;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Suspicion;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Shown;
import io.ledgerwatch.audit.search.Bisector.Sounding;
import io.ledgerwatch.audit.search.Bisector.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the versions at which one copy's receipts and the log contradict each other. */
final class LedgerSearch {
  private static final long LEAF_RECEIPTS = 50_000;
  private static final KeyRange SLOTS = KeyRange.table(Keys.RECEIPTS);

  private final Inquiry inquiry;
  private final Sources sources;
  private final Tracer tracer;
  private final Suspicion.Receipts suspicion;
  private final Intents intents;

  /** Streams of which the log, though whole, knows nothing. */
  private final Set<Long> unlisted = new HashSet<>();

  private @Nullable String lost;

  private record Id(long stream, long sequence) {}

  private record Written(long version, Shown shown, @Nullable Receipt replaced) {
    Id id() {
      return new Id(shown.stream(), shown.receipt().sequence());
    }
  }

  LedgerSearch(Inquiry inquiry, Tracer tracer, Suspicion.Receipts suspicion) {
    this.inquiry = inquiry;
    this.sources = inquiry.sources;
    this.tracer = tracer;
    this.suspicion = suspicion;
    this.intents = new Intents(sources.bank());
  }

  Result search() {
    new Bisector(inquiry, "the receipts of versions", LEAF_RECEIPTS, this::sound)
        .search(new Span(suspicion.after(), suspicion.through()), this::read);
    return lost == null
        ? new Result(Conclusion.NOTHING_YET, List.of(), "No record contradicts a receipt so far.")
        : new Result(Conclusion.RECORDS_LOST, List.of(), lost);
  }

  private List<Sounding> sound(List<Span> parts) {
    return Futures.await(
            Futures.each(
                parts,
                part ->
                    sources
                        .tally(Shard.history(suspicion.copy(), SLOTS, part.low(), part.high()))
                        .thenCombine(sources.ledger().tally(part.low(), part.high()), Map::entry)))
        .stream()
        .map(both -> sounding(both.getKey(), both.getValue()))
        .toList();
  }

  private Sounding sounding(ShardTally receipts, Ledger.Tallies ledger) {
    boolean bad = false;
    long logged = 0;
    for (long stream : suspicion.streams()) {
      Ledger.StreamTally listed = ledger.streams().get(stream);
      Tally committed = listed == null ? Tally.ZERO : listed.committed();
      Tally shown = receipts.streams().getOrDefault(stream, Tally.ZERO);
      if (listed == null && ledger.whole() && shown.count() > 0) {
        unlisted.add(stream);
      }
      bad |= !committed.equals(shown);
      logged += committed.count();
    }
    return new Sounding(bad, Math.max(logged, receipts.changes().count()));
  }

  private void read(Span leaf) {
    List<Written> written =
        Futures.await(
                sources.changes(suspicion.copy(), SLOTS, leaf.low(), leaf.high(), new Receipts()))
            .written;
    Map<Id, Transfer> records = new HashMap<>();
    index(
        Futures.await(
            Excerpts.read(sources.ledger(), leaf.low(), leaf.high(), suspicion.streams())),
        records);
    Map<Long, Set<Long>> wanted = new HashMap<>();
    for (Written one : written) {
      if (!records.containsKey(one.id())) {
        wanted.computeIfAbsent(one.id().stream(), none -> new TreeSet<>()).add(one.id().sequence());
      }
    }
    Set<Long> complete = new HashSet<>(unlisted);
    List<Ledger.Excerpt> asked =
        Futures.await(Excerpts.read(sources.ledger(), leaf.low(), leaf.high(), wanted));
    complete.addAll(index(asked, records));
    List<Exhibit.Trimmed> trimmed = Excerpts.trimmed(asked);

    Set<Long> odd = new TreeSet<>();
    Map<Id, Transfer> unseen = new HashMap<>(records);
    for (Written one : written) {
      Transfer record = records.get(one.id());
      if (one.shown().objection(one.version(), one.replaced(), record, intents).isPresent()) {
        odd.add(one.version());
      } else if (record != null && record.outcome() == Outcome.COMMITTED) {
        unseen.remove(one.id());
      } else if (complete.contains(one.id().stream())) {
        if (trimmed.stream().anyMatch(dropped -> dropped.covers(one.shown()))) {
          odd.add(one.version());
        }
        lost =
            "The log has no outcome for transfer %s-%d, which committed at version %d."
                .formatted(Streams.name(one.id().stream()), one.id().sequence(), one.version());
      }
    }
    List<Transfer> missing =
        unseen.values().stream()
            .filter(one -> one.outcome() == Outcome.COMMITTED)
            .filter(one -> one.version() > leaf.low() && one.version() <= leaf.high())
            .toList();
    missing.forEach(one -> odd.add(one.version()));
    inquiry.step(
        "Joined the receipts of versions %d to %d on %s with the log: %d failed."
            .formatted(leaf.low(), leaf.high(), suspicion.copy(), odd.size()));
    tracer.examine(new Lead(List.copyOf(odd), Set.of(), missing, true));
  }

  /** Adds the records of some excerpts, and returns the streams that are complete. */
  private static List<Long> index(List<Ledger.Excerpt> excerpts, Map<Id, Transfer> records) {
    for (Transfer one : Excerpts.transfers(excerpts)) {
      records.merge(
          new Id(one.stream(), one.sequence()), one, (old, next) -> next.settled() ? old : next);
    }
    return excerpts.stream().filter(Ledger.Excerpt::complete).map(Ledger.Excerpt::stream).toList();
  }

  /** Keeps the receipts of the suspected streams. */
  private final class Receipts implements Consumer<Changes> {
    final List<Written> written = new ArrayList<>();

    @Override
    public void accept(Changes page) {
      for (int i = 0; i < page.size() && written.size() <= LEAF_RECEIPTS; i++) {
        long slot = page.keys().get(i);
        long stream = Streams.ofSlotKey(slot);
        Receipt receipt =
            suspicion.streams().contains(stream) ? Receipt.read(page.after(), i) : null;
        if (receipt != null && !receipt.fences()) {
          Shown shown = new Shown(slot, stream, receipt);
          written.add(new Written(page.versions().get(i), shown, Receipt.read(page.before(), i)));
        }
      }
    }
  }
}
