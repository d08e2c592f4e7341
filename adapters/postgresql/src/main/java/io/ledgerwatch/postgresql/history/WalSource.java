package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.FeedSource;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Origin;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** The WAL of whichever server is the primary. */
public final class WalSource implements FeedSource, AutoCloseable {
  private final Members members;
  private final boolean guarded;
  private final Pool making = new Pool("make-slot", 1, PostgresServer.QUICK);

  /** Where the raw WAL last had something that only the server can decode. */
  private final AtomicLong notPlainAt = new AtomicLong(-1);

  private volatile Origin origin = new Origin("", 0, "");

  /** {@code guarded} is for a server that outlives the run: see {@link SlotGuard}. */
  public WalSource(Members members, boolean guarded) {
    this.members = members;
    this.guarded = guarded;
  }

  /**
   * To be asked before each read. Fails as "collected" unless the history reaches back to a
   * version, and gives what to add to an LSN of that history to get its version.
   */
  long eraAbove(long version) {
    PostgresServer primary = members.primary();
    Origin now = primary.call(PostgresServer.QUICK, Publication.of(primary.layout())::origin);
    origin = version < now.start() ? new Renewal(primary).requireWhole(version) : now;
    return origin.era();
  }

  @Override
  public long newest() {
    return position(members.primary()).newest();
  }

  @Override
  public String branch() {
    PostgresServer primary = members.primary();
    Position at = position(primary);
    return primary.endpoint() + " " + at.timeline() + " " + at.started() + " " + origin.start();
  }

  @Override
  public void requireKept(long after) {
    PostgresServer primary = members.primary();
    new Renewal(primary).requireWhole(origin.era() + after);
    primary.run(PostgresServer.QUICK, Slot.of(primary.layout())::requireNotHeldUp);
  }

  @Override
  public Feed feed(long after) {
    PostgresServer primary = members.primary();
    Slot slot = Slot.of(primary.layout());
    if (primary.call(PostgresServer.USUAL, slot::promotion).isEmpty()
        || primary.call(PostgresServer.USUAL, slot::start).orElse(Long.MAX_VALUE) <= after + 1) {
      return fromSlot(primary, after);
    }
    var unused = making.run(() -> slot.keep(primary, guarded));
    return new PromotionFeed(primary, after, from -> fromSlot(primary, from));
  }

  @Override
  public void close() {
    making.close();
  }

  private Feed fromSlot(PostgresServer primary, long after) {
    LongFunction<WalStream> streams =
        from -> {
          prepare(primary, from);
          return new WalStream(primary, from);
        };
    if (!primary.options().readsRawWal(!guarded)) {
      return new WalFeed(primary, after, streams, Long.MAX_VALUE);
    }
    long restart = prepare(primary, after);
    long odd = notPlainAt.get();
    // After a failover that place may lie far ahead, in WAL that has been given up.
    if (restart <= odd && odd <= position(primary).newest() + 1) {
      return new WalFeed(primary, after, streams, odd);
    }
    return RawFeed.open(primary, after, notPlainAt::set)
        .orElseGet(() -> new WalFeed(primary, after, streams, Long.MAX_VALUE));
  }

  /** Gives the restart point of the run's slot. */
  private long prepare(PostgresServer primary, long after) {
    Slot slot = Slot.of(primary.layout());
    slot.keep(primary, guarded);
    long start = primary.call(PostgresServer.USUAL, slot::start).orElse(Long.MAX_VALUE);
    WalStream.requireKept(start, after);
    return primary.call(PostgresServer.QUICK, slot::restartPoint);
  }

  private static Position position(PostgresServer primary) {
    Position at = Position.of(primary);
    if (!at.writable()) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, primary.endpoint() + " is no longer the primary");
    }
    return at;
  }
}
