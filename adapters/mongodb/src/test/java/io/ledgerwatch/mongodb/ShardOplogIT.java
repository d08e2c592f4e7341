package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardOplogIT {
  private Mongod server;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    server = new Mongod(dir);
  }

  @AfterEach
  void stop() {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void readsPastEntriesOfWhichNoTwoFitIntoOneReply() {
    long start = server.note();
    for (String name : List.of(Snapshots.A, Snapshots.B)) {
      server.client.collection().insertOne(Documents.of(name, new byte[9 << 20]));
    }

    assertThat(written(entries(start))).containsExactly(Snapshots.A, Snapshots.B);
  }

  @Test
  void takesOnlyTheRunsRowsFromALargeTransaction() {
    long start = server.note();
    try (MongoClient client =
            MongoClients.create("mongodb://" + server.settings.endpoints().get(0));
        ClientSession session = client.startSession()) {
      for (String name : List.of(Snapshots.A, Snapshots.B)) {
        session.startTransaction();
        client
            .getDatabase("ledgerwatch")
            .getCollection("test/rows", BsonDocument.class)
            .insertOne(session, Documents.of(name, Snapshots.bytes("5")));
        client
            .getDatabase("shop")
            .getCollection("files", BsonDocument.class)
            .insertMany(
                session,
                Stream.generate(() -> new BsonDocument("text", new BsonString("x".repeat(1 << 20))))
                    .limit(26)
                    .toList());
        session.commitTransaction();
      }
    }

    List<BsonDocument> entries = entries(start);
    assertThat(written(entries)).containsExactly(Snapshots.A, Snapshots.B);
    BsonDocument firstPart = new ShardOplog(server.client).entry(ShardOplog.time(entries.get(0)));
    assertThat(firstPart.getDocument("o")).containsKey("partialTxn");
    assertThat(firstPart.toString().length()).isLessThan(1 << 20);
  }

  /** The feeds of all shards must have answered before their merger shows any headway. */
  @Test
  void aBacklogIsGivenInShortSteps() throws InterruptedException {
    ShardMember member = member();
    long start = server.note();
    int commits = 100;
    for (int account = 0; account < commits; account++) {
      server.client.collection().insertOne(Documents.of(Keys.name(account), Snapshots.bytes("5")));
    }
    long end = reach(member);

    Changes changes = new Changes(commits);
    try (Feed feed = member.feed(start, Feed.Purpose.HISTORY)) {
      long read = feed.next(changes);
      assertThat(changes.size()).isBetween(1, commits / 10);
      assertThat(read).isEqualTo(changes.versions().get(changes.size() - 1));
      while (read < end) {
        read = feed.next(changes);
      }
    }
    assertThat(changes.keys().toArray()).containsExactly(LongStream.range(0, commits).toArray());
  }

  @Test
  void aShardVouchesForItsRowsOnlyWhileNoChunkOfTheRunMoves() {
    ShardMember member = member();
    long start = server.note();
    long calm = reach(member);
    assertThat(member.keptRowsThrough(start)).isGreaterThanOrEqualTo(calm);

    server.run(
        "config", "{insert: 'migrationCoordinators', documents: [{nss: 'ledgerwatch.test/rows'}]}");
    long moving = reach(member);
    reach(member);
    assertThat(member.keptRowsThrough(calm)).as("a move has begun").isEqualTo(calm);
    assertThat(member.keptRowsThrough(moving)).as("it is under way").isEqualTo(moving);

    server.run("config", "{delete: 'migrationCoordinators', deletes: [{q: {}, limit: 0}]}");
    long moved = reach(member);
    long later = reach(member);
    assertThat(member.keptRowsThrough(moved)).isGreaterThanOrEqualTo(later);
    assertThat(member.keptRowsThrough(moving)).as("it has ended since").isEqualTo(moving);
  }

  @Test
  void aMemberWithANewOplogTellsHowFarItWentBack() throws Exception {
    ShardMember member = member();
    Changes made = loseTheSecondOfTwoCommits(member);
    long kept = made.versions().get(0);

    assertThat(member.lastEntry(made.versions().get(1))).isEqualTo(kept);
    assertThat(member.decidedAt(kept)).isEqualTo(kept);
    assertThat(Snapshots.lines(member.applied(kept - 1, server.note())))
        .containsExactly(kept + " #1 none>5");
  }

  @Test
  @KnownIssue(
      value = "a shard with a new oplog is dated only by an auditor that had read its old one",
      failsWith = "no longer reaches back so far")
  void soDoesOneThatThisProcessHadNotReadBefore() throws Exception {
    Changes made = loseTheSecondOfTwoCommits(member());

    assertThat(assertDoesNotThrow(() -> member().lastEntry(made.versions().get(1))))
        .isEqualTo(made.versions().get(0));
  }

  /** Gives both commits, as the member has listed them before the restore. */
  private Changes loseTheSecondOfTwoCommits(ShardMember member) throws Exception {
    long start = server.note();
    BsonDocument first = Documents.of(Snapshots.A, Snapshots.bytes("5"));
    server.client.collection().insertOne(first);
    server.client.collection().insertOne(Documents.of(Snapshots.B, Snapshots.bytes("5")));
    long end = server.note();
    Changes made = new Changes(2);
    try (Feed feed = member.feed(start, Feed.Purpose.HISTORY)) {
      for (long read = start; read < end; ) {
        read = feed.next(made);
      }
    }
    server.restore(
        alone -> {
          alone.collection().deleteMany(new BsonDocument());
          alone.collection().insertOne(first);
        });
    return made;
  }

  private ShardMember member() {
    return new ShardMember(server.client, new SeenChanges(1 << 20));
  }

  /** Makes an entry, and waits until the member has been seen to have it. */
  private long reach(ShardMember member) {
    long entry = server.note();
    Retry.within(
        Duration.ofMinutes(1),
        "behind",
        () -> BlockingStore.requireReached(member.newest(), entry));
    return entry;
  }

  /** All from a time until now. Each answer must get further. */
  private List<BsonDocument> entries(long after) {
    long now = server.note();
    List<BsonDocument> all = new ArrayList<>();
    for (long last = after; last < now; last = ShardOplog.time(all.get(all.size() - 1))) {
      assertThat(all.addAll(new ShardOplog(server.client).entries(last, now))).isTrue();
    }
    return all;
  }

  private Stream<String> written(List<BsonDocument> entries) {
    return entries.stream()
        .flatMap(
            entry -> new ShardOplog(server.client).writes(entry, new Snapshots(Map.of())).stream())
        .map(Images.Write::name);
  }
}
