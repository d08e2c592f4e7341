package io.ledgerwatch.audit.exhibit;

/**
 * Two readings of a follower's own count of the changes to the run's rows that it has left out.
 *
 * @param after it had gone past this position when the count had not risen
 * @param through the members had gone no further when it had
 * @param markers whether they are writes to markers
 */
public record DropsExhibit(
    String copy, long was, long is, long after, long through, boolean markers) implements Exhibit {

  @Override
  public String subject() {
    return "drops of " + copy;
  }

  @Override
  public long fullness() {
    return -through;
  }
}
