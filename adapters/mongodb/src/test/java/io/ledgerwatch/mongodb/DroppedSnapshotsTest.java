package io.ledgerwatch.mongodb;

import static io.ledgerwatch.mongodb.Snapshots.A;
import static io.ledgerwatch.mongodb.Snapshots.B;
import static io.ledgerwatch.mongodb.Snapshots.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.NamedRow;
import io.ledgerwatch.api.kit.Pool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member of 6.0 that has restarted, and serves no snapshot below version 9. */
class DroppedSnapshotsTest {
  private static final BsonDocument OURS = BsonDocument.parse("{ns: 'bank.rows', ui: 1}");

  private final NavigableMap<Long, String> oplog = new TreeMap<>();
  private final Member member = new Restarted();
  private int entriesRead;

  @BeforeEach
  void log() {
    oplog.put(1L, entry("i", A, "{_id: '%s', value: 10}".formatted(A)));
    oplog.put(2L, entry("i", B, "{_id: '%s', value: 10}".formatted(B)));
    oplog.put(3L, transaction(entry("u", A, "{value: 8}"), entry("u", A, "{value: 9}")));
    oplog.put(4L, entry("u", A, "{value: 777}").replace("ui: 1", "ui: 2"));
    oplog.put(5L, entry("u", A, "{$v: 2, diff: {u: {value: 1009}}}"));
    oplog.put(6L, entry("u", A, "{$v: 2, diff: {u: {value: 9}}}"));
    oplog.put(7L, transaction(entry("u", B, "{value: 11}")));
    oplog.put(8L, entry("d", B, "{_id: '%s'}".formatted(B)));
  }

  @Test
  void listsTheCommitsFromBeforeTheRestart() {
    assertThat(
            history(
                commit(5, A, null, true),
                commit(6, A, null, true),
                commit(7, B, "11", false),
                commit(8, B, null, false),
                commit(10, A, "4", false)))
        .containsExactly("5 #1 9>1009", "6 #1 1009>9", "7 #2 10>11", "8 #2 11>none", "10 #1 3>4");
  }

  @Test
  void aRowThatWasInsertedHeldNothingBefore() {
    assertThat(history(commit(2, B, "10", false))).containsExactly("2 #2 none>10");
  }

  @Test
  void theOplogIsReadOnceAndOnlyAsFarAsItIsNeeded() {
    member.recall(6, List.of(B));
    member.recall(7, List.of(B));

    assertThat(entriesRead).isEqualTo(7);
  }

  /** The audit takes a second hole in one history for a loss, so there must be one edge. */
  @Test
  void nothingIsServedBeforeTheLastCommitWhoseRowHasLeftTheOplog() {
    oplog.headMap(3L).clear();

    assertThatThrownBy(() -> history(commit(5, A, null, true)))
        .isInstanceOfSatisfying(
            StoreException.class,
            e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.COLLECTED));
    assertThat(history(commit(8, B, null, false))).containsExactly("8 #2 11>none");
  }

  private List<String> history(Images.Commit... commits) {
    Changes changes = new Changes(0);
    try (Pool reads = new Pool("test", 2, Duration.ofMinutes(5))) {
      Images.add(member, reads, List.of(commits), true, changes);
    }
    return Snapshots.lines(changes);
  }

  private static Images.Commit commit(long version, String name, String value, boolean patched) {
    return new Images.Commit(
        version, List.of(new Images.Write(name, value == null ? null : bytes(value), patched)));
  }

  private static String entry(String kind, String name, String body) {
    return "{op: '%s', ns: 'bank.rows', ui: 1, o2: {_id: '%s'}, o: %s}".formatted(kind, name, body);
  }

  private static String transaction(String... entries) {
    return "{op: 'c', o: {applyOps: [" + String.join(", ", entries) + "]}}";
  }

  private final class Restarted implements Member {
    private final DroppedSnapshots dropped = new DroppedSnapshots(this::backFrom);

    @Override
    public List<NamedRow> recall(long version, List<String> names) {
      return version < 9 ? dropped.recall(this, version, names) : get(version, names);
    }

    @Override
    public List<NamedRow> get(long version, List<String> names) {
      return new Snapshots(version < 9 ? Map.of() : Map.of(version, Map.of(A, "3")))
          .get(version, names);
    }

    @Override
    public long newest() {
      return 1000;
    }

    @Override
    public List<NamedRow> page(long version, String from, String to, int limit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Feed feed(long after, Feed.Purpose purpose) {
      throw new UnsupportedOperationException();
    }

    private void backFrom(long version, Predicate<LoggedRows.Write> reader) {
      for (Map.Entry<Long, String> entry : oplog.descendingMap().tailMap(version).entrySet()) {
        entriesRead++;
        if (!Oplog.writes(entry.getKey(), BsonDocument.parse(entry.getValue()), OURS)
            .allMatch(reader)) {
          return;
        }
      }
    }
  }
}
