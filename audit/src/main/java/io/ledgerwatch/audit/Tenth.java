package io.ledgerwatch.audit;

import java.util.Map;

/**
 * Some of what one worker node did in a tenth of a second. All records of a tenth add up.
 *
 * @param millis its start, from the start of load
 * @param committed the commits that the node heard of then
 * @param answers of the transfers that were sent then, how many took so many microseconds
 */
public record Tenth(long millis, long sent, long committed, Map<Long, Long> answers) {
  public static final int MILLIS = 100;
}
