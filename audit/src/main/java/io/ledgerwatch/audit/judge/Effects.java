package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.exhibit.DropsExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.ListingExhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.MemberRollback;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StoredRowExhibit;
import io.ledgerwatch.audit.exhibit.VanishedExhibit;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Tells whether one event explains another that may sort before it, as its bounds are wider. */
final class Effects {
  private Effects() {}

  /** Takes all events, earliest first. A row was wrong before the first commit that met it. */
  static boolean followAny(Setting setting, List<Event> causes, Event effect) {
    return causes.stream()
        .takeWhile(cause -> setting.listsCommits() || !met(cause, effect))
        .anyMatch(cause -> follow(setting, cause, effect));
  }

  /** Whether a transfer went on from a row that was damaged already. */
  static boolean met(Event commit, Event damage) {
    return damage.exhibit() instanceof RowExhibit
        && commit.isWrittenByATransfer()
        && commit.met(damage);
  }

  static boolean follow(Setting setting, Event cause, Event effect) {
    if (cause.exhibit() instanceof DropsExhibit || effect.exhibit() instanceof DropsExhibit) {
      return DropRule.explains(cause, effect);
    }
    if (cause.is(Kind.SPLIT_BRAIN)) {
      return ofASplit(cause, effect);
    }
    return ofGoingBack(cause, effect)
        || ofALapse(cause, effect)
        || ofARestoredFollower(cause, effect)
        || (cause.is(Kind.LOST_HISTORY)
            ? ofALoss(cause, effect) || ofALendersLoss(setting, cause, effect)
            : inAGap(setting, cause, effect)
                || isHalfOfASwap(cause, effect)
                || ofAHistoryReadInTurns(cause, effect)
                || ofWrongSlots(setting, cause, effect)
                || ofDamagedSlots(cause, effect)
                || ofChangedReceipts(setting, cause, effect)
                || ofAnAbsentRow(cause, effect)
                || ofALeftOutWrite(setting, cause, effect)
                || (reaches(cause, effect) && ofAnUnlistedCopy(setting, cause, effect)));
  }

  static boolean ofOneUnlistedCopy(Setting setting, Event one, Event other) {
    return setting.listsCommits()
        ? one.copies().equals(other.copies())
            && setting.borrowers().containsAll(one.copies())
            && !isBesideASkip(one, other)
        : other.exhibit() instanceof RowExhibit
            ? one.copies().containsAll(other.copies())
            : !Collections.disjoint(one.copies(), other.copies()) && one.blamesAlike(other);
  }

  /** A commit that a borrower skipped explains no wrong balance in another account. */
  private static boolean isBesideASkip(Event skip, Event row) {
    return skip.is(Kind.MISSING_COMMIT)
        && skip.exhibit() instanceof PlacementExhibit
        && row.exhibit() instanceof RowExhibit
        && !skip.involves(row);
  }

  /**
   * A copy that misplaces commits may show one a window early. Until the next window has been
   * searched too, all other copies seem to lack it.
   */
  static boolean isHalfOfASwap(Event cause, Event effect) {
    return cause.is(Kind.MISPLACED_COMMIT)
        && effect.is(Kind.MISSING_COMMIT)
        && !effect.showsDivergence()
        && effect.filings().stream().allMatch(one -> one.exhibit() instanceof PlacementExhibit)
        && effect.copies().size() > cause.copies().size()
        && effect.cleared().equals(cause.copies());
  }

  /**
   * A copy may go back between the readings of two windows. The later one then goes on from what a
   * commit left, and the earlier one lacks that commit.
   */
  private static boolean ofAHistoryReadInTurns(Event cause, Event effect) {
    return cause.is(Kind.MISSING_COMMIT)
        && cause.anomaly().blame() == Anomaly.Blame.OWN
        && effect.is(Kind.DAMAGED_ROW)
        && cause.copies().containsAll(effect.copies())
        && reaches(cause, effect)
        && effect.holdsWhatWasDueIn(cause);
  }

  /** Each side lacks the other's commits, and numbers its own alike. */
  private static boolean ofASplit(Event cause, Event effect) {
    return !effect.is(Kind.SPLIT_BRAIN)
        && (effect.is(Kind.WRONG_READ)
            || effect.exhibit() instanceof DisputeExhibit
            || (!effect.isWrongInItself() && reaches(cause, effect)));
  }

