package io.ledgerwatch.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.kit.Pool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedQuestionTest {
  @Test
  void callersWhoComeWhileOneIsUnderWayShareTheNextAnswer() {
    AtomicInteger sent = new AtomicInteger();
    CompletableFuture<Boolean> began = new CompletableFuture<>();
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    try (Pool thread = new Pool("questions", 1, Duration.ofMinutes(1))) {
      SharedQuestion<Integer> question =
          new SharedQuestion<>(
              thread,
              () -> {
                began.complete(true);
                answered.join();
                return sent.incrementAndGet();
              });
      CompletableFuture<Integer> first = question.ask();
      began.join();
      List<CompletableFuture<Integer>> all = List.of(first, question.ask(), question.ask());
      answered.complete(true);

      assertThat(all).map(CompletableFuture::join).containsExactly(1, 2, 2);
    }
  }
}
