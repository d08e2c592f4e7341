package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.Shard;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Exhibit.Claim;
import io.ledgerwatch.audit.judge.Exhibit.Source;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.search.Bisector.Span;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every copy what it knows of one row, and finds the commit that made it wrong, if one did.
 */
final class RowInspector {
  private final Inquiry inquiry;
  private final Sources sources;
  private final Reach reach;

  private final Commits commits;

  /** Where leads go. */
  interface Commits {
    /** Examines a lead, and tells whether a commit is at fault there. */
    boolean judge(Lead lead);
  }

  RowInspector(Inquiry inquiry, Commits commits) {
    this.inquiry = inquiry;
    this.sources = inquiry.sources;
    this.reach = inquiry.reach;
    this.commits = commits;
  }

  void inspect(Sighting row) {
    reach.settle();
    inquiry.step("Traced " + Keys.name(row.key()) + " back from version " + row.version() + ".");
    Map<String, Claim> now = read(row.key(), row.version(), Source.READ);
    if (row.version() <= inquiry.verified) {
      now.forEach(row::add);
      file(row);
    } else if (sources.hasHistory()) {
      inspectHistory(row, now);
    } else {
      now.forEach(row::add);
      inspectReads(row);
    }
  }

  private void inspectHistory(Sighting row, Map<String, Claim> now) {
    long key = row.key();
    Map<String, LastChange> trails = trails(key, inquiry.verified, row.version());
    Map<String, Claim> recorded = recorded(key, inquiry.verified, trails);
    recorded.forEach(row::add);
    now.forEach(row::add);

    Optional<Claim> latest =
        trails.values().stream()
            .flatMap(trail -> trail.claim().stream())
            .max(Comparator.comparingLong(Claim::version));
    if (latest.isPresent()
        && (trails.values().stream().map(LastChange::claim).distinct().count() > 1
            || !Text.plausible(sources.bank(), key, latest.get().value()))) {
      commits.judge(Lead.at(List.of(latest.get().version())));
    }
    for (Map.Entry<String, Claim> copy : recorded.entrySet()) {
      Claim read = now.get(copy.getKey());
      if (read != null && hasUnlistedWrite(copy.getKey(), key, copy.getValue(), read)) {
        return;
      }
    }
    file(row);
  }

  /** What the copies within reach now say of the row of an earlier exhibit. */
  List<Exhibit.RowView> views(Exhibit.Row old) {
    Sighting row = new Sighting(old.key(), old.version());
    Map<String, Claim> now = read(old.key(), old.version(), Source.READ);
    if (sources.hasHistory() && old.version() > old.verified()) {
      Map<String, LastChange> trails = trails(old.key(), old.verified(), old.version());
      Map<String, Claim> recorded = recorded(old.key(), old.verified(), trails);
      recorded.keySet().retainAll(now.keySet());
      now.keySet().retainAll(recorded.keySet());
      recorded.forEach(row::add);
    }
    now.forEach(row::add);
    boolean summed = old.copies().stream().anyMatch(view -> view.snapshotSum() != null);
    return exhibit(row, summed ? sums(old.version()) : Map.of()).copies();
  }

  private Map<String, LastChange> trails(long key, long after, long through) {
    return reach.askAny(
        copy -> sources.changes(copy, KeyRange.single(key), after, through, new LastChange()));
  }

  /** What each copy's history makes of a row: its last change, or else its verified value. */
  private Map<String, Claim> recorded(long key, long verified, Map<String, LastChange> trails) {
    Map<String, Claim> recorded = new HashMap<>(read(key, verified, Source.EARLIER_READ));
    recorded.keySet().retainAll(trails.keySet());
    trails.forEach((copy, trail) -> trail.claim().ifPresent(claim -> recorded.put(copy, claim)));
    return recorded;
  }