  /**
   * The copies had agreed up to there. The member has since used those versions again, in its
   * history and its replies, beginning with those of the markers before its first lost transfer.
   */
  private static boolean ofALapse(Event cause, Event effect) {
    return cause.exhibit() instanceof MemberRollback lapse
        && effect.comparesCopies()
        && !effect.is(Kind.LOST_HISTORY)
        && !effect.is(Kind.DAMAGED_ROW)
        && effect.anomaly().badAt() <= lapse.shownThrough();
  }

  /** It applies later commits to rows that are outdated or absent, and so gets those wrong too. */
  private static boolean ofARestoredFollower(Event cause, Event effect) {
    return cause.exhibit() instanceof VanishedExhibit
        && !(effect.exhibit() instanceof VanishedExhibit)
        && cause.copies().equals(effect.copies());
  }

  /** The store may have gone back between two answers, or between one copy's and the others'. */
  private static boolean ofGoingBack(Event cause, Event effect) {
    return cause.exhibit() instanceof LossExhibit loss
        && loss.fork() != null
        && effect.anomaly().badAt() > loss.after()
        && (effect.is(Kind.WRONG_READ)
            ? !(effect.exhibit() instanceof ReadsExhibit)
            : effect.is(Kind.MISSING_COMMIT)
                && (!effect.anomaly().isPlaced()
                    || effect.copies().size() > 1
                    || lacksNoTransfer(effect))
                && !effect.exhibit().showsALoss());
  }

  /**
   * A loss is placed at its first transfer, and may have taken fences and heartbeats before that.
   */
  private static boolean lacksNoTransfer(Event missing) {
    return missing.exhibit() instanceof StepExhibit step && step.changes().isEmpty();
  }

  /**
   * After a loss, only a commit that is wrong in itself can be judged. A copy that went back must
   * have listed it twice, as one answer may mix the commits before and after. The side of a fork
   * that lost also gave replies, which the other may contradict sooner.
   */
  private static boolean ofALoss(Event cause, Event effect) {
    return reaches(cause, effect)
        ? !effect.is(Kind.LOST_HISTORY)
            && (!effect.isWrongInItself()
                || (cause.copies().containsAll(effect.copies())
                    && effect.anomaly().badAt() >= cause.anomaly().badAt()
                    && effect.filings().stream().noneMatch(Filing::isConfirmed)))
        : (effect.is(Kind.MISPLACED_COMMIT) || effect.is(Kind.ABORTED_COMMIT))
            && effect.copies().equals(cause.copies());
  }

  /** A borrowed history joins answers from before and after its lender went back. */
  private static boolean ofALendersLoss(Setting setting, Event cause, Event effect) {
    return cause.copies().contains(setting.copies().get(0))
        && setting.borrowers().containsAll(effect.copies())
        && ((effect.isWrongInItself() && effect.anomaly().badAt() >= cause.anomaly().badAt())
            || isOfALostTransfer(effect.exhibit(), cause.anomaly().badAt()));
  }

  /** A borrower puts a receipt that its lender no longer lists before the first lost version. */
  private static boolean isOfALostTransfer(Exhibit exhibit, long firstLost) {
    Stream<Transfer> logged =
        exhibit instanceof PlacementExhibit placement
            ? Stream.ofNullable(placement.logged())
            : exhibit instanceof StepExhibit step ? step.logged().stream() : Stream.empty();
    return logged.anyMatch(transfer -> transfer.version() >= firstLost);
  }

  /** Across a gap a row is known only to have gone wrong somewhere, unless a commit shows where. */
  private static boolean inAGap(Setting setting, Event cause, Event effect) {
    return effect.isHeldAgainstAnotherCopy()
        && !(cause.exhibit() instanceof RowExhibit)
        && (cause.anomaly().blame() == Anomaly.Blame.OWN || cause.showsASwap(setting))
        && cause.copies().containsAll(effect.copies())
        && cause.wrongAccounts().containsAll(effect.wrongAccounts());
  }

