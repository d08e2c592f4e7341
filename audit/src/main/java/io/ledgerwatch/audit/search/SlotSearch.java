package io.ledgerwatch.audit.search;

import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.capture.Capture;
import io.ledgerwatch.audit.capture.SlotTallier;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.judge.StoredRule;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slots and markers that do not hold what their last commit left. A follower need not
 * have the members' fences and markers at a heartbeat, so it is held only to what its slots have
 * reached.
 *
 * @param members the copies that are no followers
 */
public record SlotSearch(Workload workload, Collection<String> members) {
  /** A wrong row, and the copy that has it otherwise, if one does. */
  public record Wrong(
      String copy,
      long key,
      @Nullable String held,
      @Nullable String witness,
      @Nullable String witnessed) {
    public StoredRowExhibit stored(long after, long through, boolean lasted) {
      return new StoredRowExhibit(copy, key, held, lasted, witness, witnessed, after, through);
    }
  }

  /** Whether more is wrong than a fence or a marker. */
  public boolean isOfAReceipt(Wrong row) {
    return StoredRule.isForged(workload, row.key, row.held)
        || reached(row.key, row.held) != reached(row.key, row.witnessed);
  }

  /** The wrong rows that some copies replaced between the same two heartbeats. */
  public List<Wrong> replaced(Map<String, Capture> histories) {
    List<Wrong> wrong = new ArrayList<>();
    Map<Long, Map<String, @Nullable String>> found = new TreeMap<>();
    histories.forEach(
        (copy, history) -> {
          Map<Long, Change> last = RowSearch.byKey();
          for (Change change : RowSearch.changes(history)) {
            long key = change.key();
            if (!isJudged(copy, key)) {
              continue;
            }
            Change earlier = last.put(key, change);
            if (earlier == null) {
              found.computeIfAbsent(key, none -> new LinkedHashMap<>()).put(copy, change.before());
            } else if (differ(key, copy, change.before(), copy, earlier.after())) {
              wrong.add(new Wrong(copy, key, change.before(), copy, earlier.after()));
            }
          }
        });
    found.forEach((key, values) -> wrong.addAll(compare(key, values, Set.of(), Set.of())));
    return wrong;
  }

  /**
   * The wrong rows in scans of some copies at one heartbeat.
   *
   * @param sound the copies whose rows are known to follow from the history
   * @param receipted those of which that is known at least for how far each slot has reached
   */
  public List<Wrong> scanned(
      Map<String, Map<Long, String>> scans, Set<String> sound, Set<String> receipted) {
    Set<Long> keys = new TreeSet<>();
    scans.values().forEach(rows -> keys.addAll(rows.keySet()));
    List<Wrong> wrong = new ArrayList<>();
    for (long key : keys) {
      Map<String, @Nullable String> values = new LinkedHashMap<>();
      scans.forEach(
          (copy, rows) -> {
            if (isJudged(copy, key)) {
              values.put(copy, rows.get(key));
            }
          });
      wrong.addAll(compare(key, values, sound, receipted));
    }
    return wrong;
  }

  private boolean isJudged(String copy, long key) {
    return SlotTallier.counts(key) && (Text.isSlot(key) || members.contains(copy));
  }

  /**
   * Damage does not draw a later transfer, so the slot that has reached furthest is the right one.
   * Otherwise most members are. Copies that tie accuse each other.
   */
  private List<Wrong> compare(
      long key, Map<String, @Nullable String> values, Set<String> sound, Set<String> receipted) {
    Comparator<String> credit =
        Comparator.<String, Boolean>comparing(sound::contains)
            .thenComparing(receipted::contains)
            .thenComparingLong(copy -> reached(key, values.get(copy)))
            .thenComparing(members::contains)
            .thenComparing(copy -> values.get(copy) != null)
            .thenComparingLong(copy -> votes(values, values.get(copy)));
    List<String> genuine =
        values.keySet().stream()
            .filter(copy -> !StoredRule.isForged(workload, key, values.get(copy)))
            .toList();
    List<Wrong> wrong = new ArrayList<>();
    values.forEach(
        (copy, held) -> {
          boolean forged = !genuine.contains(copy);
          String witness =
              genuine.stream()
                  .filter(other -> forged || credit.compare(other, copy) >= 0)
                  .filter(other -> differ(key, copy, held, other, values.get(other)))
                  .max(credit)
                  .orElse(null);
          if (forged || (witness != null && !sound.contains(copy))) {
            wrong.add(
                new Wrong(copy, key, held, witness, witness == null ? null : values.get(witness)));
          }
        });
    return wrong;
  }

  private long votes(Map<String, @Nullable String> values, @Nullable String value) {
    return members.stream()
        .filter(copy -> values.containsKey(copy) && Objects.equals(values.get(copy), value))
        .count();
  }

  private boolean differ(
      long key, String copy, @Nullable String held, String other, @Nullable String theirs) {
    boolean byText =
        (members.contains(copy) && members.contains(other))
            || StoredRule.isForged(workload, key, held);
    return byText ? !Objects.equals(held, theirs) : reached(key, held) != reached(key, theirs);
  }

  private static long reached(long key, @Nullable String value) {
    return Receipt.reached(Text.receipt(key, value));
  }
}
