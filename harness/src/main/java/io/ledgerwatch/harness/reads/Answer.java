package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.WrongReads.Row;
import io.ledgerwatch.audit.judge.Text;

/** What a {@link Question} found. */
sealed interface Answer {
  /** The store has contradicted the read. */
  record Contradicted(Row row) implements Answer {
    static Contradicted by(Row read, Values right, int i) {
      return new Contradicted(
          new Row(read.how(), read.key(), read.position(), read.got(), Text.of(right, i)));
    }
  }

  /** The store has said all that it can, and the audit must judge. */
  record ForTheAudit(ReadDoubt doubt) implements Answer {}

  /** The row reads as wrong as it did. */
  record StillWrong(Question next) implements Answer {}

  /** The other answers. */
  enum Plain implements Answer {
    /** The read gave what the copy stores, and the audit checks that by itself. */
    STORED,
    /** The copy has legally gone back, which explains the read whether or not it was right. */
    EXCUSED,
    /** The question must be asked again. */
    NONE_YET;
  }

  /** The same, where the copy has been in this state all along. */
  default Answer in(CopyState state) {
    return this instanceof ForTheAudit passed ? new ForTheAudit(passed.doubt().in(state)) : this;
  }

  default boolean clears() {
    return this == Plain.STORED || this == Plain.EXCUSED;
  }
}
