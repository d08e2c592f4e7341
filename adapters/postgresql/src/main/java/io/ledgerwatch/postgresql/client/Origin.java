package io.ledgerwatch.postgresql.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the history that a publication gives begins.
 *
 * @param cluster the system identifier of the cluster in which it was begun; empty if not known
 * @param start the version above which it has every change; 0 if it has been there all along
 * @param cause what ended the history before it
 */
public record Origin(String cluster, long start, String cause) {
  private static final Pattern LINE =
      Pattern.compile("in cluster (-?[0-9]+) above ([0-9]{1,18}) ?(.*)");

  static Origin parse(String line) {
    Matcher parts = LINE.matcher(line);
    return parts.matches()
        ? new Origin(parts.group(1), Long.parseLong(parts.group(2)), parts.group(3))
        : new Origin("", 0, "");
  }

  String line() {
    return "in cluster " + cluster + " above " + start + " " + cause;
  }

  /** What to add to an LSN to get its version. */
  public long era() {
    return Lsn.era(start);
  }

  /** A dump takes the publication along, into a cluster with a WAL of its own. */
  Origin seenIn(String actual) {
    return cluster.isEmpty() || cluster.equals(actual)
        ? this
        : new Origin(
            cluster,
            era() + Lsn.ERA,
            "the endpoint has come to lead to another cluster, as after a cut-over to a logical"
                + " replica, pg_upgrade, or a restore from a dump");
  }
}
