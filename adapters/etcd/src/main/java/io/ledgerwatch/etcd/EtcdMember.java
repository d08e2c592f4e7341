package io.ledgerwatch.etcd;

import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.ResponseHeader;
import io.grpc.Status;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.api.kit.Answerers;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.NamedRow;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One member as a copy. Its reads are serializable, so the member answers from its own data. */
final class EtcdMember implements Member {
  private final EtcdConnection connection;
  private final KeySpace keys;
  private final @Nullable ProgressRequests trusted;
  private final Answerers answerers = new Answerers();

  EtcdMember(EtcdConnection connection, KeySpace keys, @Nullable ProgressRequests trusted) {
    this.connection = connection;
    this.keys = keys;
    this.trusted = trusted;
  }

  @Override
  public long newest() {
    return header().getRevision();
  }

  /**
   * Compaction is the whole cluster's, and a member that is sent a snapshot gets the history with
   * it. So only another member has another history.
   */
  @Override
  public CopyState state() {
    ResponseHeader header = header();
    String started = connection.startTime();
    // A proxy may take the page of metrics from another member.
    String life = started.isEmpty() ? "" : started + " " + Long.toHexString(header.getMemberId());
    return new CopyState(
        life,
        header.getRaftTerm() + " " + life,
        Long.toHexString(header.getClusterId()) + " " + Long.toHexString(header.getMemberId()),
        0,
        answerers.balances());
  }

  private ResponseHeader header() {
    RangeRequest probe =
        RangeRequest.newBuilder().setKey(keys.key("")).setSerializable(true).build();
    return noted(connection.call(KVGrpc.getRangeMethod(), probe, EtcdConnection.QUICK)).getHeader();
  }

  /** A balancer may send any request to another member, so every reply's is noted. */
  private RangeResponse noted(RangeResponse reply) {
    answerers.note(Long.toHexString(reply.getHeader().getMemberId()));
    return reply;
  }

  @Override
  public List<NamedRow> get(long version, List<String> names) {
    // Without any range in it, etcd would not look at the revision.
    List<RangeRequest> reads =
        keys.reads(names.isEmpty() ? List.of("") : names, at(version, RangeRequest.newBuilder()));
    return read(version, reads).stream().flatMap(found -> keys.rows(found).stream()).toList();
  }

  @Override
  public List<NamedRow> page(long version, String from, @Nullable String to, int limit) {
    RangeRequest range = at(version, keys.range(from, to, limit)).build();
    return keys.rows(
        classified(
                version,
                () -> noted(connection.call(KVGrpc.getRangeMethod(), range, EtcdConnection.SLOW)))
            .getKvsList());
  }

  @Override
  public Feed feed(long after, Feed.Purpose purpose) {
    // A watch may start at the compacted revision itself, but can miss that revision's deletions.
    get(after, List.of());
    boolean history = purpose == Feed.Purpose.HISTORY;
    return new WatchFeed(
        connection,
        keys,
        after,
        history ? this::befores : WatchFeed.Befores.NONE,
        history ? null : trusted);
  }

  /**
   * A watch can send previous values, but etcd then opens a read transaction for each event, which
   * costs more than the commit did. It also omits them silently if they are compacted.
   */
  private Values befores(List<KeyValue> changed) {
    List<RangeRequest> reads =
        changed.stream()
            .map(
                row ->
                    at(row.getModRevision() - 1, RangeRequest.newBuilder().setKey(row.getKey()))
                        .build())
            .toList();
    Values values = new Values(changed.size());
    for (List<KeyValue> found : read(changed.get(changed.size() - 1).getModRevision() - 1, reads)) {
      values.add(found.isEmpty() ? null : found.get(0).getValue().toByteArray());
    }
    return values;
  }

  private List<List<KeyValue>> read(long highestVersion, List<RangeRequest> reads) {
    return classified(highestVersion, () -> connection.read(reads)).stream()
        .map(reply -> noted(reply).getKvsList())
        .toList();
  }

  private static RangeRequest.Builder at(long version, RangeRequest.Builder range) {
    // Revision 0 would mean the newest. Revision 1 is the empty store.
    return range.setRevision(Math.max(1, version)).setSerializable(true);
  }

  /**
   * A future revision and a compacted one have the same code. It is the second only if the member
   * had reached the revision both before and after it refused.
   */
  private <T> T classified(long version, Supplier<T> read) {
    for (boolean reached = false; ; reached = true) {
      try {
        return read.get();
      } catch (StoreException e) {
        if (EtcdConnection.code(e) != Status.Code.OUT_OF_RANGE) {
          throw e;
        }
        BlockingStore.requireReached(newest(), version);
        if (reached) {
          throw new StoreException(
              StoreException.Kind.COLLECTED, "etcd has compacted revision " + version, e);
        }
      }
    }
  }
}
