package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.binlog.Gtid;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The commits that a server has. One thread uses it. */
public final class GtidSet {
  /** For each origin, the last number of each interval by its first. */
  private final Map<String, NavigableMap<Long, Long>> origins = new HashMap<>();

  private long size;

  /** What a server has now. */
  public static GtidSet executed(Connection connection, Product product) throws SQLException {
    return parse(executedText(connection, product));
  }

  static String executedText(Connection connection, Product product) throws SQLException {
    String variable = product.either("gtid_binlog_state", "gtid_executed");
    return Sql.text(connection, "SELECT @@global." + variable).orElse("").replace("\n", "");
  }

  /** Reads {@code uuid:1-5:7:tag:1,uuid:3} or {@code [0-1-5,0-2-9]}. Its parts may overlap. */
  public static GtidSet parse(String text) {
    GtidSet set = new GtidSet();
    for (String entry : text.split("[\\[\\],\\s]+", -1)) {
      String[] parts = entry.split(":", -1);
      if (parts.length == 1 && !entry.isEmpty()) {
        set.add(Gtid.ofMariadb(entry));
      }
      String origin = parts[0] + ":";
      for (int i = 1; i < parts.length; i++) {
        if (Character.isDigit(parts[i].charAt(0))) {
          String[] ends = parts[i].split("-", -1);
          set.add(origin, Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1]));
        } else {
          origin = parts[0] + ":" + parts[i] + ":";
        }
      }
    }
    return set;
  }

  GtidSet copy() {
    GtidSet copy = new GtidSet();
    origins.forEach((origin, intervals) -> copy.origins.put(origin, new TreeMap<>(intervals)));
    copy.size = size;
    return copy;
  }

  GtidSet with(GtidSet other) {
    GtidSet both = copy();
    other.origins.forEach(
        (origin, intervals) -> intervals.forEach((first, last) -> both.add(origin, first, last)));
    return both;
  }

  GtidSet without(GtidSet other) {
    GtidSet rest = copy();
    other.origins.forEach(
        (origin, intervals) ->
            intervals.forEach((first, last) -> rest.remove(origin, first, last)));
    return rest;
  }

  /** Those whose origin has no commit in another set. */
  GtidSet withoutOriginsOf(GtidSet other) {
    GtidSet rest = new GtidSet();
    origins.forEach(
        (origin, intervals) -> {
          if (other.intervals(origin).isEmpty()) {
            intervals.forEach((first, last) -> rest.add(origin, first, last));
          }
        });
    return rest;
  }

  /** Once they are added, the numbers lie within one interval, of which the ends stay. */
  private void remove(String origin, long first, long last) {
    add(origin, first, last);
    Map.Entry<Long, Long> around = Objects.requireNonNull(intervals(origin).floorEntry(first));
    intervals(origin).remove(around.getKey());
    size -= around.getValue() - around.getKey() + 1;
    if (around.getKey() < first) {
      add(origin, around.getKey(), first - 1);
    }
    if (around.getValue() > last) {
      add(origin, last + 1, around.getValue());
    }
  }

  /** It rises with every commit: by one, but for the first of a MariaDB server that is promoted. */
  public long size() {
    return size;
  }

  long sizeWith(Gtid next) {
    long lacking = firstLacking(next.hasDomain() ? new Gtid(next.origin(), 1) : next);
    return size + Math.max(0, next.number() - lacking + 1);
  }

  /** MariaDB keeps only each origin's last number, so there all below it count too. */
  void add(Gtid gtid) {
    add(gtid.origin(), gtid.hasDomain() ? 1 : gtid.number(), gtid.number());
  }

  void add(String origin, long first, long last) {
    NavigableMap<Long, Long> intervals = origins.computeIfAbsent(origin, any -> new TreeMap<>());
    long from = first;
    long to = last;
    for (Map.Entry<Long, Long> met = intervals.floorEntry(to + 1);
        met != null && met.getValue() >= from - 1;
        met = intervals.floorEntry(to + 1)) {
      from = Math.min(from, met.getKey());
      to = Math.max(to, met.getValue());
      size -= met.getValue() - met.getKey() + 1;
      intervals.remove(met.getKey());
    }
    intervals.put(from, to);
    size += to - from + 1;
  }

  boolean contains(Gtid gtid) {
    return firstLacking(gtid) > gtid.number();
  }

  public boolean containsAll(GtidSet other) {
    return other.origins.keySet().stream()
        .allMatch(
            origin ->
                other.intervals(origin).entrySet().stream()
                    .allMatch(
                        each -> firstLacking(new Gtid(origin, each.getKey())) > each.getValue()));
  }

  /** Whether both have commits of one origin. */
  public boolean isRelatedTo(GtidSet other) {
    return !Collections.disjoint(origins.keySet(), other.origins.keySet());
  }

  /** Whether the first commit of one of its origins directly follows a commit of another set. */
  boolean goesOnFrom(GtidSet other) {
    return origins.entrySet().stream()
        .filter(origin -> !origin.getValue().isEmpty())
        .anyMatch(
            origin -> other.contains(new Gtid(origin.getKey(), origin.getValue().firstKey() - 1)));
  }

  /** The lowest number from this one on that the set lacks. */
  long firstLacking(Gtid from) {
    Map.Entry<Long, Long> below = intervals(from.origin()).floorEntry(from.number());
    return below == null ? from.number() : Math.max(from.number(), below.getValue() + 1);
  }

  /** Whether one of MariaDB's leaves out numbers of its domain. */
  boolean isSkippedBy(Gtid next) {
    return next.hasDomain() && next.number() > 1 && !reaches(next.previous());
  }

  /** Whether any server of MariaDB's domain has come as far as this number. */
  boolean reaches(Gtid gtid) {
    return origins.keySet().stream()
        .map(origin -> new Gtid(origin, gtid.number()))
        .anyMatch(any -> any.isIn(gtid.domain()) && contains(any));
  }

  NavigableMap<Long, Long> intervals(String origin) {
    return origins.getOrDefault(origin, Collections.emptyNavigableMap());
  }
}
