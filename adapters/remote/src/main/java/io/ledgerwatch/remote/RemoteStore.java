package io.ledgerwatch.remote;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ledgerwatch.api.ChangeStream;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.remote.protocol.Batches;
import io.ledgerwatch.remote.protocol.Description;
import io.ledgerwatch.remote.protocol.Message;
import io.ledgerwatch.remote.protocol.States;
import io.ledgerwatch.remote.protocol.TotalMessages;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store whose every call goes to the adapter. */
final class RemoteStore implements Store, Pins {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteStore.class);
  private static final Duration WARNING_GAP = Duration.ofSeconds(5);
  private static final int FILL_ROWS = 10_000;

  private final Calls calls;
  private final Description description;
  private final PagedReads pages;
  private final AtomicLong warnedAt = new AtomicLong(System.nanoTime() - WARNING_GAP.toNanos());
  private volatile boolean closed;

  RemoteStore(Calls calls, Description description) {
    this.calls = calls;
    this.description = description;
    pages = new PagedReads(calls);
  }

  @Override
  public List<String> copies() {
    return List.copyOf(description.copies().keySet());
  }

  @Override
  public CopyKind kind(String copy) {
    return Objects.requireNonNull(description.copies().get(copy), copy);
  }

  @Override
  public Set<Promise> promises() {
    return description.promises();
  }

  @Override
  public List<KeyRange> partitions() {
    return description.partitions();
  }

  @Override
  public boolean takesChains() {
    return description.chains();
  }

  @Override
  public CompletableFuture<LatestRows> readLatest(long[] keys) {
    return calls.call(
        "latest",
        new Message().with("keys", keys),
        reply -> Batches.latest(reply, keys.length, description.copies().size()));
  }

  @Override
  public CompletableFuture<Commits> commit(Transactions batch) {
    int size = batch.size();
    boolean positioned = promises().contains(Promise.POSITION_IN_REPLY);
    return calls
        .call("commit", Batches.of(batch), reply -> Batches.commits(reply, size, positioned))
        .exceptionally(
            failure -> {
              warn(failure);
              return new Commits(size);
            });
  }

  @Override
  public CompletableFuture<Void> fill(KeyRange range, byte[] value) {
    KeyRange part = new KeyRange(range.from(), Math.min(range.to(), range.from() + FILL_ROWS));
    return calls
        .tell(
            "fill", Batches.of(part).with("value", new String(value, ISO_8859_1)), PagedReads.LIMIT)
        .thenCompose(
            done ->
                part.to() == range.to()
                    ? CompletableFuture.completedFuture(null)
                    : fill(new KeyRange(part.to(), range.to()), value));
  }

  @Override
  public CompletableFuture<Long> newest(String copy) {
    return calls.call("newest", new Message().with("copy", copy), r -> r.number("position"));
  }

  @Override
  public CompletableFuture<CopyState> state(String copy) {
    return description.state()
        ? calls.call("state", new Message().with("copy", copy), States::read)
        : Store.super.state(copy);
  }

  @Override
  public CompletableFuture<Mishaps> mishaps(String copy, long after) {
    return description.mishaps()
        ? calls.call(
            "mishaps", new Message().with("copy", copy).with("after", after), States::mishaps)
        : Store.super.mishaps(copy, after);
  }

  @Override
  public CompletableFuture<Rows> read(String copy, long version, long[] keys) {
    return calls.call(
        "read",
        new Message().with("copy", copy).with("position", version).with("keys", keys),
        reply -> Batches.rows(reply, version, keys));
  }

  @Override
  public CompletableFuture<Void> scan(
      String copy, long version, KeyRange range, Consumer<Rows> out) {
    return pages.scan(r -> r.with("copy", copy).with("position", version), version, range, out);
  }

  @Override
  public Optional<RowHistory> history() {
    return offered(anyCopy(kind -> kind.history() != CopyKind.History.NONE), pages::changes);
  }

  @Override
  public Optional<Snapshots> snapshots() {
    return offered(anyCopy(kind -> !kind.oldReads()), copy -> RemoteSnapshot.open(calls, copy));
  }

  @Override
  public List<OwnTotal> ownTotals() {
    return description.totals().stream()
        .map(
            name ->
                new OwnTotal(
                    name.isEmpty() ? null : name,
                    unwanted ->
                        calls.call(
                            "total",
                            new Message().with("copy", name),
                            OwnTotal.LIMIT,
                            TotalMessages::read)))
        .toList();
  }

  @Override
  public Optional<Pins> pins() {
    return offered(description.pins(), this);
  }

  @Override
  public Optional<ChangeStream> changeStream() {
    return offered(
        description.stream(),
        (after, listener) -> {
          CompletableFuture<Void> stream = new CompletableFuture<>();
          poll(UUID.randomUUID().toString(), after, listener, stream);
          return stream;
        });
  }

  @Override
  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
    return pin(name, copies().stream().collect(Collectors.toMap(c -> c, c -> version)), lease);
  }

  @Override
  public CompletableFuture<Double> pin(String name, Map<String, Long> positions, Duration lease) {
    return calls.call(
        "pin",
        new Message()
            .with("name", name)
            .with("copies", List.copyOf(positions.keySet()))
            .with("positions", List.copyOf(positions.values()))
            .with("lease_ms", lease.toMillis()),
        reply -> reply.fraction("used"));
  }

  @Override
  public CompletableFuture<Void> unpin(String name) {
    return calls.tell("unpin", new Message().with("name", name), calls.link().timeout());
  }

  @Override
  public void close() {
    closed = true;
    calls.link().close();
  }

  private void poll(
      String id, long after, ChangeStream.Listener listener, CompletableFuture<Void> stream) {
    if (closed) {
      stream.completeExceptionally(
          new StoreException(StoreException.Kind.UNAVAILABLE, "the store was closed"));
    }
    if (stream.isDone()) {
      return;
    }
    calls
        .call(
            "stream",
            new Message().with("stream", id).with("after", after),
            reply -> {
              long through = reply.number("through");
              listener.accept(Batches.changes(reply), through);
              return through;
            })
        .whenComplete(
            (through, failure) -> {
              if (failure == null) {
                poll(id, through, listener, stream);
              } else {
                stream.completeExceptionally(StoreException.of(failure));
              }
            });
  }

  /** A commit cannot fail, so its error would otherwise be seen nowhere. */
  private void warn(Throwable failure) {
    long last = warnedAt.get();
    long now = System.nanoTime();
    if (now - last >= WARNING_GAP.toNanos() && warnedAt.compareAndSet(last, now)) {
      LOG.warn("Outcomes are unknown: {}", StoreException.of(failure).getMessage());
    }
  }

  private boolean anyCopy(Predicate<CopyKind> test) {
    return description.copies().values().stream().anyMatch(test);
  }

  private static <T> Optional<T> offered(boolean offered, T ability) {
    return offered ? Optional.of(ability) : Optional.empty();
  }
}
