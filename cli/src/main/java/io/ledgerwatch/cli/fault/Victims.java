package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.cli.process.Supervisor;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The nodes within this launcher's reach. Each has a thread that does its work in order, so the
 * nodes of one fault are hit together, and a slow copy or command holds up no other node.
 */
final class Victims implements AutoCloseable {
  private final Map<String, Victim> byName = new HashMap<>();
  private final Map<String, ExecutorService> threads = new HashMap<>();

  /** Something to do to a node. */
  interface Work<T> {
    T on(Victim victim) throws IOException;
  }

  Victims(StoreCommands commands, Supervisor supervisor, StoreControl store, boolean runsCommands) {
    for (NodeProcess node : supervisor.nodes()) {
      String name = node.node().name();
      Victim named = commands.process(name, node.address(), node.dataDir().toString(), node::pid);
      byName.put(name, new ProcessVictim(node, supervisor.folder(), named));
    }
    if (runsCommands && store instanceof MemberProbe probe) {
      commands
          .members()
          .forEach(
              (name, member) ->
                  byName.put(
                      name, new WatchedMember(name, member, probe, commands::requireGoingOn)));
    }
  }

  Set<String> names() {
    return byName.keySet();
  }

  /** Looks at every member of a fault before it strikes one, which may silence the others. */
  CompletableFuture<Void> lookBefore(Episode episode, List<String> nodes) {
    List<CompletableFuture<?>> looks = new ArrayList<>();
    for (String name : nodes) {
      if (byName.get(name) instanceof WatchedMember member) {
        looks.add(CompletableFuture.runAsync(() -> member.lookBefore(episode), thread(name)));
      }
    }
    return CompletableFuture.allOf(looks.toArray(CompletableFuture[]::new));
  }

  <T> CompletableFuture<T> submit(String name, Work<T> work) {
    Victim victim = Objects.requireNonNull(byName.get(name));
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return work.on(victim);
          } catch (IOException e) {
            throw new UncheckedIOException(String.valueOf(e.getMessage()), e);
          }
        },
        thread(name));
  }

  private ExecutorService thread(String name) {
    return threads.computeIfAbsent(
        name, key -> Executors.newSingleThreadExecutor(Threads.daemons("fault-" + key)));
  }

  @Override
  public void close() {
    threads.values().forEach(ExecutorService::shutdown);
  }
}
