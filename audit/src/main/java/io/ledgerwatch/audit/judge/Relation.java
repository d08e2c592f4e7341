package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;

/** Every reason for which an event joins an entry that began before it. */
enum Relation {
  /** Copies take their snapshots at different times, so they can show one wrong row apart. */
  SAME_DAMAGE(Reach.ALIKE) {
    @Override
    boolean holds(Group group, Event later) {
      // A copy that was gone before it could be read again gave the same value only once.
      boolean sameValue =
          later.is(Kind.WRONG_READ)
              && later.exhibit() instanceof RowExhibit
              && group.cause().hasValueOf(later);
      return group.cause().isDamageAtRest()
          && (later.isDamageAtRest() || sameValue)
          && !later.isWrittenByATransfer()
          && group.any(
              earlier ->
                  earlier.isDamageAtRest()
                      && !Collections.disjoint(earlier.wrongAccounts(), later.wrongAccounts()));
    }
  },

  /** The commit was right on some copies and wrong on others, because their rows differed. */
  DIFFERED_ALREADY(Reach.CARRIED) {
    @Override
    boolean holds(Group group, Event later) {
      // A binlog leaves out a leg whose row had the new balance already.
      boolean mayBeInherited =
          later.isInherited() || later.anomaly().blame() == Anomaly.Blame.UNREAD;
      return !group.blamed().containsAll(group.setting.copies())
          && ((later.isInherited() && group.standsApartIn(later))
              || (mayBeInherited && group.any(earlier -> earlier.involves(later))));
    }
  },

  /** A copy that lacks a commit may refuse, accept and number all later ones by itself. */
  DIVERGED(Reach.CARRIED) {
    @Override
    boolean holds(Group group, Event later) {
      return group.hasDiverged()
          && (later.comparesCopies() ? group.standsApartIn(later) : group.covers(later.copies()));
    }
  },

  /** A copy that lacked commits acknowledged one that the others refused. */
  ACKNOWLEDGED_ALONE(Reach.CARRIED) {
    @Override
    boolean holds(Group group, Event later) {
      return later.exhibit() instanceof LossExhibit loss
          && loss.fork() == null
          && group.cause().is(Kind.MISSING_COMMIT)
          && !later.cleared().isEmpty()
          && group.covers(later.cleared());
    }
  },

  /** One commit, or one transfer, shows several things, and the same copies are wrong in each. */
  SAME_COMMIT(Reach.OWN) {
    @Override
    boolean holds(Group group, Event later) {
      return !later.is(Kind.LOST_HISTORY) && group.any(earlier -> isSeenAgain(earlier, later));
    }

    /** A second sight of a commit that was only carried blames no more than the first. */
    @Override
    Reach reach(Group group, Event later) {
      return group.any(earlier -> isSeenAgain(earlier, later) && !group.carries(earlier))
          ? Reach.OWN
          : Reach.CARRIED;
    }
  },

  /** The same thing again. One of every copy is seen only on those within reach. */
  REPEAT(Reach.OWN) {
    @Override
    boolean holds(Group group, Event later) {
      Event cause = group.cause();
      // A late leg that shares a position with the next torn commit looks like that one's.
      boolean tornAgain =
          cause.is(Kind.MISSING_LEG)
              && later.is(Kind.MISPLACED_LEG)
              && cause.copies().equals(later.copies())
              && later.exhibit() instanceof StepExhibit step
              && step.changes().stream()
                  .map(Exhibit.Change::key)
                  .filter(later.wrongAccounts()::contains)
                  .allMatch(key -> group.any(earlier -> earlier.wrongAccounts().contains(key)));
      // A missing leg looks like a wrong amount if another commit at its position wrote that row.
      boolean tornAlike =
          cause.copies().equals(later.copies())
              && ((hidesAMissingLeg(cause) && later.is(Kind.MISSING_LEG))
                  || (cause.is(Kind.MISSING_LEG) && hidesAMissingLeg(later)));
      return repeats(cause, later)
          || tornAgain
          || tornAlike
          || (later.is(Kind.MISPLACED_COMMIT)
              && cause.showsASwap(group.setting)
              && cause.copies().equals(later.copies()));
    }
  },

