package io.ledgerwatch.audit.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.workload.Bank;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Puts single exhibits before the judge, and gives what it rules as short lines. */
final class Court {
  static final Bank BANK = new Bank(7, 100, 10_000, 0, 10);
  static final List<String> COPIES = List.of("a", "b", "c");
  static final Setting PLAIN = new Setting(BANK, COPIES, false, true);
  static final long STREAM = Streams.id(1, 1);
  static final long SLOT = Streams.slotKey(STREAM, 70, 64);
  static final long MARKER = Keys.of(Keys.MARKERS, 5);

  private Court() {}

  /** Number 70 of its stream, which moves 5 from account 1 to account 2. */
  static Transfer transfer(Outcome outcome, long version) {
    return new Transfer(STREAM, 70, 1, 2, 5, outcome, version, false);
  }

  /** A copy lacks a transfer from account 1 to account 2 that the member a has at a position. */
  static Exhibit skip(String copy, long position) {
    Transfer skipped = new Transfer(STREAM, position, 1, 2, 5, Outcome.COMMITTED, position, false);
    Exhibit.Change slot =
        new Exhibit.Change(
            position, Streams.slotKey(STREAM, position, 64), null, skipped.receipt().text());
    return new PlacementExhibit(
        TransferId.of(skipped),
        skipped,
        List.of(
            new PlacementExhibit.Shown(
                "a",
                true,
                80,
                List.of(new PlacementExhibit.Write(position, position, slot)),
                List.of()),
            new PlacementExhibit.Shown(copy, false, 80, List.of(), List.of())));
  }

  static String ruling(Exhibit exhibit) {
    return ruling(PLAIN, exhibit);
  }

  /** Empty if nothing is wrong. */
  static String ruling(Setting setting, Exhibit exhibit) {
    return new Judge(setting)
        .anomalies(exhibit).stream().map(Court::line).collect(Collectors.joining("; "));
  }

  static Anomaly only(Exhibit exhibit) {
    return only(PLAIN, exhibit);
  }

  static Anomaly only(Setting setting, Exhibit exhibit) {
    List<Anomaly> anomalies = new Judge(setting).anomalies(exhibit);
    assertThat(anomalies).hasSize(1);
    return anomalies.get(0);
  }

  /** Such as {@code MISSING_LEG [b] OWN 50 (49,50]}, with a dash where no commit is named. */
  static String line(Anomaly anomaly) {
    return "%s %s %s %s (%d,%d]"
        .formatted(
            anomaly.kind(),
            anomaly.copies(),
            anomaly.blame(),
            anomaly.commit() == null ? "-" : anomaly.commit(),
            anomaly.goodThrough(),
            anomaly.badAt());
  }

  /** Such as {@code 2=105 {b=100}}: each account, its right balance, and what the copies have. */
  static String accounts(Anomaly anomaly) {
    return anomaly.accounts().stream()
        .map(one -> one.account() + "=" + one.expected() + " " + one.actual())
        .collect(Collectors.joining("; "));
  }

  static Map.Entry<Anomaly, Filing> entry(Exhibit exhibit) {
    return entry(only(exhibit), exhibit);
  }

  static Map.Entry<Anomaly, Filing> entry(Anomaly anomaly, Exhibit exhibit) {
    return Map.entry(
        anomaly, new Filing(exhibit, Check.PROBE, Instant.EPOCH, Instant.EPOCH, List.of()));
  }
}
