package io.ledgerwatch.refstore;

import io.ledgerwatch.hosted.Switch;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The switches of the reference store: its bugs, and the controls that must never fail a run. */
public enum Bug {
  LOST_UPDATE(Kind.BUG, Site.COMMIT, "commits a transaction despite a real conflict"),
  TORN_REPLICATION(Kind.BUG, Site.ANY_COPY, "one copy drops one leg of a commit"),
  SKIPPED_STREAM_ENTRY(Kind.BUG, Site.STREAM, "the follower skips a whole commit"),
  DUPLICATED_STREAM_ENTRY(
      Kind.BUG, Site.STREAM, "the follower applies an old commit again, over newer rows"),
  LOST_ACKED_COMMIT(Kind.BUG, Site.COMMIT, "a commit is acknowledged, then is on no copy"),
  SILENT_CORRUPTION(
      Kind.BUG, Site.ANY_COPY, "on one copy, a commit also changes an account that it never wrote"),
  TORN_COMMIT(Kind.BUG, Site.COMMIT, "one leg of a commit is missing on every copy"),
  ABORTED_BUT_APPLIED(Kind.BUG, Site.COMMIT, "a transaction is refused, yet applied"),
  APPLIED_TWICE(Kind.BUG, Site.COMMIT, "an internal retry moves the money twice"),
  MISROUTED_CREDIT(Kind.BUG, Site.COMMIT, "the credit goes to another account, on every copy"),
  SKIPPED_REPLICA_ENTRY(Kind.BUG, Site.LOG_COPY, "a replica advances without applying a commit"),
  LATE_LEG(Kind.BUG, Site.ANY_COPY, "one copy applies a leg under a later version"),
  REORDERED_STREAM_ENTRY(Kind.BUG, Site.STREAM, "the follower swaps two commits on one account"),
  BIT_ROT(Kind.BUG, Site.ANY_COPY, "a stored balance changes in place; no commit is to blame"),
  PREMATURE_SNAPSHOT(
      Kind.BUG, Site.ANY_COPY, "for 10 s, a copy serves its newest versions half applied"),
  COLLECTED_SNAPSHOT(
      Kind.BUG,
      Site.ANY_COPY,
      "for 10 s, a copy ignores the pin and serves collected versions, with holes and no error"),

  RESTORED_BACKUP(
      Kind.FAILURE, Site.COMMIT, "the store goes back to a backup, and uses its numbers again"),
  RESTORED_MEMBERS(Kind.FAILURE, Site.COMMIT, "all copies but the follower go back to a backup"),
  LOST_EVERYTHING(
      Kind.FAILURE, Site.COMMIT, "the store loses every row, and starts again from nothing"),
  FORKED_HISTORY(
      Kind.FAILURE, Site.COMMIT, "a failover drops acknowledged commits that only the primary had"),
  SLIPPED_NUMBERS(
      Kind.FAILURE, Site.ANY_COPY, "one copy gives every later commit a position one too high"),
  ROUNDED_BALANCE(Kind.FAILURE, Site.STREAM, "the stream rounds a balance above 2^53"),

  EMPTY_READS(Kind.FAILURE, Site.ANY_COPY, "for 1 s, one shard of a copy answers with no rows"),
  OUTDATED_READS(Kind.FAILURE, Site.ANY_COPY, "for 1 s, one shard of a copy answers with old rows"),
  HIDDEN_COMMIT(
      Kind.FAILURE, Site.ANY_COPY, "for 1 s, a copy hides one commit while later ones show"),
  STALE_READS(
      Kind.FAILURE,
      Site.PRIMARY,
      "for 1 s, one shard gives stale rows though fresh ones are promised"),

  TORN_TOTAL(
      Kind.FAILURE,
      Site.ANY_COPY,
      "for 10 s, a copy's own sum lacks one leg, though its rows are right"),

