package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreException;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/** A member's oplog, which only MongoDB 6.0 is asked for. */
record Oplog(Client member) implements WithApplyOps.Entries {
  /** Refuses a user who may not read it. */
  void requireReadable() {
    try {
      first(0, 1);
    } catch (StoreException e) {
      if (Client.code(e) != Client.UNAUTHORIZED) {
        throw e;
      }
      throw new IllegalArgumentException(
          member
              + " is release 6.0, whose change streams leave out what applyOps writes, and this"
              + " user may not read the oplog; grant it {role: \"read\", db: \"local\"}",
          e);
    }
  }

  @Override
  public Optional<BsonDocument> first(long after, long through) {
    BsonDocument filter =
        BsonDocument.parse("{op: 'c', lsid: {$exists: false}, 'o.applyOps': {$exists: true}}")
            .append(
                "ts",
                new BsonDocument("$gt", new BsonTimestamp(after))
                    .append("$lte", new BsonTimestamp(through)));
    BsonDocument find =
        BsonDocument.parse("{find: 'oplog.rs', limit: 1, singleBatch: true}")
            .append("filter", filter);
    return Client.batch(member.run("local", find).getDocument("cursor")).stream().findFirst();
  }
}
