package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.harness.facts.Facts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuspicionFileTest {
  @Test
  void aFileThatIsCutShortStillBarsAPass(@TempDir Path folder) throws IOException {
    SuspicionFile file = new SuspicionFile(folder);
    WrongReads.Row read = new WrongReads.Row(WrongReads.How.HISTORY, 1, 5, "1", "2");
    new SuspicionBook("worker", file.load(), file::save)
        .raise("a", new HistoryQuestion(read, 4, 5));
    assertThat(file.load().doubts(null, Facts.NONE)).hasSize(1);

    Path saved = folder.resolve("suspicions.json");
    Files.writeString(saved, Files.readString(saved).substring(0, 40));

    assertThat(file.load().doubts(null, Facts.NONE)).as("after the damage").isNotEmpty();
  }
}
