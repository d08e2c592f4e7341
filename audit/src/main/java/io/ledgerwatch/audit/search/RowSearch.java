package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.judge.Filings;
import io.ledgerwatch.audit.judge.Judge;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a snapshot that do not follow from an earlier one and the history between. */
public final class RowSearch {
  private RowSearch() {}

  /**
   * A copy's own positions as the members'. Between two heartbeats only bounds are known, unless
   * the copy has the members' positions.
   *
   * @param heartbeats the members' position of each heartbeat, under the copy's own
   */
  public record Scale(String copy, boolean exact, NavigableMap<Long, Long> heartbeats) {
    public Observation observe(Source source, long own, @Nullable String value) {
      Map.Entry<Long, Long> near =
          source == Source.AFTER ? heartbeats.floorEntry(own) : heartbeats.ceilingEntry(own);
      long position = exact ? own : (near == null ? heartbeats.lastEntry() : near).getValue();
      return new Observation(source, copy, position, exact, value);
    }

    public List<Observation> observe(List<Change> changes) {
      return changes.stream()
          .flatMap(
              change ->
                  Stream.of(
                      observe(Source.BEFORE, change.own(), change.before()),
                      observe(Source.AFTER, change.own(), change.after())))
          .toList();
    }
  }

  /**
   * A snapshot that passed its checks, with the copy that gave it and its position on the members.
   */
  public record Base(String copy, long position, Capture rows) {}

  /**
   * What is known of the wrong rows of a range: at most so many with the earliest anomalies, and
   * then {@linkplain Filings#LOWEST_ROWS those with the lowest keys}.
   */
  public static List<RowExhibit> wrongRows(
      Judge judge, Scale scale, Base base, Capture history, Capture snapshot, long own, int most) {
    Map<Long, String> was = values(base.rows);
    Map<Long, String> is = values(snapshot);
    Map<Long, List<Change>> changes =
        changes(history).stream()
            .filter(change -> Text.isAccount(change.key()))
            .collect(Collectors.groupingBy(Change::key));
    Set<Long> keys = new TreeSet<>(was.keySet());
    keys.addAll(is.keySet());
    keys.addAll(changes.keySet());
    List<Map.Entry<Long, RowExhibit>> wrong = new ArrayList<>();
    for (long key : keys) {
      List<Observation> seen = new ArrayList<>();
      seen.add(new Observation(Source.CHECKED, base.copy, base.position, true, was.get(key)));
      seen.addAll(scale.observe(changes.getOrDefault(key, List.of())));
      seen.add(scale.observe(Source.READ, own, is.get(key)));
      RowExhibit row = new RowExhibit(scale.copy, key, shortened(judge, scale.copy, seen));
      judge
          .anomalies(row)
          .forEach(
              anomaly ->
                  wrong.add(
                      Map.entry(
                          anomaly.commit() == null ? anomaly.badAt() : anomaly.goodThrough(),
                          row)));
    }
    return Stream.concat(
            wrong.stream().sorted(Map.Entry.comparingByKey()).limit(most),
            wrong.stream().limit(Filings.LOWEST_ROWS))
        .map(Map.Entry::getValue)
        .distinct()
        .toList();
  }

  /**
   * Adds a row's later changes and a later read to what is known of it. A snapshot that was rolled
   * back shows damage that came after its position. So if the row is wrong after those changes too,
   * they tell of the anomaly, and the earlier reads do not.
   */
  public static RowExhibit extend(
      Judge judge, RowExhibit row, List<Observation> changes, Observation read) {
    if (changes.isEmpty()) {
      return row.with(List.of(read));
    }
    List<Observation> seen = new ArrayList<>(row.observations());
    seen.removeIf(one -> one.source() == Source.READ || one.source() == Source.LATER_READ);
    seen.addAll(changes);
    seen.add(
        new Observation(Source.READ, read.copy(), read.position(), read.exact(), read.value()));
    RowExhibit later = new RowExhibit(row.copy(), row.key(), shortened(judge, row.copy(), seen));
    return judge.anomalies(later).isEmpty() ? row.with(changes.subList(0, 2)) : later;
  }

  /**
   * A hot row has thousands of changes. Only the last that follows from the one before bears on it.
   */
  private static List<Observation> shortened(Judge judge, String copy, List<Observation> seen) {
    Observation first = seen.get(0);
    int next = first.source() == Source.BEFORE || seen.get(1).source() == Source.AFTER ? 2 : 1;
    while (next < seen.size() - 1
        && Objects.equals(seen.get(next).value(), seen.get(next - 1).value())) {
      next += 2;
    }
    int end = Math.min(seen.size(), next + 2);
    boolean isACheck = first.source() == Source.CHECKED || first.source() == Source.ACROSS_A_GAP;
    if (!judge.setting().borrowers().contains(copy) || !isACheck) {
      return List.copyOf(seen.subList(Math.max(0, next - 2), end));
    }
    // Borrowed changes do not show that the copy was right, so the last check of it stays.
    return Stream.concat(Stream.of(first), seen.subList(Math.max(1, next - 3), end).stream())
        .toList();
  }

  /**
   * One row's changes, with the middle of each long run merged into one. In a run each change
   * begins with the value that the last one left, so only its ends can show the row to be wrong.
   */
  public static Changes condensed(Changes all) {
    Changes few = new Changes(4);
    for (int first = 0, last = 0; first < all.size(); first = ++last) {
      while (last + 1 < all.size() && all.before().same(last + 1, all.after(), last)) {
        last++;
      }
      few.add(all, first);
      if (last - first > 1) {
        few.add(
            all.versions().get(last - 1),
            all.keys().get(first),
            all.after().get(first),
            all.before().get(last));
      }
      if (last > first) {
        few.add(all, last);
      }
    }
    return few;
  }

  /** The first rows of a piece of the opening snapshot that lack their opening balances. */
  public static List<RowExhibit> wrongAtOpening(
      Judge judge, Scale scale, Piece piece, Capture snapshot, int most) {
    Map<Long, String> is = values(snapshot);
    long end = judge.setting().bank().endIn(piece.range());
    return Stream.concat(
            LongStream.range(piece.range().from(), end).boxed(),
            is.keySet().stream().filter(key -> key >= end))
        .map(
            key ->
                new RowExhibit(
                    scale.copy,
                    key,
                    List.of(scale.observe(Source.OPENING, piece.through(), is.get(key)))))
        .filter(row -> !judge.anomalies(row).isEmpty())
        .limit(most)
        .toList();
  }

  /** The keys of any number of slots have only some 65,000 hash codes, so this map mixes them. */
  static <V> Map<Long, V> byKey() {
    return new Long2ObjectHashMap<>(16, Hashing.DEFAULT_LOAD_FACTOR, false);
  }

  /** The text of each row; a row that a scan gave twice reads as both values. */
  public static Map<Long, String> values(Capture snapshot) {
    Map<Long, String> values = byKey();
    for (Rows page : snapshot.rows()) {
      for (int i = 0; i < page.size(); i++) {
        String text = Text.of(page.values(), i);
        if (text != null) {
          values.merge(page.keys().get(i), text, (one, other) -> one + " and " + other);
        }
      }
    }
    return values;
  }

  public static List<Change> changes(Capture history) {
    return history.changes().stream()
        .flatMap(
            page -> IntStream.range(0, page.size()).mapToObj(i -> CapturedHistory.change(page, i)))
        .toList();
  }
}
