package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.Names;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Completes a change stream's events with what the rows held, from the member's own snapshots.
 * MongoDB can store such images itself, but they outlive the collection, and its owner cannot
 * delete them.
 */
final class Images {
  private static final int MAX_NAMES = 500;

  /**
   * A row's net change in one commit.
   *
   * @param patched whether the event gave only a difference, so that {@code after} must be read
   */
  @SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
  record Write(String name, byte @Nullable [] after, boolean patched) {}

  /** The writes of one commit, each to another row. */
  record Commit(long version, List<Write> writes) {}

  private Images() {}

  /**
   * What a version did to the rows, where it dropped the collection or put another in its place.
   */
  static List<Write> differences(Member member, long version) {
    Map<String, byte[]> was = scan(member, version - 1);
    List<Write> writes = new ArrayList<>();
    scan(member, version)
        .forEach(
            (name, value) -> {
              if (!Arrays.equals(was.remove(name), value)) {
                writes.add(new Write(name, value, false));
              }
            });
    was.keySet().forEach(name -> writes.add(new Write(name, null, false)));
    return writes;
  }

  private static Map<String, byte[]> scan(Member member, long version) {
    Map<String, byte[]> values = new LinkedHashMap<>();
    Names.forEachPage(
        (from, to, limit) -> member.page(version, from, to, limit),
        "",
        null,
        rows -> rows.forEach(row -> values.put(row.name(), row.value())));
    return values;
  }

  /** Commits that write no row twice share one read, from just before the first of them. */
  static void add(Member member, List<Commit> commits, boolean withBefore, Changes into) {
    for (int first = 0, end = 0; first < commits.size(); first = end) {
      Set<String> names = new HashSet<>();
      do {
        commits.get(end++).writes.forEach(write -> names.add(write.name));
      } while (end < commits.size()
          && names.size() < MAX_NAMES
          && commits.get(end).writes.stream().noneMatch(write -> names.contains(write.name)));
      Map<String, byte[]> before =
          withBefore
              ? read(member, commits.get(first).version - 1, new ArrayList<>(names))
              : Map.of();
      commits.subList(first, end).forEach(commit -> add(member, commit, before, into));
    }
  }

  private static void add(Member member, Commit commit, Map<String, byte[]> before, Changes into) {
    Map<String, byte[]> patched =
        read(
            member,
            commit.version,
            commit.writes.stream().filter(Write::patched).map(Write::name).toList());
    for (Write write : commit.writes) {
      into.add(
          commit.version,
          Keys.parse(write.name),
          before.get(write.name),
          write.patched ? patched.get(write.name) : write.after);
    }
  }

  private static Map<String, byte[]> read(Member member, long version, List<String> names) {
    Map<String, byte[]> values = new HashMap<>();
    for (int at = 0; at < names.size(); at += 2 * MAX_NAMES) {
      member
          .get(version, names.subList(at, Math.min(names.size(), at + 2 * MAX_NAMES)))
          .forEach(row -> values.put(row.name(), row.value()));
    }
    return values;
  }
}
