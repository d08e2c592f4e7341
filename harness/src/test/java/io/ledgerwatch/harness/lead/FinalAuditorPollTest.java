package io.ledgerwatch.harness.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

class FinalAuditorPollTest {
  private static final Method WORD = new Method("word");
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final World world = new World(1);
  private final List<Integer> taken = new ArrayList<>();

  @Test
  void theCallIsOverOnlyOnceTheAnswerHasBeenTaken() {
    FinalAuditorPoll call = answeredWith(7);

    assertThat(world.runUntil(() -> call.isOver(1), SECOND)).isTrue();

    assertThat(taken).containsExactly(7);
  }

  @Test
  void anAnswerThatCannotBeDecodedIsACrashAndIsNotHeard() {
    FinalAuditorPoll call = answeredWith("no number");

    assertThatThrownBy(() -> world.runUntil(() -> call.isOver(1), SECOND))
        .isInstanceOf(JacksonException.class);
    world.run(Duration.ofMillis(100));

    assertThat(call.isOver(1)).isFalse();
  }

  @Test
  void aFleetWhoseAnswersAreLateIsAskedAgainOnlyAFewAtATime() {
    List<String> fleet = IntStream.range(0, 100).mapToObj(i -> "auditor-" + i).toList();
    List<String> asked = new ArrayList<>();
    FinalAuditorPoll call =
        new FinalAuditorPoll(
            world.start("leader"),
            fleet,
            auditor -> {
              asked.add(auditor);
              return new CompletableFuture<>();
            },
            answer -> {},
            () -> 0);

    for (int look = 0; look < 3; look++) {
      assertThat(call.isOver(1)).isFalse();
      world.run(SECOND);
    }

    assertThat(asked.subList(0, 100)).containsExactlyInAnyOrderElementsOf(fleet);
    assertThat(asked.subList(100, asked.size())).hasSizeBetween(2, 32).doesNotHaveDuplicates();
  }

  private FinalAuditorPoll answeredWith(Object word) {
    world
        .start("auditor-2")
        .serve(WORD, (from, body) -> CompletableFuture.completedFuture(new Out().json(word)));
    SimNode leader = world.start("auditor-1");
    return new FinalAuditorPoll(
        leader,
        List.of("auditor-2"),
        auditor -> leader.call(auditor, WORD, new Out(), SECOND),
        answer -> taken.add(answer.json(Integer.class)),
        () -> 0);
  }
}
