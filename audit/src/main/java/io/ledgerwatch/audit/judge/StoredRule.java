package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.exhibit.SlotsExhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.workload.Workload;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A slot or a marker holds what the last commit left in it, and a receipt is its intent. */
public final class StoredRule {
  /** The witness of a slot that every copy has lost, while their balances were the log's. */
  public static final String LOG = "the intent log";

  private StoredRule() {}

  /** Whether a row is a slot, and holds neither a fence nor a transfer that its stream draws. */
  public static boolean isForged(Workload workload, long key, @Nullable String value) {
    return Text.isSlot(key) && value != null && !workload.allow(key, Text.receipt(key, value));
  }

  static List<Anomaly> anomalies(SlotsExhibit slots) {
    return slots.fingerprint() == slots.expected()
        ? List.of()
        : List.of(
            Anomaly.between(
                Kind.DAMAGED_ROW,
                slots.copy(),
                slots.after(),
                slots.through(),
                List.of(),
                "Its receipts are not those that the commits left, and no copy or record is left that shows which. Those rows hold no money."));
  }

  static List<Anomaly> anomalies(Workload workload, StoredRowExhibit row) {
    String remark;
    if (row.witness() != null && !Objects.equals(row.held(), row.witnessed())) {
      String witness = row.witness().equals(row.copy()) ? "its own history" : row.witness();
      remark = "where %s has %s".formatted(witness, WrongReads.Row.quote(row.witnessed()));
    } else if (isForged(workload, row.key(), row.held())) {
      remark = "which no worker wrote";
    } else {
      return List.of();
    }
    return List.of(
        Anomaly.between(
            row.lasted() ? Kind.DAMAGED_ROW : Kind.WRONG_READ,
            row.copy(),
            row.after(),
            row.through(),
            List.of(),
            "In the row %s it had %s, %s. That row holds no money."
                .formatted(Keys.name(row.key()), WrongReads.Row.quote(row.held()), remark)));
  }
}
