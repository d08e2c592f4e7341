package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.postgresql.client.Lsn;
import io.ledgerwatch.postgresql.client.PostgresServer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Commits that the server cannot decode, as no slot has them or no publication had their tables.
 * They come from the raw WAL, until the server can decode the rest.
 */
final class GapFeed implements Feed {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private final PostgresServer primary;
  private final GapReader raw;
  private final LongFunction<Optional<Feed>> fromSlot;
  private @Nullable Feed successor;
  private long lookedAt = System.nanoTime();

  /** Why the raw WAL gives no more; empty while it may. */
  private String obstacle = "";

  /** {@code fromSlot} opens the commits above an LSN, if the server can decode them. */
  GapFeed(PostgresServer primary, GapReader raw, LongFunction<Optional<Feed>> fromSlot) {
    this.primary = primary;
    this.raw = raw;
    this.fromSlot = fromSlot;
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    if (successor == null && (!obstacle.isEmpty() || lookIsDue())) {
      successor = fromSlot.apply(raw.complete()).orElse(null);
      lookedAt = System.nanoTime();
    }
    if (successor != null) {
      raw.close();
      return successor.next(into);
    }
    if (!obstacle.isEmpty()) {
      throw unread();
    }
    try {
      raw.read(into);
    } catch (NotPlain.Outdated e) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "the WAL has " + e.getMessage());
    } catch (NotPlain e) {
      obstacle = "the WAL has " + e.getMessage();
    }
    return raw.complete();
  }

  @Override
  public void idle() {
    if (successor != null) {
      successor.idle();
    } else {
      raw.idle();
    }
  }

  /** A new feed would only search for its start again. */
  @Override
  public boolean canStick() {
    return successor != null && successor.canStick();
  }

  @Override
  public void close() {
    raw.close();
    if (successor != null) {
      successor.close();
    }
  }

  private boolean lookIsDue() {
    return System.nanoTime() - lookedAt >= BETWEEN_LOOKS.toNanos();
  }

  /** Until there is a slot, nobody can say where the loss ends. */
  private StoreException unread() {
    Slot slot = Slot.of(primary.layout());
    primary.run(PostgresServer.USUAL, slot::requireNotHeldUp);
    return new StoreException(
        primary.call(PostgresServer.USUAL, slot::start).isPresent()
            ? StoreException.Kind.COLLECTED
            : StoreException.Kind.UNAVAILABLE,
        "no replication slot gives the commits above %s, and %s"
            .formatted(Lsn.text(raw.complete()), obstacle));
  }
}
