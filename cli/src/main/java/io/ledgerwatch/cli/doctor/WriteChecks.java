package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.Breach.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** What a store promises of writes. Each check has accounts and slots of its own. */
final class WriteChecks {
  /** Enough for several pages. */
  static final int ACCOUNTS = 12_000;

  private static final int ROUNDS = 16;

  private final Patient patient;
  private final Store store;

  WriteChecks(Patient patient) {
    this.patient = patient;
    store = patient.store();
  }

  static long slot(long index) {
    return Keys.of(Keys.RECEIPTS, index);
  }

  String layout() {
    List<String> copies = store.copies();
    require(copies.indexOf("primary") == 0, "the first copy must be named primary: %s", copies);
    require(Set.copyOf(copies).size() == copies.size(), "copies share a name: %s", copies);
    long next = KeyRange.ALL.from();
    for (KeyRange partition : store.partitions()) {
      require(partition.from() == next, "the partitions have a gap or an overlap at key %d", next);
      next = partition.to();
    }
    require(next == KeyRange.ALL.to(), "the partitions end at key %d", next);
    // A follower holds nothing from before it started, so no check may begin before it answers.
    copies.forEach(copy -> patient.ask(() -> store.newest(copy)));
    return String.join(", ", copies);
  }

  String fillAndScan() {
    int half = ACCOUNTS / 2;
    patient.ask(() -> store.fill(new KeyRange(0, half), "100".getBytes(UTF_8)));
    patient.ask(() -> store.fill(new KeyRange(0, ACCOUNTS), "200".getBytes(UTF_8)));
    long version = patient.now();
    patient.write(1); // A scan must not see this.
    for (String copy : store.copies()) {
      for (KeyRange range :
          List.of(KeyRange.table(Keys.ACCOUNTS), new KeyRange(half - 3, half + 3))) {
        long next = range.from();
        for (Rows page : scan(copy, version, range)) {
          require(
              page.version() == version,
              "%s scanned at version %d, not %d",
              copy,
              page.version(),
              version);
          for (int i = 0; i < page.size(); i++, next++) {
            String value = Change.text(page.values(), i);
            require(
                page.keys().get(i) == next,
                "a scan of %s gave %s where account %d was due",
                copy,
                Keys.name(page.keys().get(i)),
                next);
            require(
                value.equals(next < half ? "100" : "200"),
                "after two fills, a scan of %s has %s for account %d",
                copy,
                value,
                next);
          }
        }
        require(
            next == Math.min(range.to(), ACCOUNTS),
            "a scan of %s ended before account %d",
            copy,
            next);
      }
    }
    return ACCOUNTS + " rows on every copy; a second fill changes none";
  }

  String exactVersions() {
    List<List<Change>> commits = new ArrayList<>();
    long last = 0;
    for (int i = 0; i < ROUNDS; i++) {
      commits.add(patient.write(10 + i % 3, ACCOUNTS - 1 - i % 2, slot(i % 4)));
      long version = commits.get(i).get(0).version();
      require(version > last, "version %d was given out after %d", version, last);
      last = version;
    }
    Transactions batch = new Transactions(3 * ROUNDS);
    for (int i = 0; i < ROUNDS; i++) {
      patient.prepare(batch, 100 + i, 200 + i, slot(100 + i));
    }
    Commits answers = patient.commit(batch);
    for (int i = 0; i < ROUNDS; i++) {
      commits.add(patient.changes(batch, answers, i));
    }
    commits.removeIf(List::isEmpty);
    require(
        commits.stream().map(commit -> commit.get(0).version()).distinct().count()
            == commits.size(),
        "two transactions share a version");
    for (String copy : store.copies()) {
      for (List<Change> commit : commits) {
        long version = commit.get(0).version();
        long[] keys = commit.stream().mapToLong(Change::key).toArray();
        List<String> at = patient.read(copy, version, keys);
        List<String> before = patient.read(copy, version - 1, keys);
        require(
            at.equals(commit.stream().map(Change::after).toList())
                && before.equals(commit.stream().map(Change::before).toList()),
            "a commit changed %s, but %s has %s at that version and %s just before",
            commit,
            copy,
            at,
            before);
      }
      long newest = patient.ask(() -> store.newest(copy));
      require(
          newest >= last,
          "%s can be read at version %d, but says that its newest is %d",
          copy,
          last,
          newest);
    }
    return commits.size() + " commits show at their versions and not before, on every copy";
  }

  String conflicts() {
    long[] keys = {300, ACCOUNTS - 300, slot(300)};
    for (long changed : keys) {
      Transactions stale = new Transactions(keys.length);
      patient.prepare(stale, keys);
      List<String> before = patient.read("primary", patient.write(changed).get(0).version(), keys);
      require(
          patient.commit(stale).status(0) == Commits.Status.REFUSED,
          "a transaction was not refused, though %s had changed since it was read",
          Keys.name(changed));
      List<String> after = patient.read("primary", patient.now(), keys);
      require(after.equals(before), "a refused transaction changed %s to %s", before, after);
    }
    return "a stale row refuses the whole transaction";
  }

  String fencing() {
    for (int round = 0; round < ROUNDS; round++) {
      // Every other round, the slot has no row yet.
      long[] slot = {slot(400 + round / 2)};
      LatestRows read = patient.ask(() -> store.readLatest(slot));
      Transactions rivals = new Transactions(4);
      LongStream.range(0, 4)
          .forEach(
              rival -> {
                patient.add(rivals, slot[0], read, 0);
                rivals.end();
              });
      Commits answers = patient.commit(rivals);
      List<Change> winners = new ArrayList<>();
      for (int i = 0; i < rivals.size(); i++) {
        winners.addAll(patient.changes(rivals, answers, i));
      }
      require(winners.size() <= 1, "rivals for one slot all committed: %s", winners);
      Change winner = (winners.isEmpty() ? patient.write(slot) : winners).get(0);
      Transactions late = new Transactions(1);
      patient.add(late, slot[0], read, 0);
      late.end();
      require(
          patient.commit(late).status(0) == Commits.Status.REFUSED,
          "a late write was not refused, after %s",
          winner);
      List<String> held = patient.read("primary", patient.now(), slot);
      require(
          held.contains(winner.after()),
          "the winner changed %s, but the slot holds %s",
          winner,
          held);
    }
    return "one rival wins a slot, and a late one loses";
  }

  String chains() {
    Transactions stale = new Transactions(2);
    patient.prepare(stale, 500);
    patient.chain(stale);
    patient.write(500);
    require(
        patient.commit(stale).status(1) == Commits.Status.REFUSED,
        "a write that was chained to a stale one was not refused");
    return patient.until(
        () -> {
          Transactions batch = new Transactions(2);
          patient.prepare(batch, 501);
          patient.chain(batch);
          Commits answers = patient.commit(batch);
          List<Change> first = patient.changes(batch, answers, 0);
          if (first.isEmpty()) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "a chain was refused whole");
          }
          List<Change> second = patient.changes(batch, answers, 1);
          require(
              !second.isEmpty() && second.get(0).version() > first.get(0).version(),
              "a write that was chained to %s did not commit after it",
              first);
          return "a chained write commits after the one before it, and falls with it";
        });
  }

  private List<Rows> scan(String copy, long version, KeyRange range) {
    return patient.until(
        () -> {
          List<Rows> pages = new ArrayList<>();
          patient.once(store.scan(copy, version, range, pages::add));
          return pages;
        });
  }
}
