package io.ledgerwatch.refstore.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.RefStoreControl;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.FeedCalls;
import io.ledgerwatch.refstore.feed.ShardRange;
import io.ledgerwatch.wire.CallException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class CommitTierTest {
  private static final long BUDGET_BYTES = 30 << 20;
  private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(3);

  @TempDir Path dir;
  private Tier tier;
  private CommitClient client;

  /** The key that each acknowledged version wrote. */
  private final TreeMap<Long, Long> acknowledged = new TreeMap<>();

  private long nextKey;
  private volatile long pulled;

  @BeforeEach
  void start() {
    tier = new Tier(dir, BUDGET_BYTES);
    client = new CommitClient(Tier.LAYOUT, tier.network("client"));
    write(1);
  }

  @AfterEach
  void stop() {
    tier.close();
  }

  @Test
  void keepsCommitsThroughAFailoverAndARestartOfAll() {
    String first = tier.leader();
    tier.cutOff().add(first);
    write(1);
    tier.cutOff().clear();
    tier.log(first, 0, acknowledged.lastKey());
    tier.stop(tier.followers().get(0));
    write(1);
    RefStoreLayout.COMMIT_NODES.forEach(tier::stop);
    RefStoreLayout.COMMIT_NODES.forEach(tier::start);
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
  }

  /** The last commit is on the leader and one follower. The leader dies, the follower forgets. */
  @ParameterizedTest
  @ValueSource(strings = {"empty", "old"})
  void electsNobodyWithTheVoteOfAForgetfulDisk(String disk) throws IOException {
    String leader = tier.leader();
    String forgetful = tier.followers().get(0);
    String behind = tier.followers().get(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
    Tier.copy(tier.disk(forgetful), dir.resolve("backup"));
    tier.cutOff().add(behind);
    write(1);
    tier.stop(leader);
    tier.stop(forgetful);
    if (disk.equals("old")) {
      tier.restore(forgetful, dir.resolve("backup"));
    } else {
      tier.wipe(forgetful);
    }
    tier.start(forgetful);
    tier.cutOff().clear();
    await().during(SEVERAL_ELECTIONS).until(tier::leaderNow, Optional::isEmpty);

    tier.start(leader);
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
  }

  /**
   * Ratis ignores the vote of an empty log only at a candidate that knows of a commit, and no
   * commit index is kept on disk. So here nothing but admission keeps the last commit.
   */
  @Test
  void aRestartedCandidateIsNotElectedByAnEmptyDisk() throws IOException {
    String leader = tier.leader();
    List<String> followers = tier.followers();
    assertEveryNodeHasWhatWasAcknowledged(0);
    tier.cutOff().add(followers.get(0));
    write(1);
    followers.forEach(tier::stop);
    tier.reduceToWitness(leader);
    tier.wipe(followers.get(1));
    tier.cutOff().clear();
    followers.forEach(tier::start);
    await().during(SEVERAL_ELECTIONS).until(tier::leaderNow, Optional::isEmpty);

    tier.replaceWitness(leader);
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
  }

  /** To the old leader, this looks just like a follower that returns with an intact disk. */
  @Test
  void aLeaderThatWasCutOffDoesNotSpeakForBothPeers() throws IOException {
    String leader = tier.leader();
    List<String> followers = tier.followers();
    assertEveryNodeHasWhatWasAcknowledged(0);
    Tier.copy(tier.disk(followers.get(0)), dir.resolve("backup"));
    tier.cutOff().add(leader);
    write(1);
    followers.forEach(tier::stop);
    tier.restore(followers.get(0), dir.resolve("backup"));
    tier.start(followers.get(0));
    tier.cutOff().clear();
    await()
        .atMost(Tier.PATIENCE)
        .during(SEVERAL_ELECTIONS)
        .until(tier::leaderNow, Optional::isEmpty);

    tier.start(followers.get(1));
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
  }

  @Test
  void goesOnWithoutItsLeaderOnceANodeThatWasDownIsBack() {
    String leader = tier.leader();
    String away = tier.followers().get(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
    tier.stop(away);
    write(1);

    tier.start(away);
    tier.log(away, 0, acknowledged.lastKey());
    tier.stop(leader);
    write(1);
  }

  @Test
  void mendsATornAndThenARuinedDiskUnderOneLeader() throws IOException {
    String node = tier.followers().get(0);
    for (String file : List.of("log_inprogress", "raft-meta")) {
      write(5000);
      assertEveryNodeHasWhatWasAcknowledged(0);
      tier.stop(node);
      try (Stream<Path> files = Files.walk(tier.disk(node))) {
        for (Path path : files.filter(p -> p.getFileName().toString().startsWith(file)).toList()) {
          try (RandomAccessFile damaged = new RandomAccessFile(path.toFile(), "rw")) {
            damaged.seek(Math.max(0, damaged.length() - 2000));
            damaged.writeBytes("\\u-damage-".repeat(20));
          }
        }
      }
      tier.start(node);
      write(1);
      assertEveryNodeHasWhatWasAcknowledged(0);
    }
  }

  /** That is what an election on a full disk leaves. */
  @Test
  void keepsEveryLogThoughAllThreeHaveLostTheirTerm() throws IOException {
    String leader = tier.leader();
    tier.stop(leader);
    write(1);
    tier.start(leader);
    assertEveryNodeHasWhatWasAcknowledged(0);
    RefStoreLayout.COMMIT_NODES.forEach(tier::stop);
    for (String node : RefStoreLayout.COMMIT_NODES) {
      Files.write(termFile(node), new byte[0]);
    }
    RefStoreLayout.COMMIT_NODES.forEach(tier::start);
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
  }

  @Test
  void noLogIsSetAsideWhileNoOtherCanBeOpened() throws IOException {
    assertEveryNodeHasWhatWasAcknowledged(0);
    RefStoreLayout.COMMIT_NODES.forEach(tier::stop);
    Map<Path, byte[]> whole = new TreeMap<>();
    for (String node : RefStoreLayout.COMMIT_NODES) {
      whole.put(termFile(node), Files.readAllBytes(termFile(node)));
      Files.writeString(termFile(node), "term=damaged");
    }
    RefStoreLayout.COMMIT_NODES.forEach(tier::start);
    await()
        .atMost(Tier.PATIENCE)
        .during(SEVERAL_ELECTIONS.multipliedBy(2))
        .until(tier::leaderNow, Optional::isEmpty);

    for (Map.Entry<Path, byte[]> file : whole.entrySet()) {
      AtomicFile.replace(file.getKey(), file.getValue(), false);
    }
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
  }

  private Path termFile(String node) throws IOException {
    try (Stream<Path> files = Files.walk(tier.disk(node))) {
      return files.filter(file -> file.endsWith("raft-meta")).findAny().orElseThrow();
    }
  }

  @Test
  void waitsRatherThanGoOnAfterTwoDisksAreLost() throws IOException {
    String leader = tier.leader();
    List<String> followers = tier.followers();
    assertEveryNodeHasWhatWasAcknowledged(0);
    tier.cutOff().add(followers.get(1));
    write(1);
    List<String> lost = List.of(leader, followers.get(0));
    for (String node : lost) {
      tier.stop(node);
      tier.wipe(node);
    }
    lost.forEach(tier::start);
    tier.cutOff().clear();
    await().during(SEVERAL_ELECTIONS).until(tier::leaderNow, Optional::isEmpty);
  }

  @Test
  void stallsAtTheBudgetAndTrimsOnlyBehindEveryStorageNode() throws IOException {
    for (int megabytes = 0; megabytes < 30; megabytes++) {
      write(1 << 20);
    }
    List<String> storage = Tier.LAYOUT.storageNodes();
    long checkpoint = acknowledged.lastKey() - 3;
    storage.stream()
        .skip(1)
        .forEach(node -> FeedCalls.retainAfter(Tier.LAYOUT, tier.network(node), checkpoint));
    assertThat(client.commit(transaction(1)).join().status(0)).isEqualTo(Status.REFUSED);
    assertEveryNodeHasWhatWasAcknowledged(0);

    FeedCalls.retainAfter(Tier.LAYOUT, tier.network(storage.get(0)), checkpoint);
    write(1);
    String wiped = tier.followers().get(0);
    tier.stop(wiped);
    tier.wipe(wiped);
    tier.start(wiped);
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(checkpoint);
    Throwable failure =
        FeedCalls.pull(tier.network("test"), wiped, new FeedCalls.Pull(0, false, ShardRange.ALL))
            .handle((chunks, e) -> e)
            .join();
    assertThat(CallException.of(failure).isRefusal(FeedCalls.TRIMMED)).isTrue();

    RefStoreLayout.COMMIT_NODES.forEach(tier::stop);
    RefStoreLayout.COMMIT_NODES.forEach(tier::start);
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(checkpoint);
  }

  /** A file in the place of each folder stands in for a full disk: no new segment can be made. */
  @Test
  void stallsWhileNoDiskTakesWritesAndLosesNothing() throws IOException {
    write(5 << 20);
    assertEveryNodeHasWhatWasAcknowledged(0);
    for (String node : RefStoreLayout.COMMIT_NODES) {
      Files.move(tier.disk(node), dir.resolve(node + "-away"));
      Files.createFile(tier.disk(node));
    }
    assertThat(client.commit(transaction(5 << 20)).join().status(0)).isEqualTo(Status.UNKNOWN);
    await()
        .atMost(Tier.PATIENCE)
        .during(SEVERAL_ELECTIONS)
        .until(tier::leaderNow, Optional::isEmpty);

    for (String node : RefStoreLayout.COMMIT_NODES) {
      Files.delete(tier.disk(node));
      Files.move(dir.resolve(node + "-away"), tier.disk(node));
    }
    write(1);
    assertEveryNodeHasWhatWasAcknowledged(0);
  }

  @Test
  void countsStrikesAcrossAFailoverAndARepeatedOrder() throws IOException {
    RefStoreControl control = new RefStoreControl(Tier.LAYOUT, tier.network("client"));
    Arming order = new Arming(7, Bug.TORN_COMMIT, 2, null);
    await().atMost(Tier.PATIENCE).until(() -> Tier.succeeds(control.arm(order)));
    long first = transfer();
    String leader = tier.leader();
    tier.stop(leader);
    await().atMost(Tier.PATIENCE).until(() -> Tier.succeeds(control.arm(order)));
    long second = transfer();
    long third = transfer();
    tier.start(leader);
    tier.log(leader, 0, third);

    await().until(() -> Strike.read(tier.planted()).size() >= 2);
    assertThat(Strike.read(tier.planted())).map(Strike::version).containsExactly(first, second);
    assertThat(Files.readAllLines(tier.planted()).get(0))
        .startsWith(
            "{\"bug\":\"torn-commit\",\"copy\":null,\"version\":\"" + first + "\",\"visible_at\":");
  }

  private long transfer() {
    return commit(
        () -> {
          Transactions batch = new Transactions(2);
          Rows.write(batch, nextKey++, newest(), "10", "7");
          Rows.write(batch, nextKey++, newest(), "10", "13");
          batch.end();
          return batch;
        });
  }

  private void write(int bytes) {
    long version = commit(() -> transaction(bytes));
    assertThat(acknowledged.put(version, nextKey - 1)).isNull();
  }

  private long commit(Supplier<Transactions> transactions) {
    return await()
        .atMost(Tier.PATIENCE)
        .pollInterval(Duration.ofMillis(5))
        .until(
            () -> client.commit(transactions.get()).join(),
            (Commits answer) -> answer.status(0) == Status.COMMITTED)
        .version(0);
  }

  private Transactions transaction(int bytes) {
    Transactions batch = new Transactions(1);
    Rows.write(batch, nextKey++, newest(), null, "x".repeat(bytes));
    batch.end();
    return batch;
  }

  /** The stamp that a storage node would give: the last version that it has pulled. */
  private long newest() {
    for (String node : RefStoreLayout.COMMIT_NODES) {
      if (!tier.cutOff().contains(node)) {
        FeedCalls.pull(
                tier.network("test"),
                node,
                new FeedCalls.Pull(Math.max(0, pulled - 1), true, ShardRange.ALL))
            .thenAccept(
                reply -> reply.chunks().forEach(chunk -> pulled = Math.max(pulled, chunk.last())))
            .exceptionally(failure -> null)
            .join();
      }
    }
    return pulled;
  }

  private void assertEveryNodeHasWhatWasAcknowledged(long after) {
    for (String node : RefStoreLayout.COMMIT_NODES) {
      Map<Long, Long> keys = new TreeMap<>();
      for (Chunk chunk : tier.log(node, after, acknowledged.lastKey())) {
        CommitEntry.Writes writes = (CommitEntry.Writes) chunk.decode();
        for (int t = 0; t < writes.versions(); t++) {
          keys.put(chunk.base() + t + 1, writes.keys().get(t));
        }
      }
      assertThat(keys).as(node).containsAllEntriesOf(acknowledged.tailMap(after, false));
    }
  }
}
