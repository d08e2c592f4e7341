package io.ledgerwatch.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A process with no secret has the port of the node "b", and passes bytes on to a real node. */
class StrangerTest {
  private static final Method ECHO = new Method("echo");
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int GREETING_BYTES = 16 + 1 + 1;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final List<AutoCloseable> opened = new ArrayList<>();
  private final List<String> heard = new CopyOnWriteArrayList<>();
  private final List<String> fromCaller = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable one : opened) {
      one.close();
    }
  }

  @Test
  void aCallerGivesNoProofThatAnotherNodeWouldTake() throws IOException {
    assertThatThrownBy(callThroughTheStranger("c", true, bytes -> bytes)::join)
        .hasCauseInstanceOf(CallException.class);
    assertThat(String.join("", fromCaller)).hasSize(GREETING_BYTES);
  }

  @Test
  void onOneMachineNobodyCanStandBetweenTwoNodes() throws IOException {
    assertThatThrownBy(callThroughTheStranger("b", false, bytes -> bytes)::join)
        .hasCauseInstanceOf(CallException.class);
    assertThat(String.join("", fromCaller)).doesNotContain("fail");
    assertThat(heard).isEmpty();
  }

  @Test
  void aConnectionThatWasTakenWhileTheNodeWasDownIsNotUsedOnceItIsBack() throws IOException {
    ServerSocket port = strangersPort();
    InetSocketAddress taken = new InetSocketAddress(LOOPBACK, port.getLocalPort());
    SocketNetwork comingBack = echoing("b", false, taken);
    CompletableFuture<In> call = call(node("a", false, taken));
    Socket caller = own(port.accept());
    port.close();
    comingBack.listen(taken);
    relay(caller, taken.getPort(), bytes -> bytes);

    assertThat(call.join().text()).isEqualTo("fail");
    assertThat(String.join("", fromCaller).length()).isLessThanOrEqualTo(GREETING_BYTES);
  }

  @Test
  void aNodeThatDialsAStrangerDoesNotShowItsLife() throws Exception {
    InetSocketAddress stranger = new InetSocketAddress(LOOPBACK, 2);
    Handshake.Self a = new Handshake.Self(settings("a", false, stranger), QueuedBytes.OF_PROCESS);
    Handshake.Way way = new Handshake.Way("secret", name -> List.of());
    EmbeddedChannel calling =
        end(
            new InetSocketAddress(LOOPBACK, 1),
            stranger,
            Handshake.ofCaller(a, way, new Callee("b")));
    assertThat(calling.<ByteBuf>readOutbound().readLong()).isNotEqualTo(a.life());
  }

  @Test
  void onOneMachineTheCallersAddressMayBeMasqueraded() throws Exception {
    InetSocketAddress listener = new InetSocketAddress(LOOPBACK, 2);
    Handshake.Self a = new Handshake.Self(settings("a", false, listener), QueuedBytes.OF_PROCESS);
    Handshake.Self b = new Handshake.Self(settings("b", false, listener), QueuedBytes.OF_PROCESS);
    Callee callee = new Callee("b");
    callee.meetsAgain(b.life());
    Handshake.Way way =
        new Handshake.Way(
            "secret",
            name -> {
              heard.add(name);
              return List.of();
            });
    EmbeddedChannel calling =
        end(new InetSocketAddress(LOOPBACK, 1), listener, Handshake.ofCaller(a, way, callee));
    EmbeddedChannel listening =
        end(listener, new InetSocketAddress("192.0.2.1", 3), Handshake.ofListener(b, List.of(way)));
    for (int round = 0; round < 2; round++) {
      listening.writeInbound(calling.<ByteBuf>readOutbound());
      calling.writeInbound(listening.<ByteBuf>readOutbound());
    }
    assertThat(heard).containsExactly("a", "b");
  }

  @Test
  void aListenerThatKeepsShowingNewLivesIsNotDialledWithoutRest() {
    Callee callee = new Callee("b");
    assertThat(callee.meetsAgain(1)).isFalse();
    assertThat(callee.deservesAnotherDial()).isTrue();
    assertThat(callee.meetsAgain(2)).isFalse();
    assertThat(callee.deservesAnotherDial()).isFalse();
    assertThat(callee.meetsAgain(2)).isTrue();
    assertThat(callee.deservesAnotherDial()).isFalse();
  }

  @Test
  void betweenMachinesAddressesMayBeTranslated() throws IOException {
    assertThat(callThroughTheStranger("b", true, bytes -> bytes).join().text()).isEqualTo("fail");
  }

  @Test
  void butNoFrameMayBeChanged() throws IOException {
    assertThatThrownBy(
            callThroughTheStranger("b", true, bytes -> bytes.replace("fail", "pass"))::join)
        .hasCauseInstanceOf(CallException.class);
    assertThat(heard).isEmpty();
  }

  private CompletableFuture<In> callThroughTheStranger(
      String listener, boolean exposed, UnaryOperator<String> change) throws IOException {
    ServerSocket port = strangersPort();
    InetSocketAddress taken = new InetSocketAddress(LOOPBACK, port.getLocalPort());
    int realPort =
        echoing(listener, exposed, taken).listen(new InetSocketAddress(LOOPBACK, 0)).getPort();
    CompletableFuture<In> call = call(node("a", exposed, taken));
    // On one machine, the first connection only shows the caller the node's life.
    for (int dials = exposed ? 1 : 2; dials > 0; dials--) {
      relay(own(port.accept()), realPort, change);
    }
    return call;
  }

  private ServerSocket strangersPort() throws IOException {
    ServerSocket port = own(new ServerSocket(0, 1, LOOPBACK));
    port.setSoTimeout((int) PATIENCE.toMillis());
    return port;
  }

  private SocketNetwork echoing(String name, boolean exposed, InetSocketAddress peer) {
    SocketNetwork real = node(name, exposed, peer);
    real.serve(
        ECHO,
        (caller, body) -> {
          heard.add(body.text());
          return completedFuture(new Out().text(heard.get(0)));
        });
    return real;
  }

  private static CompletableFuture<In> call(SocketNetwork caller) {
    return caller.call("b", ECHO, new Out().text("fail"), PATIENCE);
  }

  private void relay(Socket caller, int realPort, UnaryOperator<String> change) throws IOException {
    Socket node = own(new Socket(LOOPBACK, realPort));
    passOn(node, caller, bytes -> bytes);
    passOn(
        caller,
        node,
        bytes -> {
          fromCaller.add(bytes);
          return change.apply(bytes);
        });
  }

  /** One end of a connection in memory, which sees these addresses. */
  private static EmbeddedChannel end(SocketAddress own, SocketAddress other, Handshake handshake)
      throws Exception {
    EmbeddedChannel channel =
        new EmbeddedChannel(false, false, handshake) {
          @Override
          protected SocketAddress localAddress0() {
            return own;
          }

          @Override
          protected SocketAddress remoteAddress0() {
            return other;
          }
        };
    channel.register();
    return channel;
  }

  private static void passOn(Socket from, Socket to, UnaryOperator<String> change) {
    Runnable copy =
        () -> {
          byte[] bytes = new byte[4096];
          try (to) {
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
              String changed = change.apply(new String(bytes, 0, count, ISO_8859_1));
              to.getOutputStream().write(changed.getBytes(ISO_8859_1));
            }
          } catch (IOException closed) {
            // The other direction has ended first.
          }
        };
    Threads.daemons("stranger").newThread(copy).start();
  }

  private SocketNetwork node(String name, boolean exposed, InetSocketAddress peer) {
    return own(new SocketNetwork(settings(name, exposed, peer), Gate.OPEN));
  }

  private static SocketNetwork.Settings settings(
      String name, boolean exposed, InetSocketAddress peer) {
    return new SocketNetwork.Settings(name, any -> peer, "secret", exposed, null, 1);
  }

  private <T extends AutoCloseable> T own(T part) {
    opened.add(part);
    return part;
  }
}
