package io.ledgerwatch.harness.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuspicionsTest {
  private static final Row READ = new Row(How.HISTORY, 1, 5, "1", "2");
  private static final Question QUESTION = new HistoryQuestion(READ, 4, 5);

  private final SuspicionBook book = new MemoryBook().open("worker");

  @Test
  void anOldCopyOfABookBringsNoClearedSuspicionBackAndHidesNoNewOne() {
    Suspicion first = book.raise("a", QUESTION);
    Suspicions old = book.all();
    book.clear(first);
    Suspicion second = book.raise("a", QUESTION);

    assertThat(old.merge(book.all()).open()).containsExactly(second);
    assertThat(book.all().merge(old)).isEqualTo(book.all());
  }

  @Test
  void aProofStandsThoughAnotherNodeHasClearedItsSuspicion() {
    Suspicion one = book.raise("a", QUESTION);
    Suspicions proven = book.all().with(one.at(new Suspicion.Proven(WrongReads.one("a", READ))));
    book.clear(one);

    assertThat(book.all().merge(proven)).isEqualTo(proven).isEqualTo(proven.merge(book.all()));
  }

  @Test
  void aNodesNextProcessHasWhatTheLastOneSuspected(@TempDir Path folder) {
    SuspicionFile file = new SuspicionFile(folder);
    Question guarded = new Question.UnlessRestarted(new CopyState("life", "tail", "", 0), QUESTION);

    Suspicion raised = new SuspicionBook("first", file.load(), file::save).raise(null, guarded);

    assertThat(new SuspicionBook("second", file.load(), file::save).all().open())
        .containsExactly(raised);
  }
}
