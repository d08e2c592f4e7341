package io.ledgerwatch.remote.serve;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.remote.protocol.Batches;
import io.ledgerwatch.remote.protocol.Description;
import io.ledgerwatch.remote.protocol.Message;
import io.ledgerwatch.remote.protocol.States;
import io.ledgerwatch.remote.protocol.TotalMessages;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers the calls to one open store. */
final class StoreCalls implements AutoCloseable {
  /** A store's scan cannot be stopped part way, so pages are large, to repeat it seldom. */
  private static final int PAGE_ROWS = 500_000;

  private final Store store;
  private final Held<Snapshots.Snapshot> snapshots = new Held<>(Snapshots.Snapshot::close);
  private final Held<Following> streams = new Held<>(Following::close);

  StoreCalls(Store store) {
    this.store = store;
  }

  Message answer(String call, Message request) throws InterruptedException {
    Message reply = new Message();
    switch (call) {
      case "describe" -> reply = Description.of(store).message();
      case "latest" -> reply = Batches.of(store.readLatest(keys(request)).join());
      case "commit" -> reply = Batches.of(store.commit(Batches.transactions(request)).join());
      case "fill" ->
          store.fill(Batches.range(request), request.text("value").getBytes(ISO_8859_1)).join();
      case "newest" -> reply.with("position", store.newest(request.text("copy")).join());
      case "state" -> reply = States.of(store.state(request.text("copy")).join());
      case "mishaps" ->
          reply = States.of(store.mishaps(request.text("copy"), request.number("after")).join());
      case "read" -> reply = read(request);
      case "scan" -> reply = scan(request);
      case "changes" -> reply = changes(request);
      case "total" -> reply = total(request.text("copy"));
      case "snapshot" -> {
        Snapshots.Snapshot snapshot = offered(store.snapshots()).open(request.text("copy")).join();
        snapshots.put(request.text("snapshot"), snapshot);
        reply.with("prefix", snapshot.isPrefix());
      }
      case "close" -> snapshots.remove(request.text("snapshot"));
      case "pin" -> reply.with("used", pin(request));
      case "unpin" -> offered(store.pins()).unpin(request.text("name")).join();
      case "stream" -> reply = following(request).next();
      default -> throw new UnsupportedOperationException(call);
    }
    return reply;
  }

  @Override
  public void close() {
    store.close();
  }

  private Message read(Message request) {
    Rows rows =
        (request.has("snapshot")
                ? snapshot(request).read(keys(request))
                : store.read(request.text("copy"), request.number("position"), keys(request)))
            .join();
    return new Message().with("values", rows.values()).with("position", rows.version());
  }

  private Message scan(Message request) {
    Message reply = new Message().with("more", false);
    Rows all = new Rows(0, 1024);
    Consumer<Rows> gather =
        page -> {
          if (request.has("position") && page.version() != request.number("position")) {
            reply.with("position", page.version());
          }
          for (int i = 0; i < page.size(); i++) {
            if (all.size() == PAGE_ROWS) {
              reply.with("more", true);
              return;
            }
            all.keys().add(page.keys().get(i));
            all.values().add(page.values(), i);
          }
        };
    KeyRange range = Batches.range(request);
    (request.has("snapshot")
            ? snapshot(request).scan(range, gather)
            : store.scan(request.text("copy"), request.number("position"), range, gather))
        .join();
    return reply.with("keys", all.keys()).with("values", all.values());
  }

  /** Halves a window that holds too much for one reply. */
  private Message changes(Message request) {
    long after = request.number("after");
    for (long through = request.number("through"); ; through = after + (through - after) / 2) {
      Changes all = new Changes(1024);
      boolean last = through - after <= 1;
      offered(store.history())
          .changes(
              request.text("copy"),
              Batches.range(request),
              after,
              through,
              page -> {
                for (int i = 0; i < page.size() && (last || all.size() < PAGE_ROWS); i++) {
                  all.add(page, i);
                }
              })
          .join();
      if (last || all.size() < PAGE_ROWS) {
        return Batches.of(all, through);
      }
    }
  }

  private Message total(String copy) {
    OwnTotal total =
        offered(
            store.ownTotals().stream()
                .filter(one -> TotalMessages.name(one).equals(copy))
                .findFirst());
    return TotalMessages.of(total.query().ask(new CompletableFuture<>()).join());
  }

  private double pin(Message request) {
    List<String> copies = request.texts("copies");
    Longs numbers = request.numbers("positions", copies.size());
    Map<String, Long> positions = new HashMap<>();
    copies.forEach(copy -> positions.put(copy, numbers.get(copies.indexOf(copy))));
    return offered(store.pins())
        .pin(request.text("name"), positions, Duration.ofMillis(request.number("lease_ms")))
        .join();
  }

  private Following following(Message request) {
    String name = request.text("stream");
    return streams
        .get(name)
        .orElseGet(
            () ->
                streams.put(
                    name, new Following(offered(store.changeStream()), request.number("after"))));
  }

  private Snapshots.Snapshot snapshot(Message request) {
    return snapshots
        .get(request.text("snapshot"))
        .orElseThrow(
            () -> new StoreException(StoreException.Kind.UNAVAILABLE, "the snapshot is closed"));
  }

  private static long[] keys(Message request) {
    return request.numbers("keys").toArray();
  }

  private static <T> T offered(Optional<T> ability) {
    return ability.orElseThrow(UnsupportedOperationException::new);
  }
}
