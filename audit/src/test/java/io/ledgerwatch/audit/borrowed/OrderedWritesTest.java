package io.ledgerwatch.audit.borrowed;

import static io.ledgerwatch.audit.borrowed.BorrowedHistoryTest.departures;
import static io.ledgerwatch.audit.borrowed.BorrowedHistoryTest.follow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.copy.BlindSpots;
import io.ledgerwatch.audit.copy.Model;
import io.ledgerwatch.audit.copy.Source;
import io.ledgerwatch.audit.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** An ordered follower with a history, fed in merged batches. */
class OrderedWritesTest {
  private static final CopyKind MIRROR =
      new CopyKind(CopyKind.History.OWN, true, false, true, true);
  private static final long QUIET = new Workload(Source.BANK).accountOfRank(40);

  private Model model;
  private Store store;
  private BiConsumer<Long, String> sink;
  private int offset;

  private void start(int seed) {
    model = new Model(seed, 512, MIRROR);
    sink = model::write;
    offset = 1;
    model.source.loaded = false;
    model.source.opensAt = Long.MAX_VALUE;
    model.clock.every(130, () -> deliver(model.source.commits.size()));
    store = model.uniform();
    audit(600);
    model.source.opensAt = 0;
    model.clock.pass(300);
    model.source.loaded = true;
    audit(3000);
  }

  private void deliver(int end) {
    Map<Long, String> batch = new TreeMap<>();
    model.source.commits.subList(offset, end).forEach(commit -> batch.putAll(commit.after()));
    batch.forEach(sink);
    offset = end;
  }

  private long audit(int millis) {
    model.clock.pass(millis);
    long heartbeat = model.source.lastHeartbeat();
    follow(model, store, heartbeat);
    return heartbeat;
  }

  private List<String> found() {
    return departures(model, store, audit(1500));
  }

  @Test
  void aRowMayBeDeletedAndInsertedAgain() {
    start(1);
    sink =
        (key, value) -> {
          model.write(key, null);
          model.write(key, value);
        };
    audit(1000);
    new TreeMap<>(model.rows.headMap(Source.HEARTBEAT)).forEach(sink);
    assertThat(found()).isEmpty();
  }

  @Test
  void aReplayNeedNotBringAnOldHeartbeatNorRowsThatItWouldLeaveAsTheyAre() {
    for (int seed = 0; seed < 12; seed++) {
      start(seed);
      if (seed % 2 == 0) {
        sink =
            (key, value) -> {
              if (!Objects.equals(model.rows.get(key), value)) {
                model.write(key, value);
              }
            };
      }
      offset -= 400;
      deliver(offset + 1 + seed / 2);
      assertThat(found()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void aWriteThatNeverCameIsFoundThoughALaterOneHealsIt() {
    for (int seed = 0; seed < 8; seed++) {
      start(seed);
      int rank = seed % 2 == 0 ? 0 : 40;
      long key = new Workload(Source.BANK).accountOfRank(rank);
      model.source.loaded = false;
      model.clock.pass(300 + 40 * seed);
      sink =
          (row, value) -> {
            if (row != key) {
              model.write(row, value);
            }
          };
      model.source.write(Map.of(key, "5001"));
      long dropped = model.source.newest();
      model.clock.pass(1000);
      if (seed < 4) {
        model.clock.ask(() -> store.newest(Model.COPY));
      }
      sink = model::write;
      model.source.write(Map.of(key, "5002"));
      model.source.loaded = true;
      assertThat(found()).as("seed %d", seed).containsExactly(dropped + " " + key + " 5001");
    }
  }

  @Test
  void theReportPromisesNoBoundInHeartbeatsWhereOrderIsNotChecked() {
    CopyKind anyOrder = new CopyKind(CopyKind.History.OWN, true, false, true, false);
    Model derived = new Model(1, 512, MIRROR);
    derived.primary = new CopyKind(CopyKind.History.NONE, true, true, false);
    for (Model unchecked : List.of(new Model(1, 512, anyOrder), derived)) {
      assertThat(String.join(" ", BlindSpots.of(unchecked)))
          .contains("healed between two snapshots")
          .doesNotContain("heartbeats");
    }
  }

  @Test
  void aMergedBatchNeedNotWriteARowThatEndsAsItBegan() {
    start(3);
    sink =
        (key, value) -> {
          if (!Objects.equals(model.rows.get(key), value)) {
            model.write(key, value);
          }
        };
    model.source.loaded = false;
    String was = model.source.rows.get(QUIET);
    model.clock.every(
        7,
        () -> {
          model.source.write(Map.of(QUIET, "5001"));
          model.source.write(Map.of(QUIET, was));
        });
    assertThat(found()).isEmpty();
  }

  @Test
  void aRowMayComeUntilTheSecondHeartbeatAfterItIsDue() {
    start(4);
    sink =
        (key, value) ->
            model.clock.after(key == Source.HEARTBEAT ? 0 : 380, () -> model.write(key, value));
    audit(2000);
    assertThat(found()).isEmpty();
  }

  @Test
  void anOldBalanceThatIsNotPutRightInTimeIsWrong() {
    start(2);
    model.source.loaded = false;
    model.clock.pass(1000);
    String right = model.rows.get(QUIET);
    assertThat(right).isNotEqualTo("1000");
    model.write(QUIET, "1000");
    model.clock.after(900, () -> model.write(QUIET, right));
    assertThat(found()).singleElement().asString().endsWith(" " + QUIET + " 1000");
  }
}
