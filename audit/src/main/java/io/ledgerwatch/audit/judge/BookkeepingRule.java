package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LostMarker;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fence or a marker that the store acknowledged must stay, until a later write replaces it. */
public final class BookkeepingRule {
  private BookkeepingRule() {}

  /**
   * Whether a row shows the fence on a sequence number, or a marker's count, or something later.
   */
  public static boolean shows(long key, long written, @Nullable String value) {
    if (Keys.table(key) == Keys.RECEIPTS) {
      return Receipt.isFenced(Text.receipt(key, value), written);
    }
    byte[] bytes = value == null ? new byte[0] : value.getBytes(StandardCharsets.ISO_8859_1);
    return Decimal.read(bytes, 0, bytes.length) >= written;
  }

  static List<Anomaly> anomalies(Setting setting, LostMarker exhibit) {
    List<Exhibit.Slot> rows = exhibit.rows();
    if (rows.isEmpty()
        || rows.stream()
            .anyMatch(
                row -> !row.current() || shows(exhibit.key(), exhibit.written(), row.value()))) {
      return List.of();
    }
    List<String> read =
        rows.stream().map(Exhibit.Slot::copy).filter(setting.copies()::contains).toList();
    String what = Keys.table(exhibit.key()) == Keys.RECEIPTS ? "fence" : "marker";
    return List.of(
        new Anomaly(
            Kind.MISSING_COMMIT,
            read,
            read,
            Anomaly.Blame.UNPROVEN,
            null,
            exhibit.after(),
            Math.max(exhibit.after() + 1, exhibit.through()),
            List.of(),
            List.of(),
            null,
            "The store acknowledged Ledgerwatch's %s %d in the row %s, and did not keep it. It moved no money."
                .formatted(what, exhibit.written(), Keys.name(exhibit.key()))));
  }
}
