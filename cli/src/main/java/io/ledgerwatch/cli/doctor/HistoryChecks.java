package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.ContractBreach.require;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** What a store promises of the changes that it lists and streams. */
final class HistoryChecks {
  static final KeyRange BANK = new KeyRange(0, KeyRange.table(Keys.RECEIPTS).to());

  private static final int COMMITS = 12;

  private final CheckSteps bank;
  private final CheckedStore patient;

  HistoryChecks(CheckSteps bank) {
    this.bank = bank;
    patient = bank.patient();
  }

  String history(List<CheckedCopy> copies) {
    bank.begin();
    List<Commit> commits = commits();
    for (CheckedCopy copy : copies) {
      List<Change> made = placed(copy, commits);
      long start = copy.floor();
      long middle = made.get(made.size() / 2).version();
      long end = made.get(made.size() - 1).version();
      for (KeyRange range : List.of(BANK, KeyRange.single(501))) {
        for (long[] window :
            new long[][] {
              {middle, end}, {start, middle}, {middle - 1, middle}, {start, middle - 1}, {end, end}
            }) {
          List<Change> listed = copy.changes(range, window[0], window[1]);
          Map<Long, Long> last = new HashMap<>();
          for (Change change : listed) {
            require(
                last.merge(change.key(), change.version(), Math::max) == change.version(),
                "the history of %s is out of order at %s",
                copy,
                change);
          }
          requireSame(
              "the history of " + copy,
              listed,
              made.stream()
                  .filter(change -> range.contains(change.key()))
                  .filter(change -> change.version() > window[0] && change.version() <= window[1])
                  .toList());
        }
      }
    }
    return "exactly the changes in a window, on "
        + copies.stream().map(CheckedCopy::name).collect(Collectors.joining(", "));
  }

  /** The stream has the versions of the first copy. */
  String changeStream(ChangeStream stream) {
    bank.begin();
    CheckedCopy first = bank.copies().get(0);
    List<Commit> commits = new ArrayList<>(commits());
    List<Change> delivered = new CopyOnWriteArrayList<>();
    List<Change> late = new CopyOnWriteArrayList<>();
    AtomicLong promised = new AtomicLong(first.floor());
    CompletableFuture<Void> following =
        stream.follow(
            first.floor(),
            (page, completeThrough) -> {
              for (Change change : Change.of(page)) {
                // Delivering a change again is allowed.
                if (BANK.contains(change.key()) && !delivered.contains(change.withoutBefore())) {
                  (change.version() <= promised.get() ? late : delivered)
                      .add(change.withoutBefore());
                }
              }
              promised.accumulateAndGet(completeThrough, Math::max);
            });
    List<Change> made;
    try {
      commits.addAll(commits());
      made = placed(first, commits);
      long end = made.get(made.size() - 1).version();
      patient.until(
          () -> {
            if (promised.get() < end) {
              if (following.isDone()) {
                patient.once(following);
              }
              throw new StoreException(
                  StoreException.Kind.NOT_YET, "the stream has not reached version " + end);
            }
            return end;
          });
    } finally {
      following.cancel(false);
    }
    require(
        late.isEmpty(), "the stream promised a version complete, and only then delivered %s", late);
    requireSame(
        "the change stream",
        Change.net(delivered).stream().map(Change::withoutBefore).toList(),
        Change.net(made).stream().map(Change::withoutBefore).toList());
    return "it delivers old and new changes, each before it promises them";
  }

  /**
   * Where commits share a version, a store may list each of a row's changes or their net effect.
   */
  static void requireSame(String what, List<Change> actual, List<Change> expected) {
    List<Change> extra = new ArrayList<>(Change.net(actual));
    List<Change> missing =
        Change.net(expected).stream().filter(change -> !extra.remove(change)).toList();
    require(
        missing.isEmpty() && extra.isEmpty(),
        "%s lacks [%s] and adds [%s]",
        what,
        firstFew(missing),
        firstFew(extra));
  }

  private List<Commit> commits() {
    List<Commit> made = new ArrayList<>();
    for (int i = 0; i < COMMITS; i++) {
      made.add(
          bank.write(500 + i % 3, CheckSteps.ACCOUNTS - 500 - i, CheckSteps.slot(500 + i % 5)));
    }
    return made;
  }

  private static List<Change> placed(CheckedCopy copy, List<Commit> commits) {
    return commits.stream().flatMap(commit -> commit.at(copy.versionOf(commit)).stream()).toList();
  }

  private static String firstFew(List<Change> changes) {
    return changes.stream()
        .sorted(Change.ORDER)
        .limit(3)
        .map(Change::toString)
        .collect(Collectors.joining("; "));
  }
}
