package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One process: its loop and its network. It can be paused, and once killed it stays dead. */
public final class SimNode implements Loop, Network {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(1);

  private final World world;
  private final String name;

  /** Real clocks start anywhere, below zero too. */
  private final long clockOffset;

  private final Map<Method, Handler> handlers = new HashMap<>();
  private final List<Runnable> backlog = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;
  private Cores cores;
  private long callNanos;
  private long visitNanos;
  private long visits;

  /** How many things keep its own loop from running now. */
  private int occupied;

  private final List<Runnable> queued = new ArrayList<>();

  SimNode(World world, String name) {
    this.world = world;
    this.name = name;
    clockOffset = world.random().nextLong(-(1L << 60), 1L << 60);
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean isAlive() {
    return alive;
  }

  public void kill() {
    alive = false;
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    backlog.forEach(this::execute);
    backlog.clear();
  }

  /** From now on each call that it answers keeps its loop on one of these cores for a time. */
  public void runOn(Cores machine, long nanosPerCall) {
    cores = machine;
    callNanos = nanosPerCall;
  }

  /** From now on its loop is kept busy for so long by each item that a task has looked at. */
  public void chargeForVisits(long nanos) {
    visitNanos = nanos;
  }

  /** How many items its tasks have looked at so far. */
  public long visits() {
    return visits;
  }

  @Override
  public void visited() {
    visits++;
  }

  /** Keeps its loop busy until some work is done. {@link #otherThread} goes on meanwhile. */
  public void occupy(CompletableFuture<?> work) {
    occupied++;
    work.thenRun(
        () -> {
          occupied--;
          while (occupied == 0 && !queued.isEmpty()) {
            runNow(queued.remove(0));
          }
        });
  }

  /** Another loop of the same process. */
  public Loop otherThread() {
    return new Loop() {
      @Override
      public long nanoTime() {
        return SimNode.this.nanoTime();
      }

      @Override
      public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
      }

      @Override
      public void schedule(Duration delay, Runnable task) {
        world.after(delay.toNanos(), () -> runInProcess(task));
      }
    };
  }

  /** What answers a method now, so that a test can serve something else around it. */
  public Handler handler(Method method) {
    return handlers.get(method);
  }

  @Override
  public long nanoTime() {
    return world.nowNanos() + clockOffset;
  }

  @Override
  public void execute(Runnable task) {
    world.after(0, () -> runNow(task));
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    world.after(Math.max(0, delay.toNanos()), () -> runNow(task));
  }

  @Override
  public String self() {
    return name;
  }

  @Override
  public void serve(Method method, Handler handler) {
    handlers.put(method, handler);
  }

  @Override
  public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
    CompletableFuture<In> reply = new CompletableFuture<>();
    byte[] request = body.toArray();
    schedule(timeout, () -> fail(reply, CallException.Kind.NO_REPLY));
    Runnable arrival =
        () -> take(peer, method, 1, request, () -> deliver(peer, method, request, reply));
    Machine own = world.machine(name);
    if (own == null) {
      send(peer, arrival);
    } else {
      carry(name, method, 1, request.length, () -> own.reach(peer, () -> send(peer, arrival)));
    }
    return reply;
  }

  /** Has the store do some work. The request may arrive long after its time is up. */
  public <T> CompletableFuture<T> askStore(Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    // A real client waits longer than any link is slow.
    schedule(STORE_TIMEOUT.plusNanos(2 * world.delay(name, SimStore.NAME)), () -> timeOut(reply));
    Consumer<Runnable> back = answer -> world.send(SimStore.NAME, name, () -> runNow(answer));
    send(
        SimStore.NAME,
        () -> {
          try {
            work.get().thenAccept(result -> back.accept(() -> reply.complete(result)));
          } catch (StoreException refusal) {
            back.accept(() -> reply.completeExceptionally(refusal));
          }
        });
    return reply;
  }

  private static void timeOut(CompletableFuture<?> reply) {
    if (!reply.isDone()) {
      reply.completeExceptionally(new StoreException(StoreException.Kind.UNAVAILABLE, "timed out"));
    }
  }

  void send(String peer, Runnable arrival) {
    if (alive) {
      world.send(name, peer, arrival);
    }
  }

  void runNow(Runnable task) {
    if (occupied > 0) {
      queued.add(task);
      return;
    }
    long before = visits;
    runInProcess(task);
    long nanos = (visits - before) * visitNanos;
    if (nanos > 0) {
      CompletableFuture<Void> work = new CompletableFuture<>();
      occupy(work);
      world.after(nanos, () -> work.complete(null));
    }
  }

  private void runInProcess(Runnable task) {
    if (alive && paused) {
      backlog.add(task);
    } else if (alive) {
      task.run();
    }
  }

  private void deliver(String peer, Method method, byte[] request, CompletableFuture<In> reply) {
    SimNode callee = world.node(peer);
    if (callee == null || !callee.alive || !callee.handlers.containsKey(method)) {
      world.send(peer, name, () -> runNow(() -> fail(reply, CallException.Kind.NOT_DELIVERED)));
      return;
    }
    callee.runNow(
        () -> {
          if (callee.cores != null) {
            callee.occupy(callee.cores.spend(callee.callNanos));
          }
          callee.when(
              callee.handlers.get(method).handle(name, new In(request)),
              (answer, failure) -> answer(callee, method, reply, answer, failure));
        });
  }

  private void answer(
      SimNode callee, Method method, CompletableFuture<In> reply, Out answer, Throwable failure) {
    Runnable completion;
    byte[] bytes = failure == null ? answer.toArray() : new byte[0];
    if (failure == null) {
      In body = new In(bytes);
      completion = () -> reply.complete(body);
    } else if (failure instanceof CallException || failure.getCause() instanceof CallException) {
      completion = () -> reply.completeExceptionally(CallException.of(failure));
    } else {
      throw new AssertionError("a handler on " + callee.name + " threw", failure);
    }
    Runnable arrival = () -> take(name, method, 0, bytes, () -> runNow(completion));
    carry(callee.name, method, 0, bytes.length, () -> callee.send(name, arrival));
  }

  /** Passes a message that arrives through a node's machine, which also merges its facts. */
  private void take(String node, Method method, int calls, byte[] message, Runnable then) {
    Machine machine = world.machine(node);
    carry(
        node,
        method,
        calls,
        message.length,
        machine == null ? then : () -> machine.merge(message, then));
  }

  /** Passes one message through a node's machine, if it has one. */
  private void carry(String node, Method method, int calls, int bytes, Runnable then) {
    Machine machine = world.machine(node);
    if (machine == null) {
      then.run();
    } else {
      machine.carry(method.name(), calls, 1, bytes, then);
    }
  }

  private static void fail(CompletableFuture<In> reply, CallException.Kind kind) {
    if (!reply.isDone()) {
      reply.completeExceptionally(new CallException(kind, 0, kind.name()));
    }
  }
}
