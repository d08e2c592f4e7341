package io.ledgerwatch.cli.fault;

import io.ledgerwatch.wire.Threads;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Asks the store who leads, again and again until it has a leader, without blocking the caller. */
final class Leaders implements AutoCloseable {
  private final StoreControl store;
  private final BiConsumer<String, Instant> led;
  private final boolean notesServers;
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.daemons("leader"));
  private final Executor later =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, threads);
  private final Map<Integer, CompletableFuture<String>> questions = new HashMap<>();

  /** By member, the server at its address when a fault last found that member leading. */
  private final Map<String, Optional<String>> servers = new ConcurrentHashMap<>();

  /** {@code notesServers} if a fault may have to wait for another server at the same address. */
  Leaders(StoreControl store, BiConsumer<String, Instant> led, boolean notesServers) {
    this.notesServers = notesServers;
    this.led = led;
    this.store = store;
  }

  /** Asks, and blocks. Any thread may call it. */
  Optional<String> now(String set) {
    Instant asked = Instant.now();
    Optional<String> leader = store.leader(set);
    leader.ifPresent(node -> led.accept(node, asked));
    return leader;
  }

  /** The leader as of a moment after this episode first asked, or empty if none is known yet. */
  String askedFor(Episode episode, String set) {
    CompletableFuture<String> question =
        questions.computeIfAbsent(episode.number(), number -> ask(set, threads));
    if (!question.isDone()) {
      return "";
    }
    String leader = question.join();
    if (leader.isEmpty()) {
      questions.put(episode.number(), ask(set, later));
    } else {
      questions.remove(episode.number());
    }
    return leader;
  }

  /** The server that was at this member's address when {@link #askedFor} last gave the member. */
  Optional<String> serverFoundBehind(String leader) {
    return servers.getOrDefault(leader, Optional.empty());
  }

  /** Drops an answer that is about to be out of date. */
  void forget(Episode episode) {
    questions.remove(episode.number());
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private CompletableFuture<String> ask(String set, Executor executor) {
    return CompletableFuture.supplyAsync(() -> nowWithItsServer(set), executor)
        .exceptionally(membersAreDown -> "");
  }

  private String nowWithItsServer(String set) {
    Optional<String> leader = now(set);
    if (notesServers) {
      leader.ifPresent(member -> servers.put(member, store.serverBehind(member)));
    }
    return leader.orElse("");
  }
}
