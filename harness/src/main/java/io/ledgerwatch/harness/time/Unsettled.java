package io.ledgerwatch.harness.time;

/**
 * The workers' effort for as long as late word may still change it. Any two merge.
 *
 * @param settledMillis the end of the last gap between commits that has been accounted for
 * @param pausedMillis the length of all pauses until then
 */
public record Unsettled(long settledMillis, long pausedMillis, Effort effort) {
  /** More than a stall can leave: it is a pause as a whole, once it has lasted some seconds. */
  private static final int MOST_OFFERS = 64;

  public Unsettled {
    Spans commits = effort.commits().since(settledMillis);
    Spans offers = effort.offers().since(commits.all().get(0).to()).latest(MOST_OFFERS);
    effort = new Effort(commits, offers);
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
