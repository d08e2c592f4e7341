package io.ledgerwatch.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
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
    ServerSocket port = own(new ServerSocket(0, 1, LOOPBACK));
    InetSocketAddress taken = new InetSocketAddress(LOOPBACK, port.getLocalPort());
    SocketNetwork real = node(listener, exposed, taken);
    real.serve(
        ECHO,
        (caller, body) -> {
          heard.add(body.text());
          return completedFuture(new Out().text(heard.get(0)));
        });
    int realPort = real.listen(new InetSocketAddress(LOOPBACK, 0)).getPort();
    CompletableFuture<In> call =
        node("a", exposed, taken).call("b", ECHO, new Out().text("fail"), Duration.ofSeconds(30));
    Socket caller = own(port.accept());
    Socket node = own(new Socket(LOOPBACK, realPort));
    passOn(node, caller, bytes -> bytes);
    passOn(
        caller,
        node,
        bytes -> {
          fromCaller.add(bytes);
          return change.apply(bytes);
        });
    return call;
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
    return own(
        new SocketNetwork(
            new SocketNetwork.Settings(name, any -> peer, "secret", exposed, null, 1), Gate.OPEN));
  }

  private <T extends AutoCloseable> T own(T part) {
    opened.add(part);
    return part;
  }
}
