package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.judge.Exhibit.Change;
import io.ledgerwatch.audit.judge.Setting;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Looks for the cause of a wrong amount in the last changes of its accounts. The transfer may have
 * read a balance that was wrong on the primary and has been put right since. Then the copies agree
 * just before its commit, and the window that holds the cause may not have been checked yet.
 */
final class Misread {
  /** A transfer commits only if no other wrote its rows since it read, so the cause is near. */
  private static final int CHANGES = 4;

  private final Inquiry inquiry;
  private final Finding finding;

  Misread(Inquiry inquiry, Finding finding) {
    this.inquiry = inquiry;
    this.finding = finding;
  }

  static boolean mayBe(Finding finding, Setting setting) {
    return finding.kind().equals(Kind.WRONG_AMOUNT.label())
        && finding.copies().size() > 1
        && finding.copies().contains(setting.copies().get(0));
  }

  /** Files any cause, and tells whether the primary and another copy could be asked. */
  boolean trace() {
    long before = finding.badAt() - 1;
    if (before <= inquiry.verified) {
      return true;
    }
    try {
      inquiry.open(finding.check(), finding.badAt(), List.of());
      Set<Long> odd = new TreeSet<>();
      for (Finding.Account account : finding.accounts()) {
        KeyRange row = KeyRange.single(account.account());
        Map<String, Tail> tails =
            inquiry.reach.ask(
                copy -> inquiry.sources.changes(copy, row, inquiry.verified, before, new Tail()));
        if (tails.size() < 2 || !tails.containsKey(finding.copies().get(0))) {
          return false;
        }
        odd.addAll(differing(tails.values()));
      }
      inquiry.step("Compared the last changes to its accounts: %d differ.".formatted(odd.size()));
      new Tracer(inquiry).examine(Lead.at(List.copyOf(odd)));
      return true;
    } catch (StoreException e) {
      return false;
    }
  }

  private static List<Long> differing(Collection<Tail> tails) {
    return tails.stream()
        .flatMap(tail -> tail.changes.stream())
        .filter(change -> !tails.stream().allMatch(tail -> tail.changes.contains(change)))
        .map(Change::version)
        .toList();
  }

  /** Keeps the last few changes of a row, however many it had. */
  private static final class Tail implements Consumer<Changes> {
    final Deque<Change> changes = new ArrayDeque<>();

    @Override
    public void accept(Changes page) {
      for (int i = Math.max(0, page.size() - CHANGES); i < page.size(); i++) {
        if (changes.size() == CHANGES) {
          changes.remove();
        }
        changes.add(
            new Change(
                page.versions().get(i),
                page.keys().get(i),
                Text.of(page.before(), i),
                Text.of(page.after(), i)));
      }
    }
  }
}
