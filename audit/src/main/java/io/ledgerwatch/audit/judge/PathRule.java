package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Snapshots.Mismatch;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.exhibit.PathsExhibit;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** One snapshot holds one set of rows, whether they are found by an index or by a scan. */
final class PathRule {
  private PathRule() {}

  static List<Anomaly> anomalies(PathsExhibit paths) {
    List<Mismatch> rows =
        paths.rows().stream().filter(row -> !Objects.equals(row.indexed(), row.stored())).toList();
    if (rows.isEmpty()) {
      return List.of();
    }
    List<Finding.Account> accounts =
        rows.stream()
            .filter(row -> Text.isAccount(row.key()))
            .map(row -> account(paths.copy(), row))
            .toList();
    Mismatch first = rows.get(0);
    String remark =
        "In one transaction, the index gave %s for %s, and a scan of the table gave %s."
            .formatted(
                WrongReads.Row.quote(first.indexed()),
                Keys.name(first.key()),
                WrongReads.Row.quote(first.stored()));
    return List.of(
        Anomaly.between(
            Kind.DAMAGED_ROW, paths.copy(), paths.after(), paths.through(), accounts, remark));
  }

  /** Transfers and snapshots go by the index, so the other checks vouch for what it gives. */
  private static Finding.Account account(String copy, Mismatch row) {
    long indexed = Text.balance(row.indexed());
    return new Finding.Account(
        row.key(),
        indexed == Decimal.MALFORMED ? null : indexed,
        Collections.singletonMap(copy, row.stored()));
  }
}
