package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.WrongReads.How;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.reads.Suspects.Answer;
import io.ledgerwatch.harness.reads.Suspects.Contradicted;
import io.ledgerwatch.harness.reads.Suspects.Open;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Finds what a copy stored in a row that it read wrongly: the value that the row's next change
 * replaces, or else a later read of it.
 *
 * <p>The read is contradicted only if that is what history had said before the read. So neither
 * damage nor a failover that takes commits back, and uses their positions again, is mistaken for
 * it.
 */
final class HistoryQuestion implements Suspects.Question {
  private final CopyCalls copy;
  private final Row read;

  /** If not, history has said nothing of the account, and any balance contradicts the read. */
  private boolean byHistory;

  /** The row has no change from the read's position through this one. */
  private long unchangedThrough;

  HistoryQuestion(CopyCalls copy, Row read) {
    this.copy = copy;
    this.read = read;
    byHistory = read.how() == How.HISTORY;
    unchangedThrough = read.position();
  }

  @Override
  public CompletableFuture<Answer> ask() {
    return copy.newest().thenCompose(this::askThrough);
  }

  private CompletableFuture<Answer> askThrough(long newest) {
    if (newest < unchangedThrough) {
      throw new StoreException(StoreException.Kind.NOT_YET, copy.copy() + " has gone back");
    }
    return copy.changes(KeyRange.single(read.key()), unchangedThrough, newest, 1)
        .thenCompose(
            pages -> {
              if (!pages.isEmpty()) {
                return CompletableFuture.completedFuture(judge(pages.get(0).before(), Open.STORED));
              }
              unchangedThrough = newest;
              return copy.read(newest, new long[] {read.key()})
                  .thenApply(rows -> judge(rows.values(), Open.STILL_WRONG));
            })
        .exceptionallyCompose(
            failure ->
                CopyCalls.isCollected(failure)
                    ? skipTo(newest)
                    : CompletableFuture.failedFuture(failure));
  }

  /** An account that history has shown never goes away, whatever commits are no longer listed. */
  private CompletableFuture<Answer> skipTo(long newest) {
    if (!byHistory || read.got() != null || Keys.table(read.key()) != Keys.ACCOUNTS) {
      return CompletableFuture.completedFuture(Open.CANNOT_TELL);
    }
    byHistory = false;
    unchangedThrough = newest;
    return ask();
  }

  private Answer judge(Values stored, Answer ifAsRead) {
    String text = Text.of(stored, 0);
    if (Objects.equals(text, read.got())) {
      return ifAsRead;
    }
    boolean right = byHistory ? Objects.equals(text, read.right()) : CopyCalls.isBalance(stored, 0);
    How how = byHistory ? How.HISTORY : How.LATER_READ;
    return right
        ? new Contradicted(new Row(how, read.key(), read.position(), read.got(), text))
        : Open.CANNOT_TELL;
  }
}
