package io.ledgerwatch.refstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.feed.Numbers;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlantedTest {
  @ParameterizedTest
  @CsvSource({"9 1 2 30, 30", "9 1 2 30 0 7, 37", "junk, 0"})
  void aTransferMovedItsAmountAndItsFee(String receipt, long moved) {
    Values values = new Values(1);
    values.add(Numbers.text(receipt));
    assertThat(Numbers.amount(values, 0)).isEqualTo(moved);
  }

  /** Reading the whole file for each would take many minutes. */
  @Test
  void theFileKeepsUpWithManyStrikes(@TempDir Path dir) {
    Path file = dir.resolve("planted.jsonl");
    int strikes = 40_000;
    try (Planted planted = new Planted(file, new Alone(), Mode.PLAIN)) {
      Arming arming = new Arming(0, Bug.LOST_ACKED_COMMIT, strikes, null);
      for (int number = 1; number <= strikes; number++) {
        planted.record(arming, number, number);
      }
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> Files.exists(file) && Files.readAllLines(file).size() == strikes);
    }
  }

  private static final class Alone implements Network {
    @Override
    public String self() {
      return "commit-1";
    }

    @Override
    public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
      return new CompletableFuture<>();
    }

    @Override
    public void serve(Method method, Handler handler) {}
  }
}
