package io.ledgerwatch.mariadb.cluster;

import java.util.HashMap;
import java.util.Map;

/**
 * How far a server has come: the number of its last commit from each server that began any.
 *
 * @param ends those that imply all the others
 * @param all every one that it knows of
 */
record LastGtids(Map<String, Long> ends, Map<String, Long> all) {
  static final LastGtids NONE = new LastGtids(Map.of(), Map.of());

  /** From a set such as {@code UUID:1-5:tag:1-2,UUID:1-7}. */
  static LastGtids ofMysql(String set) {
    Map<String, Long> last = new HashMap<>();
    for (String ofServer : set.split(",", -1)) {
      String[] parts = ofServer.strip().split(":", -1);
      String tag = "";
      for (int i = 1; i < parts.length; i++) {
        if (Character.isDigit(parts[i].charAt(0))) {
          last.put(parts[0] + tag, lastNumber(parts[i]));
        } else {
          tag = ":" + parts[i];
        }
      }
    }
    return new LastGtids(last, last);
  }

  /** From a position such as {@code 0-22-9}, and a state such as {@code 0-11-5,0-22-9}. */
  static LastGtids ofMariadb(String position, String state) {
    return new LastGtids(byServer(position), byServer(state));
  }

  /** Whether it has every commit that the other has. */
  boolean covers(LastGtids other) {
    return other.ends.entrySet().stream()
        .allMatch(end -> all.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  long commits() {
    return ends.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Map<String, Long> byServer(String gtids) {
    Map<String, Long> last = new HashMap<>();
    for (String gtid : gtids.split(",", -1)) {
      if (!gtid.isEmpty()) {
        last.put(gtid.substring(0, gtid.lastIndexOf('-')), lastNumber(gtid));
      }
    }
    return last;
  }

  private static long lastNumber(String text) {
    return Long.parseLong(text.substring(text.lastIndexOf('-') + 1));
  }
}
