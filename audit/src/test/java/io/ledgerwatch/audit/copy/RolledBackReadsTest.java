package io.ledgerwatch.audit.copy;

import static io.ledgerwatch.audit.copy.Model.COPY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.borrowed.LentScans;
import io.ledgerwatch.audit.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RolledBackReadsTest {
  private static final int SEEDS = 24;

  /** A copy without old reads. The seed picks its history, its order and how the bank commits. */
  private static Model model(int seed) {
    History history = List.of(History.OWN, History.SHARED, History.NONE).get(seed % 3);
    Model model = new Model(seed, 512, new CopyKind(history, false, true, history == History.NONE));
    if (seed / 3 % 2 == 0 || history == History.NONE) {
      model.feedInOrder(model.clock.random.nextInt(700));
    } else {
      model.feedOutOfOrder();
    }
    model.source.sharesPositions = seed / 6 % 2 == 1;
    model.life = seed / 12 % 2 == 0 ? "" : "first";
    return model;
  }

  /** Begins as the audit does, by listing changes from a position that is cleared. */
  private static Store start(Model model) {
    Store store = model.uniform();
    model.listed(store, KeyRange.ALL, 0, 1);
    model.clock.pass(600);
    return store;
  }

  @Test
  void aSoundCopyIsReadExactlyAtAnyPosition() {
    for (int seed = 0; seed < SEEDS * 2; seed++) {
      Model model = model(seed);
      // An edit has no receipt, so nothing tells that it is late, or which part of a position it
      // is.
      model.source.editedFromOutside =
          seed >= SEEDS && model.prefix && !model.source.sharesPositions;
      Store store = start(model);
      for (int round = 0; round < 4; round++) {
        model.source.loaded = round != 2;
        long heartbeat = model.source.lastHeartbeat();
        assertThat(model.scanned(store, heartbeat))
            .as("seed %d", seed)
            .contains(model.source.at(heartbeat));
        long newest = model.source.newest();
        long[] keys = {5, Source.HEARTBEAT, 301, new Workload(Source.BANK).accountOfRank(0), 5};
        Rows rows = model.clock.ask(() -> store.read(COPY, newest, keys)).orElseThrow();
        assertThat(rows.keys().toArray()).isEqualTo(keys);
        for (int i = 0; i < keys.length; i++) {
          assertThat(Model.text(rows.values(), i))
              .as("seed %d", seed)
              .isEqualTo(model.source.at(newest, keys[i]));
        }
      }
      assertThat(model.openSnapshots).isZero();
    }
  }

  @Test
  void aNodeThatIsLentTheHistoryWaitsForTheCommitsThatShowLate() {
    for (int seed : new int[] {3, 4, 9, 10, 15, 16, 21, 22}) {
      Model model = model(seed);
      model.clock.pass(600);
      for (int round = 0; round < 8; round++) {
        LentScans fresh =
            new LentScans(
                model,
                model.history().orElseThrow(),
                model.source,
                model.source.ring,
                model.clock::timer);
        Store lent =
            new ForwardingStore(model) {
              @Override
              public CompletableFuture<Void> scan(
                  String copy, long version, KeyRange range, Consumer<Rows> pages) {
                return fresh.scan(copy, 1, version, range, pages);
              }
            };
        long heartbeat = model.source.lastHeartbeat();
        assertThat(model.scanned(lent, heartbeat))
            .as("seed %d", seed)
            .contains(model.source.at(heartbeat));
      }
    }
  }

  @Test
  void damageStaysVisibleWhileTransfersGoOnOverIt() {
    long hot = new Workload(Source.BANK).accountOfRank(0);
    for (int seed = 0; seed < 6; seed++) {
      Model model = model(seed);
      model.skips =
          commit -> {
            commit
                .after()
                .forEach(
                    (key, value) ->
                        model.rows.put(key, key == hot ? "" + (Long.parseLong(value) + 7) : value));
            model.rows.put(1L, "junk");
            model.rows.remove(2L);
            return true;
          };
      Store store = start(model);
      model.clock.pass(2000);
      long heartbeat = model.source.lastHeartbeat();
      Map<Long, String> due = model.source.at(heartbeat);
      due.put(hot, "" + (Long.parseLong(due.get(hot)) + 7));
      due.put(1L, "junk");
      due.remove(2L);
      assertThat(model.scanned(store, heartbeat)).as("seed %d", seed).contains(due);
    }
  }

  @Test
  void aCommitThatACopyLacksForGoodIsNotFilledIn() {
    for (int seed : new int[] {0, 1, 3, 4}) {
      Model model = model(seed);
      Store store = start(model);
      long before = model.source.newest();
      model.skips = commit -> commit.position() > before && commit.transfer() != null;
      model.clock.pass(50);
      model.source.loaded = false;
      model.clock.pass(500);
      long heartbeat = model.source.lastHeartbeat();
      assertThat(model.scanned(store, heartbeat).orElseThrow())
          .as("seed %d", seed)
          .isNotEqualTo(model.source.at(heartbeat));
    }
  }

  @Test
  void commitsThatAFailoverTookBackCountOnlyOnceTheCopyGoesOnWithThem() {
    for (History history : List.of(History.SHARED, History.NONE)) {
      Model model = new Model(1, 512, new CopyKind(history, false, true, false));
      model.feedInOrder(0);
      Store store = start(model);
      long heartbeat = model.source.lastHeartbeat();
      model.source.loaded = false;
      model.clock.pass(600);
      model.skips = commit -> true;
      model.rows.put(9L, "1");
      assertThat(model.scanned(store, heartbeat)).isEmpty();
      model.skips = commit -> false;
      assertThat(model.scanned(store, heartbeat).orElseThrow())
          .isNotEqualTo(model.source.at(heartbeat));
    }
  }

  @Test
  void aCopyThatRestartedBeforeItWentOnIsReadAgain() {
    Model model = standby();
    Store store = start(model);
    long heartbeat = model.source.lastHeartbeat();
    model.source.loaded = false;
    model.clock.pass(600);
    model.skips = commit -> true;
    String sound = model.rows.put(9L, "1");
    model.clock.after(
        1000,
        () -> {
          model.life = "second";
          model.rows.put(9L, sound);
          model.skips = commit -> false;
        });
    assertThatThrownBy(() -> model.scanned(store, heartbeat)).hasMessageContaining("restarted");
    assertThat(model.scanned(store, heartbeat)).contains(model.source.at(heartbeat));
  }

  @Test
  void aSnapshotDoesNotWaitForTheReplayThatItHoldsUp() {
    Model model = standby();
    model.snapshotsHoldUpCommits = true;
    Store store = start(model);
    long heartbeat = model.source.lastHeartbeat();
    assertThat(model.scanned(store, heartbeat)).contains(model.source.at(heartbeat));
  }

  @Test
  void aStandbyWhosePositionIsHeldUpIsPlacedByThePrimarysHistory() {
    Model model = standby();
    model.primary = model.kind(COPY);
    model.snapshotsHoldUpCommits = true;
    model.newestIsHeldUp = true;
    Store store = start(model);
    long heartbeat = model.source.lastHeartbeat();
    assertThat(model.scanned(store, heartbeat)).contains(model.source.at(heartbeat));
    assertThat(model.longestSnapshotMillis).isLessThan(800);
  }

  @Test
  void piecesThatAreAskedTogetherShareASnapshot() {
    for (int seed = 0; seed < 6; seed++) {
      Model model = model(seed);
      Store store = start(model);
      long heartbeat = model.source.lastHeartbeat();
      Map<Long, String> all = new TreeMap<>();
      Consumer<Rows> keep =
          page ->
              IntStream.range(0, page.size())
                  .forEach(i -> all.put(page.keys().get(i), Model.text(page.values(), i)));
      model.clock.ask(
          () -> {
            model.scannedSnapshots = 0;
            return CompletableFuture.allOf(
                store.scan(COPY, heartbeat, new KeyRange(0, 100), keep),
                store.scan(COPY, heartbeat, new KeyRange(100, KeyRange.ALL.to()), keep));
          });
      assertThat(all).as("seed %d", seed).isEqualTo(model.source.at(heartbeat));
      assertThat(model.scannedSnapshots).isOne();
    }
  }

  @Test
  void aReadThatIsMinutesLateKeepsNoSnapshotOpenForLong() {
    for (int seed : new int[] {13, 16}) {
      Model model = model(seed);
      Store store = start(model);
      long heartbeat = model.source.lastHeartbeat();
      IntStream.range(0, 80).forEach(step -> model.clock.pass(5000));
      model.historyMillis = changes -> changes / 50;
      assertThat(model.scanned(store, heartbeat))
          .as("seed %d", seed)
          .contains(model.source.at(heartbeat));
      assertThat(model.longestSnapshotMillis).isLessThan(800);
    }
  }

  private static Model standby() {
    Model model = new Model(1, 512, new CopyKind(History.SHARED, false, true, false));
    model.feedInOrder(0);
    model.life = "first";
    return model;
  }

  @Test
  void aStoreOfPlainMembersIsLeftAloneAndOneWithNoPastIsRefused() {
    Model model = new Model(1, 64, CopyKind.MEMBER);
    assertThat(model.uniform()).isSameAs(model);
    assertThat(BlindSpots.of(model)).isEmpty();
    CopyKind blind = new CopyKind(History.NONE, false, true, false);
    Model none = new Model(1, 64, blind);
    none.primary = blind;
    assertThat(Copies.refusal(none)).isPresent();
  }
}
