package io.ledgerwatch.mongodb;

import com.mongodb.client.ClientSession;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/**
 * A change stream on the run's collection. Nothing in it marks the end of a transaction, so a
 * version is held back until a later one begins, or until the server has nothing more to give.
 */
final class ChangeFeed implements Feed {
  private static final int MAX_EVENTS = 4096;
  private static final Duration POLL = Duration.ofMillis(10);

  /** The server answers as soon as it has one event. Waiting a little gives it larger batches. */
  private static final Duration GATHER = Duration.ofMillis(40);

  private final Client client;
  private final MongoMember member;
  private final ClientSession session;
  private final ImageQueue images;
  private final Map<String, Images.Write> held = new LinkedHashMap<>();
  private BsonInt64 cursor = new BsonInt64(0);
  private long heldVersion;
  private long complete;
  private boolean behind;

  ChangeFeed(Client client, MongoMember member, long after, boolean withBefore) {
    this.client = client;
    this.member = member;
    images = new ImageQueue(member, withBefore);
    session = client.session();
    complete = after;
    heldVersion = after;
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    if (images.isEmpty()) {
      List<Images.Commit> commits = fetch();
      images.add(commits, complete);
    }
    return images.give(into);
  }

  private List<Images.Commit> fetch() throws InterruptedException {
    List<Images.Commit> commits = new ArrayList<>();
    if (cursor.getValue() == 0) {
      release(commits);
      cursor = run(open()).getInt64("id");
    } else {
      poll(commits);
    }
    return commits;
  }

  @Override
  public void close() {
    try (session;
        images) {
      if (cursor.getValue() != 0) {
        client.run(
            session,
            client.rows().getDatabaseName(),
            client.command("killCursors").append("cursors", new BsonArray(List.of(cursor))));
      }
    } catch (StoreException e) {
      // The member is out of reach. Releasing the prefix ends the cursor.
    }
  }

  private void poll(List<Images.Commit> commits) throws InterruptedException {
    if (!behind) {
      Thread.sleep(GATHER.toMillis());
    }
    long reached = member.reached();
    BsonDocument reply =
        run(
            client
                .getMore(cursor)
                .append("batchSize", new BsonInt32(MAX_EVENTS))
                .append("maxTimeMS", new BsonInt64(POLL.toMillis())));
    cursor = reply.getInt64("id");
    List<BsonDocument> events = Client.batch(reply);
    behind = events.size() == MAX_EVENTS;
    for (BsonDocument event : events) {
      long version = event.getTimestamp("clusterTime").getValue();
      if (version != heldVersion) {
        release(commits);
        heldVersion = version;
      }
      hold(event);
    }
    if (events.isEmpty()) {
      release(commits);
      // Until the server has read an entry, its token names the start, which may not exist yet.
      complete = Math.max(complete, Math.min(reached, scannedThrough(reply)));
      heldVersion = complete;
    }
  }

  /** A resume token starts with the byte 0x82 and a cluster time. */
  private static long scannedThrough(BsonDocument reply) {
    String token =
        reply
            .getDocument("postBatchResumeToken", new BsonDocument())
            .getString("_data", new BsonString(""))
            .getValue();
    return token.matches("82[0-9A-Fa-f]{16,}")
        ? Long.parseUnsignedLong(token.substring(2, 18), 16)
        : 0;
  }

  private BsonDocument open() {
    BsonDocument stream = new BsonDocument("startAtOperationTime", new BsonTimestamp(complete + 1));
    return client
        .command("aggregate")
        .append("pipeline", new BsonArray(List.of(new BsonDocument("$changeStream", stream))))
        .append("comment", new BsonString(client.application()))
        .append("cursor", new BsonDocument("batchSize", new BsonInt32(0)));
  }

  private BsonDocument run(BsonDocument command) {
    return client.run(session, client.rows().getDatabaseName(), command).getDocument("cursor");
  }

  private void release(List<Images.Commit> commits) {
    if (!held.isEmpty()) {
      commits.add(new Images.Commit(heldVersion, List.copyOf(held.values())));
      held.clear();
    }
    complete = heldVersion;
  }

  private void hold(BsonDocument event) {
    String operation = event.getString("operationType").getValue();
    switch (operation) {
      case "insert", "replace", "update", "delete" -> {
        if (event.getDocument("documentKey").get(Documents.ID) instanceof BsonString name) {
          hold(
              new Images.Write(
                  name.getValue(),
                  event.get("fullDocument") instanceof BsonDocument row
                      ? Documents.value(row)
                      : null,
                  operation.equals("update")
                      || (operation.equals("replace") && !event.containsKey("txnNumber"))));
        }
      }
      // One event stands for every row that went or came, and then the server ends the stream.
      case "drop", "rename" -> Images.differences(member, heldVersion).forEach(this::hold);
      default -> {}
    }
  }

  private void hold(Images.Write write) {
    if (Names.inTable(write.name())) {
      held.merge(write.name(), write, Images.Write::then);
    }
  }
}