  TORN_ACROSS_GROUPS(
      Kind.FAILURE, Site.COMMIT, "one commit group logs a debit, and another its credit, later"),
  LOST_INSERT(Kind.FAILURE, Site.COMMIT, "a commit takes a hold's money, and inserts no row"),
  RESURRECTED_ROW(
      Kind.FAILURE, Site.ANY_COPY, "on one copy, a later commit brings a deleted row back"),
  WRITE_SKEW(
      Kind.FAILURE,
      Site.COMMIT,
      "commits a transaction though a row that it only read has changed"),
  MISSING_ROW(Kind.BAD_ROW, Site.COMMIT, "a commit deletes a row instead of writing it"),
  EXTRA_ROW(Kind.BAD_ROW, Site.COMMIT, "a commit also creates a row that nobody wrote"),
  NEGATIVE_ROW(Kind.BAD_ROW, Site.COMMIT, "a commit stores a negative number in a row"),
  GARBLED_ROW(Kind.BAD_ROW, Site.COMMIT, "a commit stores text that is not a number in a row"),

  REDELIVERY(Kind.CONTROL, Site.STREAM, "the stream delivers old commits again, which is legal"),
  REPLICA_BEHIND(Kind.CONTROL, Site.ANY_COPY, "a copy falls far behind, then catches up"),
  LOST_REPLIES(
      Kind.CONTROL, Site.COMMIT, "for 10 s, some commit requests and replies are lost or late"),
  HISTORY_COLLECTED(
      Kind.CONTROL, Site.ANY_COPY, "a copy collects pinned history, and says so when it is read"),
  UNTOLD_ROLLBACK(
      Kind.CONTROL, Site.COMMIT, "a failover takes back commits of which nobody was told");

  /** What a switch is for. */
  public enum Kind {
    /** One of the sixteen listed bugs. */
    BUG,
    /**
     * A bug that loses history, or gets numbers or reads wrong. Some need a mode, a large bank, or
     * holds.
     */
    FAILURE,
    /**
     * A bug that leaves a row missing, extra or malformed. It can be planted, but is not listed.
     */
    BAD_ROW,
    /** Legal behaviour that resembles a bug. */
    CONTROL
  }

  private enum Site {
    COMMIT,
    ANY_COPY,
    LOG_COPY,
    PRIMARY,
    STREAM
  }

  private final Kind kind;
  private final Site site;
  private final String description;

  Bug(Kind kind, Site site, String description) {
    this.kind = kind;
    this.site = site;
    this.description = description;
  }

  /** The switch with this {@link #label}. */
  public static Optional<Bug> named(String label) {
    return Arrays.stream(values()).filter(bug -> bug.label().equals(label)).findFirst();
  }

  /** Its name in plans and reports, such as {@code lost-update}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public Kind kind() {
    return kind;
  }

  public String description() {
    return description;
  }

  /** The copies that it can be planted on; none if it acts in the commit tier, on all at once. */
  public List<String> copies() {
    return switch (site) {
      case COMMIT -> List.of();
      case ANY_COPY -> RefStoreLayout.COPIES;
      case LOG_COPY -> RefStoreLayout.COPIES.subList(0, 3);
      case PRIMARY -> List.of(RefStoreLayout.PRIMARY);
      case STREAM -> List.of(RefStoreLayout.FOLLOWER);
    };
  }

  public Optional<String> defaultCopy() {
    return switch (site) {
      case COMMIT -> Optional.empty();
      case ANY_COPY, LOG_COPY -> Optional.of("replica-2");
      case PRIMARY -> Optional.of(RefStoreLayout.PRIMARY);
      case STREAM -> Optional.of(RefStoreLayout.FOLLOWER);
    };
  }

  /** Whether a strike has a commit to blame. */
  public boolean hasCommit() {
    return kind != Kind.CONTROL && this != BIT_ROT && !misreads();
  }

  /** Whether the copy stores the right rows, and only answers wrongly for a time. */
  public boolean misreads() {
    return this == PREMATURE_SNAPSHOT
        || this == COLLECTED_SNAPSHOT
        || this == HIDDEN_COMMIT
        || this == TORN_TOTAL
        || strikesOneShard();
  }

