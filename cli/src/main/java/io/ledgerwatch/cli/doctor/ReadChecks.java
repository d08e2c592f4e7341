package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.CheckSteps.ACCOUNTS;
import static io.ledgerwatch.cli.doctor.CheckSteps.slot;
import static io.ledgerwatch.cli.doctor.ContractBreach.require;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Heartbeat;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** What a store declares of its copies, and promises of reads of the present. */
final class ReadChecks {
  private static final int ROUNDS = 16;
  private static final int HALF = ACCOUNTS / 2;
  private static final int SECOND_BALANCE = 2 * Doctor.FIRST_BALANCE;

  private final CheckSteps bank;
  private final CheckedStore patient;
  private final Store store;

  ReadChecks(CheckSteps bank) {
    this.bank = bank;
    patient = bank.patient();
    store = patient.store();
  }

  String layout() {
    List<String> names = store.copies();
    require(names.indexOf("primary") == 0, "the first copy must be named primary: %s", names);
    require(Set.copyOf(names).size() == names.size(), "copies share a name: %s", names);
    Optional<String> flaw = KeyRange.flawIn(store.partitions());
    require(flaw.isEmpty(), "%s", flaw.orElse(""));
    require(
        store.promises().contains(Promise.SAME_POSITIONS)
            || !store.promises().contains(Promise.POSITION_IN_REPLY),
        "POSITION_IN_REPLY is promised without SAME_POSITIONS");
    for (CheckedCopy copy : bank.copies()) {
      require(
          copy.kind().oldReads() || store.snapshots().isPresent(),
          "%s has no old reads, and the store offers no snapshots",
          copy);
      require(
          !copy.hasHistory() || store.history().isPresent(),
          "%s is said to list its changes, and the store offers no history",
          copy);
      // A follower holds nothing from before it started, so no check may begin before it answers.
      if (copy.numbered()) {
        copy.startAt(copy.newest());
      } else {
        copy.snapshot().close();
      }
    }
    return bank.copies().stream().map(CheckedCopy::name).collect(Collectors.joining(", "));
  }

  String commit() {
    Commit first = bank.now();
    bank.begin();
    return first.told() > 0 ? "at version " + first.told() : "replies carry no version";
  }

  String fillAndScan() {
    patient.ask(() -> store.fill(new KeyRange(0, HALF), Decimal.bytes(Doctor.FIRST_BALANCE)));
    patient.ask(() -> store.fill(new KeyRange(0, ACCOUNTS), Decimal.bytes(SECOND_BALANCE)));
    Commit filled = bank.now();
    bank.settle(filled);
    for (CheckedCopy copy : bank.copies()) {
      // Rows that are applied one at a time may come after the heartbeat that followed them.
      if (!copy.kind().atomic()) {
        patient.eventually(() -> scan(copy, bank.now()));
      } else {
        scan(copy, filled);
      }
    }
    return ACCOUNTS + " rows on every copy; a second fill changes none";
  }

  private static long filled(long account) {
    return account < HALF ? Doctor.FIRST_BALANCE : SECOND_BALANCE;
  }

  /** For the bank that {@link #fillAndScan} has left. */
  String totals(List<OwnTotal> totals) {
    Commit marked = patient.write(Heartbeat.KEY);
    BigDecimal right =
        BigDecimal.valueOf(LongStream.range(0, ACCOUNTS).map(ReadChecks::filled).sum());
    for (OwnTotal total : totals) {
      patient.eventually(
          () -> {
            OwnTotal.Answer answer =
                patient.ask(() -> total.query().ask(new CompletableFuture<>()));
            require(
                answer.accounts() == ACCOUNTS
                    && answer.sum().compareTo(right) == 0
                    && answer.marker() != null,
                "%s gave %s, where %d accounts hold %s after %s",
                Objects.requireNonNullElse(total.copy(), "the store"),
                answer,
                ACCOUNTS,
                right,
                marked);
          });
    }
    return "each counts and sums every account";
  }

