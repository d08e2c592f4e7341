package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.wire.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A list of changes is a read too. One that has only a part of a transfer is asked for again. */
final class Lists {
  private final CopyCalls copy;
  private final Loop loop;
  private final Suspects suspects;

  /** Of a copy that is not atomic, where such a list is usual and so raises no suspicion. */
  private @Nullable Question usual;

  private boolean asking;

  Lists(CopyCalls copy, Loop loop, Suspects suspects) {
    this.copy = copy;
    this.loop = loop;
    this.suspects = suspects;
  }

  /**
   * Takes all the pages of every partition of a copy, between two positions. A failover between the
   * partitions' answers can part a transfer too.
   *
   * @param before the copy's state at some time before
   * @param unbroken whether the answers came with no error or silence, which must do if that has no
   *     tokens
   */
  void check(
      List<List<Changes>> listed, long after, long through, CopyState before, boolean unbroken) {
    List<Changes> pages = listed.stream().flatMap(List::stream).toList();
    boolean whole = hasAsManyLegsAsOwed(pages);
    if (!whole && copy.store().kind(copy.copy()).atomic()) {
      firstPartialCommit(pages)
          .ifPresent(
              commit ->
                  suspects.suspect(
                      unlessFailedOver(
                          new ListQuestion(after, through, commit, excerpt(listed, commit)),
                          before,
                          unbroken)));
    } else if (!whole && usual == null) {
      usual =
          unlessFailedOver(
              new ListQuestion(after, through, ListQuestion.ANY, ListQuestion.rows(listed)),
              before,
              unbroken);
    }
    if (usual != null && !asking) {
      ask(usual);
    }
  }

  private static Question unlessFailedOver(Question question, CopyState before, boolean unbroken) {
    if (!before.life().isEmpty() || !before.tail().isEmpty()) {
      return new Question.UnlessRestarted(before, question);
    }
    return unbroken ? question : new Question.Unprovable(question);
  }

  /** A suspicion is saved and shared, so it cannot hold the whole list. */
  private static List<Row> excerpt(List<List<Changes>> listed, long commit) {
    List<Row> kept = new ArrayList<>();
    for (List<Changes> partition : listed) {
      List<Row> rows = ListQuestion.rows(List.of(partition));
      IntStream.range(0, rows.size())
          .filter(i -> rows.get(i).position() == commit || i == rows.size() - 1)
          .forEach(i -> kept.add(rows.get(i)));
    }
    return kept;
  }

  private void ask(Question question) {
    asking = true;
    loop.when(
        question.ask(copy),
        (answer, failure) -> {
          asking = false;
          if (failure == null || CopyCalls.isCollected(failure)) {
            usual = null;
          }
          if (answer instanceof Answer.Contradicted found) {
            suspects.contradicted(found.row());
          }
        });
  }

  private static boolean hasAsManyLegsAsOwed(List<Changes> pages) {
    long legsOwed = 0;
    for (Changes page : pages) {
      for (int i = 0; i < page.size(); i++) {
        if (Keys.table(page.keys().get(i)) == Keys.ACCOUNTS) {
          legsOwed--;
        } else {
          Receipt receipt = transfer(page, i);
          legsOwed += receipt == null ? 0 : receipt.legs();
        }
      }
    }
    return legsOwed == 0;
  }

  private static Optional<Long> firstPartialCommit(List<Changes> pages) {
    Map<Long, ListedCommit> commits = new TreeMap<>();
    for (Changes page : pages) {
      for (int i = 0; i < page.size(); i++) {
        commits.computeIfAbsent(page.versions().get(i), first -> new ListedCommit()).add(page, i);
      }
    }
    return commits.entrySet().stream()
        .filter(commit -> !commit.getValue().isWhole())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static @Nullable Receipt transfer(Changes page, int i) {
    Receipt receipt =
        Keys.table(page.keys().get(i)) == Keys.RECEIPTS ? Receipt.read(page.after(), i) : null;
    return receipt == null || receipt.fences() ? null : receipt;
  }

  /**
   * Transfers that commit as a group may share an account's change, or cancel it out. A ledger may
   * write the balance that a row has already, as to lock it for a repeat.
   */
  private static final class ListedCommit {
    private final Set<Long> changed = new HashSet<>();
    private final Map<Long, Long> legs = new HashMap<>();

    void add(Changes page, int i) {
      Receipt receipt = transfer(page, i);
      if (receipt != null) {
        receipt.forEachLeg((account, by) -> legs.merge(account, by, Long::sum));
      } else if (Keys.table(page.keys().get(i)) == Keys.ACCOUNTS
          && !page.before().same(i, page.after(), i)) {
        changed.add(page.keys().get(i));
      }
    }

    boolean isWhole() {
      return legs.keySet().containsAll(changed)
          && legs.entrySet().stream()
              .allMatch(leg -> leg.getValue() == 0 || changed.contains(leg.getKey()));
    }
  }
}
