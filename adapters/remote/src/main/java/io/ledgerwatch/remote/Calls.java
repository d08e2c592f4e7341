package io.ledgerwatch.remote;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.remote.protocol.Message;
import io.ledgerwatch.remote.protocol.Target;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A link, and the store that its calls are about. */
record Calls(AdapterClient link, Message store) {
  Calls(AdapterClient link, StoreSettings settings, boolean follower) {
    this(link, new Target(RemoteOptions.passedOn(settings), follower).message());
    KnownSecrets.ofProcess().watch(settings);
  }

  /** A call during a run. */
  <T> CompletableFuture<T> call(String name, Message request, Function<Message, T> reader) {
    return link.call(name, request.with("store", store), link.timeout(), reader)
        .whenComplete(
            (reply, failure) -> {
              if (AdapterClient.timedOut(failure)) {
                link.endIfHung(new Message().with("store", store));
              }
            });
  }

  /** A call whose reply is empty. */
  <T> CompletableFuture<T> call(
      String name, Message request, Duration limit, Function<Message, T> reader) {
    return link.call(name, request.with("store", store), limit, reader);
  }

  CompletableFuture<Void> tell(String name, Message request, Duration limit) {
    return link.call(name, request.with("store", store), limit, reply -> null);
  }

  /**
   * A blocking call, which refuses the plan if the adapter does, and otherwise fails with a {@link
   * StoreException}.
   *
   * @return empty if the adapter does not offer the call
   */
  <T> Optional<T> optional(
      String name,
      Message request,
      Duration limit,
      Function<Message, ? extends @Nullable T> reader) {
    try {
      link.started().join();
    } catch (CompletionException e) {
      throw new IllegalArgumentException(
          "store.options.command: " + StoreException.of(e).getMessage(), e);
    }
    try {
      return link.call(
              name,
              request.with("store", store),
              limit,
              reply -> Optional.<T>ofNullable(reader.apply(reply)))
          .join();
    } catch (CompletionException e) {
      StoreException failure = StoreException.of(e);
      if (failure.getCause() instanceof AdapterClient.NotOffered) {
        return Optional.empty();
      }
      throw failure.getCause() instanceof IllegalArgumentException refusal ? refusal : failure;
    }
  }

  /** A blocking call that every adapter must offer. Any failure refuses the plan. */
  <T> T required(String name, Message request, Duration limit, Function<Message, T> reader) {
    return refusing(() -> this.<T>optional(name, request, limit, reader))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the adapter does not offer /v" + Message.PROTOCOL + "/" + name));
  }

  /** For steps that cannot go on without an answer: a failure becomes a message for the user. */
  static <T> T refusing(Supplier<T> step) {
    try {
      return step.get();
    } catch (StoreException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