  public boolean strikesOneShard() {
    return this == EMPTY_READS || this == OUTDATED_READS || this == STALE_READS;
  }

  /** Whether the store gives up the end of its history. */
  public boolean goesBack() {
    return this == RESTORED_BACKUP
        || this == RESTORED_MEMBERS
        || this == LOST_EVERYTHING
        || forks();
  }

  /** Whether the history that is given up had reached the primary alone. */
  public boolean forks() {
    return this == FORKED_HISTORY || this == UNTOLD_ROLLBACK;
  }

  /** Whether one order can strike more than once. */
  public boolean repeats() {
    return !goesBack()
        && !strikesOneShard()
        && this != HIDDEN_COMMIT
        && this != TORN_TOTAL
        && this != SLIPPED_NUMBERS;
  }

  /** How long a strike lasts, or how much history is lost; zero if it does not go by the clock. */
  public Duration defaultLength() {
    return switch (this) {
      case PREMATURE_SNAPSHOT,
          COLLECTED_SNAPSHOT,
          TORN_TOTAL,
          REDELIVERY,
          REPLICA_BEHIND,
          LOST_REPLIES,
          HISTORY_COLLECTED ->
          Duration.ofSeconds(10);
      case RESTORED_BACKUP,
          RESTORED_MEMBERS,
          FORKED_HISTORY,
          EMPTY_READS,
          OUTDATED_READS,
          HIDDEN_COMMIT,
          STALE_READS ->
          Duration.ofSeconds(1);
      case UNTOLD_ROLLBACK -> Duration.ofMillis(400);
      default -> Duration.ZERO;
    };
  }

  /** What the launcher and the scoring are told of it. */
  Switch describe() {
    Switch.Listing listing =
        switch (kind) {
          case BUG -> Switch.Listing.EVERYWHERE;
          case FAILURE, CONTROL -> Switch.Listing.TRIALS;
          case BAD_ROW -> Switch.Listing.NOWHERE;
        };
    List<String> needs =
        switch (this) {
          case STALE_READS -> List.of("store.options.fresh_reads=true");
          case TORN_ACROSS_GROUPS -> List.of("store.commit_groups=2");
          case LOST_INSERT, RESURRECTED_ROW -> List.of("load.holds=0.2");
          case WRITE_SKEW -> List.of("load.holds=0.2", "load.shared_limits=true");
          case ROUNDED_BALANCE ->
              List.of(
                  "bank.accounts=256",
                  "bank.total=" + (1L << 62),
                  "load.rate=1000",
                  "load.workers=16");
          default -> List.of();
        };
    return new Switch(
        label(),
        description,
        listing,
        harm(),
        copies(),
        defaultCopy().orElse(null),
        repeats(),
        needs);
  }

  private Switch.Harm harm() {
    if (kind == Kind.CONTROL) {
      return this == HISTORY_COLLECTED ? Switch.Harm.COLLECTED_HISTORY : Switch.Harm.NONE;
    }
    if (goesBack()) {
      return Switch.Harm.LOST_HISTORY;
    }
    if (misreads()) {
      return Switch.Harm.WRONG_READS;
    }
    return switch (this) {
      case SLIPPED_NUMBERS -> Switch.Harm.WRONG_NUMBERS;
      case LOST_ACKED_COMMIT -> Switch.Harm.DROPPED_COMMITS;
      default -> Switch.Harm.WRONG_ROWS;
    };
  }

  /** Why it is no bug in a store of this layout, if it is none. */
  public Optional<String> objection(RefStoreLayout layout) {
    Mode mode = layout.mode();
    if (this == TORN_ACROSS_GROUPS && layout.commitGroups() == 1) {
      return Optional.of("no commit can be torn across groups while store.commit_groups is 1");
    }
    if (this == STALE_READS && !mode.freshReads()) {
      return Optional.of("stale reads are legal unless store.options.fresh_reads is true");
    }
    if (this == SLIPPED_NUMBERS && mode.ownPositions()) {
      return Optional.of("a copy may number as it likes while store.options.own_positions is true");
    }
    return Optional.empty();
  }
}