  /** Reads are judged, and snapshots rolled back, by slots that this copy has filled wrongly. */
  private static boolean ofWrongSlots(Setting setting, Event cause, Event effect) {
    return setting.listsCommits()
        && cause.exhibit() instanceof PlacementExhibit
        && effect.is(Kind.WRONG_READ)
        && !(effect.exhibit() instanceof ListingExhibit)
        && cause.copies().equals(effect.copies());
  }

  /**
   * What changed a copy's accounts at rest may have set its slots back too, which reads then show.
   */
  private static boolean ofDamagedSlots(Event cause, Event effect) {
    return cause.isDamageAtRest()
        && cause.exhibit() instanceof RowExhibit
        && !cause.outlastedWrongReads()
        && effect.exhibit() instanceof ReadsExhibit read
        && ReadRule.isOfASlot(read.reads())
        && cause.copies().equals(effect.copies());
  }

  /** With no row history, a copy's commits are worked out from its receipts. */
  private static boolean ofChangedReceipts(Setting setting, Event cause, Event effect) {
    return !setting.listsCommits()
        && cause.is(Kind.DAMAGED_ROW)
        && cause.exhibit() instanceof StoredRowExhibit row
        && Text.isSlot(row.key())
        && (effect.exhibit() instanceof StepExhibit || effect.exhibit() instanceof PlacementExhibit)
        && cause.copies().equals(effect.copies());
  }

  /** A copy that skips the update of a row that it lacks applies only the rest of a transfer. */
  private static boolean ofAnAbsentRow(Event cause, Event effect) {
    return (cause.is(Kind.MALFORMED_ROW)
            || cause.is(Kind.DAMAGED_ROW)
            || cause.is(Kind.BAD_OPENING))
        && effect.is(Kind.MISSING_LEG)
        && !effect.wrongAccounts().isEmpty()
        && effect.wrongAccounts().stream()
            .allMatch(
                account ->
                    effect.copies().stream()
                        .allMatch(copy -> wasDeleted(cause, effect, copy, account)))
        && mayPrecede(cause, effect);
  }

  /** A search keeps only some rows of a large deletion. The others are seen to be gone later. */
  private static boolean wasDeleted(Event cause, Event effect, String copy, long account) {
    return cause.showsNoRow(copy, account)
        || (effect.showsNoRow(copy, account)
            && cause.wrongAccounts().stream().anyMatch(kept -> cause.showsNoRow(copy, kept)));
  }

  /** Commits that no member has placed share a position, so their copy's own order decides. */
  private static boolean mayPrecede(Event cause, Event effect) {
    if (cause.exhibit() instanceof StepExhibit first
        && effect.exhibit() instanceof StepExhibit second
        && first.grain() == StepExhibit.Grain.POSITION
        && first.copy().equals(second.copy())) {
      return first.changes().stream()
          .anyMatch(one -> second.changes().stream().anyMatch(other -> one.own() < other.own()));
    }
    return reaches(cause, effect);
  }

  /**
   * A borrowed history goes on from a write that was left out of it. If that one took back the
   * row's change before it, the earlier commit seems undone.
   */
  private static boolean ofALeftOutWrite(Setting setting, Event cause, Event effect) {
    long undone = effect.anomaly().badAt();
    long good = cause.anomaly().goodThrough();
    return (cause.is(Kind.MISSING_LEG) || cause.is(Kind.MISSING_COMMIT))
        && effect.is(Kind.UNDONE_COMMIT)
        && setting.listsCommits()
        && ofOneUnlistedCopy(setting, cause, effect)
        && cause.involves(effect)
        && effect.exhibit() instanceof RowExhibit row
        && row.observations().stream()
            .noneMatch(seen -> seen.position() > undone && seen.position() <= good);
  }

  /**
   * A history that is borrowed, or worked out from reads, no longer tells what the rows should be.
   * Such a row's error may have been carried on before the step that was found first.
   */
  private static boolean ofAnUnlistedCopy(Setting setting, Event cause, Event effect) {
    return cause.exhibit() instanceof RowExhibit
        ? !setting.listsCommits()
            && effect.isInherited()
            && Collections.disjoint(cause.copies(), effect.copies())
            && cause.involves(effect)
        : effect.exhibit() instanceof RowExhibit && ofOneUnlistedCopy(setting, cause, effect);
  }

  private static boolean reaches(Event cause, Event effect) {
    return effect.anomaly().badAt() > cause.anomaly().goodThrough();
  }
}
