package io.ledgerwatch.refstore.storage;

import static io.ledgerwatch.refstore.storage.StorageRig.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.RefStoreLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyBugsTest {
  private StorageRig rig;

  @BeforeEach
  void start(@TempDir Path dir) {
    rig = new StorageRig(dir, 2, Long.MAX_VALUE);
    rig.transfer(20);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({
    "TORN_REPLICATION, primary",
    "SKIPPED_STREAM_ENTRY, follower",
    "DUPLICATED_STREAM_ENTRY, follower",
    "SILENT_CORRUPTION, replica-1",
    "SKIPPED_REPLICA_ENTRY, replica-2",
    "LATE_LEG, replica-2",
    "REORDERED_STREAM_ENTRY, follower"
  })
  void strikesAsOftenAsAskedFromExactlyTheRecordedVersion(Bug bug, String copy) throws IOException {
    rig.arm(bug, 500, copy);
    rig.transfer(6000);
    rig.awaitAll();
    eventually(() -> rig.strikes().size() >= 500);

    List<Long> struck = rig.strikes().stream().map(Strike::version).sorted().toList();
    assertThat(struck).hasSize(500).doesNotHaveDuplicates();
    long first = struck.get(0);
    assertThat(rig.rows(copy, first - 1)).isEqualTo(rig.expected(first - 1));
    assertThat(rig.rows(copy, first)).isNotEqualTo(rig.expected(first));
    List<Long> wrong = rig.wrongInHistory(copy, 0);
    assertThat(wrong).startsWith(first).containsAll(struck);
    boolean twoVersionsEach = bug == Bug.LATE_LEG || bug == Bug.REORDERED_STREAM_ENTRY;
    assertThat(wrong.size()).isBetween(twoVersionsEach ? 501 : 500, twoVersionsEach ? 1000 : 500);
    for (String other : RefStoreLayout.COPIES) {
      assertThat(rig.wrongInHistory(other, 0).isEmpty()).isEqualTo(!other.equals(copy));
    }
  }

  @Test
  void aRestartedShardStrikesTheSameCommitsAgain() throws IOException {
    rig.arm(Bug.SKIPPED_REPLICA_ENTRY, 30, "replica-1");
    rig.transfer(50);
    rig.awaitAll();
    rig.stop("replica-1-2");
    rig.transfer(200);
    rig.start("replica-1-2");
    rig.awaitAll();
    eventually(() -> rig.strikes().size() >= 30);

    assertThat(rig.strikes().stream().map(Strike::version))
        .containsExactlyInAnyOrderElementsOf(rig.wrongInHistory("replica-1", 0));
  }

  @Test
  void bitRotChangesARowAndNoCommit() throws IOException {
    long armedAt = rig.version;
    rig.arm(Bug.BIT_ROT, 1, "primary");
    rig.transfer(50);
    rig.awaitAll();
    eventually(() -> rig.strikes().size() == 1);

    assertThat(rig.strikes().get(0).version()).isNull();
    assertThat(rig.wrongInHistory("primary", 0)).isEmpty();
    assertThat(LongStream.rangeClosed(armedAt, rig.version))
        .anyMatch(at -> !rig.rows("primary", at).equals(rig.expected(at)));
  }

  @Test
  void aPrematureSnapshotIsWrongAtFirstAndRightLater() {
    rig.awaitAll();
    rig.arm(Bug.PREMATURE_SNAPSHOT, 1, "replica-2");
    eventually(
        () -> {
          rig.transfer(10);
          return !rig.rows("replica-2", rig.version).equals(rig.expected(rig.version));
        });
    eventually(() -> rig.rows("replica-2", rig.version).equals(rig.expected(rig.version)));
    eventually(() -> !rig.strikes().isEmpty());
  }

  @Test
  void aCollectedSnapshotHasHolesAtThePinAndNoError() {
    long pinned = rig.version;
    rig.pin("audit", pinned);
    rig.arm(Bug.COLLECTED_SNAPSHOT, 1, "replica-2");
    rig.transfer(10);
    rig.awaitAll();

    Map<Long, String> rows = rig.rows("replica-2", pinned);
    assertThat(rig.expected(pinned)).containsAllEntriesOf(rows).hasSizeGreaterThan(rows.size());
    assertThat(rig.rows("replica-2", rig.version)).isEqualTo(rig.expected(rig.version));
    eventually(() -> !rig.strikes().isEmpty());
  }

  @Test
  void controlsChangeNoRow() {
    long pinned = rig.version;
    rig.pin("audit", pinned);
    rig.arm(Bug.REDELIVERY, 1, "follower");
    rig.arm(Bug.HISTORY_COLLECTED, 1, "replica-1");
    rig.arm(Bug.REPLICA_BEHIND, 1, "replica-2");
    rig.awaitAll();
    long behind = rig.version;
    for (int round = 0; round < 10; round++) {
      rig.transfer(20);
      rig.awaitCopy("follower");
    }

    assertThat(rig.wrongInHistory("follower", pinned)).isEmpty();
    assertThat(rig.client.newest("replica-2").join()).isEqualTo(behind);
    assertThatThrownBy(() -> rig.rows("replica-1", pinned))
        .satisfies(
            e -> assertThat(StoreException.of(e).kind()).isEqualTo(StoreException.Kind.COLLECTED));
  }
}
