package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.CheckSteps.ACCOUNTS;
import static io.ledgerwatch.cli.doctor.CheckSteps.slot;
import static io.ledgerwatch.cli.doctor.ContractBreach.require;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What a store promises of the versions of its copies. */
final class VersionChecks {
  private static final int ROUNDS = 16;

  /** No store gets this far while it is examined, whether it counts commits or time. */
  private static final long FAR_AHEAD = 1L << 48;

  private final CheckSteps bank;
  private final CheckedStore patient;
  private final Store store;

  VersionChecks(CheckSteps bank) {
    this.bank = bank;
    patient = bank.patient();
    store = patient.store();
  }

  String exact(List<CheckedCopy> copies) {
    bank.begin();
    List<Commit> commits = new ArrayList<>();
    for (int i = 0; i < ROUNDS; i++) {
      commits.add(bank.write(10 + i % 3, ACCOUNTS - 1 - i % 2, slot(i % 4)));
    }
    Transactions batch = new Transactions(3 * ROUNDS);
    for (int i = 0; i < ROUNDS; i++) {
      patient.prepare(batch, 100 + i, 200 + i, slot(100 + i));
    }
    patient.commit(batch).stream().flatMap(Optional::stream).forEach(commits::add);
    List<Long> ofFirst = commits.stream().map(copies.get(0)::versionOf).toList();
    for (CheckedCopy copy : copies) {
      List<Long> versions = commits.stream().map(copy::versionOf).toList();
      for (int i = 1; i < ROUNDS; i++) {
        require(
            versions.get(i) >= versions.get(i - 1),
            "on %s, version %d was given out after %d",
            copy,
            versions.get(i),
            versions.get(i - 1));
      }
      require(
          versions.equals(ofFirst)
              || copy.kind().downstream()
              || !store.promises().contains(Promise.SAME_POSITIONS),
          "the same versions are promised on every member, but %s has %s where %s has %s",
          copy,
          versions,
          copies.get(0),
          ofFirst);
      List<Change> made = new ArrayList<>();
      for (int i = 0; i < commits.size(); i++) {
        made.addAll(commits.get(i).at(versions.get(i)));
      }
      requireShown(copy, Change.net(made));
    }
    boolean shared = ofFirst.stream().distinct().count() < commits.size();
    return commits.size()
        + " commits show at their versions and not before"
        + (shared ? "; some share a version" : "");
  }

  String notYet(List<CheckedCopy> copies) {
    bank.begin();
    // A store may wait a moment for each, so all are asked at once.
    Map<String, CompletableFuture<?>> asked = new LinkedHashMap<>();
    for (CheckedCopy copy : copies) {
      String name = copy.name();
      long future = copy.floor() + FAR_AHEAD;
      if (copy.kind().oldReads()) {
        asked.put("a read of " + name, store.read(name, future, new long[] {0}));
        asked.put("a scan of " + name, store.scan(name, future, new KeyRange(0, 10), page -> {}));
      }
      if (copy.hasHistory()) {
        asked.put(
            "the history of " + name,
            store
                .history()
                .orElseThrow()
                .changes(name, KeyRange.ALL, copy.floor(), future, page -> {}));
      }
    }
    asked.forEach(this::requireNotYet);
    return "a future version is \"not yet\"";
  }

  /** Lets the store collect all that it will, and sees that nothing else goes. */
  String retention(List<CheckedCopy> copies, Duration wait) {
    bank.begin();
    Commit old = bank.write(600);
    Map<String, Long> oldAt = bank.versionsOf(old);
    bank.versionsOf(bank.write(600));
    Commit kept = bank.write(600);
    Map<String, Long> keptAt = bank.versionsOf(kept);
    bank.pin(keptAt);
    Commit next = bank.write(600);
    for (long start = System.nanoTime();
        System.nanoTime() - start < wait.toNanos();
        patient.pause()) {
      bank.now();
      bank.pin(oldAt); // Only renews.
    }
    int collected = 0;
    for (CheckedCopy copy : copies) {
      long version = keptAt.getOrDefault(copy.name(), 0L);
      copy.startAt(version);
      require(
          keeps(copy, kept.first().at(version), next),
          "%s lost version %d within %d s",
          copy,
          version,
          wait.toSeconds());
      collected += keeps(copy, old.first().at(oldAt.getOrDefault(copy.name(), 0L)), next) ? 0 : 1;
      // Before the run's first row: either gone, or empty.
      if (copy.kind().oldReads()) {
        collected += shows(copy, new Change(1, slot(600), Change.ABSENT, Change.ABSENT)) ? 0 : 1;
      }
    }
    bank.unpin();
    return (store.pins().isPresent() ? "a pinned version" : "a version")
        + " lasted "
        + wait.toSeconds()
        + " s; "
        + (collected > 0
            ? "older ones are right or \"collected\""
            : "none was collected, so that answer was not seen");
  }

  private void requireShown(CheckedCopy copy, List<Change> made) {
    if (!copy.kind().oldReads()) {
      long end = made.stream().mapToLong(Change::version).max().orElseThrow();
      HistoryChecks.requireSame(
          "the history of " + copy, copy.changes(HistoryChecks.BANK, copy.floor(), end), made);
      return;
    }
    for (Change change : made) {
      String at = copy.at(change.version()).read(change.key()).get(0);
      String before = copy.at(change.version() - 1).read(change.key()).get(0);
      require(
          at.equals(change.after()) && before.equals(change.before()),
          "a commit changed %s, but %s has %s at that version and %s just before",
          change,
          copy,
          at,
          before);
    }
  }

  /** Whether the copy still has the row as a change left it, and the changes from there on. */
  private boolean keeps(CheckedCopy copy, Change change, Commit last) {
    boolean listed =
        !copy.hasHistory()
            || unlessCollected(
                copy,
                change,
                () -> {
                  List<Change> since =
                      copy.changes(
                          KeyRange.single(change.key()), change.version(), copy.versionOf(last));
                  require(
                      since.stream().anyMatch(later -> later.before().equals(change.after())),
                      "after %s, the history of %s goes on with %s, and no error",
                      change,
                      copy,
                      since);
                  return true;
                });
    return (!copy.kind().oldReads() || shows(copy, change)) && listed;
  }

  private boolean shows(CheckedCopy copy, Change change) {
    return unlessCollected(
        copy,
        change,
        () -> {
          String value = copy.at(change.version()).read(change.key()).get(0);
          require(
              value.equals(change.after()),
              "%s has %s at an old version, and no error, where a commit changed %s",
              copy,
              value,
              change);
          return true;
        });
  }

  /** False if the version is collected. Any other answer must be right. */
  private static boolean unlessCollected(CheckedCopy copy, Change change, Supplier<Boolean> check) {
    try {
      return check.get();
    } catch (StoreException e) {
      require(
          e.kind() == StoreException.Kind.COLLECTED,
          "%s answers %s, not COLLECTED, for the old version %d: %s",
          copy,
          e.kind(),
          change.version(),
          e.getMessage());
      return false;
    }
  }

  private void requireNotYet(String what, CompletableFuture<?> call) {
    try {
      patient.once(call);
      throw new ContractBreach(what + " succeeded at a version that does not exist yet");
    } catch (StoreException e) {
      require(
          e.kind() == StoreException.Kind.NOT_YET,
          "%s at a future version answers %s, not NOT_YET: %s",
          what,
          e.kind(),
          e.getMessage());
    }
  }
}