  /** A wrong balance stays wrong on its copies, or heals there in a step that looks wrong. */
  SAME_ACCOUNT(Reach.OWN) {
    @Override
    boolean holds(Group group, Event later) {
      return OF_A_BALANCE.contains(later.anomaly().kind())
          && group.any(earlier -> earlier.involves(later) && group.onSameCopies(earlier, later));
    }
  },

  /**
   * A transfer read a wrong balance, and wrote one that is off by as much on every copy. If the
   * step is wrong on the source too, another account of it may have a fault of its own.
   */
  READ_AND_WRITTEN(Reach.CARRIED) {
    @Override
    boolean holds(Group group, Event later) {
      Predicate<Long> wasWrong =
          account ->
              group.any(
                  earlier ->
                      group.wasRead(earlier)
                          && !earlier.copies().containsAll(later.copies())
                          && earlier.hasErrorOf(later, account));
      return later.isWrittenByATransfer()
          && later.wrongAccounts().stream().anyMatch(wasWrong)
          && (mayHaveBeenRead(group, later) || later.wrongAccounts().stream().allMatch(wasWrong));
    }
  },

  /** A follower took a member's wrong row, in a step that cannot be matched with the member's. */
  REPLICATED(Reach.ALIKE) {
    @Override
    boolean holds(Group group, Event later) {
      return OF_A_BALANCE.contains(later.anomaly().kind())
          && group.setting.borrowers().containsAll(later.copies())
          && !later.copies().isEmpty()
          && group.cause().hasValueOf(later);
    }
  },

  /**
   * A copy that lists no changes leaves both wrong rows and wrong commits for one bad commit. But a
   * borrower's slots are its own, so a skip that they show is never an effect of a wrong balance.
   */
  UNLISTED_COPY(Reach.OWN) {
    @Override
    boolean holds(Group group, Event later) {
      boolean shownBySlots =
          group.setting.listsCommits()
              && later.is(Kind.MISSING_COMMIT)
              && group.cause().exhibit() instanceof RowExhibit;
      return !later.is(Kind.LOST_HISTORY)
          && !shownBySlots
          && Effects.ofOneUnlistedCopy(group.setting, group.cause(), later);
    }
  },

  /**
   * A search keeps only the first strikes of a fault that recurs, so the others' effects on its
   * copies may be in any account. Commits that change places also make some seem missing.
   */
  UNKEPT_STRIKE(Reach.OWN) {
    @Override
    boolean holds(Group group, Event later) {
      Event cause = group.cause();
      boolean keptOnFewer =
          later.is(cause.anomaly().kind())
              && cause.copies().containsAll(later.copies())
              && group.events().size() >= FEWEST_KEPT;
      boolean effect =
          OF_A_BALANCE.contains(later.anomaly().kind())
              || cause.is(Kind.MISPLACED_COMMIT)
              || later.is(Kind.MISPLACED_COMMIT);
      return recurs(group)
          && !later.is(Kind.LOST_HISTORY)
          && (keptOnFewer || (effect && group.onSameCopies(cause, later)));
    }
  },

  /**
   * A transfer may have read what such a strike left. No exhibit can show that, so the entry says
   * which copies it took for effects.
   */
  READ_OF_AN_UNKEPT_STRIKE(Reach.PRESUMED) {
    @Override
    boolean holds(Group group, Event later) {
      Event cause = group.cause();
      return later.isWrittenByATransfer()
          && recurs(group)
          && (cause.is(Kind.WRONG_READ) || group.events().size() >= FEWEST_KEPT)
          && mayHaveBeenRead(group, later)
          && group.wasRead(cause)
          && !cause.copies().containsAll(later.copies());
    }
  },

