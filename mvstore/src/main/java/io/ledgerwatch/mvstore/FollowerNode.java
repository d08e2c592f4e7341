package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a real store that is fed by its change stream, and can be read at a version. It
 * believes the stream: a change that comes after its version was called complete is dropped as a
 * redelivery, as any consumer would drop it.
 */
public final class FollowerNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerNode.class);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** Long enough for a running audit to say which version it has pinned. */
  private static final Duration PIN_WAIT = Duration.ofSeconds(1);

  private static final int MAX_PENDING_CHANGES = 500_000;

  private final Store source;
  private final ChangeStream stream;
  private final TableHost host;
  private final Loop loop;
  private volatile CompletableFuture<Void> following = new CompletableFuture<>();
  private boolean seeded;

  private FollowerNode(Store source, Network network, Path dataDir) {
    this.source = source;
    stream =
        source
            .changeStream()
            .orElseThrow(() -> new IllegalArgumentException("the store has no change stream"));
    host = new TableHost(network, dataDir, Long.MAX_VALUE, () -> seeded);
    loop = host.loop();
  }

  /** Starts the node, and returns at once. */
  public static FollowerNode start(Store source, Network network, Path dataDir) {
    FollowerNode node = new FollowerNode(source, network, dataDir);
    node.host.start(node::resume);
    return node;
  }

  @Override
  public void close() {
    host.close();
    following.cancel(false);
  }

  private void resume() {
    seeded = host.checkpointed() > 0;
    if (seeded) {
      follow();
    } else {
      loop.schedule(PIN_WAIT, () -> seed(host.lowestPin()));
    }
  }

  /** Copies the primary at the pin if it can, so that the audit loses no version that it needs. */
  private void seed(OptionalLong pin) {
    seeded = false;
    String primary = source.copies().get(0);
    // A store that went back may never reach the pin again.
    CompletableFuture<Long> version =
        source.newest(primary).thenApply(newest -> Math.min(newest, pin.orElse(newest)));
    loop.when(
        version.thenComposeAsync(at -> copy(primary, at), loop),
        (done, failure) -> {
          if (failure == null) {
            seeded = true;
            follow();
          } else {
            LOG.info("Cannot copy the primary yet: {}", StoreException.of(failure).getMessage());
            loop.schedule(
                RETRY, () -> seed(isCollected(failure) ? OptionalLong.empty() : host.lowestPin()));
          }
        });
  }

  private CompletableFuture<Void> copy(String primary, long version) {
    LOG.info("Copying the primary at version {}", version);
    host.table().reset(version);
    AtomicLong read = new AtomicLong(version);
    return source
        .scan(
            primary,
            version,
            KeyRange.ALL,
            page -> {
              if (page.version() == version) {
                loop.execute(() -> restore(page));
              } else {
                read.set(page.version());
              }
            })
        .thenRun(
            () -> {
              if (read.get() != version) {
                throw new StoreException(
                    StoreException.Kind.UNAVAILABLE,
                    "it was asked for position " + version + " and read " + read.get());
              }
            });
  }

  private void restore(Rows page) {
    for (int i = 0; i < page.size(); i++) {
      host.table().restore(page.keys().get(i), page.values(), i, 0);
    }
  }

  /** The stream has no way to be slowed down, so a follower that cannot take more ends it. */
  private void follow() {
    if (host.isFull()) {
      loop.schedule(RETRY, this::follow);
      return;
    }
    PendingChanges pending = new PendingChanges();
    CompletableFuture<Void> ended = new CompletableFuture<>();
    CompletableFuture<Void> delivery =
        stream.follow(
            host.table().applied(),
            (changes, completeThrough) -> {
              if (pending.add(changes, completeThrough) > MAX_PENDING_CHANGES) {
                loop.execute(() -> ended.complete(null));
              }
              loop.execute(() -> apply(pending, ended));
            });
    following = delivery;
    ended.thenRun(() -> delivery.cancel(false));
    loop.when(
        delivery,
        (done, failure) -> {
          ended.complete(null);
          LOG.debug("The stream ended after version {}", host.table().applied(), failure);
          boolean gone = failure != null && isCollected(failure);
          loop.schedule(RETRY, gone ? this::reseed : this::follow);
        });
  }

  /**
   * A store that is below this copy has gone back, and these rows may be the last of what it lost.
   */
  private void reseed() {
    loop.when(
        source.newest(source.copies().get(0)),
        (newest, failure) -> {
          if (failure == null && newest >= host.table().applied()) {
            seed(host.lowestPin());
          } else {
            follow();
          }
        });
  }

  private void apply(PendingChanges pending, CompletableFuture<Void> ended) {
    if (!ended.isDone()) {
      pending.applyTo(host);
      if (host.isFull()) {
        ended.complete(null);
      }
    }
  }

  private static boolean isCollected(Throwable failure) {
    return StoreException.of(failure).kind() == StoreException.Kind.COLLECTED;
  }
}
