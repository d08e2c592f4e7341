package io.ledgerwatch.api;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** What the store said to each transaction of a batch. Each is unknown until it is set. */
public final class Commits {
  /** The answers that a store can give. */
  public enum Status {
    /** Anything that is not one of the others: a timeout, a lost connection, an untyped error. */
    UNKNOWN,
    /** Committed at exactly the version given, or with version 0 if replies carry none. */
    COMMITTED,
    /** Committed at the version given or before it. */
    COMMITTED_BY,
    /** Never sent, or sent once and refused with a typed, definite error. It will never commit. */
    REFUSED;

    public boolean isCommitted() {
      return this == COMMITTED || this == COMMITTED_BY;
    }
  }

  /** What {@link #member} gives if the adapter has not said. */
  public static final int NO_MEMBER = -1;

  private final Status[] statuses;
  private final long[] versions;
  private final short[] members;
  private final long[] heardAt;
  private final boolean[] confined;
  private final boolean[] early;

  private final Queue<String> errors = new ConcurrentLinkedQueue<>();

  public Commits(int transactions) {
    statuses = new Status[transactions];
    versions = new long[transactions];
    members = new short[transactions];
    heardAt = new long[transactions];
    confined = new boolean[transactions];
    early = new boolean[transactions];
    Arrays.fill(members, (short) NO_MEMBER);
    Arrays.fill(statuses, Status.UNKNOWN);
  }

  /** The answers to a batch of which nothing has been sent. */
  public static Commits refused(int transactions) {
    Commits answers = new Commits(transactions);
    Arrays.fill(answers.statuses, Status.REFUSED);
    return answers;
  }

  public int size() {
    return statuses.length;
  }

  public Status status(int transaction) {
    return statuses[transaction];
  }

  /** The version of a committed transaction; 0 for the others. */
  public long version(int transaction) {
    return versions[transaction];
  }

  /** The index of the endpoint that a transaction was sent to, or {@link #NO_MEMBER}. */
  public int member(int transaction) {
    return members[transaction];
  }

  /** Optional. A report then names the member that acknowledged a bad commit. */
  public void sentTo(int transaction, int endpoint) {
    members[transaction] = (short) endpoint;
  }

  /**
   * Optional, for an adapter that gets a batch's answers one by one. An outage then ends with the
   * first commit among them, and not with the slowest answer.
   *
   * @param nanoTime of {@link System#nanoTime}
   */
  public void heard(int transaction, long nanoTime) {
    heardAt[transaction] = nanoTime;
  }

  /** When a transaction's answer came, if the adapter has said. */
  public OptionalLong heardAt(int transaction) {
    return heardAt[transaction] == 0 ? OptionalLong.empty() : OptionalLong.of(heardAt[transaction]);
  }

  /**
   * Optional. Says that a transaction was refused because the adapter keeps a user's ledger from
   * writing outside the run. The store was working, so that is no outage of its.
   */
  public void confined(int transaction) {
    confined[transaction] = true;
  }

  public boolean wasConfined(int transaction) {
    return confined[transaction];
  }

  /**
   * Optional. Says that the member which took a transaction may show it before it has applied what
   * other members acknowledged earlier. Without {@link #sentTo}, that may be any member.
   */
  public void showsEarly(int transaction) {
    early[transaction] = true;
  }

  /**
   * Whether a member may show a transaction so. {@link #NO_MEMBER} is a follower, which any may
   * feed.
   */
  public boolean mayShowEarly(int transaction, int member) {
    return early[transaction]
        && (members[transaction] == member
            || member == NO_MEMBER
            || members[transaction] == NO_MEMBER);
  }

  /**
   * Optional. The store's words for why a transaction failed, which the report counts and shows.
   */
  public void noteError(String message) {
    errors.add(message);
  }

  public Collection<String> errors() {
    return Collections.unmodifiableCollection(errors);
  }

  /** Takes over all that is known of a part of the batch, whose transactions have these places. */
  public void put(int[] places, Commits part) {
    errors.addAll(part.errors);
    for (int i = 0; i < places.length; i++) {
      set(places[i], part.status(i), part.version(i));
      members[places[i]] = part.members[i];
      heardAt[places[i]] = part.heardAt[i];
      confined[places[i]] = part.confined[i];
      early[places[i]] = part.early[i];
    }
  }

  public void set(int transaction, Status status, long version) {
    statuses[transaction] = status;
    versions[transaction] = version;
  }
}
