package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One member as it is now, against the commits that it had shown or has passed over.
 *
 * @param shownThrough the position through which its history had agreed with another copy's
 * @param first the log's record of the first transfer that its slots lack
 * @param position where that transfer was; 0 if it is known only to have been verified
 * @param startKnown whether it can lack no earlier one
 * @param reached what that transfer's slot has reached on each member that answered
 * @param passed a position that it had passed, by its own or by a heartbeat, marker or fence that
 *     it shows
 * @param later a committed transfer that it holds, and that came after the first
 * @param shared whether most members hold the first, and it has not merely left them: they hold the
 *     later one too, or there is none and it lacks a heartbeat that it had shown
 * @param whole whether its balances were read, and follow from the receipts that it holds
 * @param mayMisread whether it has no history to go by, and tells of no restart since it showed a
 *     heartbeat that it now lacks
 */
public record MemberRollback(
    String copy,
    long shownThrough,
    Transfer first,
    long position,
    boolean startKnown,
    Map<String, Long> reached,
    long passed,
    @Nullable Transfer later,
    boolean shared,
    Finding.Lost lost,
    boolean whole,
    boolean mayMisread)
    implements Exhibit {
  @Override
  public List<Lack> restsOn() {
    return List.of(new Lack(copy, TransferId.of(first)));
  }

  @Override
  public String subject() {
    return "lapse of " + copy;
  }

  @Override
  public long fullness() {
    long known = (position > 0 && startKnown ? 4L : 0) | (whole ? 2 : 0) | (lost.exact() ? 1 : 0);
    return known << 60 | lost.transfers() << 8 | reached.size();
  }
}
