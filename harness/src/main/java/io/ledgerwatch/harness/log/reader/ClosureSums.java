package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.Unheard;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What each closure adds to a log's status. It is worked out once, and not for every status. */
final class ClosureSums {
  /**
   * One closure's share.
   *
   * @param retired the counts of its stream, if that has left the log's memory
   * @param awaited null unless it {@link Closure#awaitsReplies}
   */
  record Sum(
      Closure closure,
      Counts retired,
      long answeredLate,
      @Nullable Unheard awaited,
      List<Dispute> disputes) {}

  private IdentityHashMap<Closure, Sum> known = new IdentityHashMap<>();

  /** The sum of each, in order. Those of any others are forgotten. */
  List<Sum> of(Collection<Closure> closures) {
    IdentityHashMap<Closure, Sum> before = known;
    List<Sum> sums =
        closures.stream().map(one -> before.computeIfAbsent(one, ClosureSums::sum)).toList();
    known = new IdentityHashMap<>(sums.size());
    sums.forEach(sum -> known.put(sum.closure, sum));
    return sums;
  }

  private static Sum sum(Closure closure) {
    Unheard unheard = Unheard.of(closure);
    Cursor end = closure.retiredAt();
    return new Sum(
        closure,
        end == null ? Counts.ZERO : closure.counts(end.counts(), end.open()),
        closure.answeredLate(),
        closure.awaitsReplies() ? unheard : null,
        closure.disputes());
  }
}
