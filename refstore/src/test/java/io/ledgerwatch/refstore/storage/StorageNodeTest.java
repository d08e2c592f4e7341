package io.ledgerwatch.refstore.storage;

import static io.ledgerwatch.refstore.storage.StorageRig.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.ShardRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageNodeTest {
  @TempDir Path dir;
  private StorageRig rig;

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void comesBackWithThePinnedVersionFromAnIntactTornOrEmptyDisk() throws IOException {
    rig = new StorageRig(dir, 2, Long.MAX_VALUE);
    rig.arm(Bug.TORN_REPLICATION, 50, "primary");
    rig.transfer(500);
    long pinned = rig.version - 3;
    rig.awaitAll();
    rig.pin("audit", pinned);
    eventually(() -> rig.retained.values().stream().filter(at -> at == pinned).count() == 8);
    rig.trimmedThrough = pinned;

    List<String> victims = List.of("replica-1-1", "replica-1-2", "follower-1");
    victims.forEach(rig::stop);
    Files.write(dir.resolve("replica-1-2/checkpoint"), new byte[] {0, 0, 0, 9, 1});
    Files.delete(dir.resolve("follower-1/checkpoint"));
    rig.transfer(100);
    victims.forEach(rig::start);
    rig.awaitAll();

    for (String copy : List.of("replica-1", "follower")) {
      assertThat(rig.rows(copy, pinned)).isEqualTo(rig.expected(pinned));
      assertThat(rig.wrongInHistory(copy, pinned)).isEmpty();
    }
  }

  @Test
  void aNodeBehindASlowLinkStillFollowsTheLog() {
    rig = new StorageRig(dir, 1, Long.MAX_VALUE);
    rig.stop("replica-1-1");
    rig.far.add("replica-1-1");
    rig.transfer(100);
    rig.start("replica-1-1");
    rig.awaitCopy("replica-1");
    assertThat(rig.rows("replica-1", rig.version)).isEqualTo(rig.expected(rig.version));
  }

  @Test
  void aDamagedCopyIsNotCopied() throws IOException {
    rig = new StorageRig(dir, 1, Long.MAX_VALUE);
    rig.arm(Bug.SKIPPED_REPLICA_ENTRY, 2, "primary");
    rig.transfer(10);
    rig.awaitAll();
    rig.pin("audit", rig.version);
    eventually(() -> rig.retained.values().stream().filter(at -> at == rig.version).count() == 4);
    rig.trimmedThrough = rig.version;
    rig.stop("primary-1");
    rig.start("primary-1");
    rig.awaitAll();
    assertThat(rig.rows("primary", rig.version)).isNotEqualTo(rig.expected(rig.version));

    rig.stop("follower-1");
    Files.delete(dir.resolve("follower-1/checkpoint"));
    rig.start("follower-1");
    rig.awaitAll();

    assertThat(rig.rows("follower", rig.version)).isEqualTo(rig.expected(rig.version));
  }

  @Test
  void aSilentNodeHoldsUpNeitherPinsNorWritersAndKeepsWhatWasPinnedMeanwhile() {
    rig = new StorageRig(dir, 1, Long.MAX_VALUE);
    rig.transfer(100);
    rig.pin("audit", 10);
    rig.cutOff.add("primary-1");
    rig.pin("search", 50);
    rig.transfer(100);
    rig.pin("audit", rig.version);
    rig.awaitCopy("replica-1");

    LatestRows latest = rig.client.readLatest("primary", new long[] {3}).join();
    assertThat(StorageRig.text(latest.values().get(0)))
        .isEqualTo(rig.expected(rig.version).get(3L));
    assertThat(latest.stamps().get(0)).isEqualTo(rig.version);

    rig.cutOff.clear();
    rig.awaitAll();
    eventually(() -> isCollected("primary", 49));
    assertThat(rig.rows("primary", 50)).isEqualTo(rig.expected(50));
  }

  @Test
  void anEmptyNodeDoesNotTakeAFollowersWordThatItHasCaughtUp() {
    rig = new StorageRig(dir, 1, Long.MAX_VALUE);
    rig.layout.storageNodes().forEach(rig::stop);
    rig.leaderless = true;
    rig.start("primary-1");
    eventually(() -> rig.pullsOfFollowers.get() > 10);
    assertThatThrownBy(rig.client.newest("primary")::join).hasMessageContaining("catching up");

    rig.leaderless = false;
    rig.awaitCopy("primary");
  }

  @Test
  void writersReturnToThePrimaryOnlyOnceItHasCaughtUp() {
    rig = new StorageRig(dir, 1, Long.MAX_VALUE);
    rig.cutOff.add("primary-1");
    rig.unfed.add("primary-1");
    rig.transfer(10);
    rig.awaitCopy("replica-1");
    assertThat(stampForWriting()).isEqualTo(rig.version);
    rig.transfer(10);
    rig.awaitCopy("replica-1");
    rig.cutOff.clear();
    await().during(Duration.ofSeconds(1)).until(this::stampForWriting, at -> at == rig.version);

    rig.unfed.clear();
    rig.unfed.addAll(List.of("replica-1-1", "replica-2-1", "follower-1"));
    rig.transfer(10);
    rig.awaitCopy("primary");
    rig.transfer(10);
    eventually(() -> stampForWriting() == rig.version);
  }

  @Test
  void appliesWhatWasCommittedBeforeLoadCouldPause() {
    rig = new StorageRig(dir, 1, 1 << 20);
    rig.pin("audit", 1);
    rig.transfer(100_000);
    eventually(() -> rig.client.newest("follower").join() == rig.version);
    assertThat(rig.pin("audit", 1)).isEqualTo(1);
    assertThat(rig.rows("follower", 1)).isEqualTo(rig.expected(1));
  }

  @Test
  void aNodeThatIsFarBehindStopsAtItsBudgetInsideOneReply() {
    rig = new StorageRig(dir, 1, 1 << 20, 1 << 20);
    rig.pin("audit", 1);
    rig.unfed.addAll(rig.layout.storageNodes());
    rig.transfer(100_000);
    rig.unfed.clear();
    eventually(() -> rig.pin("audit", 1) == 1);

    await()
        .during(Duration.ofSeconds(1))
        .until(() -> rig.client.newest("primary").join(), newest -> newest < rig.version);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void stopsApplyingAtTheBudgetAndItsHeadroomUntilThePinMoves(long headroomBytes) {
    rig = new StorageRig(dir, 1, 1 << 20, headroomBytes);
    rig.pin("audit", 1);
    rig.transfer(100_000);
    eventually(() -> rig.pin("audit", 1) == 1);
    await()
        .during(Duration.ofMillis(500))
        .until(() -> rig.client.newest("follower").join(), newest -> newest < rig.version);
    assertThat(rig.rows("follower", 1)).isEqualTo(rig.expected(1));

    eventually(
        () -> {
          long slowest = rig.version;
          for (String copy : RefStoreLayout.COPIES) {
            slowest = Math.min(slowest, rig.client.newest(copy).join());
          }
          return rig.pin("audit", slowest) < 0.5 && slowest == rig.version;
        });
    assertThat(rig.rows("follower", rig.version)).isEqualTo(rig.expected(rig.version));
  }

  @Test
  void theFeedFansOutAndGoesAroundSilentParents() {
    rig = new StorageRig(dir, 5, Long.MAX_VALUE);
    awaitTheTree();

    rig.cutOff.addAll(rig.layout.storageNodes().subList(0, 8));
    rig.transfer(100);
    rig.awaitCopy("follower");
    assertThat(rig.wrongInHistory("follower", 0)).isEmpty();
  }

  @Test
  void aCopyGetsWholeCommitsOnlyWhileItsBugNeedsThem() {
    rig = new StorageRig(dir, 5, Long.MAX_VALUE);
    awaitTheTree();
    rig.arm(Bug.SKIPPED_REPLICA_ENTRY, 2, "replica-1");
    rig.transfer(100);
    awaitTheTree();

    assertThat(rig.wrongInHistory("replica-1", 0)).hasSize(2);
    assertThat(rig.wrongInHistory("replica-2", 0)).isEmpty();
  }

  private void awaitTheTree() {
    eventually(
        () -> {
          rig.pulledShards.clear();
          rig.transfer(10);
          rig.awaitAll();
          return rig.pulledShards.equals(
              Map.of("primary-1", new ShardRange(1, 3), "primary-4", new ShardRange(4, 6)));
        });
  }

  private long stampForWriting() {
    return rig.client.readLatest("primary", new long[] {3}).join().stamps().get(0);
  }

  private boolean isCollected(String copy, long version) {
    try {
      rig.rows(copy, version);
      return false;
    } catch (CompletionException e) {
      return StoreException.of(e).kind() == StoreException.Kind.COLLECTED;
    }
  }
}
