package io.ledgerwatch.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.remote.serve.Serve;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a Java adapter offers beyond reads and writes comes through the protocol unchanged. */
class RoundTripTest {
  private static final OwnTotal.Answer SUM =
      new OwnTotal.Answer(
          "sum", Long.MAX_VALUE, 3, new BigDecimal("-99999999999999999999.5"), "1 2 3");
  private static final OwnTotal.Answer NO_SUM =
      new OwnTotal.Answer("", 0, 0, BigDecimal.ZERO, null);
  private static final CopyKind KIND =
      new CopyKind(CopyKind.History.NONE, false, false, true, false);
  private static final CopyState STATE = new CopyState("l", "", "h", 7, true, List.of(9L), 5);
  private static final Mishaps MISHAPS = new Mishaps("h", new Mishaps.LocalCommit("1-2-3", 4));
  private static final long FAR = Keys.of(Keys.RECEIPTS, Keys.FIRST_STRAY - 1);
  private static final byte[] BYTES = {0, '7', (byte) 0xff};
  private static final MemberInfo MEMBER = new MemberInfo("a", "c", "i", "r", Map.of("k", "v"));

  private final BlockingQueue<Object> seen = new LinkedBlockingQueue<>();
  private final RemoteAdapter adapter = new RemoteAdapter();
  private Serve serve;
  private StoreSettings settings;

  @BeforeEach
  void serve() throws IOException {
    serve = new Serve(new Served(), "none");
    settings =
        new StoreSettings(
            List.of("a", "b"),
            "p",
            false,
            Map.of("url", "http://127.0.0.1:" + serve.port(), "timeout_ms", "30000"));
  }

  @AfterEach
  void close() {
    serve.close();
  }

  @Test
  void aCopysStateAndMishapsAreWhole() {
    try (Store store = adapter.openFollower(settings)) {
      assertThat(store.state("primary").join()).isEqualTo(STATE);
      assertThat(store.mishaps("primary", 0).join()).isEqualTo(Mishaps.NONE);
      assertThat(store.mishaps("primary", 3).join()).isEqualTo(MISHAPS);
    }
  }

  @Test
  void totalsKeepTheirCopyAndEveryDigit() {
    try (Store store = adapter.openFollower(settings)) {
      assertThat(store.ownTotals()).extracting(OwnTotal::copy).containsExactly("primary", null);
      assertThat(store.ownTotals())
          .extracting(one -> one.query().ask(new CompletableFuture<>()).join())
          .containsExactly(SUM, NO_SUM);
    }
  }

  @Test
  void snapshotsKeepEveryKeyAndByte() throws InterruptedException {
    Store store = adapter.openFollower(settings);
    assertThat(store.kind("primary")).isEqualTo(KIND);
    assertThat(store.promises()).containsExactly(Promise.FRESH_READS);
    assertThat(store.history()).isEmpty();
    List<Rows> pages = new ArrayList<>();
    try (Snapshots.Snapshot snapshot = store.snapshots().orElseThrow().open("primary").join()) {
      assertThat(snapshot.isPrefix()).isTrue();
      snapshot.scan(KeyRange.ALL, pages::add).join();
      pages.add(snapshot.read(new long[] {FAR}).join());
    }
    assertThat(pages)
        .hasSize(2)
        .allSatisfy(page -> assertThat(page.keys().toArray()).containsExactly(FAR))
        .allSatisfy(page -> assertThat(page.values().get(0)).isEqualTo(BYTES));
    assertThat(seen.take()).isEqualTo("closed");
  }

  @Test
  void pinsCarryEachCopysPositionAndErrorsTheirKind() {
    Pins pins = adapter.open(settings).pins().orElseThrow();
    Map<String, Long> positions = Map.of("primary", 5L, "replica-1", Long.MAX_VALUE);
    assertThat(pins.pin("audit", positions, Duration.ofSeconds(1)).join()).isEqualTo(0.25);
    assertThat(seen).containsExactly(positions);
    assertThat(pins.unpin("audit").handle((done, e) -> StoreException.of(e).kind()).join())
        .isEqualTo(StoreException.Kind.COLLECTED);
  }

