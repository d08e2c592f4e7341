package io.ledgerwatch.cli.trial;

import io.ledgerwatch.report.Words;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The lines of the selftest's table. */
final class SelftestTable {
  private static final String ROW =
      "%-23s  %6s  %-6s  %-10s  %-20s  %-9s  %8s  %6s  %-8s  %-12s  %s";
  static final String HEADING =
      ROW.formatted(
          "bug",
          "struck",
          "caught",
          "by check",
          "exact commit",
          "copies",
          "report s",
          "name s",
          "replayed",
          "verdict",
          "result");

  private SelftestTable() {}

  static String row(Score score, List<String> copies) {
    Score.Catch caught = score.caught();
    boolean planted = !score.bugs().isEmpty();
    return ROW.formatted(
        score.name(),
        planted ? score.strikes() : "-",
        planted ? yes(caught != null) : "-",
        caught == null ? "-" : Words.name(caught.check()),
        caught == null ? "-" : commit(caught),
        caught == null ? "-" : copies(caught, copies),
        caught == null ? "-" : seconds(caught.reportMillis()),
        caught == null ? "-" : seconds(caught.nameMillis()),
        caught == null ? "-" : yes(caught.replayed()),
        Words.name(score.verdict()),
        Selftest.holds(score) ? "ok" : "WRONG");
  }

  static String seconds(long millis) {
    return String.format(Locale.ROOT, "%.1f", millis / 1000.0);
  }

  private static String commit(Score.Catch caught) {
    if (!Objects.equals(caught.named(), caught.planted())) {
      return caught.named() == null ? "bounds only" : "no";
    }
    return caught.named() == null ? "none to blame" : "yes " + caught.named();
  }

  private static String copies(Score.Catch caught, List<String> all) {
    return caught.copies().containsAll(all) ? "all" : String.join(",", caught.copies());
  }

  private static String yes(boolean so) {
    return so ? "yes" : "no";
  }
}
