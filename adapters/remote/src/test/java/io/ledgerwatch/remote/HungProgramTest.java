package io.ledgerwatch.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.remote.protocol.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "a stopped program never sees its input close",
      withExceptions = AssertionError.class)
  void oneThatHangsEndsWithItsNode() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process node =
        new ProcessBuilder(
                java,
                "-Xmx64m",
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                Node.class.getName())
            .start();
    ProcessHandle program;
    try {
      program =
          node.errorReader(StandardCharsets.UTF_8)
              .lines()
              .filter(line -> line.matches("[0-9]+"))
              .findFirst()
              .map(Long::valueOf)
              .flatMap(ProcessHandle::of)
              .orElseThrow();
    } finally {
      node.destroyForcibly().waitFor();
    }
    try {
      assertThat(program.onExit()).succeedsWithin(Duration.ofSeconds(1));
    } finally {
      program.destroyForcibly();
    }
  }

  /** Its program stops it first, so that no time limit of its own can end the program. */
  static final class Node {
    private Node() {}

    public static void main(String[] args) {
      new AdapterProcess("kill -s STOP $PPID; echo $$ >&2; kill -s STOP $$", "token", "LOGIN")
          .address()
          .join();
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
