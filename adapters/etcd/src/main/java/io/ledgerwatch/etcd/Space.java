package io.ledgerwatch.etcd;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Watches the fullest member's database. Each member has a quota of its own, and the first to reach
 * it stops the whole cluster.
 */
final class Space implements AutoCloseable {
  /** The audit pauses load at 80%. Above this share a node sends no write, whatever it is told. */
  static final double LIMIT = 0.9;

  private static final Duration FRESH = Duration.ofMillis(250);

  private final List<Gauge> gauges;
  private final EtcdOptions options;
  private final Pool threads;

  Space(List<EtcdConnection> members, EtcdOptions options) {
    this.options = options;
    gauges = members.stream().map(Gauge::new).toList();
    threads = new Pool("space", members.size(), EtcdConnection.QUICK);
  }

  /**
   * Asks every member now.
   *
   * @throws IllegalArgumentException if one answers, but does not tell
   */
  Usage measure() {
    gauges.stream()
        .map(gauge -> gauge.refresh(Duration.ZERO))
        .toList()
        .forEach(CompletableFuture::join);
    return fullest().orElseThrow(this::silence);
  }

  /** Like {@link #measure}, but waits for a slow member only if no other has answered. */
  Usage recent() {
    gauges.forEach(gauge -> gauge.refresh(FRESH));
    return fullest().orElseGet(this::measure);
  }

  /** Why nothing may be written now, going by the last answers. It does not block. */
  Optional<String> objection() {
    gauges.forEach(gauge -> gauge.refresh(FRESH));
    try {
      return fullest().filter(usage -> usage.share() > LIMIT).map(Usage::toString);
    } catch (IllegalArgumentException untold) {
      return Optional.of(String.valueOf(untold.getMessage()));
    }
  }

  @Override
  public void close() {
    threads.close();
  }

  private Optional<Usage> fullest() {
    return gauges.stream()
        .flatMap(gauge -> gauge.usage().stream())
        .max(Comparator.comparingDouble(Usage::share));
  }

  private StoreException silence() {
    StoreException failure = gauges.get(0).failure;
    return failure != null
        ? failure
        : new StoreException(StoreException.Kind.UNAVAILABLE, "no etcd member answers");
  }

  /** One member's last answer. */
  private final class Gauge {
    private final EtcdConnection member;
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long askedAt = System.nanoTime() - FRESH.toNanos();
    private volatile @Nullable Health health;
    private volatile @Nullable StoreException failure;

    Gauge(EtcdConnection member) {
      this.member = member;
    }

    synchronized CompletableFuture<?> refresh(Duration maxAge) {
      if (asking.isDone() && System.nanoTime() - askedAt >= maxAge.toNanos()) {
        askedAt = System.nanoTime();
        asking =
            threads
                .call(member::health)
                .handle(
                    (answer, thrown) -> {
                      failure = thrown == null ? null : StoreException.of(thrown);
                      health = answer;
                      return answer;
                    });
      }
      return asking;
    }

    Optional<Usage> usage() {
      return Optional.ofNullable(health).map(known -> Usage.of(known, options, member.toString()));
    }
  }
}
