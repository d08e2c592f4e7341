package io.ledgerwatch.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.kit.Feed;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ChangeFeedIT {
  @Test
  @Timeout(120)
  void aHistoryGoesOnPastACollectionThatIsRenamedOverTheRuns(@TempDir Path dir) throws Exception {
    try (Mongod server = new Mongod(dir)) {
      server.client.collection().insertOne(Documents.of(Snapshots.A, Snapshots.bytes("5")));
      server.run(
          "ledgerwatch",
          "{insert: 'rebuilt', documents: [{_id: '%s', value: NumberLong(4)}]}"
              .formatted(Snapshots.A));
      long start = server.note();
      server.run(
          Client.ADMIN,
          "{renameCollection: 'ledgerwatch.rebuilt', to: 'ledgerwatch.test/rows', dropTarget: true}");
      server.client.collection().insertOne(Documents.of(Snapshots.B, Snapshots.bytes("7")));
      long end = server.note();

      MongoMember member = new MongoMember(server.client);
      Changes changes = new Changes(2);
      try (Feed feed = member.feed(start, Feed.Purpose.HISTORY)) {
        while (feed.next(changes) < end) {
          member.newest();
        }
      }

      assertThat(Snapshots.lines(changes))
          .map(line -> line.split(" ", 2)[1])
          .containsExactly("#1 5>4", "#2 none>7");
    }
  }
}