  @Test
  void theAdaptersOwnAnswersAndRefusalsComeThrough() {
    assertThat(adapter.members(settings)).containsExactly(MEMBER);
    assertThat(adapter.leader(settings)).hasValue(1);
    assertThat(adapter.label(settings, 255)).isEqualTo("ff");
    assertThat(adapter.lookup(settings, "primary", 1, 1)).isEmpty();
    StoreAdapter.Needs needs = new StoreAdapter.Needs(7, 1, Duration.ZERO, Duration.ZERO);
    assertThatThrownBy(() -> adapter.claim(settings, needs))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage("no room for 7 under p");
  }

  private final class Served implements StoreAdapter {
    @Override
    public String name() {
      return "served";
    }

    @Override
    public Store open(StoreSettings settings) {
      return new OneRow();
    }

    @Override
    public List<String> claim(StoreSettings settings, Needs needs) {
      throw new IllegalArgumentException(
          "no room for " + needs.accounts() + " under " + settings.prefix());
    }

    @Override
    public void remove(StoreSettings settings) {}

    @Override
    public List<MemberInfo> members(StoreSettings settings) {
      return List.of(MEMBER);
    }

    @Override
    public OptionalInt leader(StoreSettings settings) {
      return OptionalInt.of(1);
    }

    @Override
    public String label(StoreSettings settings, long position) {
      return Long.toHexString(position);
    }
  }

  /** Only what the tests call is there. */
  private final class OneRow extends ForwardingStore implements Pins {
    OneRow() {
      super(null);
    }

    @Override
    public List<OwnTotal> ownTotals() {
      return List.of(
          new OwnTotal("primary", unwanted -> CompletableFuture.completedFuture(SUM)),
          new OwnTotal(null, unwanted -> CompletableFuture.completedFuture(NO_SUM)));
    }

    @Override
    public List<String> copies() {
      return List.of("primary");
    }

    @Override
    public CopyKind kind(String copy) {
      return KIND;
    }

    @Override
    public CompletableFuture<CopyState> state(String copy) {
      return CompletableFuture.completedFuture(STATE);
    }

    @Override
    public CompletableFuture<Mishaps> mishaps(String copy, long after) {
      return CompletableFuture.completedFuture(after == 3 ? MISHAPS : Mishaps.NONE);
    }

    @Override
    public Set<Promise> promises() {
      return Set.of(Promise.FRESH_READS);
    }

    @Override
    public List<KeyRange> partitions() {
      return List.of(KeyRange.ALL);
    }

    @Override
    public boolean takesChains() {
      return false;
    }

    @Override
    public Optional<ChangeStream> changeStream() {
      return Optional.empty();
    }

    @Override
    public Optional<Pins> pins() {
      return Optional.of(this);
    }

    @Override
    public Optional<Snapshots> snapshots() {
      return Optional.of(copy -> CompletableFuture.completedFuture(new View()));
    }

    @Override
    public CompletableFuture<Double> pin(String name, long version, Duration lease) {
      throw new AssertionError("the copies' own positions were lost");
    }

    @Override
    public CompletableFuture<Double> pin(String name, Map<String, Long> positions, Duration lease) {
      seen.add(positions);
      return CompletableFuture.completedFuture(0.25);
    }

    @Override
    public CompletableFuture<Void> unpin(String name) {
      throw new StoreException(StoreException.Kind.COLLECTED, "gone");
    }

    @Override
    public void close() {}
  }

  private final class View implements Snapshots.Snapshot {
    @Override
    public boolean isPrefix() {
      return true;
    }

    @Override
    public CompletableFuture<Rows> read(long[] keys) {
      Rows rows = new Rows(0, 1);
      rows.add(FAR, BYTES);
      return CompletableFuture.completedFuture(rows);
    }

    @Override
    public CompletableFuture<Void> scan(KeyRange range, Consumer<Rows> pages) {
      return read(new long[0]).thenAccept(pages);
    }

    @Override
    public void close() {
      seen.add("closed");
    }
  }
}
