package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.FeedSource;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.SchemaNames;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** The WAL of whichever server is the primary. Its branch is told by a {@link WalTip}. */
public final class WalSource implements FeedSource, AutoCloseable {
  private final Members members;
  private final boolean guarded;
  private final WalKeepers keepers;
  private final Pool making = new Pool("make-slot", 1, PostgresServer.QUICK);

  /** Where the raw WAL last had something that only the server can decode. */
  private final AtomicLong notPlainAt = new AtomicLong(-1);

  /** {@code guarded} is for a server that outlives the run: see {@link SlotGuard}. */
  public WalSource(Members members, boolean guarded) {
    this.members = members;
    this.guarded = guarded;
    keepers = new WalKeepers(members);
  }

  @Override
  public long newest() {
    return position(members.primary()).newest();
  }

  @Override
  public Feed feed(long after) {
    PostgresServer primary = members.primary();
    Slot slot = Slot.of(primary.layout());
    if (start(primary).isEmpty()) {
      slot.keep(primary, guarded);
    } else {
      var unused = making.run(() -> slot.keep(primary, guarded));
    }
    WalStream.requireKept(start(primary).orElse(Long.MAX_VALUE), after);
    return decoded(primary, after)
        .orElseGet(
            () ->
                new GapFeed(
                    primary,
                    new GapReader(primary, keepers, after),
                    from -> decoded(primary, from)));
  }

  @Override
  public void close() {
    making.close();
  }

  /** The lowest LSN that is part of the run's history. */
  private static Optional<Long> start(PostgresServer primary) {
    Publication publication = Publication.of(primary.layout());
    return primary
        .call(
            PostgresServer.USUAL,
            publication.origin().and(publication.note(), Continuity::start)::on)
        .map(version -> version % Lsn.ERA + 1);
  }

  /** Empty unless the slot and the publication have all the commits above an LSN. */
  private Optional<Feed> decoded(PostgresServer primary, long after) {
    SchemaNames layout = primary.layout();
    Publication.State state =
        primary.call(PostgresServer.USUAL, on -> Publication.of(layout).state(on, layout));
    long start = primary.call(PostgresServer.USUAL, Slot.of(layout)::start).orElse(Long.MAX_VALUE);
    if (!state.breach().isEmpty()
        || state.origin().published() > state.origin().era() + after
        || start > after + 1
        || !primary.call(PostgresServer.USUAL, Publication.of(layout)::givesChanges)) {
      return Optional.empty();
    }
    try {
      return Optional.of(fromSlot(primary, after));
    } catch (StoreException e) {
      if (e.kind() == StoreException.Kind.COLLECTED) {
        return Optional.empty(); // The slot has just moved on, or been replaced.
      }
      throw e;
    }
  }

  private Feed fromSlot(PostgresServer primary, long after) {
    LongFunction<WalStream> streams = from -> new WalStream(primary, from);
    if (!primary.options().readsRawWal(!guarded)) {
      return new WalFeed(primary, after, streams, Long.MAX_VALUE);
    }
    Optional<Feed> raw =
        decodedUntil(primary).isPresent()
            ? Optional.empty()
            : RawFeed.open(primary, after, notPlainAt::set);
    return raw.orElseGet(
        () -> new WalFeed(primary, after, streams, decodedUntil(primary).orElse(Long.MAX_VALUE)));
  }

  /** The place that the run's slot must pass before the raw WAL can be read again. */
  private OptionalLong decodedUntil(PostgresServer primary) {
    long restart = primary.call(PostgresServer.QUICK, Slot.of(primary.layout())::restartPoint);
    long odd = notPlainAt.get();
    // After a failover that place may lie far ahead, in WAL that has been given up.
    return restart <= odd && odd <= position(primary).newest() + 1
        ? OptionalLong.of(odd)
        : OptionalLong.empty();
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
