package io.ledgerwatch.audit.search;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.judge.Casebook;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Exhibit.CommitView;
import io.ledgerwatch.audit.judge.Exhibit.RowView;
import io.ledgerwatch.audit.judge.Exhibit.SlotView;
import io.ledgerwatch.audit.judge.Ruling;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds copies that have come back to the exhibit behind an entry. Old versions don't change, so the
 * first answers stand, also those of a copy or a log that has gone since.
 */
final class SecondLook {
  private final Inquiry inquiry;
  private final Casebook.Entry entry;
  private final Tracer tracer;

  SecondLook(Inquiry inquiry, Casebook.Entry entry) {
    this.inquiry = inquiry;
    this.entry = entry;
    this.tracer = new Tracer(inquiry);
  }

  void take() {
    inquiry.reach.settle();
    Exhibit first = entry.exhibits().get(0);
    if (first instanceof Exhibit.Commit commit) {
      widen(commit);
    } else if (first instanceof Exhibit.Row row) {
      widen(row);
    } else if (first instanceof Exhibit.Dispute dispute) {
      widen(dispute);
    }
  }

  private void widen(Exhibit.Dispute old) {
    List<SlotView> views = union(old.slots(), SlotReads.of(inquiry, old.told()), SlotView::copy);
    List<String> copies = views.stream().map(SlotView::copy).toList();
    if (isWider(copies, old.slots().stream().map(SlotView::copy).toList())) {
      judge(new Exhibit.Dispute(old.told(), old.settled(), views), copies);
    }
  }

  private void widen(Exhibit.Commit old) {
    boolean trustsHistory = old.copies().stream().anyMatch(CommitView::listsAll);
    Lead lead = new Lead(List.of(old.version()), keys(old), old.logged(), trustsHistory);
    Exhibit.Commit fresh = new Examiner(inquiry).gather(lead).get(0);
    // A copy that wrote other rows raises questions that the first answers do not cover.
    List<CommitView> kept = keys(fresh).equals(keys(old)) ? old.copies() : List.of();
    List<CommitView> views = union(kept, fresh.copies(), CommitView::copy);
    List<String> copies = views.stream().map(CommitView::copy).toList();
    List<Transfer> logged =
        Stream.concat(old.logged().stream(), fresh.logged().stream()).distinct().toList();
    Exhibit.Commit wider = new Exhibit.Commit(old.version(), views, logged, old.trimmed());
    if (isWider(copies, old.copies().stream().map(CommitView::copy).toList())) {
      tracer.trace(wider, judge(wider, copies));
    }
  }

  private void widen(Exhibit.Row old) {
    List<RowView> views = union(old.copies(), tracer.inspector().views(old), RowView::copy);
    List<String> copies = views.stream().map(RowView::copy).toList();
    if (isWider(copies, old.copies().stream().map(RowView::copy).toList())) {
      judge(new Exhibit.Row(old.key(), old.version(), old.verified(), false, views), copies);
    }
  }

  private Ruling judge(Exhibit wider, List<String> copies) {
    List<String> added = entry.finding().unexamined().stream().filter(copies::contains).toList();
    String step = "Read the same rows on " + Explanation.names(added) + ", once within reach.";
    return inquiry.casebook.widen(entry, wider, step);
  }

  /** One view of each copy, in the store's order; the first answer where there are two. */
  private <V> List<V> union(List<V> first, List<V> second, Function<V, String> copyOf) {
    return inquiry.sources.store().copies().stream()
        .flatMap(
            copy ->
                Stream.concat(first.stream(), second.stream())
                    .filter(view -> copyOf.apply(view).equals(copy))
                    .limit(1))
        .toList();
  }

  private static boolean isWider(List<String> copies, List<String> before) {
    return copies.size() > before.size() && copies.containsAll(before);
  }

  private static Set<Long> keys(Exhibit.Commit exhibit) {
    return exhibit.copies().stream()
        .flatMap(view -> view.reads().stream())
        .map(Exhibit.Change::key)
        .collect(Collectors.toSet());
  }
}
