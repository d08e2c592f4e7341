package io.ledgerwatch.etcd;

import io.etcd.jetcd.api.Event;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.WatchCreateRequest;
import io.etcd.jetcd.api.WatchGrpc;
import io.etcd.jetcd.api.WatchProgressRequest;
import io.etcd.jetcd.api.WatchRequest;
import io.etcd.jetcd.api.WatchResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A watch on the prefix. etcd never splits a revision between replies, so the feed is complete
 * through its last event. A reply's header proves nothing: it can run ahead of the events.
 */
final class WatchFeed implements Feed {
  /** Replies asked for in advance, which bounds the queue. */
  private static final int READ_AHEAD = 512;

  /** etcd sends each revision as it commits. Waiting a little makes batches of them. */
  private static final Duration GATHER = Duration.ofMillis(10);

  /** Their earlier values are read side by side. */
  private static final int EVENTS_AT_ONCE = 4 * EtcdWriter.MAX_NAMES;

  private static final Duration POLL = Duration.ofMillis(100);

  private final EtcdConnection connection;
  private final KeySpace keys;
  private final Befores befores;
  private final @Nullable ProgressRequests trusted;
  private final ClientCall<WatchRequest, WatchResponse> call;
  private final BlockingQueue<WatchResponse> replies = new LinkedBlockingQueue<>(READ_AHEAD);
  private volatile @Nullable Status ended;
  private long complete;

  WatchFeed(
      EtcdConnection connection,
      KeySpace keys,
      long after,
      Befores befores,
      @Nullable ProgressRequests trusted) {
    this.connection = connection;
    this.keys = keys;
    this.befores = befores;
    this.trusted = trusted;
    complete = after;
    call = connection.channel().newCall(WatchGrpc.getWatchMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(WatchResponse reply) {
            replies.add(reply);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            ended = status;
          }
        },
        new Metadata());
    call.request(READ_AHEAD);
    call.sendMessage(
        WatchRequest.newBuilder()
            .setCreateRequest(
                WatchCreateRequest.newBuilder()
                    .setKey(keys.key(""))
                    .setRangeEnd(keys.end(null))
                    .setStartRevision(after + 1))
            .build());
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    if (trusted != null && trusted.due()) {
      call.sendMessage(
          WatchRequest.newBuilder()
              .setProgressRequest(WatchProgressRequest.getDefaultInstance())
              .build());
    }
    idle();
    WatchResponse first = replies.poll(POLL.toMillis(), TimeUnit.MILLISECONDS);
    if (first == null) {
      return complete;
    }
    Thread.sleep(GATHER.toMillis());
    List<WatchResponse> arrived = new ArrayList<>(List.of(first));
    replies.drainTo(arrived);
    call.request(arrived.size());
    List<Event> events = new ArrayList<>();
    arrived.forEach(reply -> take(reply, events));
    for (int at = 0; at < events.size(); at += EVENTS_AT_ONCE) {
      add(events.subList(at, Math.min(events.size(), at + EVENTS_AT_ONCE)), into);
    }
    idle();
    return complete;
  }

  /** Queued replies are dropped too: their earlier values may now be read from another branch. */
  @Override
  public void idle() {
    Status status = ended;
    if (status != null) {
      throw connection.failure(status);
    }
  }

  @Override
  public void close() {
    call.cancel("no longer needed", null);
  }

  private void take(WatchResponse reply, List<Event> into) {
    if (reply.getCompactRevision() > 0) {
      throw new StoreException(
          StoreException.Kind.COLLECTED,
          "etcd has compacted the changes above revision " + complete);
    }
    if (reply.getCanceled()) {
      // The reason comes as text only. A stale token is one, so log in afresh.
      throw connection.failure(
          Status.UNAUTHENTICATED.withDescription("watch cancelled: " + reply.getCancelReason()));
    }
    if (trusted != null && !reply.getCreated() && reply.getEventsCount() == 0) {
      complete = Math.max(complete, reply.getHeader().getRevision());
    }
    long promised = complete;
    for (Event event : reply.getEventsList()) {
      long revision = event.getKv().getModRevision();
      // Whoever believed the progress has moved on, and takes a late event for a repeat.
      if (Names.inTable(keys.name(event.getKv())) && !(trusted != null && revision <= promised)) {
        into.add(event);
      }
      complete = Math.max(complete, revision);
    }
  }

  private void add(List<Event> events, Changes into) {
    Values before = befores.of(events.stream().map(Event::getKv).toList());
    for (int i = 0; i < events.size(); i++) {
      KeyValue row = events.get(i).getKv();
      boolean deleted = events.get(i).getType() == Event.EventType.DELETE;
      into.add(
          row.getModRevision(),
          Keys.parse(keys.name(row)),
          before.get(i),
          deleted ? null : row.getValue().toByteArray());
    }
  }

  /** Finds what rows held just before these changes. */
  interface Befores {
    /** For a reader that has no use for them. */
    Befores NONE =
        changed -> {
          Values absent = new Values(changed.size());
          changed.forEach(row -> absent.addAbsent());
          return absent;
        };

    Values of(List<KeyValue> changed);
  }
}
