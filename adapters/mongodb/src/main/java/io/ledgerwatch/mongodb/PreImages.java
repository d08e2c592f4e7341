package io.ledgerwatch.mongodb;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/**
 * What each write replaced, as a member itself has recorded it. One read serves many commits. The
 * records outlive the collection, so only a throwaway cluster keeps them.
 */
final class PreImages {
  private final Client member;
  private final Optional<BsonValue> collection;

  PreImages(Client member) {
    this.member = member;
    collection =
        Optional.of(member).filter(Client::owned).map(one -> new Oplog(one).collection().get("ui"));
  }

  /** The same commits, with what is recorded of them. An insert has no record. */
  List<Images.Commit> addTo(List<Images.Commit> commits) {
    LongSummaryStatistics times =
        commits.stream()
            .flatMap(commit -> commit.writes().stream())
            .mapToLong(Images.Write::loggedAt)
            .filter(time -> time > 0)
            .summaryStatistics();
    if (collection.isEmpty() || times.getCount() == 0) {
      return commits;
    }
    BsonDocument range =
        new BsonDocument("$gte", firstAt(times.getMin()))
            .append("$lt", firstAt(times.getMax() + 1));
    Map<Map.Entry<Long, String>, byte[]> recorded = new HashMap<>();
    for (BsonDocument image :
        member
            .findIn(
                "config",
                "system.preimages",
                new BsonDocument(Documents.ID, range),
                Client.readConcern("local"))
            .documents()) {
      BsonDocument row = image.getDocument("preImage");
      if (row.get(Documents.ID) instanceof BsonString name) {
        recorded.put(
            Map.entry(ShardOplog.time(image.getDocument(Documents.ID)), name.getValue()),
            Documents.value(row));
      }
    }
    List<Images.Commit> known = new ArrayList<>();
    for (Images.Commit commit : commits) {
      Map<String, byte[]> before = new HashMap<>();
      for (Images.Write write : commit.writes()) {
        before.computeIfAbsent(
            write.name(), name -> recorded.get(Map.entry(write.loggedAt(), name)));
      }
      known.add(new Images.Commit(commit.version(), commit.writes(), before));
    }
    return known;
  }

  private BsonDocument firstAt(long time) {
    return new BsonDocument("nsUUID", collection.orElseThrow())
        .append("ts", new BsonTimestamp(time))
        .append("applyOpsIndex", new BsonInt64(0));
  }
}
