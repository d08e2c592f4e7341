package io.ledgerwatch.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SilentMemberTest {
  private static final long[] KEYS = {1};

  @Test
  void anotherIsAskedBeforeTheFirstCallToItTimesOut() throws IOException, InterruptedException {
    try (FakeEtcd one = new FakeEtcd();
        FakeEtcd two = new FakeEtcd();
        Store store = open(one, two)) {
      store.readLatest(KEYS).join();
      one.frozen = true;

      CompletableFuture<?> first = store.readLatest(KEYS);
      CompletableFuture<Object> later = new CompletableFuture<>();
      while (!first.isDone() && !later.isDone()) {
        var unused = store.readLatest(KEYS).thenAccept(later::complete);
        Thread.sleep(200);
      }
      assertThat(first).isNotDone();
    }
  }

  private static Store open(FakeEtcd... members) {
    List<String> endpoints =
        Stream.of(members).map(member -> member.settings(Map.of()).endpoints().get(0)).toList();
    return new EtcdAdapter().open(new StoreSettings(endpoints, "bank/", false, Map.of()));
  }
}
