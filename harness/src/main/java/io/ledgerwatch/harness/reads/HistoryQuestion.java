package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.reads.Answer.Contradicted;
import io.ledgerwatch.harness.reads.Answer.Plain;
import io.ledgerwatch.harness.reads.Answer.StillWrong;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Finds what a copy stored in a row that it read wrongly: the value that the row's next change
 * replaces, or else a later read of it.
 *
 * <p>The read is contradicted only if that is what history had said before the read. So neither
 * damage nor a failover that takes commits back, and uses their positions again, is mistaken for
 * it. Where history has said nothing of an account, any balance contradicts the read.
 *
 * @param listedAfter where the list of changes began that said what the row holds
 * @param unchangedThrough the row has no change from the read's position through this one
 */
record HistoryQuestion(Row read, long listedAfter, long unchangedThrough) implements Question {
  @Override
  public CompletableFuture<Answer> ask(CopyCalls copy) {
    return copy.newest()
        .thenCompose(
            newest ->
                newest < unchangedThrough
                    ? CompletableFuture.completedFuture(Plain.NONE_YET)
                    : askThrough(copy, newest));
  }

  private CompletableFuture<Answer> askThrough(CopyCalls copy, long newest) {
    Answer same = new StillWrong(new HistoryQuestion(read, listedAfter, newest));
    return copy.changes(KeyRange.single(read.key()), unchangedThrough, newest, 1)
        .thenCompose(
            pages ->
                pages.isEmpty()
                    ? copy.read(newest, new long[] {read.key()})
                        .thenApply(rows -> judge(rows.values(), same))
                    : CompletableFuture.completedFuture(judge(pages.get(0).before(), Plain.STORED)))
        .thenCompose(answer -> unlessTakenBack(copy, answer))
        .exceptionallyCompose(
            failure ->
                CopyCalls.isCollected(failure)
                    ? skipTo(copy, newest)
                    : CompletableFuture.failedFuture(failure));
  }

  /** After a failover, history no longer lists the change against which the read was held. */
  private CompletableFuture<Answer> unlessTakenBack(CopyCalls copy, Answer answer) {
    // A follower may be emptied with no trace in its history, and loaded again.
    boolean isDamage = answer == Plain.STORED && read.got() != null;
    if (!byHistory() || (answer.clears() && !isDamage) || answer instanceof Contradicted) {
      return CompletableFuture.completedFuture(answer);
    }
    return copy.changes(
            KeyRange.single(read.key()), listedAfter, read.position(), Integer.MAX_VALUE)
        .handle(
            (pages, failure) -> {
              if (failure != null) {
                return answer;
              }
              // The audit names damage, unless the copy is replaced first. Then this bars a pass.
              return !endsAsListed(pages) ? Plain.EXCUSED : isDamage ? Plain.NONE_YET : answer;
            });
  }

  private boolean endsAsListed(List<Changes> pages) {
    Changes last = pages.isEmpty() ? null : pages.get(pages.size() - 1);
    return last != null && Objects.equals(Text.of(last.after(), last.size() - 1), read.right());
  }

  /** An account that history has shown never goes away, whatever commits are no longer listed. */
  private CompletableFuture<Answer> skipTo(CopyCalls copy, long newest) {
    if (!byHistory() || read.got() != null || Keys.table(read.key()) != Keys.ACCOUNTS) {
      return CompletableFuture.completedFuture(Plain.NONE_YET);
    }
    Row absent = new Row(How.LATER_READ, read.key(), read.position(), null, null);
    return new HistoryQuestion(absent, listedAfter, newest).ask(copy);
  }

  private Answer judge(Values stored, Answer ifAsRead) {
    String text = Text.of(stored, 0);
    if (Objects.equals(text, read.got())) {
      return ifAsRead;
    }
    boolean right =
        byHistory() ? Objects.equals(text, read.right()) : CopyCalls.isBalance(stored, 0);
    return right ? Contradicted.by(read, stored, 0) : Plain.NONE_YET;
  }

  private boolean byHistory() {
    return read.how() == How.HISTORY;
  }
}
