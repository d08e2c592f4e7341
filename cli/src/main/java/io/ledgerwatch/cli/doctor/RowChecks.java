package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.ContractBreach.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Whether rows like a run's come back whole: high keys, long texts, and all in no order. */
final class RowChecks {
  /** Their changes are more than the hundred that many drivers fetch at a time. */
  private static final int COMMITS = 32;

  private static final int RECEIPTS_EACH = 3;
  private static final int FIRST_MARKER = 1000;

  /** No run has a stream of epoch 0. */
  private static final KeyRange SLOTS = Streams.slotKeys(Streams.id(999_999, 0));

  private final CheckSteps bank;
  private final CheckedStore patient;

  RowChecks(CheckSteps bank) {
    this.bank = bank;
    patient = bank.patient();
  }

  String rows(List<CheckedCopy> copies) {
    bank.begin();
    List<Commit> commits = new ArrayList<>();
    for (int i = 0; i < COMMITS; i++) {
      int number = i;
      commits.add(patient.until(() -> write(number).orElseThrow(patient::refusal)));
    }
    List<Change> written = commits.stream().flatMap(commit -> commit.changes().stream()).toList();
    Commit after = bank.now();
    for (CheckedCopy copy : copies) {
      try (CheckedCopy.View view = copy.showing(after)) {
        requireRead(copy, view, written);
      }
      if (copy.hasHistory()) {
        HistoryChecks.requireSame(
            "the history of " + copy,
            copy.changes(KeyRange.ALL, copy.floor(), copy.versionOf(after)).stream()
                .filter(change -> change.key() != CheckedStore.HEARTBEAT)
                .map(change -> change.at(0))
                .toList(),
            written.stream().map(change -> change.at(0)).toList());
      }
    }
    return "markers, and receipts with long keys and texts, come back as they were written";
  }

  /** A marker, and then receipts with falling keys. */
  private Optional<Commit> write(int number) {
    long[] keys =
        LongStream.concat(
                LongStream.of(Keys.of(Keys.MARKERS, FIRST_MARKER + number)),
                LongStream.rangeClosed(1, RECEIPTS_EACH)
                    .map(i -> SLOTS.to() - (long) number * RECEIPTS_EACH - i))
            .toArray();
    LatestRows read = patient.readLatest(keys);
    Transactions batch = new Transactions(keys.length);
    patient.add(batch, keys[0], read, 0);
    for (int i = 1; i < keys.length; i++) {
      byte[] receipt =
          ((9_876_543_000L + number) + " 1999999 1234567 " + i + " 3 2").getBytes(UTF_8);
      batch.write(keys[i], read, i, receipt, receipt.length);
    }
    batch.end();
    return patient.commit(batch).get(0);
  }

  private static void requireRead(CheckedCopy copy, CheckedCopy.View view, List<Change> written) {
    List<String> read = view.read(written.stream().mapToLong(Change::key).toArray());
    Map<Long, String> scanned = new TreeMap<>();
    for (Rows page : view.scan(SLOTS)) {
      for (int i = 0; i < page.size(); i++) {
        scanned.put(page.keys().get(i), Change.text(page.values(), i));
      }
    }
    for (int i = 0; i < written.size(); i++) {
      Change change = written.get(i);
      String breach = "a commit changed %s, but %s of %s gives %s";
      require(
          read.get(i).equals(change.after()),
          breach,
          change,
          "a read of several rows",
          copy,
          read.get(i));
      String found = scanned.getOrDefault(change.key(), Change.ABSENT);
      require(
          !SLOTS.contains(change.key()) || found.equals(change.after()),
          breach,
          change,
          "a scan",
          copy,
          found);
    }
  }
}
