package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Pins;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends pins to every node. A pin succeeds once the nodes that answer have it. The others are sent
 * it until they take it, and cannot collect past it meanwhile: see {@link PinBook}.
 */
final class PinClient implements Pins, AutoCloseable {
  private static final Duration STRAGGLER_WAIT = Duration.ofMillis(200);
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration BETWEEN_HINTS = Duration.ofSeconds(1);
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A node that stays away gets no more than this many orders; hints cover the rest. */
  private static final int MAX_OWED = 1024;

  private final Network network;
  private final ThreadLoop loop;
  private final List<Peer> peers;
  private boolean orderedOfLate;

  PinClient(Network network, List<String> nodes) {
    this.network = network;
    loop = network.loop("pins");
    this.peers = nodes.stream().map(Peer::new).toList();
    loop.every(BETWEEN_HINTS, this::renewHints);
  }

  @Override
  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
    return order(new PinOrder(name, version, Math.max(1, lease.toNanos())));
  }

  @Override
  public CompletableFuture<Void> unpin(String name) {
    return order(new PinOrder(name, 0, 0)).thenAccept(share -> {});
  }

  @Override
  public void close() {
    loop.close();
  }

  private CompletableFuture<Double> order(PinOrder order) {
    Round round = new Round();
    loop.execute(
        () -> {
          long lowest = lowestPin();
          peers.forEach(peer -> peer.add(order, round, lowest));
          loop.schedule(STRAGGLER_WAIT, round::stopWaiting);
          orderedOfLate = true;
        });
    return round.share;
  }

  /** A hint tells of the pins before its order, and would hold them on if no other followed. */
  private void renewHints() {
    if (!orderedOfLate) {
      long lowest = lowestPin();
      peers.stream()
          .filter(peer -> !peer.busy && peer.hinted != lowest)
          .forEach(peer -> peer.send(lowest));
    }
    orderedOfLate = false;
  }

  /** As of the latest answers, however long ago those came. */
  private long lowestPin() {
    long lastHeardAt = peers.stream().mapToLong(peer -> peer.heardAt).max().orElse(0);
    return freshAt(lastHeardAt).stream()
        .mapToLong(peer -> peer.lowestPin)
        .min()
        .orElse(PinBook.UNPINNED);
  }

  private List<Peer> freshAt(long now) {
    return peers.stream().filter(peer -> now - peer.heardAt < FRESH_NANOS).toList();
  }

  /** One order on its way to all nodes. */
  private final class Round {
    final CompletableFuture<Double> share = new CompletableFuture<>();
    private int unanswered = peers.size();
    private boolean registered;
    private boolean waiting = true;

    void answered(boolean taken) {
      unanswered--;
      registered |= taken;
      settle();
    }

    void stopWaiting() {
      waiting = false;
      settle();
    }

    private void settle() {
      if (share.isDone()) {
        return;
      }
      if (registered && (unanswered == 0 || !waiting)) {
        share.complete(
            freshAt(loop.nanoTime()).stream().mapToDouble(peer -> peer.share).max().orElse(0));
      } else if (unanswered == 0) {
        share.completeExceptionally(TableService.unavailable("no storage node took the pin"));
      }
    }
  }

  /** One node, with one call at a time so that orders reach it in order. */
  private final class Peer {
    private final String node;
    private Map<String, PinOrder> owed = new HashMap<>();
    private List<Round> rounds = new ArrayList<>();
    private boolean busy;
    private long hinted = PinBook.UNPINNED;
    long heardAt = loop.nanoTime() - FRESH_NANOS;
    long lowestPin = PinBook.UNPINNED;
    double share;

    Peer(String node) {
      this.node = node;
    }

    void add(PinOrder order, Round round, long lowest) {
      if (owed.size() < MAX_OWED || owed.containsKey(order.name())) {
        owed.merge(order.name(), order, PinOrder::then);
      }
      rounds.add(round);
      if (!busy) {
        send(lowest);
      }
    }

    private void send(long lowest) {
      Map<String, PinOrder> sent = owed;
      List<Round> served = rounds;
      owed = new HashMap<>();
      rounds = new ArrayList<>();
      busy = true;
      hinted = lowest;
      Out body = new Out().unsigned(lowest);
      sent.values().forEach(order -> order.write(body));
      loop.when(
          TableCalls.call(network, node, TableCalls.PIN, body),
          (reply, failure) -> {
            ended(sent, failure == null ? reply : null);
            served.forEach(round -> round.answered(failure == null));
          });
    }

    private void ended(Map<String, PinOrder> sent, @Nullable In reply) {
      if (reply == null) {
        owed.forEach((name, later) -> sent.merge(name, later, PinOrder::then));
        owed = sent;
        loop.schedule(RETRY, this::sendOwed);
      } else {
        heardAt = loop.nanoTime();
        lowestPin = reply.unsigned();
        share = Double.longBitsToDouble(reply.fixed());
        sendOwed();
      }
    }

    private void sendOwed() {
      busy = false;
      if (!rounds.isEmpty() || !owed.isEmpty()) {
        send(lowestPin());
      }
    }
  }
}
