package io.ledgerwatch.mariadb.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Member 0 begins as the source of the two others. */
class SourceChoiceTest {
  private final AtomicLong nanos = new AtomicLong();
  private SourceChoice choice = new SourceChoice(3, nanos::get);

  @BeforeEach
  void form() {
    show(0, true);
    show(1, false, 0L);
    show(2, false, 0L);
    assertThat(choice.writers()).containsExactly(0);
  }

  @Test
  void aReplicaThatIsMadeWritableGetsNoWritesWhileItsSourceHasAnother() {
    show(1, true, 0L);
    show(2, false);
    assertThat(choice.writers()).containsExactly(0);

    show(1, true);
    show(2, false, 0L);
    assertThat(choice.writers()).containsExactly(0);
  }

  @Test
  void aReplacedSourceThatComesBackWritableIsLeftAloneUntilTheNewOneIsGivenUp() {
    failOver();
    show(0, true);
    assertThat(choice.writers()).containsExactly(1);

    choice.note(1, null);
    assertThat(choice.writers()).isEmpty();
    nanos.addAndGet(Duration.ofSeconds(31).toNanos());
    assertThat(choice.writers()).containsExactly(0);
  }

  @Test
  void orUntilAReplicaFollowsItAgain() {
    failOver();
    choice.note(1, null);
    show(0, true);
    show(2, false, 0L);

    assertThat(choice.writers()).containsExactly(0);
  }

  @Test
  void aClientThatSawNoPromotionGoesByTheReplicas() {
    choice = new SourceChoice(3, nanos::get);
    show(0, true);
    show(1, true);
    show(2, false, 1L);

    assertThat(choice.writers()).containsExactly(1);
  }

  private void failOver() {
    choice.note(0, null);
    show(2, false);
    show(1, true);
    assertThat(choice.writers()).containsExactly(1);
  }

  private void show(int member, boolean writable, Long... sources) {
    choice.note(
        member, new MemberRole(member, "", writable, false, Set.of(sources), true, new GtidSet()));
  }
}
