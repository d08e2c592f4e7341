package io.ledgerwatch.remote.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.remote.protocol.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A program that serves the Java adapter named by its argument, found on the class path. */
public final class Serve implements AutoCloseable {
  private static final String PATH = "/v" + Message.PROTOCOL + "/";

  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AdapterCalls calls;
  private final byte[] authorization;

  /** Listens on a free loopback port. */
  public Serve(StoreAdapter adapter, String token) throws IOException {
    // Without it, each reply waits 40 ms between its headers and its body.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    calls = new AdapterCalls(adapter);
    authorization = ("Bearer " + token).getBytes(UTF_8);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.setExecutor(threads);
    server.createContext(PATH, this::handle);
    server.start();
  }

  public static void main(String[] args) throws IOException {
    Locale.setDefault(Locale.ROOT);
    Optional<StoreAdapter> adapter =
        ServiceLoader.load(StoreAdapter.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(found -> List.of(args).equals(List.of(found.name())))
            .findFirst();
    if (adapter.isEmpty()) {
      System.err.println("Serve takes one argument: the name of an adapter on the class path");
      System.exit(2);
    }
    Serve serve =
        new Serve(adapter.orElseThrow(), System.getenv().getOrDefault(Message.TOKEN, "none"));
    System.out.println(serve.port());
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
  }

  public int port() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
    calls.close();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String given = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
      if (!MessageDigest.isEqual(authorization, given.getBytes(UTF_8))) {
        exchange.sendResponseHeaders(401, -1);
        return;
      }
      Message request = Message.parse(exchange.getRequestBody().readAllBytes());
      Message reply = answer(exchange.getRequestURI().getPath().substring(PATH.length()), request);
      if (reply == null) {
        exchange.sendResponseHeaders(404, -1);
        return;
      }
      byte[] body = reply.with("id", request.number("id")).bytes();
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private @Nullable Message answer(String call, Message request) {
    try {
      return calls.answer(call, request);
    } catch (UnsupportedOperationException e) {
      return null;
    } catch (IllegalArgumentException e) {
      return error("bad-plan", e);
    } catch (InterruptedException | RuntimeException e) {
      StoreException failure = StoreException.of(e);
      return error(Message.word(failure.kind()), failure);
    }
  }

  private static Message error(String kind, Exception failure) {
    return new Message().with("error", kind).with("message", String.valueOf(failure.getMessage()));
  }
}