  String snapshots(List<CheckedCopy> copies) {
    long[] keys = {ACCOUNTS - 250, slot(250), 250};
    for (CheckedCopy copy : copies) {
      Commit last = bank.write(keys);
      try (CheckedCopy.View old = copy.showing(last)) {
        copy.letApply(patient.write(keys));
        List<String> held = old.read(keys);
        require(
            held.equals(last.changes().stream().map(Change::after).toList()),
            "a snapshot of %s held %s, and later showed %s",
            copy,
            last,
            held);
        require(
            old.read(slot(251)).contains(Change.ABSENT),
            "a snapshot of %s has a row that was never written",
            copy);
      }
      bank.settle(bank.now());
      for (int round = 0; round < ROUNDS; round++) {
        Transactions batch = new Transactions(2);
        patient.prepare(batch, slot(260), slot(261));
        CompletableFuture<?> racing = store.commit(batch);
        try (CheckedCopy.View view = copy.snapshot()) {
          String first = view.read(slot(260)).get(0);
          patient.once(racing);
          String second = view.read(slot(261)).get(0);
          require(
              first.equals(Change.ABSENT)
                  ? second.equals(first)
                  : second.equals(Long.toString(Long.parseLong(first) + 1)),
              "a snapshot of %s shows half of a commit: %s and %s",
              copy,
              first,
              second);
        }
      }
    }
    return "each shows whole commits, and none that came later";
  }

  String latest() {
    boolean fresh = store.promises().contains(Promise.FRESH_READS);
    long key = slot(700);
    bank.begin();
    for (int round = 0; round < ROUNDS; round++) {
      Commit commit = patient.write(key);
      LatestRows read = patient.until(() -> patient.readLatest(key, slot(701), key));
      String value = Change.text(read.values(), 0);
      require(
          !fresh || commit.first().isIn(value),
          "fresh reads are promised, but readLatest gave %s after %s",
          value,
          commit);
      require(read.values().isAbsent(1), "readLatest gave a row that was never written");
      require(
          List.of(0, read.size()).containsAll(List.of(read.sources().size(), read.readAt().size())),
          "readLatest gave sources or readAt for only some of its rows");
      if (read.sources().size() > 0) {
        checkSource(read, key, value);
      }
    }
    return fresh ? "each shows every commit that was acknowledged before it" : "they may be stale";
  }

  private void checkSource(LatestRows read, long key, String value) {
    long index = read.sources().get(0);
    require(
        index >= 0 && index < bank.copies().size(),
        "readLatest names copy number %d as its source",
        index);
    CheckedCopy source = bank.copies().get((int) index);
    if (read.readAt().size() > 0
        && source.kind().oldReads()
        && read.readAt().get(0) >= source.floor()) {
      List<String> held = source.at(read.readAt().get(0)).read(key);
      require(
          held.contains(value),
          "readLatest gave %s from %s at version %d, where it holds %s",
          value,
          source,
          read.readAt().get(0),
          held);
    }
  }

  private void scan(CheckedCopy copy, Commit after) {
    try (CheckedCopy.View view = copy.showing(after)) {
      long later = Keys.of(Keys.MARKERS, 1 + bank.copies().indexOf(copy));
      Commit unseen = patient.write(later);
      copy.letApply(unseen);
      for (Rows page : view.scan(KeyRange.single(later))) {
        require(
            page.size() == 0 || !unseen.first().isIn(Change.text(page.values(), 0)),
            "a scan of %s shows the later commit %s",
            copy,
            unseen);
      }
      for (KeyRange range :
          List.of(KeyRange.table(Keys.ACCOUNTS), new KeyRange(HALF - 3, HALF + 3))) {
        long next = range.from();
        for (Rows page : view.scan(range)) {
          for (int i = 0; i < page.size(); i++, next++) {
            String value = Change.text(page.values(), i);
            require(
                page.keys().get(i) == next,
                "a scan of %s gave %s where account %d was due",
                copy,
                Keys.name(page.keys().get(i)),
                next);
            require(
                value.equals(Long.toString(filled(next))),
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
  }
}