  /**
   * Where commits share a position, or only reads show the rows, one step may hold several commits,
   * so an error that a transfer carried on has another size there. With reads alone, it may also be
   * in an account that no read of its source met, and then shows on several others at once. The
   * entry says which copies it took for effects.
   */
  READ_WITHIN_A_STEP(Reach.PRESUMED) {
    @Override
    boolean holds(Group group, Event later) {
      boolean byReads = !group.setting.listsCommits();
      return (byReads || holdsSeveralTransfers(later))
          && later.isWrittenByATransfer()
          && group.any(
              earlier ->
                  group.wasRead(earlier)
                      && !earlier.copies().containsAll(later.copies())
                      && (earlier.involves(later)
                          || (byReads
                              && later.copies().size() > 1
                              && Collections.disjoint(earlier.copies(), later.copies()))));
    }
  },

  /** See {@link Effects}. */
  UNSETTLED(Reach.CARRIED) {
    @Override
    boolean holds(Group group, Event later) {
      return group.any(earlier -> Effects.follow(group.setting, earlier, later));
    }
  };

  /** What a relation says of the later event's copies. */
  enum Reach {
    /** They have the cause too. */
    ALIKE,
    /** They are at fault themselves, so the entry must list them. */
    OWN,
    /** They may only have been given what a blamed copy got wrong. */
    CARRIED,
    /** The same, though no exhibit shows it, so the entry must say where and when. */
    PRESUMED
  }

  /** A search that has left strikes out has kept at least this many. */
  static final int FEWEST_KEPT = 4;

  /** These can come of a balance that was wrong already on the same copy. */
  private static final Set<Kind> OF_A_BALANCE =
      EnumSet.of(
          Kind.WRONG_AMOUNT,
          Kind.WRONG_BALANCE,
          Kind.STRAY_WRITE,
          Kind.MISPLACED_LEG,
          Kind.DAMAGED_ROW,
          Kind.UNDONE_COMMIT,
          Kind.WRONG_READ);

  private final Reach reach;

  Relation(Reach reach) {
    this.reach = reach;
  }

  abstract boolean holds(Group group, Event later);

  /** Whether one account is enough for it, though the event may have others. */
  boolean goesByAccount() {
    return this == SAME_ACCOUNT || this == READ_AND_WRITTEN;
  }

  Reach reach(Group group, Event later) {
    return reach;
  }

  /**
   * A transfer that read a stored row is right on that copy. So a commit that is wrong there too
   * comes of no such read, unless it met another row there, that copy's reads are wrong, or its
   * rows heal.
   */
  private static boolean mayHaveBeenRead(Group group, Event later) {
    Event cause = group.cause();
    return cause.is(Kind.WRONG_READ)
        || !later.copies().containsAll(cause.copies())
        || metDifferentRows(later)
        || (cause.is(Kind.MISSING_LEG) && group.any(one -> one.is(Kind.STRAY_WRITE)));
  }

  private static boolean isSeenAgain(Event earlier, Event later) {
    return earlier.isOfCommitOf(later) && earlier.blamesAlike(later);
  }

  private static boolean hidesAMissingLeg(Event event) {
    return event.is(Kind.WRONG_AMOUNT) && holdsSeveralTransfers(event) && event.isShortOfLegs();
  }

  private static boolean holdsSeveralTransfers(Event event) {
    return event.exhibit() instanceof StepExhibit step
        && step.changes().stream().filter(change -> Text.isSlot(change.key())).count() > 1;
  }

  private static boolean metDifferentRows(Event event) {
    return event.anomalies().stream()
            .flatMap(anomaly -> anomaly.accounts().stream())
            .map(view -> Arrays.asList(view.account(), view.expected()))
            .distinct()
            .count()
        > event.wrongAccounts().size();
  }

  private static boolean recurs(Group group) {
    Event cause = group.cause();
    return group.events().stream()
        .skip(1)
        .anyMatch(one -> one.isInherited() == cause.isInherited() && repeats(cause, one));
  }

  private static boolean repeats(Event first, Event later) {
    Set<String> fewer =
        first.copies().size() <= later.copies().size() ? first.copies() : later.copies();
    Set<String> more = fewer.equals(first.copies()) ? later.copies() : first.copies();
    return later.is(first.anomaly().kind())
        && more.containsAll(fewer)
        && (fewer.size() > 1 || more.size() <= 1)
        && (more.equals(first.copies()) || first.blamesAlike(later));
  }
}
