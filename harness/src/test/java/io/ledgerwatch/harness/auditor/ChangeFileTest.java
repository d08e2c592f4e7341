package io.ledgerwatch.harness.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.reads.BalanceChange;
import io.ledgerwatch.harness.reads.JudgedChanges;
import io.ledgerwatch.harness.reads.Suspicions;
import io.ledgerwatch.harness.reads.ToldChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeFileTest {
  private final List<Suspicions> damage = new ArrayList<>();
  @TempDir private Path folder;

  @Test
  void aNewProcessSendsWhatWasNotJudgedThoughTheLastLineIsTorn() throws IOException {
    UnjudgedChanges first = process();
    first.add(List.of(change(1), change(2), change(9)));
    first.take(5, judged(1, 2));
    first.add(List.of(change(10)));
    Files.writeString(file(), "{\"copy\":\"pri", StandardOpenOption.APPEND);

    assertThat(process().take(5, JudgedChanges.NONE)).containsExactly(change(9), change(10));
    assertThat(damage).isEmpty();
  }

  @Test
  void anyOtherDamageBarsAPass() throws IOException {
    process().add(List.of(change(1), change(2)));
    Files.writeString(file(), Files.readString(file()).substring(20));

    process();

    assertThat(damage).singleElement().matches(lost -> !lost.doubts(null, Facts.NONE).isEmpty());
  }

  @Test
  void aChangeIsSentUntilItIsJudgedHoweverManyMessagesAreLost() {
    UnjudgedChanges changes = process();
    changes.add(List.of(change(1), change(2), change(3)));

    assertThat(changes.take(0, JudgedChanges.NONE)).hasSize(3);
    assertThat(changes.take(10, judged(3, 1))).containsExactly(change(2));
    assertThat(changes.take(20, judged(3, 1))).containsExactly(change(2));
    assertThat(changes.take(30, judged(3, 1).merge(judged(2)))).isEmpty();
    assertThat(file()).doesNotExist();
  }

  @Test
  void aProvisionalChangeOutlivesItsReader() {
    BalanceChange left = ToldChanges.in(1, CopyState.UNKNOWN);

    UnjudgedChanges first = process();
    first.add(List.of(left));

    assertThat(first.take(1, JudgedChanges.NONE)).isEmpty();
    assertThat(process().take(10, JudgedChanges.NONE)).containsExactly(left);
  }

  private UnjudgedChanges process() {
    return new UnjudgedChanges(new ChangeFile(folder, damage::add));
  }

  private Path file() {
    return folder.resolve("changes.jsonl");
  }

  private static JudgedChanges judged(long... windows) {
    return JudgedChanges.of(LongStream.of(windows).mapToObj(one -> change(one).serial()).toList());
  }

  private static BalanceChange change(long window) {
    return ToldChanges.in(window, new CopyState("life", "", "", 0));
  }
}
