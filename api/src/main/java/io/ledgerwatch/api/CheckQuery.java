package io.ledgerwatch.api;

import java.time.Duration;
import java.util.List;

/**
 * One of a plan's {@code [[checks]]}: a query that gives no row while all is well.
 *
 * @param text as the user wrote it
 * @param limit how long one try may take
 */
public record CheckQuery(String name, String text, Duration limit) {

  /** How long a member may take to run each of these once. */
  public static Duration timeFor(List<CheckQuery> checks) {
    return checks.stream().map(CheckQuery::limit).reduce(Duration.ZERO, Duration::plus);
  }
}
