package io.ledgerwatch.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.remote.protocol.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The program only names the port of the test's server, which leaves calls unanswered. */
class HungProgramTest {
  private final HttpServer server;
  private final StoreSettings settings;

  HungProgramTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> {});
    server.start();
    String command = "echo " + server.getAddress().getPort() + "; cat";
    settings =
        new StoreSettings(
            List.of("a"), "p", false, Map.of("command", command, "timeout_ms", "300"));
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aProgramThatAnswersNothingIsStartedAgain() {
    try (AdapterClient link = link(Duration.ofMillis(300))) {
      Object first = life(link);
      callUntil(link, () -> !first.equals(life(link)));
    }
  }

  @Test
  void oneWhoseStoreIsSilentIsKept() {
    AtomicInteger hellos = new AtomicInteger();
    server.createContext(
        "/v1/hello",
        exchange -> {
          hellos.incrementAndGet();
          try (exchange) {
            exchange.sendResponseHeaders(503, -1);
          }
        });
    try (AdapterClient link = link(Duration.ofMinutes(1))) {
      Object first = life(link);
      callUntil(link, () -> hellos.get() >= 4);
      assertThat(first).isSameAs(life(link));
    }
  }

  /** Another object for each start of the program. */
  private static Object life(AdapterClient link) {
    return link.started();
  }

  private AdapterClient link(Duration hang) {
    return new AdapterClient(RemoteOptions.of(settings.options()), "token", hang);
  }

  private void callUntil(AdapterClient link, BooleanSupplier done) {
    Calls calls = new Calls(link, settings, false);
    for (int i = 0; i < 100 && !done.getAsBoolean(); i++) {
      calls.call("newest", new Message(), reply -> reply).exceptionally(failure -> null).join();
    }
    assertThat(done.getAsBoolean()).isTrue();
  }
}
