package io.ledgerwatch.mongodb;

import com.mongodb.session.ServerSession;
import io.ledgerwatch.api.StoreException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.bson.BsonArray;
import org.bson.BsonDocument;

/**
 * Ends the sessions of transactions that got no answer. A server keeps their rows locked for a
 * minute, and only the router that began one can abort it. Any router can end its session.
 */
final class AbandonedSessions implements AutoCloseable {
  private static final int AT_ONCE = 1000;
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);

  private final Client primary;
  private final Set<BsonDocument> ids = ConcurrentHashMap.newKeySet();
  private boolean due;
  private boolean closed;

  AbandonedSessions(Client primary) {
    this.primary = primary;
  }

  /** Returns at once, so that no transfer waits for a store that may be down. */
  void add(ServerSession session) {
    session.markDirty();
    ids.add(session.getIdentifier());
    schedule();
  }

  @Override
  public synchronized void close() {
    closed = true;
  }

  private synchronized void schedule() {
    if (!due && !closed && !ids.isEmpty()) {
      due = true;
      SOON.execute(this::end);
    }
  }

  private void end() {
    // Never empty, which would stand for all of the user's sessions.
    List<BsonDocument> some = ids.stream().limit(AT_ONCE).toList();
    try {
      primary.run(Client.ADMIN, new BsonDocument("killSessions", new BsonArray(some)));
      some.forEach(ids::remove);
    } catch (StoreException | IllegalStateException downOrClosed) {
      // They are tried again.
    }
    synchronized (this) {
      due = false;
      schedule();
    }
  }
}
