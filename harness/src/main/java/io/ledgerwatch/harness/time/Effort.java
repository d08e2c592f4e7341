package io.ledgerwatch.harness.time;

import java.util.List;

/**
 * What workers have lately done.
 *
 * @param commits when transfers committed
 * @param offers when some worker had an order to run, and could
 */
public record Effort(Spans commits, Spans offers) {
  public static final Effort NONE = new Effort(Spans.NONE, Spans.NONE);

  /** The first order takes a moment to reach the workers. */
  private static final long FIRST_ORDER_MILLIS = 1000;

  /** As if all had gone well until load starts, or until a moment of it. */
  public static Effort until(long millis) {
    return new Effort(
        new Spans(List.of(new Spans.Span(0, millis))),
        new Spans(List.of(new Spans.Span(0, millis + FIRST_ORDER_MILLIS))));
  }

  public Effort plus(Effort other) {
    return new Effort(commits.plus(other.commits), offers.plus(other.offers));
  }

  public Effort latest(int spans) {
    return new Effort(commits.latest(spans), offers.latest(spans));
  }

  /** The latest time that a worker has told of. */
  public long end() {
    return Math.max(commits.end(), offers.end());
  }
}
