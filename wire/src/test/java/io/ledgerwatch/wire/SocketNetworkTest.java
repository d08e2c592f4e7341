package io.ledgerwatch.wire;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.wire.CallException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SocketNetworkTest {
  private static final Method ECHO = new Method("echo");
  private static final Method HELD = new Method("held");
  private static final int LIMIT = 4 << 20;
  private static final Out LARGE = new Out().bytes(new byte[256 << 10]);
  private static final Duration PATIENT = Duration.ofSeconds(30);

  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final List<SocketNetwork> nodes = new ArrayList<>();
  private final List<String> callers = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(SocketNetwork::close);
  }

  @Test
  void carriesLargeBodiesAndNamesTheCaller() {
    node("b", "secret", null, Gate.OPEN);
    byte[] body = new byte[5 << 20];
    new Random(1).nextBytes(body);

    In reply =
        node("a", "secret", null, Gate.OPEN).call("b", ECHO, new Out().bytes(body), PATIENT).join();

    assertThat(reply.bytes()).isEqualTo(body);
    assertThat(callers).containsExactly("a");
  }

  @Test
  void deliversInOrder() {
    List<Long> seen = new CopyOnWriteArrayList<>();
    Method note = new Method("note");
    node("b", "secret", null, Gate.OPEN)
        .serve(
            note,
            (caller, body) -> {
              seen.add(body.unsigned());
              return completedFuture(new Out());
            });
    Network a = node("a", "secret", null, Gate.OPEN);

    LongStream.range(0, 500)
        .mapToObj(i -> a.call("b", note, new Out().unsigned(i), PATIENT))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(seen).hasSize(500).isSorted();
  }

  @Test
  void aGateMayHoldRequestsBackOrLetThemInWithNoWayOut() {
    AtomicBoolean mute = new AtomicBoolean();
    Gate gate =
        new Gate() {
          @Override
          public boolean allows(String peer) {
            return !mute.get();
          }

          @Override
          public boolean hears(String peer) {
            return true;
          }

          @Override
          public long delayMillis(String peer) {
            return mute.get() ? 0 : 200;
          }
        };
    node("b", "secret", null, gate);
    Network a = node("a", "secret", null, Gate.OPEN);
    hello(a, PATIENT).join();
    long start = System.nanoTime();
    hello(a, PATIENT).join();
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(200));

    mute.set(true);
    assertThat(failure(hello(a, Duration.ofSeconds(1))).kind()).isEqualTo(Kind.NO_REPLY);
    assertThat(callers).hasSize(3);
  }

  @Test
  void passesOnTypedRefusals() {
    Method refuse = new Method("refuse");
    node("b", "secret", null, Gate.OPEN)
        .serve(
            refuse,
            (caller, body) -> CompletableFuture.failedFuture(CallException.refusal(7, "no")));
    Network a = node("a", "secret", null, Gate.OPEN);

    assertThat(failure(a.call("b", refuse, new Out(), PATIENT)).isRefusal(7)).isTrue();
    assertThat(failure(a.call("b", new Method("other"), new Out(), PATIENT)).kind())
        .isEqualTo(Kind.NOT_DELIVERED);
  }

  @Test
  void peerWithoutTheSecretReachesNoHandler() {
    node("b", "secret", null, Gate.OPEN);

    CallException failure = failure(hello(node("a", "other", null, Gate.OPEN), PATIENT));

    assertThat(failure.kind()).isEqualTo(Kind.NOT_DELIVERED);
    assertThat(callers).isEmpty();
  }

  @Test
  void aVisitorReachesItsOneMethodAndNoOther() {
    Method open = new Method("open");
    node("b", "secret", null, Gate.OPEN);
    nodes
        .get(0)
        .serveVisitors("other", open, (caller, body) -> completedFuture(new Out().unsigned(7)));
    Network visitor = node("a", "other", null, Gate.OPEN);

    assertThat(visitor.call("b", open, new Out(), PATIENT).join().unsigned()).isEqualTo(7);
    assertThat(failure(hello(visitor, PATIENT)).kind()).isEqualTo(Kind.NOT_DELIVERED);
    assertThat(callers).isEmpty();
  }

  @Test
  void otherNodeAtTheAddressIsNotTakenForThePeer() {
    node("c", "secret", null, Gate.OPEN);
    addresses.put("b", addresses.get("c"));

    assertThat(failure(hello(node("a", "secret", null, Gate.OPEN), PATIENT)).kind())
        .isEqualTo(Kind.NOT_DELIVERED);
    assertThat(callers).isEmpty();
  }

  @Test
  void closesConnectionThatSendsNonsense() throws IOException {
    node("b", "secret", null, Gate.OPEN);
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), addresses.get("b").getPort())) {
      socket.getOutputStream().write(new byte[49]);

      // Only the listener's nonce and name come back, and no proof.
      assertThat(socket.getInputStream().readAllBytes()).hasSize(16 + 1 + 1);
    }
    assertThat(callers).isEmpty();
  }

  @Test
  void refusesBodyOverTheLimit() {
    node("b", "secret", null, Gate.OPEN);
    Out huge = new Out().bytes(new byte[Network.MAX_BODY_BYTES]);

    CallException failure =
        failure(node("a", "secret", null, Gate.OPEN).call("b", ECHO, huge, PATIENT));

    assertThat(failure).hasMessageContaining("size limit");
  }

  @Test
  void partitionDropsSilentlyAndHeals() {
    AtomicBoolean cut = new AtomicBoolean();
    node("b", "secret", null, peer -> !cut.get());
    Network a = node("a", "secret", null, Gate.OPEN);
    hello(a, PATIENT).join();

    cut.set(true);
    assertThat(failure(hello(a, Duration.ofMillis(300))).kind()).isEqualTo(Kind.NO_REPLY);
    assertThat(callers).hasSize(1);

    cut.set(false);
    await().ignoreExceptions().until(() -> hello(a, PATIENT).join().text().equals("hello"));
  }

  /** The caller's network thread stands still, as in a paused process, while the reply arrives. */
  @Test
  void aReplyThatArrivedDuringAPauseIsNotLostToTheTimeout() {
    CompletableFuture<Out> reply = new CompletableFuture<>();
    CompletableFuture<Out> trigger = new CompletableFuture<>();
    Queue<CompletableFuture<Out>> replies = new ConcurrentLinkedQueue<>(List.of(reply, trigger));
    node("b", "secret", null, Gate.OPEN).serve(HELD, (caller, body) -> replies.remove());
    Network a = node("a", "secret", null, Gate.OPEN);
    hello(a, PATIENT).join();

    Duration timeout = Duration.ofSeconds(1);
    CompletableFuture<In> call = a.call("b", HELD, new Out(), timeout);
    CompletableFuture<Void> paused =
        a.call("b", HELD, new Out(), PATIENT)
            .thenRunAsync(
                () -> {
                  reply.complete(new Out().text("committed"));
                  await().dontCatchUncaughtExceptions().pollDelay(timeout).until(() -> true);
                },
                Runnable::run);
    trigger.complete(new Out());

    paused.join();
    assertThat(call.join().text()).isEqualTo("committed");
  }

  @Test
  void tlsCarriesCallsAndShutsOutPlainPeers(@TempDir Path dir) throws Exception {
    Tls tls = SelfSigned.write(dir);
    node("b", "secret", tls, Gate.OPEN);

    assertThat(hello(node("a", "secret", tls, Gate.OPEN), PATIENT).join().text())
        .isEqualTo("hello");
    assertThat(failure(hello(node("c", "secret", null, Gate.OPEN), PATIENT)).kind())
        .isEqualTo(Kind.NOT_DELIVERED);
    assertThat(callers).containsExactly("a");
  }

  @Test
  void requestsThatWaitForABusyNodeAreBoundedAndLeaveRoomForOtherCallers() {
    QueuedBytes queued = new QueuedBytes(LIMIT);
    CompletableFuture<Out> busy = new CompletableFuture<>();
    node("b", queued).serve(HELD, (caller, body) -> busy);
    List<CompletableFuture<In>> calls = new ArrayList<>();
    for (String name : List.of("a", "c", "d")) {
      calls.addAll(flood(node(name, QueuedBytes.OF_PROCESS), "b", HELD, LARGE));
      assertThat(failure(calls.get(calls.size() - 1)).kind()).isEqualTo(Kind.NOT_DELIVERED);
    }

    assertThat(queued.bytes()).isBetween(LIMIT / 2L, (long) LIMIT);
    assertThat(hello(node("e", QueuedBytes.OF_PROCESS), PATIENT).join().text()).isEqualTo("hello");
    busy.complete(new Out());
    calls.get(0).join();
    await().until(() -> queued.bytes() == 0);
  }

  @Test
  void callsToPeersThatReadNothingAreBoundedAndLeaveRoomForOtherPeers() {
    QueuedBytes queued = new QueuedBytes(LIMIT);
    Network a = node("a", queued);
    node("b", QueuedBytes.OF_PROCESS);
    CompletableFuture<Out> woken = new CompletableFuture<>();
    for (String name : List.of("c", "d")) {
      node(name, QueuedBytes.OF_PROCESS)
          .serve(HELD, (caller, body) -> completedFuture(woken.join()));
      List<CompletableFuture<In>> calls = flood(a, name, HELD, LARGE);
      assertThat(failure(calls.get(calls.size() - 1))).hasMessageContaining("not keeping up");
    }

    assertThat(queued.bytes()).isLessThan(LIMIT);
    assertThat(hello(a, PATIENT).join().text()).isEqualTo("hello");
    woken.complete(new Out());
    await().until(() -> queued.bytes() == 0);
  }

  /** The last call races with the switch that stopped the reading. */
  @RepeatedTest(value = 40, failureThreshold = 1)
  void repliesThatACallerDoesNotTakeAreBounded() {
    QueuedBytes queued = new QueuedBytes(LIMIT);
    CompletableFuture<Out> reply = new CompletableFuture<>();
    CompletableFuture<Out> woken = new CompletableFuture<>();
    CompletableFuture<Out> asleep = new CompletableFuture<>();
    SocketNetwork b = node("b", queued);
    b.serve(HELD, (caller, body) -> reply);
    Network a = node("a", QueuedBytes.OF_PROCESS);
    a.serve(
        HELD,
        (caller, body) -> {
          asleep.complete(new Out());
          return completedFuture(woken.join());
        });
    List<CompletableFuture<In>> calls = flood(a, "b", HELD, new Out());
    hello(a, PATIENT).join();
    CompletableFuture<In> stall = b.call("a", HELD, new Out(), PATIENT);
    asleep.join();

    reply.complete(LARGE);
    assertThat(queued.bytes()).isLessThan(LIMIT);
    woken.complete(new Out());
    stall.join();
    assertThat(calls.stream().filter(call -> call.handle((in, lost) -> in == null).join()))
        .isNotEmpty()
        .allMatch(call -> failure(call).kind() == Kind.NO_REPLY);
    assertThat(hello(a, PATIENT).join().text()).isEqualTo("hello");
  }

  @Test
  void aLoopSharesTheOnlyNetworkThreadAndClosingItLeavesTheNetworkUp() {
    SocketNetwork b = node("b", "secret", null, Gate.OPEN);
    SocketNetwork a = node("a", "secret", null, Gate.OPEN);
    ThreadLoop loop = b.loop("work");
    Thread ofLoop = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
    AtomicBoolean ranAfterClosing = new AtomicBoolean();
    b.serve(
        HELD,
        (caller, body) -> completedFuture(new Out().flag(Thread.currentThread().equals(ofLoop))));

    loop.close();
    loop.execute(() -> ranAfterClosing.set(true));

    assertThat(a.call("b", HELD, new Out(), PATIENT).join().flag()).isTrue();
    assertThat(ranAfterClosing).isFalse();
  }

  @Test
  void tasksThatCanWaitLetTheNetworkAnswerBetweenThem() {
    SocketNetwork b = node("b", "secret", null, Gate.OPEN);
    SocketNetwork a = node("a", "secret", null, Gate.OPEN);
    ThreadLoop loop = b.loop("work");
    CompletableFuture<Void> begun = new CompletableFuture<>();
    loop.executeLast(
        new Runnable() {
          @Override
          public void run() {
            begun.complete(null);
            loop.executeLast(this);
          }
        });
    begun.join();

    assertThat(hello(a, PATIENT).join().text()).isEqualTo("hello");
  }

  /** Far more than the limit and the sockets' own buffers take. */
  private static List<CompletableFuture<In>> flood(
      Network from, String peer, Method method, Out body) {
    return LongStream.range(0, 200).mapToObj(i -> from.call(peer, method, body, PATIENT)).toList();
  }

  private static CompletableFuture<In> hello(Network from, Duration timeout) {
    return from.call("b", ECHO, new Out().text("hello"), timeout);
  }

  private static CallException failure(CompletableFuture<In> call) {
    return CallException.of(catchThrowable(call::join));
  }

  private SocketNetwork node(String name, String secret, Tls tls, Gate gate) {
    return node(name, secret, tls, gate, QueuedBytes.OF_PROCESS);
  }

  private SocketNetwork node(String name, QueuedBytes queued) {
    return node(name, "secret", null, Gate.OPEN, queued);
  }

  private SocketNetwork node(String name, String secret, Tls tls, Gate gate, QueuedBytes queued) {
    SocketNetwork node =
        new SocketNetwork(
            new SocketNetwork.Settings(name, addresses::get, secret, true, tls, 1), gate, queued);
    nodes.add(node);
    node.serve(
        ECHO,
        (caller, body) -> {
          callers.add(caller);
          return completedFuture(new Out().bytes(body.bytes()));
        });
    addresses.put(name, node.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    return node;
  }
}
