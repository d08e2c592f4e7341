package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.Names;
import io.ledgerwatch.api.kit.Pool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Completes a change stream's events with what the rows held, from the member's own snapshots,
 * where it has no {@link PreImages}.
 */
final class Images {
  private static final int MAX_NAMES = 1000;

  /**
   * A row's net change in one commit.
   *
   * @param patched whether it edits a row as no run does. The event may then give only a
   *     difference, so {@code after} must be read
   * @param reinserted whether the commit deleted the row first. With its old value, it has not
   *     changed
   * @param loggedAt the time of its oplog entry; 0 if it stands for several writes
   */
  @SuppressWarnings("ArrayRecordComponent") // Passed along, never compared.
  record Write(
      String name, byte @Nullable [] after, boolean patched, boolean reinserted, long loggedAt) {
    Write(String name, byte @Nullable [] after, boolean patched) {
      this(name, after, patched, false, 0);
    }

    Write loggedAt(long time) {
      return new Write(name, after, patched, reinserted, time);
    }

    /** This write and a later one of the same commit, as one. */
    Write then(Write later) {
      return new Write(
          name, later.after, later.patched, reinserted || (after == null && !patched), 0);
    }
  }

  /** The writes of one commit, each to another row, and what is known of the rows before it. */
  record Commit(long version, List<Write> writes, Map<String, byte[]> before) {
    Commit(long version, List<Write> writes) {
      this(version, writes, Map.of());
    }

    boolean needsNoRead() {
      return writes.stream().allMatch(write -> !write.patched && before.containsKey(write.name));
    }
  }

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

  /** Reads each commit's rows just before it: an earlier read would miss damage in between. */
  static void add(
      Member member, Pool reads, List<Commit> commits, boolean withBefore, Changes into) {
    List<CompletableFuture<Changes>> asked =
        commits.stream()
            .map(
                commit ->
                    commit.needsNoRead()
                        ? CompletableFuture.completedFuture(changes(member, commit, withBefore))
                        : reads.call(() -> changes(member, commit, withBefore)))
            .toList();
    try {
      for (CompletableFuture<Changes> answer : asked) {
        Changes changes = answer.join();
        for (int i = 0; i < changes.size(); i++) {
          into.add(changes, i);
        }
      }
    } catch (CompletionException e) {
      throw StoreException.of(e);
    }
  }

  private static Changes changes(Member member, Commit commit, boolean withBefore) {
    // The server logs an update that gives a balance another type, though its value stays.
    boolean editsAccounts =
        commit.writes.stream()
            .allMatch(
                write -> write.patched && Keys.table(Keys.parse(write.name)) == Keys.ACCOUNTS);
    Map<String, byte[]> before =
        withBefore || editsAccounts
            ? read(
                member,
                commit.version - 1,
                commit.writes.stream()
                    .map(Write::name)
                    .filter(name -> !commit.before.containsKey(name))
                    .toList())
            : Map.of();
    Map<String, byte[]> patched =
        read(
            member,
            commit.version,
            commit.writes.stream().filter(Write::patched).map(Write::name).toList());
    Changes changes = new Changes(commit.writes.size());
    for (Write write : commit.writes) {
      byte[] was = commit.before.getOrDefault(write.name, before.get(write.name));
      byte[] is = write.patched ? patched.get(write.name) : write.after;
      if (!(write.reinserted || editsAccounts) || was == null || !Arrays.equals(was, is)) {
        changes.add(commit.version, Keys.parse(write.name), was, is);
      }
    }
    return changes;
  }

  static Map<String, byte[]> read(Member member, long version, List<String> names) {
    Map<String, byte[]> values = new HashMap<>();
    for (int at = 0; at < names.size(); at += MAX_NAMES) {
      member
          .recall(version, names.subList(at, Math.min(names.size(), at + MAX_NAMES)))
          .forEach(row -> values.put(row.name(), row.value()));
    }
    return values;
  }
}
