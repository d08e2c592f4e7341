package io.ledgerwatch.harness.log.protocol;

import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;

/**
 * A stream in which a node lets its worker go on.
 *
 * @param opening that of the next stint
 * @param end where the records end
 */
public record Resting(Closure opening, Cursor end) {
  public static Resting read(In in) {
    return new Resting((Closure) LogEntry.read(in), Cursor.read(in));
  }

  public void write(Out out) {
    opening.write(out);
    end.write(out);
  }

  public boolean isSameAs(Resting other) {
    return opening.stintId() == other.opening.stintId() && end.offset() == other.end.offset();
  }
}
