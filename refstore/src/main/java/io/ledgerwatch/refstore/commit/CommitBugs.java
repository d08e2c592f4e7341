package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.refstore.Bug;
import io.ledgerwatch.refstore.feed.Numbers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The resolver's last step with its mistakes in. Each strikes only a transaction that has a leg
 * down, and a leg up or an inserted row, and only where a client could see the difference.
 */
final class CommitBugs {
  private static final int REMEMBERED_ROWS = 1 << 16;
  private static final long REFUSED = 0;
  private static final long PASSED_OVER = -1;

  private final Switches switches;
  private List<Transactions> tornOff = new ArrayList<>();

  /** The numbers that rows hold now, as far as they were written while a bug was armed. */
  private final Map<Long, Long> current =
      new LinkedHashMap<>() {
        private static final long serialVersionUID = 1;

        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, Long> eldest) {
          return size() > REMEMBERED_ROWS;
        }
      };

  CommitBugs(Switches switches) {
    this.switches = switches;
  }

  /** While this is true, every transaction must go through {@link #commit}. */
  boolean watching() {
    for (int i = 0; i < switches.orders().size(); i++) {
      if (switches.orders().get(i).bug() != Bug.LOST_REPLIES) {
        return true;
      }
    }
    if (!current.isEmpty()) {
      current.clear();
    }
    return false;
  }

  /** Another group has the values of these transactions. */
  void forget(Outline outline, byte[] steps) {
    for (int t = 0; t < steps.length && !current.isEmpty() && watching(); t++) {
      for (int i = outline.firstWrite(t); steps[t] > 0 && i < outline.endWrite(t); i++) {
        current.remove(outline.keys().get(i));
      }
    }
  }

  /** The credits to send to another group, once the entry just made has committed. */
  List<Transactions> takeTornOff() {
    List<Transactions> taken = tornOff;
    tornOff = new ArrayList<>();
    return taken;
  }

  /** Commits or refuses, rightly or not. Returns the version that the client is told, or 0. */
  long commit(Attempt attempt, Draft draft) {
    int firstNew = draft.size();
    long told = decide(attempt, draft);
    for (int i = firstNew; i < draft.size(); i++) {
      current.remove(draft.key(i));
      if (draft.number(i) != Numbers.NONE) {
        current.put(draft.key(i), draft.number(i));
      }
    }
    return told;
  }

  /**
   * Whether {@code lost-update} is armed, and would commit this conflicting transaction as it is.
   */
  boolean wouldLoseAnUpdate(Attempt attempt, Draft draft) {
    return watching()
        && switches.orders().stream().anyMatch(order -> order.bug() == Bug.LOST_UPDATE)
        && attempt.leg(-1) >= 0
        && applies(Bug.LOST_UPDATE, attempt)
        && losesAnUpdate(attempt, draft);
  }

  private long decide(Attempt attempt, Draft draft) {
    if (attempt.leg(-1) >= 0) {
      for (Switches.Order order : switches.orders()) {
        long told =
            applies(order.bug(), attempt) ? strike(order.bug(), attempt, draft) : PASSED_OVER;
        if (told != PASSED_OVER) {
          switches.strike(order, draft.version());
          return told;
        }
      }
    }
    return attempt.conflict() ? REFUSED : draft.add(attempt.batch(), attempt.transaction());
  }

  private static boolean applies(Bug bug, Attempt attempt) {
    boolean needsAnInsert = bug == Bug.LOST_INSERT || bug == Bug.WRITE_SKEW;
    return attempt.conflict() == (bug == Bug.LOST_UPDATE || bug == Bug.WRITE_SKEW)
        && (needsAnInsert ? attempt.insert() : attempt.leg(1)) >= 0;
  }

  private long strike(Bug bug, Attempt attempt, Draft draft) {
    int credit = attempt.leg(1);
    int debit = attempt.leg(-1);
    return switch (bug) {
      case LOST_UPDATE ->
          losesAnUpdate(attempt, draft)
              ? draft.add(attempt.batch(), attempt.transaction())
              : PASSED_OVER;
      case WRITE_SKEW ->
          missesARow(attempt, draft)
              ? draft.add(attempt.batch(), attempt.transaction())
              : PASSED_OVER;
      case LOST_INSERT -> without(attempt, attempt.insert(), draft).end();
      case LOST_ACKED_COMMIT -> attempt.heard() ? draft.end() : PASSED_OVER;
      case ABORTED_BUT_APPLIED -> attempt.heard() ? applyAndRefuse(attempt, draft) : PASSED_OVER;
      case TORN_COMMIT -> without(attempt, credit, draft).end();
      case TORN_ACROSS_GROUPS -> tearOff(attempt, credit, draft);
      case APPLIED_TWICE -> applyTwice(attempt, draft);
      case MISROUTED_CREDIT -> misroute(attempt, credit, draft);
      case MISSING_ROW -> replace(attempt, credit, attempt.key(credit), null, draft);
      case NEGATIVE_ROW -> replace(attempt, debit, attempt.key(debit), "-1", draft);
      case GARBLED_ROW -> replace(attempt, credit, attempt.key(credit), "NaN", draft);
      case EXTRA_ROW -> {
        long index = Keys.FIRST_STRAY + Integer.toUnsignedLong((int) draft.version());
        long stray = Keys.of(Keys.table(attempt.key(credit)), index);
        yield replace(attempt, -1, stray, attempt.after(credit), draft);
      }
      default -> PASSED_OVER;
    };
  }

  /** Only legs may conflict, and one of them must overwrite a number that it never saw. */
  private boolean losesAnUpdate(Attempt attempt, Draft draft) {
    boolean overwrites = false;
    for (int write = attempt.first(); write < attempt.end(); write++) {
      if (draft.conflictsWith(attempt.batch(), write)) {
        Long now = current.get(attempt.key(write));
        if (now == null || attempt.difference(write) == 0) {
          return false;
        }
        overwrites |= now != attempt.before(write);
      }
    }
    return overwrites;
  }

  /** Only reads may conflict, and each must have found no row where there is one now. */
  private boolean missesARow(Attempt attempt, Draft draft) {
    Transactions batch = attempt.batch();
    return IntStream.range(attempt.first(), attempt.end())
        .filter(write -> draft.conflictsWith(batch, write))
        .allMatch(write -> batch.isRead(write) && current.containsKey(attempt.key(write)));
  }

  private long tearOff(Attempt attempt, int credit, Draft draft) {
    long version = without(attempt, credit, draft).end();
    Transactions alone = new Transactions(1);
    alone.keys().add(attempt.key(credit));
    alone.stamps().add(version);
    alone.expected().add(attempt.batch().expected(), credit);
    alone.values().add(attempt.batch().values(), credit);
    alone.end();
    tornOff.add(alone);
    return version;
  }

  private static long applyAndRefuse(Attempt attempt, Draft draft) {
    draft.add(attempt.batch(), attempt.transaction());
    return REFUSED;
  }

  private static long applyTwice(Attempt attempt, Draft draft) {
    int debit = attempt.leg(-1);
    if (attempt.after(debit) + attempt.difference(debit) < 0) {
      return PASSED_OVER;
    }
    long told = draft.add(attempt.batch(), attempt.transaction());
    for (int write = attempt.first(); write < attempt.end(); write++) {
      long difference = attempt.difference(write);
      if (difference == 0) {
        draft.copy(attempt.batch(), write);
      } else {
        draft.write(attempt.key(write), Numbers.text(attempt.after(write) + difference));
      }
    }
    draft.end();
    return told;
  }

  private long misroute(Attempt attempt, int credit, Draft draft) {
    for (Map.Entry<Long, Long> row : current.entrySet()) {
      long key = row.getKey();
      if (Keys.table(key) == Keys.table(attempt.key(credit)) && !attempt.writes(key)) {
        return replace(attempt, credit, key, row.getValue() + attempt.difference(credit), draft);
      }
    }
    return PASSED_OVER;
  }

  private static long replace(
      Attempt attempt, int dropped, long key, @Nullable Object value, Draft draft) {
    without(attempt, dropped, draft).write(key, value == null ? null : Numbers.text(value));
    return draft.end();
  }

  private static Draft without(Attempt attempt, int dropped, Draft draft) {
    for (int write = attempt.first(); write < attempt.end(); write++) {
      if (write != dropped) {
        draft.copy(attempt.batch(), write);
      }
    }
    return draft;
  }
}
