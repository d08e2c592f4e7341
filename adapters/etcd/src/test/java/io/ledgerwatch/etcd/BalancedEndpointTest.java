package io.ledgerwatch.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Store;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BalancedEndpointTest {
  @Test
  void aSecondMemberThatAnswersOnlyScansIsNoticed() throws IOException {
    try (FakeEtcd etcd = new FakeEtcd();
        Store store = new EtcdAdapter().open(etcd.settings(Map.of()))) {
      etcd.balances = true;
      for (int turn = 0; turn < 2; turn++) {
        long newest = store.newest("primary").join();
        store.scan("primary", newest, KeyRange.table(Keys.ACCOUNTS), page -> {}).join();
      }

      assertThat(store.state("primary").join().mayGoBack()).as("two members took turns").isTrue();
    }
  }
}
