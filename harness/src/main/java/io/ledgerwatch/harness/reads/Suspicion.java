package io.ledgerwatch.harness.reads;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.WrongReads.Row;
import org.jspecify.annotations.Nullable;

/**
 * A read that looked wrong, with all that another node needs to find out whether it was.
 *
 * @param origin names the {@link SuspicionBook} or the audit that raised it
 * @param number counts that origin's suspicions from 1
 * @param copy null if the store does not say which copy answers a worker
 * @param after a position on the members that comes before the read
 */
public record Suspicion(
    String origin, long number, @Nullable String copy, long after, Stage stage) {
  /** How far it has got: a question to the store, a doubt for the audit to judge, or a proof. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "stage")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = HistoryQuestion.class, name = "history"),
    @JsonSubTypes.Type(value = ListQuestion.class, name = "list"),
    @JsonSubTypes.Type(value = Question.Unprovable.class, name = "unprovable"),
    @JsonSubTypes.Type(value = Question.NoBalance.class, name = "no-balance"),
    @JsonSubTypes.Type(value = Question.GoneBack.class, name = "gone-back"),
    @JsonSubTypes.Type(value = Question.NotAsWritten.class, name = "not-as-written"),
    @JsonSubTypes.Type(value = Question.NotFresh.class, name = "not-fresh"),
    @JsonSubTypes.Type(value = Question.OutOfOrder.class, name = "out-of-order"),
    @JsonSubTypes.Type(value = Question.SamePosition.class, name = "same-position"),
    @JsonSubTypes.Type(value = Question.NextHeartbeat.class, name = "next-heartbeat"),
    @JsonSubTypes.Type(value = Question.UnlessHeld.class, name = "unless-held"),
    @JsonSubTypes.Type(value = Question.Unanswerable.class, name = "unanswerable"),
    @JsonSubTypes.Type(value = Question.UnlessRestarted.class, name = "unless-restarted"),
    @JsonSubTypes.Type(value = Question.UnlessCrashed.class, name = "unless-crashed"),
    @JsonSubTypes.Type(value = Question.UnlessAnyWentBack.class, name = "unless-any-went-back"),
    @JsonSubTypes.Type(value = GivenBalances.class, name = "given-balances"),
    @JsonSubTypes.Type(value = ReadDoubt.class, name = "doubt"),
    @JsonSubTypes.Type(value = Proven.class, name = "proven"),
    @JsonSubTypes.Type(value = Lasting.class, name = "lasting"),
  })
  public sealed interface Stage permits OfARead, Lasting {
    /** Why it bars a pass. */
    String sentence(String copy);
  }

  /** A stage at which the read is known. */
  public sealed interface OfARead extends Stage permits GivenBalances, Question, ReadDoubt, Proven {
    /** The row that looked wrong. */
    Row read();

    @Override
    default String sentence(String copy) {
      return "A read of %s gave %s for %s. That looked wrong, and nothing has shown that it was right."
          .formatted(copy, Row.quote(read().got()), Keys.name(read().key()));
    }
  }

  /** No answer of the store can clear it or prove it. */
  record Lasting(String why) implements Stage {
    @Override
    public String sentence(String copy) {
      return why;
    }
  }

  /** The store has contradicted these reads, and they only have to be filed. */
  public record Proven(WrongReads reads) implements OfARead {
    @Override
    public Row read() {
      return reads.rows().get(0);
    }
  }

  /** What stays the same at every stage. */
  public String name() {
    return origin + " " + number;
  }

  public Suspicion at(Stage later) {
    return new Suspicion(origin, number, copy, after, later);
  }

  /** The same, where the read is also known to come after this position. */
  public Suspicion since(long position) {
    return new Suspicion(origin, number, copy, Math.max(after, position), stage);
  }

  /** Grows with each stage, with each cleared row of a doubt, and with each read of a proof. */
  long progress() {
    if (stage instanceof ReadDoubt doubt) {
      return -doubt.reads().rows().size();
    }
    return stage instanceof Proven proven
        ? proven.reads().reads()
        : Long.MIN_VALUE + (stage instanceof GivenBalances ? 0 : 1);
  }
}