  /** Whether reads of a row turn wrong at a commit for which the copy lists no change to it. */
  private boolean hasUnlistedWrite(String copy, long key, Claim recorded, Claim read) {
    if (Objects.equals(recorded.value(), read.value())
        || !Text.plausible(sources.bank(), key, recorded.value())
        || differ(copy, key, List.of(recorded.version()), recorded).get(0)
        || recorded.version() == read.version()) {
      return false;
    }
    long version =
        Bisector.flip(
            new Span(recorded.version(), read.version()),
            Bisector.WAYS,
            versions -> differ(copy, key, versions, recorded));
    return commits.judge(Lead.byReads(version, Set.of(key)));
  }

  private List<Boolean> differ(String copy, long key, List<Long> versions, Claim claim) {
    return Futures.await(Futures.each(versions, v -> Reads.rows(sources.store(), copy, v, key)))
        .stream()
        .map(rows -> !Objects.equals(Text.of(rows.values(), 0), claim.value()))
        .toList();
  }

  private void inspectReads(Sighting row) {
    long key = row.key();
    if (row.contradictory()) {
      file(row);
      return;
    }
    List<Boolean> ends = areWrong(key, List.of(inquiry.verified, row.version()));
    if (ends.get(0)) {
      inspect(new Sighting(key, inquiry.verified));
    } else if (ends.get(1)) {
      Span versions = new Span(inquiry.verified, row.version());
      long version = Bisector.flip(versions, Bisector.WAYS, some -> areWrong(key, some));
      commits.judge(Lead.byReads(version, Set.of(key)));
    }
  }

  /** For each version, whether the copies differ on a row or hold what no copy should. */
  private List<Boolean> areWrong(long key, List<Long> versions) {
    Collection<List<Rows>> copies =
        reach
            .ask(copy -> Futures.each(versions, v -> Reads.rows(sources.store(), copy, v, key)))
            .values();
    return IntStream.range(0, versions.size())
        .mapToObj(
            i -> copies.stream().map(rows -> Text.of(rows.get(i).values(), 0)).distinct().toList())
        .map(values -> values.size() > 1 || !Text.plausible(sources.bank(), key, values.get(0)))
        .toList();
  }

  private Map<String, Claim> read(long key, long version, Source source) {
    return reach.askAny(
        copy ->
            Reads.rows(sources.store(), copy, version, key)
                .thenApply(rows -> new Claim(source, version, Text.of(rows.values(), 0))));
  }

  private Map<String, Long> sums(long version) {
    KeyRange accounts = KeyRange.table(Keys.ACCOUNTS);
    return reach.askAny(
        copy ->
            sources
                .tally(Shard.snapshot(copy, accounts, version))
                .thenApply(tally -> tally.rows().sum()));
  }

  private void file(Sighting row) {
    Exhibit.Row exhibit = exhibit(row, Map.of());
    // After another fault, a total that comes out right may do so because two errors cancel.
    if (inquiry.casebook.isEmpty() && inquiry.casebook.needsTotals(exhibit)) {
      inquiry.step("Summed each copy's snapshot at version " + row.version() + ".");
      exhibit = exhibit(row, sums(row.version()));
    }
    if (!inquiry.file(exhibit).faults().isEmpty()) {
      inquiry.remember(row);
    }
  }

  private Exhibit.Row exhibit(Sighting row, Map<String, Long> sums) {
    List<Exhibit.RowView> views =
        sources.store().copies().stream()
            .filter(row.claims()::containsKey)
            .map(
                copy ->
                    new Exhibit.RowView(
                        copy,
                        List.copyOf(row.claims().getOrDefault(copy, List.of())),
                        sums.get(copy)))
            .toList();
    return new Exhibit.Row(row.key(), row.version(), inquiry.verified, false, views);
  }

  /** Keeps the last change of a row, however many it had. */
  private static final class LastChange implements Consumer<Changes> {
    private @Nullable Claim last;

    @Override
    public void accept(Changes page) {
      int i = page.size() - 1;
      if (i >= 0) {
        last = new Claim(Source.LAST_CHANGE, page.versions().get(i), Text.of(page.after(), i));
      }
    }

    Optional<Claim> claim() {
      return Optional.ofNullable(last);
    }
  }
}
