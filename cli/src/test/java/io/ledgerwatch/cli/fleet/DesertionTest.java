package io.ledgerwatch.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.Doors.Sign;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Six hosts, of which "a" and "b" are on one side of a cut. */
class DesertionTest {
  private static final Set<String> BEYOND = Set.of("c", "d", "e", "f");

  private Sign beyond = Sign.LISTENS;
  private String longDead = "";
  private long nanos;
  private int knocks;
  private final Desertion desertion =
      new Desertion(
          "a", List.of("a", "b", "c", "d", "e", "f"), this::knock, Runnable::run, () -> nanos);

  private Sign knock(String host) {
    knocks++;
    if (host.equals(longDead)) {
      return Sign.OUT_OF_REACH;
    }
    return BEYOND.contains(host) ? beyond : Sign.LISTENS;
  }

  /** Whether the host has given up at some moment of these seconds. */
  private boolean givesUpWhile(Sign others, int seconds) {
    beyond = others;
    boolean gaveUp = false;
    for (int i = 0; i < seconds; i++) {
      nanos += Duration.ofSeconds(1).toNanos();
      desertion.look();
      gaveUp |= desertion.reason().isPresent();
    }
    return gaveUp;
  }

  @Test
  void aHostGivesUpSoonAfterACutIfTheOthersHaveLeft() {
    assertThat(givesUpWhile(Sign.OUT_OF_REACH, 50)).isFalse();
    assertThat(givesUpWhile(Sign.IDLE, 10)).isTrue();
  }

  @Test
  void hostsThatWereNeverOutOfReachHaveCrashedAndAreWaitedForAtOneKnockASecond() {
    assertThat(givesUpWhile(Sign.IDLE, 600)).isFalse();
    assertThat(knocks).isLessThan(600);
  }

  @Test
  void hostsThatAreStartedAgainAfterTheirMachinesHaveNotLeft() {
    assertThat(givesUpWhile(Sign.OUT_OF_REACH, 20)).isFalse();
    assertThat(givesUpWhile(Sign.IDLE, 7)).isFalse();
    assertThat(givesUpWhile(Sign.LISTENS, 1)).isFalse();
    assertThat(givesUpWhile(Sign.IDLE, 7)).isFalse();
  }

  @Test
  void oneHostThatIsOutOfReachIsNoCut() {
    longDead = "b";
    assertThat(givesUpWhile(Sign.IDLE, 600)).isFalse();
  }

  @Test
  void aCutThatTheRunHasOutlivedIsForgotten() {
    assertThat(givesUpWhile(Sign.OUT_OF_REACH, 20)).isFalse();
    desertion.led();
    assertThat(givesUpWhile(Sign.IDLE, 600)).isFalse();
  }
}
