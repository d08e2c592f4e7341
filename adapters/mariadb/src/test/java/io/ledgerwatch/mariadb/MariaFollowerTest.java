package io.ledgerwatch.mariadb;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MariaFollowerTest {
  @Test
  void aFollowerIsAtomicOnlyIfThePlanSaysSo() {
    assertThat(isAtomic(Map.of("atomic", "true"))).isTrue();
    assertThat(isAtomic(Map.of())).isFalse();
  }

  /** Nothing connects before the first read. */
  private static boolean isAtomic(Map<String, String> options) {
    StoreSettings settings = new StoreSettings(List.of("127.0.0.1:25999"), "bank", false, options);
    try (Store follower = new MariaAdapter().openFollower(settings)) {
      return follower.kind(follower.copies().get(0)).atomic();
    }
  }
}
