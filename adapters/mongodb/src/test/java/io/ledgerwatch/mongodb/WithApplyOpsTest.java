package io.ledgerwatch.mongodb;

import static io.ledgerwatch.mongodb.Snapshots.A;
import static io.ledgerwatch.mongodb.Snapshots.B;
import static io.ledgerwatch.mongodb.Snapshots.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Feed;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;

class WithApplyOpsTest {
  private final NavigableMap<Long, BsonDocument> oplog = new TreeMap<>();

  /** The stream has commits at 2 and 4, and is complete through 5. */
  private static final class Stream implements Feed {
    @Override
    public long next(Changes into) {
      into.add(2, Keys.parse(A), bytes("10"), bytes("9"));
      into.add(4, Keys.parse(A), bytes("1009"), bytes("9"));
      return 5;
    }

    @Override
    public void close() {}
  }

  @Test
  void putsTheCommitsThatTheStreamLeavesOutInTheirPlaces() throws Exception {
    log(3, "{op: 'u', o2: {_id: '%s'}, o: {$set: {value: 1009}}}".formatted(A));
    log(5, "{op: 'c', o: {applyOps: [{op: 'd', o: {_id: '%s'}}]}}".formatted(B));
    log(6, "{op: 'i', o: {_id: '%s', value: 1}}".formatted(B));
    Changes changes =
        read(
            Map.of(
                2L, Map.of(A, "9", B, "7"),
                3L, Map.of(A, "1009", B, "7"),
                4L, Map.of(A, "9", B, "7"),
                5L, Map.of(A, "9")));
    assertThat(Snapshots.lines(changes))
        .containsExactly("2 #1 10>9", "3 #1 9>1009", "4 #1 1009>9", "5 #2 7>none");
  }

  @Test
  void leavesOutWhatWasWrittenToOtherCollections() throws Exception {
    log(3, "{op: 'd', o: {_id: '%s'}}, {op: 'i', o: {_id: 7}}, {op: 'n', o: {}}".formatted(B));
    Changes changes = read(Map.of(2L, Map.of(B, "7"), 3L, Map.of(B, "7")));
    assertThat(Snapshots.lines(changes)).containsExactly("2 #1 10>9", "4 #1 1009>9");
  }

  private void log(long version, String operations) {
    oplog.put(
        version,
        BsonDocument.parse("{op: 'c', o: {applyOps: [" + operations + "]}}")
            .append("ts", new BsonTimestamp(version)));
  }

  private Changes read(Map<Long, Map<String, String>> rows) throws InterruptedException {
    WithApplyOps.Entries entries =
        (after, through) -> oplog.subMap(after, false, through, true).values().stream().findFirst();
    try (Feed feed = new WithApplyOps(new Stream(), entries, new Snapshots(rows), 1)) {
      Changes changes = new Changes(0);
      assertThat(feed.next(changes)).isEqualTo(5);
      return changes;
    }
  }
}
