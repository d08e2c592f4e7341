package io.ledgerwatch.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.remote.protocol.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow, dead or garbled adapter gives an error or unknown outcomes: never rows, never a hang. */
class BadAdapterTest {
  private static final String DESCRIBED =
      """
      {"id": ID, "copies": [{"name": "primary", "history": "own", "old_reads": true}],
       "promises": ["same-positions", "position-in-reply"]}""";
  private static final KeyRange RANGE = new KeyRange(0, 10);

  private final AtomicInteger received = new AtomicInteger();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile HttpHandler behaviour = reply(DESCRIBED);
  private HttpServer server;
  private Store store;

  @BeforeEach
  void open() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext(
        "/",
        exchange -> {
          received.incrementAndGet();
          behaviour.handle(exchange);
        });
    server.start();
    store = new RemoteAdapter().open(settings(Style.CONDITIONAL, 30_000));
    received.set(0);
  }

  @AfterEach
  void close() {
    store.close();
    server.stop(0);
    threads.shutdownNow();
  }

  @Test
  void aSecretInAnErrorIsHidden(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("password"), "correct-horse\n");
    Map<String, String> options = new HashMap<>(settings(Style.CONDITIONAL, 30_000).options());
    options.put("password_file", file.toString());
    try (Store with =
        new RemoteAdapter().open(new StoreSettings(List.of("a"), "p", false, options))) {
      behaviour = reply("{'id': ID, 'error': 'unavailable', 'message': 'correct-horse is wrong'}");
      assertThat(failure(with.newest("primary"))).hasMessageEndingWith(": [hidden] is wrong");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html>",
        "[]",
        "{'id': ID}",
        "{'id': ID, 'keys': [1], 'values': ['5'], 'more': fal",
        "{'id': 99999, 'keys': [1], 'values': ['5'], 'more': false}",
        "{'id': ID, 'keys': null, 'values': null, 'more': false}",
        "{'id': ID, 'keys': [1], 'values': ['5']}",
        "{'id': ID, 'keys': [1, 2], 'values': ['5'], 'more': false}",
        "{'id': ID, 'keys': [2, 1], 'values': ['5', '5'], 'more': false}",
        "{'id': ID, 'keys': [10], 'values': ['5'], 'more': false}",
        "{'id': ID, 'keys': [1.5], 'values': ['5'], 'more': false}",
        "{'id': ID, 'keys': [1], 'values': [5], 'more': false}",
        "{'id': ID, 'keys': [1], 'values': [null], 'more': false}",
        "{'id': ID, 'keys': [], 'values': [], 'more': true}",
        "{'id': ID, 'keys': [1], 'keys': [2], 'values': ['5'], 'more': false}",
        "{'id': ID, 'keys': [18446744073709551617], 'values': ['5'], 'more': false}",
        "{'id': ID, 'keys': [1], 'values': [['5']], 'more': false}",
        "{'id': ID, 'more': false, 'values': ['5'], 'keys': [1",
        "{'id': ID, 'keys': [1], 'values': ['5'], 'more': false} {}",
        "{'id': ID, 'error': 'oops'}"
      })
  void aGarbledScanGivesNoRows(String body) {
    behaviour = reply(body);
    List<Rows> pages = new ArrayList<>();
    assertThat(failure(store.scan("primary", 1, RANGE, pages::add)))
        .hasMessageContaining("scan: garbled");
    assertThat(pages).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'positions': [], 'keys': [], 'before': [], 'after': [], 'through': 5",
        "'positions': [], 'keys': [], 'before': [], 'after': [], 'through': 10",
        "'positions': [5], 'keys': [1], 'before': ['1'], 'after': ['2'], 'through': 9",
        "'positions': [8], 'keys': [1], 'before': ['1'], 'after': ['2'], 'through': 7",
        "'positions': [6], 'keys': [11], 'before': ['1'], 'after': ['2'], 'through': 9",
        "'positions': [7, 6], 'keys': [1, 1], 'before': ['2', '1'], 'after': ['3', '2'], 'through': 9",
        "'positions': [6], 'keys': [1], 'after': ['2'], 'through': 9"
      })
  void garbledHistoryGivesNoChanges(String fields) {
    behaviour = reply("{'id': ID, " + fields + "}");
    List<Changes> pages = new ArrayList<>();
    assertThat(failure(store.history().orElseThrow().changes("primary", RANGE, 5, 9, pages::add)))
        .hasMessageContaining("changes: garbled");
    assertThat(pages).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'outcomes': ['refused'], 'positions': [0]",
        "'outcomes': ['refused', 'ok'], 'positions': [0, 3]",
        "'outcomes': ['refused', 'committed'], 'positions': [0, 0]",
        "'outcomes': ['refused', 'committed']",
        "'error': 'bad-plan'"
      })
  void oneFlawMakesEveryOutcomeUnknown(String fields) {
    behaviour = reply("{'id': ID, " + fields + "}");
    assertUnknown();
  }

  @ParameterizedTest
  @ValueSource(strings = {"read_at", "written_at"})
  void aRowAtAPositionBelowZeroIsGarbled(String field) {
    behaviour = reply("{'id': ID, 'values': ['5'], '" + field + "': [-1]}");
    assertThat(failure(store.readLatest(new long[] {1}))).hasMessageContaining("latest: garbled");
  }

  @Test
  void aCommitWhoseConnectionClosesIsNotSentAgain() {
    behaviour = HttpExchange::close;
    assertUnknown();
    assertThat(received).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void silenceEndsEvenInTheMiddleOfAReply(boolean begun) {
    store = new RemoteAdapter().open(settings(Style.CONDITIONAL, 300));
    behaviour =
        exchange -> {
          if (begun) {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
          }
        };
    assertThat(failure(store.newest("primary"))).hasMessageContaining("no reply in 300 ms");
    assertUnknown();
  }

  @Test
  void anEndlessReplyIsCutOff() {
    behaviour =
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          for (byte[] chunk = new byte[1 << 20]; ; ) {
            exchange.getResponseBody().write(chunk);
          }
        };
    assertThat(failure(store.newest("primary"))).hasMessageContaining("over 64 MiB");
  }

  @Test
  void aDeadAdapterIsUnavailable() {
    server.stop(0);
    assertThat(failure(store.readLatest(new long[] {1}))).hasMessageContaining("no reply");
    assertUnknown();
  }

  @Test
  void anotherProtocolOrStyleRefusesThePlan() {
    behaviour = reply("{'id': ID, 'protocol': 2}");
    assertRefused(settings(Style.CONDITIONAL, 30_000), "speaks protocol 2");
    behaviour = reply("{'id': ID, 'protocol': 1}");
    assertRefused(settings(Style.LOCKING, 30_000), "load.style");
  }

  @ParameterizedTest
  @CsvSource({"exit 7, ended with status 7", "echo ready; cat, must print its port"})
  void aProgramThatDoesNotStartRefusesThePlan(String command, String message) {
    assertRefused(new StoreSettings(List.of("a"), "p", false, Map.of("command", command)), message);
  }

  private static void assertRefused(StoreSettings settings, String message) {
    StoreAdapter.Needs needs = new StoreAdapter.Needs(1, 1, Duration.ZERO, Duration.ZERO);
    assertThatThrownBy(() -> new RemoteAdapter().claim(settings, needs))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  private void assertUnknown() {
    Transactions batch = new Transactions(2);
    batch.end();
    batch.end();
    Commits answers = store.commit(batch).join();
    assertThat(List.of(answers.status(0), answers.status(1))).containsOnly(Commits.Status.UNKNOWN);
  }

  private StoreSettings settings(Style style, int timeout) {
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    return new StoreSettings(
        List.of("a"), "p", false, Map.of("url", url, "timeout_ms", "" + timeout), Map.of(), style);
  }

  private static StoreException failure(CompletableFuture<?> call) {
    StoreException failure = (StoreException) call.handle((result, e) -> e.getCause()).join();
    assertThat(failure.kind()).isEqualTo(StoreException.Kind.UNAVAILABLE);
    return failure;
  }

  private static HttpHandler reply(String body) {
    return exchange -> {
      try (exchange) {
        long id = Message.parse(exchange.getRequestBody().readAllBytes()).number("id");
        exchange.sendResponseHeaders(200, 0);
        exchange
            .getResponseBody()
            .write(body.replace('\'', '"').replace("ID", "" + id).getBytes(UTF_8));
      }
    };
  }
}
