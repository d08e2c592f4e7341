package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.harness.reads.BalanceChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeFileTest {
  @Test
  void aNewProcessSendsWhatWasNotVerifiedThoughTheLastLineIsTorn(@TempDir Path folder)
      throws IOException {
    UnjudgedChanges first = new UnjudgedChanges(new ChangeFile(folder));
    first.add(List.of(change(1), change(2), change(9)));
    first.take(5);
    first.add(List.of(change(10)));
    Files.writeString(
        folder.resolve("changes.jsonl"), "{\"copy\":\"pri", StandardOpenOption.APPEND);

    assertThat(new UnjudgedChanges(new ChangeFile(folder)).take(5))
        .containsExactly(change(9), change(10));
  }

  private static BalanceChange change(long window) {
    Heartbeat shown = new Heartbeat(window, 1, 1);
    return new BalanceChange(
        "primary", 7, 100, 103, 0, shown, shown, new CopyState("life", "", "", 0));
  }
}
