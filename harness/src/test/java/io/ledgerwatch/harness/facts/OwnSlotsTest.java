package io.ledgerwatch.harness.facts;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.testing.KnownIssue;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A backup may hold an earlier run's receipts, which must not be in this run's slots. */
class OwnSlotsTest {
  private static final Store WITH_NO_FOLLOWER =
      new ForwardingStore(null) {
        @Override
        public List<String> copies() {
          return List.of("primary");
        }

        @Override
        public CopyKind kind(String copy) {
          return new CopyKind(CopyKind.History.OWN, false, true, false);
        }
      };

  @Test
  @KnownIssue(
      value = "with no follower, every run numbers its streams from the same epoch",
      failsWith = "the first epochs]\\s+Found duplicate")
  void twoRunsHaveDifferentSlots() {
    assertThat(List.of(firstEpoch(11), firstEpoch(12)))
        .as("the first epochs")
        .doesNotHaveDuplicates();
  }

  private static int firstEpoch(long nonce) {
    RunEpochs drawn = new RunEpochs(EpochRange.avoiding(new BitSet(), nonce), false);
    return RunEpochs.of(WITH_NO_FOLLOWER, Facts.of(drawn)).above() + 1;
  }
}
