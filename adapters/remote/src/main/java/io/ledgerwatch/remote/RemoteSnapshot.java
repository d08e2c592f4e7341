package io.ledgerwatch.remote;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.remote.protocol.Batches;
import io.ledgerwatch.remote.protocol.Message;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A snapshot that the adapter holds open under a name. */
record RemoteSnapshot(Calls calls, String copy, String name, boolean isPrefix)
    implements Snapshots.Snapshot {

  /** The name is chosen here, so that a restarted adapter cannot take it for another snapshot. */
  static CompletableFuture<Snapshots.Snapshot> open(Calls calls, String copy) {
    String name = UUID.randomUUID().toString();
    return calls.call(
        "snapshot",
        new Message().with("copy", copy).with("snapshot", name),
        reply -> new RemoteSnapshot(calls, copy, name, reply.flag("prefix")));
  }

  @Override
  public CompletableFuture<Rows> read(long[] keys) {
    return calls.call(
        "read", view(new Message()).with("keys", keys), reply -> Batches.rows(reply, 0, keys));
  }

  @Override
  public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
    return new PagedReads(calls).scan(this::view, 0, range, pages);
  }

  @Override
  public void close() {
    calls.tell("close", view(new Message()), calls.link().timeout());
  }

  private Message view(Message request) {
    return request.with("copy", copy).with("snapshot", name);
  }
}
