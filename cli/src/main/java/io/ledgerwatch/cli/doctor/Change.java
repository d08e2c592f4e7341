package io.ledgerwatch.cli.doctor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One row's change, with values as text. */
record Change(long version, long key, String before, String after) {
  /** Stands for a missing row. The doctor writes no such value. */
  static final String ABSENT = "no row";

  private static final String UNKNOWN = "?";

  static final Comparator<Change> ORDER =
      Comparator.comparingLong(Change::version).thenComparingLong(Change::key);

  static List<Change> of(Changes page) {
    return IntStream.range(0, page.size())
        .mapToObj(
            i ->
                new Change(
                    page.versions().get(i),
                    page.keys().get(i),
                    text(page.before(), i),
                    text(page.after(), i)))
        .toList();
  }

  static String text(Values values, int i) {
    return values.isAbsent(i)
        ? ABSENT
        : new String(values.array(), values.offset(i), values.length(i), UTF_8);
  }

  /** Joins the changes of one row at one version, where each starts from the one before. */
  static List<Change> net(List<Change> changes) {
    List<Change> net = new ArrayList<>();
    Map<Long, Integer> lastOfKey = new HashMap<>();
    for (Change next : changes) {
      int at = lastOfKey.getOrDefault(next.key, -1);
      if (at >= 0 && net.get(at).leadsTo(next)) {
        net.set(at, new Change(next.version, next.key, net.get(at).before, next.after));
      } else {
        lastOfKey.put(next.key, net.size());
        net.add(next);
      }
    }
    return net;
  }

  /** Whether a row with this value has had this change. The doctor's values only rise. */
  boolean isIn(String value) {
    return value.matches("[0-9]{1,18}") && Long.parseLong(value) >= Long.parseLong(after);
  }

  Change at(long other) {
    return new Change(other, key, before, after);
  }

  private boolean leadsTo(Change next) {
    return version == next.version && (next.before.equals(after) || next.before.equals(UNKNOWN));
  }

  Change withoutBefore() {
    return new Change(version, key, UNKNOWN, after);
  }

  @Override
  public String toString() {
    return Keys.name(key)
        + " from "
        + before
        + " to "
        + after
        + (version > 0 ? " at version " + version : "");
  }
}
