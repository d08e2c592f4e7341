package io.ledgerwatch.harness.time;

import java.util.List;

/**
 * What workers have lately done.
 *
 * @param commits when transfers of the load committed
 * @param answers when the store acknowledged any, which ends an outage, but no pause
 * @param offers when some worker had an order to run, and could
 * @param tries when the store kept a worker waiting for a commit, while that worker had orders from
 *     a leader. So the worker was not cut off
 * @param loneTries when a worker or a leader waited for a commit, and may only have been cut off
 * @param markers when the store kept committing some leader's heartbeats
 */
public record Effort(
    Spans commits, Spans answers, Spans offers, Spans tries, Spans loneTries, Spans markers) {
  public static final Effort NONE = new Effort(Spans.NONE, Spans.NONE, Spans.NONE, Spans.NONE);

  /** The first order takes a moment to reach the workers. */
  private static final long FIRST_ORDER_MILLIS = 1000;

  Effort(Spans commits, Spans answers, Spans offers, Spans tries) {
    this(commits, answers, offers, tries, Spans.NONE, Spans.NONE);
  }

  /** As if all had gone well until load starts, or until a moment of it. */
  public static Effort until(long millis) {
    Spans until = new Spans(List.of(new Spans.Span(0, millis)));
    return new Effort(
        until, until, new Spans(List.of(new Spans.Span(0, millis + FIRST_ORDER_MILLIS))), until);
  }

  public static Effort committed(long sentMillis, long heardMillis) {
    return new Effort(Spans.of(sentMillis, heardMillis), Spans.NONE, Spans.NONE, Spans.NONE);
  }

  /** Late word may be of a commit from before an outage, and must not split that. */
  public static Effort acknowledged(long sentMillis, long heardMillis) {
    long earliest = heardMillis - sentMillis < Spans.LEAST_GAP_MILLIS ? heardMillis : sentMillis;
    return new Effort(Spans.NONE, Spans.of(earliest, heardMillis), Spans.NONE, Spans.NONE);
  }

  public static Effort offered(long millis) {
    return new Effort(Spans.NONE, Spans.NONE, Spans.of(millis, millis), Spans.NONE);
  }

  public static Effort tried(long fromMillis, long toMillis) {
    return new Effort(Spans.NONE, Spans.NONE, Spans.NONE, Spans.throughout(fromMillis, toMillis));
  }

  public static Effort triedAlone(long fromMillis, long toMillis) {
    Spans tried = Spans.throughout(fromMillis, toMillis);
    return new Effort(Spans.NONE, Spans.NONE, Spans.NONE, Spans.NONE, tried, Spans.NONE);
  }

  public static Effort marked(long fromMillis, long toMillis) {
    Spans marked = Spans.throughout(fromMillis, toMillis);
    return new Effort(Spans.NONE, Spans.NONE, Spans.NONE, Spans.NONE, Spans.NONE, marked);
  }

  /**
   * When the store was to blame for a wait. A node that is cut off cannot tell that from a store
   * that is down, so its word does not count while the store took another node's heartbeats.
   */
  Spans waitsForTheStore() {
    return tries.plus(loneTries.without(markers));
  }

  public Effort plus(Effort other) {
    return new Effort(
        commits.plus(other.commits),
        answers.plus(other.answers),
        offers.plus(other.offers),
        tries.plus(other.tries),
        loneTries.plus(other.loneTries),
        markers.plus(other.markers));
  }

  public Effort latest(int spans) {
    return new Effort(
        commits.latest(spans),
        answers.latest(spans),
        offers.latest(spans),
        tries.latest(spans),
        loneTries.latest(spans),
        markers.latest(spans));
  }

  /** The latest time that a worker has told of. */
  public long end() {
    return Math.max(commits.end(), offers.end());
  }
}
