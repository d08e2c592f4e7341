package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Heartbeat;
import java.util.Map;

/**
 * Where copies that promise the same positions have one heartbeat.
 *
 * @param after the position of the heartbeat before it
 */
public record NumberingExhibit(Heartbeat heartbeat, long after, Map<String, Long> positions)
    implements Exhibit {
  @Override
  public String subject() {
    return "heartbeat " + heartbeat.ordinal();
  }

  @Override
  public long fullness() {
    return positions.size();
  }
}
