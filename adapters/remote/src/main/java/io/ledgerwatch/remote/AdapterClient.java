package io.ledgerwatch.remote;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.api.kit.Replies;
import io.ledgerwatch.remote.protocol.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls to one adapter. Each is sent once, and ends within its time limit. */
final class AdapterClient implements AutoCloseable {
  static final int MAX_REPLY_BYTES = 64 << 20;

  /** For the calls that set a run up or clear it away. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A program that answers no call for this long, not even {@code hello}, is started again. */
  private static final Duration HANG = Duration.ofSeconds(20);

  private static final int MAX_MESSAGE = 500;

  /**
   * Each call has a thread, so that neither a start of the program nor a long reply holds others
   * up.
   */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "remote-call");
            thread.setDaemon(true);
            return thread;
          });

  private final RemoteOptions options;
  private final @Nullable AdapterProcess program;
  private final Supplier<CompletableFuture<URI>> address;
  private final String token;
  private final HttpClient client;
  private final AtomicLong ids = new AtomicLong();
  private final AtomicLong answers = new AtomicLong();
  private final AtomicInteger longCalls = new AtomicInteger();
  private final AtomicBoolean probing = new AtomicBoolean();
  private final Duration hang;

  /** The adapter answered 404, which for an optional call is no failure. */
  static final class NotOffered extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotOffered() {
      super("it does not offer this call");
    }
  }

  AdapterClient(RemoteOptions options) {
    this(
        options,
        options.command() == null
            ? System.getenv().getOrDefault(Message.TOKEN, "none")
            : UUID.randomUUID().toString());
  }

  AdapterClient(RemoteOptions options, String token) {
    this(options, token, HANG);
  }

  AdapterClient(RemoteOptions options, String token, Duration hang) {
    this.hang = hang;
    this.options = options;
    this.token = token;
    String command = options.command();
    if (command == null) {
      program = null;
      address = () -> CompletableFuture.completedFuture(options.url());
    } else {
      program = new AdapterProcess(command, token, options.loginFrom());
      address = program::address;
    }
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    options.tls().ifPresent(tls -> builder.sslContext(tls.context()));
    client = builder.build();
  }

  Duration timeout() {
    return options.timeout();
  }

  /** Completes once there is an address to call. */
  CompletableFuture<URI> started() {
    return address.get();
  }

  /**
   * Fails only with a {@link StoreException}. Its cause is a {@link NotOffered}, or an {@link
   * IllegalArgumentException} if the adapter refused the plan.
   */
  <T> CompletableFuture<T> call(
      String name, Message request, Duration limit, Function<Message, T> reader) {
    long id = ids.incrementAndGet();
    byte[] body = request.with("id", id).bytes();
    int lengthy = limit.compareTo(timeout()) > 0 ? 1 : 0;
    longCalls.addAndGet(lengthy);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return reader.apply(checked(exchange(name, body, limit), id));
          } catch (ExecutionException e) {
            throw explained(name, limit, Objects.requireNonNullElse(e.getCause(), e));
          } catch (InterruptedException | TimeoutException | RuntimeException e) {
            throw explained(name, limit, e);
          } finally {
            longCalls.addAndGet(-lengthy);
          }
        },
        THREADS);
  }

  /**
   * Ends a program that hangs, so that the next call starts another. A silent store does not keep
   * it from answering {@code hello}, but a long call may, and is left its time.
   */
  void endIfHung(Message hello) {
    if (program == null || longCalls.get() > 0 || !probing.compareAndSet(false, true)) {
      return;
    }
    AdapterProcess ours = program;
    CompletableFuture<URI> asked = ours.address();
    long before = answers.get();
    var unused =
        call("hello", hello, hang, reply -> reply)
            .whenComplete(
                (reply, failure) -> {
                  if (timedOut(failure) && answers.get() == before && longCalls.get() == 0) {
                    ours.end(asked);
                  }
                  probing.set(false);
                });
  }

  static boolean timedOut(@Nullable Throwable failure) {
    return failure != null && StoreException.of(failure).getCause() instanceof TimeoutException;
  }

  @Override
  public void close() {
    if (program != null) {
      program.close();
    }
  }

  /** A worker that wakes from a pause must still take the reply that waits in its socket. */
  private Message exchange(String name, byte[] body, Duration limit)
      throws InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    address
        .get()
        .thenCompose(url -> send(url.resolve("/v" + Message.PROTOCOL + "/" + name), body, reply))
        .whenComplete(
            (bytes, failure) -> {
              if (failure == null) {
                reply.complete(bytes);
              } else {
                reply.completeExceptionally(failure);
              }
            });
    return Message.parse(Replies.await(reply, limit));
  }

  private CompletableFuture<byte[]> send(URI url, byte[] body, CompletableFuture<?> wanted) {
    if (wanted.isDone()) {
      return CompletableFuture.failedFuture(new TimeoutException());
    }
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    CompletableFuture<HttpResponse<Void>> sent =
        client.sendAsync(
            request,
            HttpResponse.BodyHandlers.ofByteArrayConsumer(
                chunk -> {
                  if (received.size() > MAX_REPLY_BYTES) {
                    wanted.completeExceptionally(Message.garbled("the reply is over 64 MiB"));
                  } else {
                    chunk.ifPresent(received::writeBytes);
                  }
                }));
    // The client's own timeout ends with the headers, so it would wait for ever for half a body.
    wanted.whenComplete((message, failure) -> sent.cancel(true));
    var unused = sent.thenRun(answers::incrementAndGet);
    return sent.thenApply(
        response ->
            switch (response.statusCode()) {
              case 200 -> received.toByteArray();
              case 404 -> throw new NotOffered();
              default -> throw unavailable("it answered HTTP " + response.statusCode());
            });
  }

  private static Message checked(Message reply, long id) {
    if (reply.number("id") != id) {
      throw Message.garbled("the reply has the id of another request");
    }
    if (!reply.has("error")) {
      return reply;
    }
    String error = reply.text("error");
    String text =
        KnownSecrets.ofProcess().hide(reply.has("message") ? reply.text("message") : error);
    String shown =
        text.substring(0, Math.min(text.length(), MAX_MESSAGE)).replaceAll("\\p{Cntrl}", " ");
    throw error.equals("bad-plan")
        ? new IllegalArgumentException(shown)
        : new StoreException(Message.constant(StoreException.Kind.class, error), shown);
  }

  private static StoreException explained(String call, Duration limit, Throwable cause) {
    String why =
        cause instanceof TimeoutException
            ? "no reply in " + limit.toMillis() + " ms"
            : cause instanceof IOException ? "no reply (" + cause + ")" : cause.getMessage();
    return new StoreException(
        StoreException.of(cause).kind(), "adapter, " + call + ": " + why, cause);
  }

  private static StoreException unavailable(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, why);
  }
}
