package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.report.Coverage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteErrorsTest {
  @Test
  void errorsThatDifferOnlyInTheirNumbersAreCountedAsOne(@TempDir Path dir) throws IOException {
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    Commits answers = new Commits(3);
    answers.noteError("the disk is full");
    answers.noteError("row 7 is locked\n  Detail: by 3");
    answers.noteError("row 12 is locked");
    WriteErrors store =
        new WriteErrors(
            new ForwardingStore(null) {
              @Override
              public CompletableFuture<Commits> commit(Transactions batch) {
                return CompletableFuture.completedFuture(answers);
              }
            });

    store.commit(new Transactions(1)).join();
    store.write(folder);

    assertThat(WriteErrors.commonest(folder))
        .containsExactly(
            new Coverage.WriteError("row 12 is locked", 2),
            new Coverage.WriteError("the disk is full", 1));
  }
}
