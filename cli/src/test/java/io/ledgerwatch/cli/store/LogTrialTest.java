package io.ledgerwatch.cli.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogTrialTest {
  private final List<String> written = new ArrayList<>();

  /** A claim takes any other row in a user's table for the user's, and refuses to run. */
  @Test
  void everyRowOfTheTrialHoldsOnlyNumbers() {
    Store store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (self, method, arguments) ->
                    CompletableFuture.completedFuture(answer(method, arguments)));
    LogTrial.send(store, Keys.of(Keys.MARKERS, 9), 1000);
    assertThat(written).hasSize(4).allMatch(value -> value.matches("[0-9]+( [0-9]+)*"));
  }

  private Object answer(Method method, Object[] arguments) {
    if (method.getName().equals("fill")) {
      written.add(new String((byte[]) arguments[1], UTF_8));
      return null;
    }
    if (arguments[0] instanceof Transactions batch) {
      written.add(new String(batch.values().get(0), UTF_8));
      Commits done = new Commits(1);
      done.set(0, Commits.Status.COMMITTED, written.size());
      return done;
    }
    LatestRows none = new LatestRows(1);
    none.add(null, 0, 0);
    return none;
  }
}
