package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.Names;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** A change stream of MongoDB 6.0, with the commits of {@code applyOps} that it leaves out. */
final class WithApplyOps implements Feed {
  /** The oplog's entries of {@code applyOps} that belong to no transaction. */
  interface Entries {
    Optional<BsonDocument> first(long after, long through);
  }

  private final Feed stream;
  private final Entries oplog;
  private final Member member;
  private long complete;

  WithApplyOps(Feed stream, Entries oplog, Member member, long after) {
    this.stream = stream;
    this.oplog = oplog;
    this.member = member;
    complete = after;
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    Changes streamed = new Changes(0);
    long through = stream.next(streamed);
    int copied = 0;
    while (complete < through) {
      Optional<BsonDocument> entry = oplog.first(complete, through);
      long version = entry.map(found -> found.getTimestamp("ts").getValue()).orElse(through);
      while (copied < streamed.size() && streamed.versions().get(copied) <= version) {
        into.add(streamed, copied++);
      }
      entry.ifPresent(found -> add(version, found, into));
      complete = version;
    }
    return complete;
  }

  @Override
  public void close() {
    stream.close();
  }

  /** An operation may name its collection by an id, so the snapshots say which rows were ours. */
  private void add(long version, BsonDocument entry, Changes into) {
    List<String> names = names(entry).filter(Names::inTable).distinct().toList();
    if (names.isEmpty()) {
      return;
    }
    Map<String, byte[]> before = Images.read(member, version - 1, names);
    Map<String, byte[]> after = Images.read(member, version, names);
    for (String name : names) {
      if (!Arrays.equals(before.get(name), after.get(name))) {
        into.add(version, Keys.parse(name), before.get(name), after.get(name));
      }
    }
  }

  private static Stream<String> names(BsonDocument operation) {
    BsonString kind = operation.getString("op");
    BsonDocument target =
        operation.getDocument(kind.getValue().equals("u") ? "o2" : "o", new BsonDocument());
    if (kind.getValue().equals("c") && target.get("applyOps") instanceof BsonArray nested) {
      return nested.stream().flatMap(each -> names(each.asDocument()));
    }
    return target.get(Documents.ID) instanceof BsonString name
        ? Stream.of(name.getValue())
        : Stream.empty();
  }
}
