package io.ledgerwatch.harness.time;

/**
 * The workers' effort for as long as late word may still change it. Any two merge.
 *
 * @param settledMillis the end of the last pause or outage, or other gap, that has been accounted
 *     for
 * @param pausedMillis the length of all pauses until then
 */
public record Unsettled(long settledMillis, long pausedMillis, Effort effort) {
  /** Bounds what a long stall leaves, in which workers keep starting and stopping. */
  private static final int MOST_SPANS = 64;

  public Unsettled {
    Spans commits = effort.commits().since(settledMillis);
    Spans answers = effort.answers().since(settledMillis).latest(MOST_SPANS);
    long from = Math.min(commits.all().get(0).to(), answers.all().get(0).to());
    effort =
        new Effort(
            commits,
            answers,
            effort.offers().since(from).latest(MOST_SPANS),
            effort.tries().since(from).latest(MOST_SPANS),
            effort.loneTries().since(from).latest(MOST_SPANS),
            effort.markers().since(from).latest(MOST_SPANS));
  }

  public Unsettled plus(Effort more) {
    return new Unsettled(settledMillis, pausedMillis, effort.plus(more));
  }

  public Unsettled merge(Unsettled other) {
    boolean mine =
        settledMillis != other.settledMillis
            ? settledMillis > other.settledMillis
            : pausedMillis <= other.pausedMillis;
    return mine ? plus(other.effort) : other.plus(effort);
  }
}
