package io.ledgerwatch.cli.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyKind.History;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.plan.Follower;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WithFollowerTest {
  private static final StoreSettings SETTINGS =
      new StoreSettings(List.of("m:1"), "p/", false, Map.of());

  private final Side store = new Side(10, CopyKind.MEMBER);

  /** A store of one copy, which notes its pins. */
  private static final class Side extends ForwardingStore implements Pins {
    final List<Long> pinned = new ArrayList<>();
    private final long newest;
    private final CopyKind kind;

    Side(long newest, CopyKind kind) {
      super(null);
      this.newest = newest;
      this.kind = kind;
    }

    @Override
    public List<String> copies() {
      return List.of("primary");
    }

    @Override
    public CopyKind kind(String copy) {
      return kind;
    }

    @Override
    public CompletableFuture<Long> newest(String copy) {
      assertThat(copy).isEqualTo("primary");
      return completedFuture(newest);
    }

    @Override
    public Optional<Pins> pins() {
      return Optional.of(this);
    }

    @Override
    public CompletableFuture<Double> pin(String name, long version, Duration lease) {
      pinned.add(version);
      return completedFuture(newest / 100.0);
    }

    @Override
    public CompletableFuture<Void> unpin(String name) {
      return completedFuture(null);
    }
  }

  private Store with(Side mirror, Boolean ordered) {
    return new WithFollower(store, new Follower("mirror", "etcd", SETTINGS, ordered), mirror);
  }

  @Test
  void eachSideIsReadAndPinnedInItsOwnPositions() {
    Side mirror = new Side(70, CopyKind.MEMBER);
    Store both = with(mirror, true);
    assertThat(both.copies()).containsExactly("primary", "mirror");
    assertThat(both.newest("primary").join()).isEqualTo(10);
    assertThat(both.newest("mirror").join()).isEqualTo(70);
    Pins pins = both.pins().orElseThrow();
    assertThat(pins.pin("audit", Map.of("primary", 9L, "mirror", 3L), Duration.ZERO).join())
        .isEqualTo(0.7);
    pins.pin("audit", 10, Duration.ZERO);
    assertThat(store.pinned).containsExactly(9L, 10L);
    assertThat(mirror.pinned).containsExactly(3L);
  }

  @Test
  void aFollowerIsAtomicOnlyIfItsAdapterSaysSoOfAFollower() {
    assertThat(with(new Side(1, CopyKind.MEMBER), true).kind("mirror"))
        .isEqualTo(new CopyKind(History.OWN, true, false, true, true));
    Side subscriber = new Side(1, new CopyKind(History.SHARED, false, true, true));
    assertThat(with(subscriber, true).kind("mirror"))
        .isEqualTo(new CopyKind(History.OWN, false, true, true));
    assertThat(with(subscriber, false).kind("mirror"))
        .isEqualTo(new CopyKind(History.OWN, false, false, true, false));
  }

  @Test
  void orderIsAssumedOnlyWhereThePlanOrTheAdapterSaysSo() {
    Side rows = new Side(1, new CopyKind(History.OWN, true, false, true));
    assertThat(with(rows, null).kind("mirror").ordered()).isFalse();
    assertThat(with(rows, true).kind("mirror").ordered()).isTrue();
    assertThat(with(new Side(1, CopyKind.MEMBER), null).kind("mirror").ordered()).isFalse();
    for (boolean atomic : new boolean[] {false, true}) {
      CopyKind told = new CopyKind(History.OWN, true, atomic, true, true);
      assertThat(with(new Side(1, told), null).kind("mirror")).isEqualTo(told);
      assertThat(with(new Side(1, told), false).kind("mirror").ordered()).isFalse();
    }
  }
}
