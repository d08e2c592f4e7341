package io.ledgerwatch.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.remote.protocol.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"eval \"$HANG\"", "sh -c \"$HANG\"; exit"})
  void oneThatHangsEndsWithItsNodeThoughItIsAGrandchild(String how, @TempDir Path dir)
      throws Exception {
    ProcessBuilder builder = node("kill -s STOP $PPID; " + how).directory(dir.toFile());
    builder.environment().put("HANG", "echo $$ >draft; mv draft pid; kill -s STOP $$");
    Process node = builder.start();
    ProcessHandle program;
    try {
      for (int i = 0; i < 6000 && Files.notExists(dir.resolve("pid")); i++) {
        Thread.sleep(10);
      }
      long pid = Long.parseLong(Files.readString(dir.resolve("pid")).strip());
      program = ProcessHandle.of(pid).orElseThrow();
    } finally {
      node.destroyForcibly().waitFor();
    }
    try {
      assertThat(program.onExit()).succeedsWithin(Duration.ofSeconds(30));
    } finally {
      program.destroyForcibly();
    }
  }

  @Test
  void whatAProgramPrintsIsShownWithoutItsSecrets() throws Exception {
    ProcessBuilder builder = node("echo $DB_PASSWORD and $LEDGERWATCH_ADAPTER_TOKEN >&2; exit 3");
    builder.environment().put("DB_PASSWORD", "hunter2");
    assertThat(builder.start().errorReader(StandardCharsets.UTF_8).lines().toList())
        .contains("[hidden] and [hidden]");
  }

  private static ProcessBuilder node(String command) {
    return new ProcessBuilder(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx64m",
        "-XX:-UsePerfData",
        "-cp",
        System.getProperty("java.class.path"),
        Node.class.getName(),
        command);
  }

  /** A program may stop it first, so that no time limit of its own can end the program. */
  static final class Node {
    private Node() {}

    public static void main(String[] args) {
      new AdapterProcess(args[0], "a-token", "LOGIN").address().join();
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
