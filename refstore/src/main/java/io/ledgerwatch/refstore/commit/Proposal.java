package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Planted;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * One Raft entry.
 *
 * @param term the term of the leader that checked it for conflicts
 * @param hits strikes to count and write down when it commits; storage nodes never see these
 * @param millis the leader's clock
 * @param follows the version at which the group's log must end
 * @param last the version at which it then ends
 * @param chunk null for an entry that only grants or settles
 * @param grants in the first group those that it makes, and in any other the one that it fills
 */
record Proposal(
    long term,
    long millis,
    List<Hit> hits,
    Moved moved,
    long follows,
    long last,
    @Nullable Chunk chunk,
    List<Grant> grants,
    List<Grant> settled) {
  /**
   * Strike {@code number} of an order, counted from 1, with the version that a report should give.
   */
  record Hit(Arming arming, int number, long version, Strike.@Nullable Lost lost) {
    void record(Planted planted) {
      planted.record(arming, number, version, lost);
    }
  }

  static Proposal in(LogEntryProto entry) {
    In in = EntryBytes.of(entry.getStateMachineLogEntry().getLogData());
    long term = in.unsigned();
    long millis = in.unsigned();
    List<Hit> hits = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      hits.add(in.json(Hit.class));
    }
    return new Proposal(
        term,
        millis,
        hits,
        Moved.read(in),
        in.unsigned(),
        in.unsigned(),
        in.flag() ? Chunk.read(in) : null,
        Grant.read(in),
        Grant.read(in));
  }

  /** The same, with the rows that it was made for. */
  Proposal with(CommitEntry entry, ShardSplitter shards) {
    Chunk rows = Chunk.encode(follows, last, entry, shards);
    return new Proposal(term, millis, hits, moved, follows, last, rows, grants, settled);
  }

  /** Whether it would change nothing. */
  boolean isEmpty() {
    return last == follows && settled.isEmpty();
  }

  int chunkBytes() {
    return chunk == null ? 0 : chunk.size();
  }

  ByteString encode() {
    Out out = new Out(chunkBytes() + 256).unsigned(term).unsigned(millis).unsigned(hits.size());
    hits.forEach(out::json);
    moved.write(out);
    out.unsigned(follows).unsigned(last).flag(chunk != null);
    if (chunk != null) {
      chunk.write(out);
    }
    Grant.write(out, grants);
    Grant.write(out, settled);
    return UnsafeByteOperations.unsafeWrap(out.array(), 0, out.size());
  }
}
