package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** An entry here writes the one row that it names. The feed starts above version 10. */
class DecisionsTest {
  private final Decisions log =
      new Decisions(
          10,
          entry ->
              entry.containsKey("row")
                  ? List.of(new Images.Write(entry.getString("row").getValue(), null, false))
                  : List.of());

  @Test
  void aPreparedTransactionHoldsBackWhatWasLoggedAfterItAndThenSortsByItsVersion() {
    add(11, "{applyOps: []}, row: 'a'");
    add(12, "{applyOps: [], prepare: true}, row: 'b'");
    add(15, "{applyOps: []}, row: 'c'");
    assertThat(log.completeThrough(15)).isEqualTo(11);
    assertThat(take(11)).containsExactly("11 a");

    commit(16, 12, 13);
    assertThat(log.completeThrough(16)).isEqualTo(16);
    assertThat(take(16)).containsExactly("13 b", "15 c");
  }

  @Test
  void oneThatAbortsOrWritesElsewhereHoldsNothingBack() {
    add(11, "{applyOps: [], prepare: true}");
    add(12, "{applyOps: [], prepare: true}, row: 'b'");
    add(13, "{abortTransaction: 1}, prevOpTime: {ts: Timestamp(0, 12)}");
    assertThat(log.completeThrough(13)).isEqualTo(13);
    assertThat(take(13)).isEmpty();
  }

  @Test
  void ofThosePreparedBeforeTheStartOnlyTheOnesThatCommitAboveItAreListed() {
    add(7, "{applyOps: [], prepare: true}, row: 'a'");
    add(8, "{applyOps: [], prepare: true}, row: 'b'");
    assertThat(log.completeThrough(12)).isEqualTo(10);
    add(11, "{applyOps: []}, row: 'c'");
    commit(13, 7, 10);
    commit(14, 8, 11);
    assertThat(take(14)).containsExactly("11 c", "11 b");
  }

  private void commit(long time, long prepared, long version) {
    add(
        time,
        "{commitTransaction: 1, commitTimestamp: Timestamp(0, %d)}, prevOpTime: {ts: Timestamp(0, %d)}"
            .formatted(version, prepared));
  }

  private void add(long time, String rest) {
    log.add(BsonDocument.parse("{op: 'c', ts: Timestamp(0, %d), o: %s}".formatted(time, rest)));
  }

  private List<String> take(long through) {
    return log.take(through).stream()
        .flatMap(
            commit -> commit.writes().stream().map(write -> commit.version() + " " + write.name()))
        .toList();
  }
}
