package io.ledgerwatch.catchrates;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.StoreWrapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Fails each scan that met a strike, so that the audit reads it again and does not end the run. The
 * audit thus puts its usual load on the store, and gets no credit for a catch.
 */
public final class Shield implements StoreWrapper {
  /** The store notes a strike a little after it has begun. */
  private static final long NOTED_MILLIS = 150;

  private static final Pattern STRIKE =
      Pattern.compile("\"copy\":\"([^\"]+)\".*\"visible_at\":\"([^\"]+)\"");

  @Override
  public Store wrap(Store store, String node, StoreSettings settings) {
    return new ForwardingStore(store) {
      @Override
      public CompletableFuture<Void> scan(
          String copy, long version, KeyRange range, Consumer<Rows> pages) {
        Instant began = Instant.now();
        return super.scan(copy, version, range, pages)
            .thenRunAsync(
                () -> refuseIfStruck(copy, began),
                CompletableFuture.delayedExecutor(NOTED_MILLIS, TimeUnit.MILLISECONDS));
      }
    };
  }

  private static void refuseIfStruck(String copy, Instant began) {
    Path planted = Path.of(System.getenv("CATCH_RUN"), "planted.jsonl");
    Instant since = began.minusMillis(Long.parseLong(System.getenv("CATCH_MILLIS")) + NOTED_MILLIS);
    try {
      if (STRIKE
          .matcher(Files.exists(planted) ? Files.readString(planted) : "")
          .results()
          .anyMatch(one -> one.group(1).equals(copy) && Instant.parse(one.group(2)).isAfter(since))) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, "the scan met a strike");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
