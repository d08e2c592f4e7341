package io.ledgerwatch.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class KnownIssueCheckTest {
  @Test
  void itsOwnMessageSkipsTheTest() {
    assertThatThrownBy(() -> check(() -> fail("seed 4:\nreported\nafter 41 s")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessage("known issue: a late report");
  }

  @Test
  void anotherMessageFailsIt() {
    assertThatThrownBy(() -> check(() -> fail("no transfer committed")))
        .isInstanceOf(AssertionError.class)
        .hasRootCauseMessage("no transfer committed");
  }

  @Test
  void aCrashFailsItWhateverItSays() {
    assertThatThrownBy(() -> check(() -> Integer.parseInt("reported after 41 s")))
        .isInstanceOf(NumberFormatException.class);
  }

  @Test
  void passingFailsIt() {
    assertThatThrownBy(() -> check(() -> {}))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("it passes");
  }

  private static void check(Executable test) throws Throwable {
    KnownIssueCheck.check("a late report", "reported.after \\d+ s", test);
  }
}
