package io.ledgerwatch.postgresql.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the history that a publication gives begins.
 *
 * @param cluster the system identifier of the cluster in which it was begun; empty if not known
 * @param start the version above which it has every change; 0 if it has been there all along
 * @param published the version above which the publication has the tables. What lies between the
 *     two, as after a table was swapped, is only in the raw WAL
 * @param cause what ended the history before it
 */
public record Origin(String cluster, long start, long published, String cause) {
  public static final Origin UNKNOWN = new Origin("", 0, 0, "");

  private static final String MOVED =
      "the endpoint has come to lead to another cluster, as after a cut-over to a logical replica,"
          + " pg_upgrade, or a restore from a dump";

  private static final Pattern LINE =
      Pattern.compile("in cluster (-?[0-9]+) above ([0-9]{1,18}) and ([0-9]{1,18}) ?(.*)");

  static Origin parse(String line) {
    Matcher parts = LINE.matcher(line);
    return parts.matches()
        ? new Origin(
            parts.group(1),
            Long.parseLong(parts.group(2)),
            Long.parseLong(parts.group(3)),
            parts.group(4))
        : UNKNOWN;
  }

  String line() {
    return "in cluster " + cluster + " above " + start + " and " + published + " " + cause;
  }

  /** The same, while the publication lacks a table. */
  public Origin unpublished() {
    return new Origin(cluster, start, Long.MAX_VALUE, cause);
  }

  /**
   * Whether what came before its start was lost. It was replaced instead if the rows were taken
   * over as a whole, into another cluster or by a subscription: no WAL has the time between.
   */
  public boolean followsALoss() {
    return published == Long.MAX_VALUE
        || (published > 0 && !cause.equals(MOVED) && !cause.equals(Subscription.RELOADED));
  }

  /** What to add to an LSN to get its version. */
  public long era() {
    return Lsn.era(start);
  }

  /** A dump takes the publication along, into a cluster with a WAL of its own. */
  Origin seenIn(String actual) {
    return cluster.isEmpty() || cluster.equals(actual)
        ? this
        : new Origin(cluster, era() + Lsn.ERA, 0, MOVED).unpublished();
  }
}
