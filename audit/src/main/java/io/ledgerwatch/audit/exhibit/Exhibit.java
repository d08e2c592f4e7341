package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.judge.BranchRule;
import io.ledgerwatch.audit.judge.Text;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Dispute;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.workload.Bank;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Raw answers of the store and the log about one thing. A null value is a row that is absent. A
 * position is on the members unless it is called the copy's own.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "about")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Exhibit.Step.class, name = "step"),
  @JsonSubTypes.Type(value = Exhibit.Placement.class, name = "transfer"),
  @JsonSubTypes.Type(value = Exhibit.Row.class, name = "row"),
  @JsonSubTypes.Type(value = Exhibit.Paths.class, name = "paths"),
  @JsonSubTypes.Type(value = Exhibit.Queried.class, name = "check"),
  @JsonSubTypes.Type(value = Exhibit.Dropped.class, name = "drops"),
  @JsonSubTypes.Type(value = Exhibit.Stored.class, name = "stored"),
  @JsonSubTypes.Type(value = Exhibit.Slots.class, name = "slots"),
  @JsonSubTypes.Type(value = Exhibit.Listing.class, name = "listing"),
  @JsonSubTypes.Type(value = Exhibit.Numbering.class, name = "numbering"),
  @JsonSubTypes.Type(value = Exhibit.Reads.class, name = "reads"),
  @JsonSubTypes.Type(value = Exhibit.Sum.class, name = "sum"),
  @JsonSubTypes.Type(value = Exhibit.Remains.class, name = "remains"),
  @JsonSubTypes.Type(value = Exhibit.Branch.class, name = "branch"),
  @JsonSubTypes.Type(value = Exhibit.Loss.class, name = "loss"),
  @JsonSubTypes.Type(value = Exhibit.ShardLoss.class, name = "shards"),
  @JsonSubTypes.Type(value = Exhibit.Lapse.class, name = "lapse"),
  @JsonSubTypes.Type(value = Exhibit.Vanished.class, name = "vanished"),
  @JsonSubTypes.Type(value = Exhibit.Survivor.class, name = "survivor"),
  @JsonSubTypes.Type(value = Exhibit.Retraction.class, name = "retraction"),
  @JsonSubTypes.Type(value = Exhibit.Unkept.class, name = "bookkeeping"),
  @JsonSubTypes.Type(value = Exhibit.Disputed.class, name = "dispute")
})
public sealed interface Exhibit {
  /** What it is about. Of two exhibits with one subject, a run keeps the fuller. */
  String subject();

  /** Grows with what it holds. */
  long fullness();

  /** Whether it shows an acknowledged write to be gone. */
  default boolean showsALoss() {
    return this instanceof Loss || this instanceof ShardLoss || this instanceof Unkept;
  }

  /** The copies that keep the first transfer of its loss, and have lost later commits. */
  default List<String> wentBackLessFar() {
    return List.of();
  }

  /** How many aborted transfers were counted on its copies. */
  default long aborted() {
    return 0;
  }

  /**
   * Whether it was seen at a time for which no position is known yet. Whoever files it gives {@link
   * Finding#UNBOUNDED} as its upper bound, and the lead auditor then supplies one.
   */
  default boolean awaitsABound() {
    return !boundedBy(0).equals(this);
  }

  /**
   * The same, with a position that came after it was seen, if it {@linkplain #awaitsABound awaits
   * one}.
   */
  default Exhibit boundedBy(long position) {
    return this;
  }

  /** The same for all exhibits that began with one observation, and so share an upper bound. */
  default String observation() {
    return subject();
  }

  private static long bound(long known, long position) {
    return known == Finding.UNBOUNDED ? position : known;
  }

  /** The plain reads on which it rests. It falls if a {@link Retraction} takes any of them back. */
  default List<Lack> restsOn() {
    return List.of();
  }

  /** A read of a copy's slots that did not show a committed transfer. */
  record Lack(String copy, TransferId transfer) {}

  /**
   * Shows that a read which lacked a transfer was wrong, so that the transfer was not lost.
   *
   * @param later what the slot gave afterwards, with no restart in between; null if the copy's
   *     history shows it instead
   * @param after a position before that read
   * @param through a position after it
   */
  record Retraction(Lack read, @Nullable String later, long after, long through)
      implements Exhibit {
    @Override
    public Exhibit boundedBy(long position) {
      return new Retraction(read, later, after, bound(through, position));
    }

    @Override
    public String subject() {
      return "retraction of " + read.transfer() + " on " + read.copy();
    }

    @Override
    public long fullness() {
      return 0;
    }
  }

  /** A row just before one of the copy's own positions, and at it. */
  record Change(long own, long key, @Nullable String before, @Nullable String after) {}

  /** A change on another copy, in the same commit. */
  record Peer(String copy, Change change) {}

  /** How a copy's history tells its commits apart. */
  enum Grain {
    /** Each position is listed by itself, though several commits may share it. */
    POSITION,

    /** The copy lists nothing, and its changes were worked out from reads. */
    READS,

    /**
     * The copy wrote a row at some time in a window, and no commit of the members stands for it.
     */
    WINDOW
  }

  /**
   * What one copy changed in one step, as far as it bears on some rows.
   *
   * @param position that of its transfer, or of the heartbeat before it if no member shows one
   * @param commit the same, or the copy's own position if no member shows its transfer
   * @param keys the rows to be judged
   * @param changes every change to those rows in the step, and every receipt that names them
   * @param held what reads gave for the rows {@link #writtenOnlyByPeers}. Null for a borrower,
   *     whose history leaves a write out only after such a read, and if an older release stored it
   */
  record Step(
      String copy,
      Grain grain,
      long position,
      long commit,
      List<Long> keys,
      List<Change> changes,
      List<Peer> peers,
      List<Transfer> logged,
      @Nullable List<Change> held)
      implements Exhibit {
    /** One for which no row has been asked. */
    public Step(
        String copy,
        Grain grain,
        long position,
        long commit,
        List<Long> keys,
        List<Change> changes,
        List<Peer> peers,
        List<Transfer> logged) {
      this(copy, grain, position, commit, keys, changes, peers, logged, null);
    }

    /** The same, with the answers that came when those rows were read. */
    public Step holding(List<Change> rows) {
      return new Step(copy, grain, position, commit, keys, changes, peers, logged, rows);
    }

    /** The accounts that another copy wrote in a commit which this one has too, and it did not. */
    public List<Long> writtenOnlyByPeers() {
      return peers.stream()
          .map(peer -> peer.change().key())
          .filter(key -> Text.isAccount(key) && !changes.isEmpty())
          .filter(key -> changes.stream().noneMatch(change -> change.key() == key))
          .distinct()
          .toList();
    }

    @Override
    public String subject() {
      return "step " + (changes.isEmpty() ? commit : changes.get(0).own()) + " of " + copy;
    }

    @Override
    public long fullness() {
      long known = logged.stream().filter(t -> t.outcome() != Outcome.UNKNOWN).count();
      return (position == commit ? 1L << 32 : 0)
          + peers.size()
          + known
          + (held == null ? 0 : held.size());
    }
  }

  /**
   * Where the copies show one transfer, between two heartbeats that each of them shows, or else
   * later.
   *
   * @param logged null if the log has no record within reach
   * @param aborted how many aborted transfers of that window are on just the same copies; 0 if they
   *     were not counted
   */
  record Placement(TransferId id, @Nullable Transfer logged, List<Shown> copies, long aborted)
      implements Exhibit {
    public Placement(TransferId id, @Nullable Transfer logged, List<Shown> copies) {
      this(id, logged, copies, 0);
    }

    @Override
    public String subject() {
      return "transfer " + id;
    }

    @Override
    public long fullness() {
      long showing = copies.stream().filter(shown -> !shown.receipts().isEmpty()).count();
      long known =
          256L * copies.size()
              + 2 * showing
              + (logged != null && logged.outcome() != Outcome.UNKNOWN ? 1 : 0);
      return (known << 32) + aborted;
    }
  }

  /**
   * One copy's part of a {@link Placement}.
   *
   * @param numbered whether it promises the members' positions
   * @param heartbeatAt its own position for the later heartbeat; 0 if it went on without it
   * @param rows the transfer's accounts on this copy at that commit, where they are known. If it
   *     lacks the commit, they are what it held instead, and its slot
   */
  record Shown(
      String copy, boolean numbered, long heartbeatAt, List<Write> receipts, List<Change> rows) {
    /** The same, with what the copy shows only after the heartbeat. */
    public Shown with(Shown later) {
      return new Shown(copy, numbered, heartbeatAt, later.receipts, later.rows);
    }
  }

  /**
   * A write of a receipt, with the {@code position} and {@code commit} of its {@link Step}.
   *
   * @param after null if those are its own. Otherwise they only stand for the end of its window,
   *     and this is the position at which that begins
   * @param own in that case, the copy's own position for it, if the copy gave one
   */
  record Write(long position, long commit, Change slot, @Nullable Long after, @Nullable Long own) {
    public Write(long position, long commit, Change slot, @Nullable Long after) {
      this(position, commit, slot, after, null);
    }

    public Write(long position, long commit, Change slot) {
      this(position, commit, slot, null);
    }
  }

  /**
   * What one copy said of one account over time, in the order of its history.
   *
   * @param readBy if its read has no place on the members, as on a copy with no old reads, a
   *     position that came after the row was first read wrong, or {@link Finding#UNBOUNDED}.
   *     Otherwise null, as when an older release stored it
   * @param lender for a borrower, the member in whose history it was read, if one was chosen
   */
  record Row(
      String copy,
      long key,
      List<Observation> observations,
      @Nullable Long readBy,
      @Nullable String lender)
      implements Exhibit {
    public Row(String copy, long key, List<Observation> observations, @Nullable Long readBy) {
      this(copy, key, observations, readBy, null);
    }

    public Row lentBy(String member) {
      return new Row(copy, key, observations, readBy, member);
    }

    public Row(String copy, long key, List<Observation> observations) {
      this(copy, key, observations, null);
    }

    public Row with(List<Observation> later) {
      return new Row(
          copy, key, Stream.concat(observations.stream(), later.stream()).toList(), readBy, lender);
    }

    @Override
    public Exhibit boundedBy(long position) {
      return readBy == null
          ? this
          : new Row(copy, key, observations, bound(readBy, position), lender);
    }

    /** Whether it was still wrong when the copy's wrong reads had ended. */
    public boolean outlastedWrongReads() {
      return observations.stream().anyMatch(one -> one.source() == Source.RECOVERED_READ);
    }

    @Override
    public String subject() {
      return "row " + key + " of " + copy + (lender == null ? "" : " through " + lender);
    }

    @Override
    public long fullness() {
      // A change that replaced a wrong value says more than any number of reads.
      boolean replaced =
          IntStream.range(1, observations.size())
              .anyMatch(
                  i ->
                      observations.get(i).source() == Source.BEFORE
                          && observations.get(i - 1).source() != Source.READ
                          && !Objects.equals(
                              observations.get(i).value(), observations.get(i - 1).value()));
      boolean waited = observations.stream().anyMatch(one -> one.source() == Source.LATER_READ);
      return (replaced ? 1000 : 0)
          + (waited ? 100 : 0)
          + (readBy == null || readBy == Finding.UNBOUNDED ? 0 : 1)
          + observations.stream().dropWhile(one -> one.source() != Source.READ).count();
    }
  }

  /**
   * One answer that gives a row's value.
   *
   * @param copy the copy that gave it. A snapshot that passed its checks may be another copy's
   * @param exact false if the copy has positions of its own, so that this is only a heartbeat
   *     nearby
   */
  record Observation(
      Source source, String copy, long position, boolean exact, @Nullable String value) {}

  /** Where an observation comes from. */
  enum Source {
    /** A snapshot that passed its checks. */
    CHECKED,
    /**
     * A sound copy's snapshot after a gap in this copy's history. Its position is the last one at
     * which this copy's row can be taken as right, and its value is the right one after the gap.
     */
    ACROSS_A_GAP,
    /** A snapshot of a bank that is not open yet. */
    OPENING,
    /** Any other snapshot, or a point read. */
    READ,
    /** A read that was made seconds after a wrong one, to see if the row is still wrong. */
    LATER_READ,
    /** A read that was made once the rows which the copy had misread were right again. */
    RECOVERED_READ,
    /** What a change replaced, by the copy's history. */
    BEFORE,
    /** What that change left. */
    AFTER
  }

  /**
   * Rows that one snapshot of a copy gave differently by its index and by a scan.
   *
   * @param after a position before the last snapshot in which the two agreed
   */
  record Paths(String copy, long after, long through, List<Snapshots.Mismatch> rows)
      implements Exhibit {
    @Override
    public Exhibit boundedBy(long position) {
      return new Paths(copy, after, bound(through, position), rows);
    }

    @Override
    public String subject() {
      return "paths of " + copy;
    }

    @Override
    public long fullness() {
      return -through;
    }
  }

  /**
   * What one of the plan's checks gave in a snapshot of one member.
   *
   * @param after a position before the last snapshot in which it gave no row
   * @param nextHeartbeat the ordinal of one that comes after all that this snapshot holds
   * @param through that one's position or a later one; {@link Finding#UNBOUNDED} until one is known
   * @param heldOn the members on which it gave no row beyond that position
   * @param named committed transfers whose ids are among the rows, as far as their places are known
   */
  record Queried(
      String check,
      String query,
      String copy,
      CheckRows answer,
      long after,
      long nextHeartbeat,
      long through,
      List<String> heldOn,
      List<Transfer> named)
      implements Exhibit {

    /** The same, with what has been learned since. */
    public Queried with(long position, List<String> sound, List<Transfer> transfers) {
      return new Queried(
          check, query, copy, answer, after, nextHeartbeat, position, sound, transfers);
    }

    @Override
    public String subject() {
      return "check on " + copy + ": " + check;
    }

    /** The earliest snapshot is kept. */
    @Override
    public long fullness() {
      return (through == Finding.UNBOUNDED ? 0L : 1L)
          + heldOn.size()
          + named.size()
          - (nextHeartbeat << 16);
    }
  }

  /** A shard whose log now has no entry above {@code kept} and up to {@code had}, and had one. */
  record Setback(String shard, long kept, long had) {}

  /** The transfers that are known to have had a version, and the rows that still change there. */
  record Remnant(long version, List<Transfer> transfers, List<Long> keys) {
    /** Those that lack a leg or their receipt. */
    public List<Transfer> damaged(int slots) {
      return transfers.stream()
          .filter(
              one ->
                  !keys.containsAll(one.accounts())
                      || !keys.contains(Streams.slotKey(one.stream(), one.sequence(), slots)))
          .toList();
    }

    public boolean isWhole(int slots) {
      return damaged(slots).isEmpty()
          && keys.stream()
              .filter(Text::isAccount)
              .allMatch(key -> transfers.stream().anyMatch(one -> one.accounts().contains(key)));
    }
  }

  /**
   * Shards that went back, and what is left of the first commit that is known to be damaged.
   *
   * @param seenThrough every transfer up to here is known, also one that has left no row
   * @param copies those in which such a shard's log was read, and had gone back
   */
  record ShardLoss(
      List<Setback> shards, Remnant first, long seenThrough, Finding.Lost lost, List<String> copies)
      implements Exhibit {
    public boolean knowsItsStart() {
      return seenThrough >= first.version - 1;
    }

    @Override
    public String subject() {
      return "shards";
    }

    @Override
    public long fullness() {
      return seenThrough;
    }
  }

  /**
   * Two readings of a follower's own count of the changes to the run's rows that it has left out.
   *
   * @param after it had gone past this position when the count had not risen
   * @param through the members had gone no further when it had
   * @param markers whether they are writes to markers
   */
  record Dropped(String copy, long was, long is, long after, long through, boolean markers)
      implements Exhibit {

    @Override
    public String subject() {
      return "drops of " + copy;
    }

    @Override
    public long fullness() {
      return -through;
    }
  }

  /**
   * What a copy held in a slot or a marker.
   *
   * @param lasted whether a commit replaced that value, or a read gave it again seconds later
   * @param witness the copy that had {@code witnessed} there at the same heartbeat; this copy, if
   *     its last commit to the row left that; null if there is neither
   * @param after a position at which every slot and marker was right
   */
  record Stored(
      String copy,
      long key,
      @Nullable String held,
      boolean lasted,
      @Nullable String witness,
      @Nullable String witnessed,
      long after,
      long through)
      implements Exhibit {
    @Override
    public Exhibit boundedBy(long position) {
      return new Stored(
          copy, key, held, lasted, witness, witnessed, after, bound(through, position));
    }

    @Override
    public String observation() {
      return subject() + " at " + key;
    }

    @Override
    public String subject() {
      return "slots of " + copy;
    }

    @Override
    public long fullness() {
      return lasted ? Math.max(1, Long.MAX_VALUE - through) : -through;
    }
  }

  /**
   * The fingerprint of what a copy's slots have reached, from two scans, when its balances were
   * right. A {@link Stored} row says more, and takes its place.
   *
   * @param expected what the commits since the last scan have made of it
   * @param after the position of that scan
   */
  record Slots(String copy, long expected, long fingerprint, long after, long through)
      implements Exhibit {
    @Override
    public Exhibit boundedBy(long position) {
      return new Slots(copy, expected, fingerprint, after, bound(through, position));
    }

    @Override
    public String subject() {
      return "slots of " + copy;
    }

    @Override
    public long fullness() {
      return 0;
    }
  }

  /** The changes that only one of a copy's two answers about a stretch of history has. */
  record Listing(String copy, long after, long through, List<Change> first, List<Change> second)
      implements Exhibit {
    @Override
    public Exhibit boundedBy(long position) {
      return new Listing(copy, after, bound(through, position), first, second);
    }

    @Override
    public String subject() {
      return "listing " + through + " of " + copy;
    }

    @Override
    public long fullness() {
      return 0;
    }
  }

  /**
   * Where copies that promise the same positions have one heartbeat.
   *
   * @param after the position of the heartbeat before it
   */
  record Numbering(Heartbeat heartbeat, long after, Map<String, Long> positions)
      implements Exhibit {
    @Override
    public String subject() {
      return "heartbeat " + heartbeat.ordinal();
    }

    @Override
    public long fullness() {
      return positions.size();
    }
  }

  /**
   * Reads that the store itself contradicts.
   *
   * @param after with {@code through}, where the first of them was. For a copy with positions of
   *     its own, these are only the members' positions of about that time
   * @param missed the position of the acknowledged commit that they lacked, once history has shown
   *     it
   */
  record Reads(WrongReads reads, long after, long through, @Nullable Long missed)
      implements Exhibit {
    public Reads(WrongReads reads, long after, long through) {
      this(reads, after, through, null);
    }

    @Override
    public Exhibit boundedBy(long position) {
      return new Reads(reads, after, bound(through, position), missed);
    }

    @Override
    public String subject() {
      return reads.subject();
    }

    @Override
    public long fullness() {
      return reads.reads() + (missed == null ? 0 : Integer.MAX_VALUE);
    }
  }

  /**
   * The store's own total, from a snapshot in which the bank was open.
   *
   * @param copy null if the store chose one
   * @param version the copy's own, as the store gave it; 0 if it gave none
   * @param sum in plain decimal, with no zeros at the end of a fraction
   * @param after a position before the last snapshot whose sum was judged, or 0
   * @param through that snapshot's position, or a later one
   */
  record Sum(
      @Nullable String copy,
      String query,
      long version,
      long accounts,
      String sum,
      long after,
      long through)
      implements Exhibit {
    public Sum through(long position) {
      return new Sum(copy, query, version, accounts, sum, after, position);
    }

    public boolean isOf(Bank bank) {
      return bank.conserves(accounts, Decimal.read(sum));
    }

    @Override
    public String subject() {
      return "sum of " + copy;
    }

    @Override
    public long fullness() {
      return -through;
    }
  }

  /**
   * Commits that the store acknowledged, against what it holds now.
   *
   * @param fork null unless a heartbeat is gone
   * @param first the log's record of the first acknowledged transfer that is gone, if it is known
   * @param position where that transfer was, or else {@link NoReply#first}, by its reply or by a
   *     copy's history; 0 if by neither
   * @param after a position that has survived
   * @param through the highest position that is known to be gone, or one read since
   * @param slots the first transfer's slot on each copy within reach
   * @param mayBeginEarlier whether nothing shows that {@code first} is where the loss begins. Null
   *     if an older release stored it, whose conclusions stand
   * @param mayEndLater whether transfers of which no disk has a record may be lost as well
   * @param unanswered what is known of transfers with no reply that went with it
   */
  record Loss(
      @Nullable Fork fork,
      @Nullable Transfer first,
      long position,
      long after,
      long through,
      Finding.Lost lost,
      List<Slot> slots,
      @Nullable Boolean mayBeginEarlier,
      boolean mayEndLater,
      NoReply unanswered)
      implements Exhibit {
    /** One that begins at {@code position}, if it has one. */
    public Loss(
        @Nullable Fork fork,
        @Nullable Transfer first,
        long position,
        long after,
        long through,
        Finding.Lost lost,
        List<Slot> slots) {
      this(fork, first, position, after, through, lost, slots, false, false, NoReply.NONE);
    }

    /** Whether the loss is known to begin at {@code position}. */
    public boolean knowsItsStart() {
      return position > 0 && !Boolean.TRUE.equals(mayBeginEarlier);
    }

    /** The same, with the heartbeats that show it. */
    public Loss with(Fork seen) {
      return new Loss(
          seen,
          first,
          position,
          after,
          through,
          lost,
          slots,
          mayBeginEarlier,
          mayEndLater,
          unanswered);
    }

    /** The same, with what more copies show. */
    public Loss seenIn(List<Slot> more) {
      return new Loss(
          fork,
          first,
          position,
          after,
          through,
          lost,
          more,
          mayBeginEarlier,
          mayEndLater,
          unanswered);
    }

    /** The same, with a later position that has survived. */
    public Loss after(long survived) {
      return new Loss(
          fork,
          first,
          position,
          survived,
          through,
          lost,
          slots,
          mayBeginEarlier,
          mayEndLater,
          unanswered);
    }

    /** The same, with its figures as lower bounds. */
    public Loss inexact() {
      return new Loss(
          fork,
          first,
          position,
          after,
          through,
          lost.inexact(),
          slots,
          mayBeginEarlier,
          mayEndLater,
          unanswered);
    }

    @Override
    public List<String> wentBackLessFar() {
      return slots.stream().filter(Slot::wentBack).map(Slot::copy).toList();
    }

    /** A fork rests on writes that the store accepted, and on no read. */
    @Override
    public List<Lack> restsOn() {
      Transfer lacked = first;
      return fork != null || lacked == null
          ? List.of()
          : slots.stream()
              .filter(Slot::current)
              .map(slot -> new Lack(slot.copy(), TransferId.of(lacked)))
              .toList();
    }

    @Override
    public String subject() {
      return "loss";
    }

    @Override
    public long fullness() {
      long copies =
          slots.size() + slots.stream().filter(one -> one.current || one.wentBack).count();
      long facts = (fork == null ? 0L : 1L) + (position == 0 ? 0 : knowsItsStart() ? 2 : 1);
      // A count from fewer members may include what those alone have skipped.
      long exact = lost.exact() ? 1L << 62 | Math.min(copies, 63) << 56 : 0;
      long order = (unanswered.seen() ? 2L : 0L) + (unanswered.mayComeFirst() ? 0 : 1);
      return exact | lost.transfers() << 16 | copies << 4 | facts << 2 | order;
    }
  }

  /**
   * A transfer whose reply is still due when the store goes back is settled as aborted, whether it
   * had committed or not. Only a history that was read in time can tell.
   *
   * @param first one that a history listed ahead of every acknowledged transfer of a {@link Loss}
   * @param seen whether a history listed any among the lost
   * @param mayComeFirst whether one that no history listed may have committed ahead of them all
   */
  record NoReply(@Nullable Transfer first, boolean seen, boolean mayComeFirst) {
    public static final NoReply NONE = new NoReply(null, false, false);

    /** The loss begins with this transfer, which was listed at a position. */
    public static NoReply beginningWith(Transfer fenced, long position) {
      return new NoReply(
          Transfer.of(fenced.stream(), fenced.receipt(), Outcome.UNKNOWN, position, false),
          true,
          false);
    }
  }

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
   * @param shared whether most members hold the first, and it has not merely left them: they hold
   *     the later one too, or there is none and it lacks a heartbeat that it had shown
   * @param whole whether its balances were read, and follow from the receipts that it holds
   * @param mayMisread whether it has no history to go by, and tells of no restart since it showed a
   *     heartbeat that it now lacks
   */
  record Lapse(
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

  /**
   * The earliest transfer that a follower's slots lack, though the audit had passed it there.
   *
   * @param through where that transfer was, or else a later position
   * @param isTheFirst whether it was just there, and the follower can lack no earlier one
   * @param wrongAt where the follower was first found wrong
   * @param reached what that transfer's slot has reached on the follower
   * @param passed a position that the follower had passed, by its heartbeat
   * @param witnessReached what the slot has reached on a member
   */
  record Vanished(
      String copy,
      Transfer first,
      long through,
      boolean isTheFirst,
      long wrongAt,
      long reached,
      long passed,
      String witness,
      long witnessReached)
      implements Exhibit {
    @Override
    public String subject() {
      return "vanished from " + copy;
    }

    @Override
    public long fullness() {
      return (isTheFirst ? Long.MAX_VALUE : 0) - through;
    }
  }

  /**
   * A copy's balances after a {@link Loss}, against the transfers that its slots have kept.
   *
   * @param expected the weighted sum of the balances that those transfers leave
   * @param weight that of the balances that it has
   * @param balances the first few that differ; none if the verified snapshot is out of reach
   * @param first the earliest kept transfer that must lack a leg, with the position that it had
   */
  record Survivor(
      String copy, long expected, long weight, List<Balance> balances, @Nullable Transfer first)
      implements Exhibit {
    @Override
    public String subject() {
      return "survivor " + copy;
    }

    @Override
    public long fullness() {
      return first == null ? balances.size() : Long.MAX_VALUE - first.version();
    }
  }

  /**
   * A fence or a marker that the store acknowledged, against its row. A {@link Loss} says more, and
   * takes its place.
   *
   * @param written the fence's sequence number, or the marker's count
   * @param after a position before the write
   * @param through a position read since
   * @param rows on the copies that show a later heartbeat, or as a later acknowledged write read it
   */
  record Unkept(long key, long written, long after, long through, List<Slot> rows)
      implements Exhibit {
    @Override
    public Exhibit boundedBy(long position) {
      return new Unkept(key, written, after, bound(through, position), rows);
    }

    @Override
    public String observation() {
      return "write " + written + " to " + key;
    }

    @Override
    public String subject() {
      return "loss";
    }

    @Override
    public long fullness() {
      return -1;
    }
  }

  /** The store acknowledged one heartbeat, and later accepted another on top of an older one. */
  record Fork(Heartbeat acknowledged, Heartbeat builtOn) {}

  /**
   * A transfer's slot on one copy.
   *
   * @param current whether the same read showed a heartbeat that was sent after the reply
   * @param wentBack whether the copy has the transfer, and lacks a heartbeat that it had shown
   */
  record Slot(String copy, boolean current, @Nullable String value, boolean wentBack) {
    public Slot(String copy, boolean current, @Nullable String value) {
      this(copy, current, value, false);
    }
  }

  /**
   * What the store told a worker, and how the transfer was settled.
   *
   * @param position as in {@link Loss}
   * @param through a position read since
   */
  record Disputed(Dispute dispute, long position, long through, List<Slot> slots)
      implements Exhibit {
    @Override
    public String subject() {
      return "dispute " + dispute.told().id();
    }

    @Override
    public long fullness() {
      return slots.size() + slots.stream().filter(Slot::current).count();
    }
  }

  /**
   * A copy as it is now, read with no heartbeat to place it.
   *
   * @param after the last verified position
   * @param through a position that the members have reached since
   * @param balances the first few accounts that do not follow from that copy's own slots
   * @param skipped if it has halted, the first committed transfers that it lacks though it has a
   *     later one, in order and with the members' positions
   * @param weighing null if single balances could be judged
   */
  record Remains(
      String copy,
      long after,
      long through,
      Mishaps mishaps,
      @Nullable Kept kept,
      List<Balance> balances,
      List<Transfer> skipped,
      @Nullable Weighing weighing)
      implements Exhibit {
    /**
     * The {@link io.ledgerwatch.audit.capture.Weights weight} of all of a copy's balances.
     *
     * @param expected what the verified snapshot and the transfers in the copy's slots make it
     */
    public record Weighing(long expected, long weight) {}

    public Remains(
        String copy,
        long after,
        long through,
        Mishaps mishaps,
        @Nullable Kept kept,
        List<Balance> balances) {
      this(copy, after, through, mishaps, kept, balances, List.of(), null);
    }

    @Override
    public Exhibit boundedBy(long position) {
      return new Remains(
          copy, after, bound(through, position), mishaps, kept, balances, skipped, weighing);
    }

    @Override
    public long aborted() {
      return kept == null ? 0 : kept.transfers();
    }

    @Override
    public String subject() {
      return "remains of " + copy;
    }

    @Override
    public long fullness() {
      long told = (mishaps.local() == null ? 0L : 2L) + (mishaps.halt().isEmpty() ? 0 : 1);
      return told << 48 | (kept == null ? 0 : kept.transfers() << 8) | balances.size();
    }
  }

  /**
   * The transfers that a copy holds, though the log has them as aborted.
   *
   * @param own the first one's position on that copy; 0 if no history gives it
   */
  record Kept(Transfer first, long own, long transfers) {}

  /**
   * One account now, and in the last verified snapshot.
   *
   * @param was null if that snapshot is out of reach, or has no such row
   * @param moved what the transfers since then add to it, of those that the copy's slots hold
   */
  record Balance(long key, @Nullable String was, long moved, @Nullable String is) {}

  /**
   * A write that the store acknowledged and one member has, against the other members.
   *
   * @param after the position of the last heartbeat that it shares with them
   * @param own that write's position on the member; 0 if it is not known
   * @param transfer the log's record of it, if it is a transfer
   * @param bookkeeping the write, if it is to a row whose marker or fence was not kept. With
   *     neither, it is the member's {@link Side#rival}
   * @param sides every member that answered, this one too, or was seen to go on without it
   * @param stranded the acknowledged transfers that it has and most members lack
   * @param lacked how many it lacks that most members have
   * @param lacking the first of those
   * @param missed a heartbeat that the member lacks, and that had been acknowledged before one of
   *     its writes was sent
   * @param wentOn whether it took another write after it had been seen apart from the others
   * @param unlisted null unless its own history leaves that write out
   */
  record Branch(
      String copy,
      int members,
      long after,
      long own,
      @Nullable Transfer transfer,
      @Nullable Change bookkeeping,
      List<Side> sides,
      Finding.Lost stranded,
      long lacked,
      @Nullable Transfer lacking,
      @Nullable Heartbeat missed,
      boolean wentOn,
      @Nullable Unlisted unlisted)
      implements Exhibit {
    /** The same, of a write that the member's history leaves out. */
    public Branch with(Unlisted why) {
      return new Branch(
          copy,
          members,
          after,
          own,
          transfer,
          bookkeeping,
          sides,
          stranded,
          lacked,
          lacking,
          missed,
          wentOn,
          why);
    }

    @Override
    public Exhibit boundedBy(long position) {
      return unlisted == null
          ? this
          : with(
              new Unlisted(
                  unlisted.setting(), unlisted.after(), bound(unlisted.through(), position)));
    }

    @Override
    public String subject() {
      return "branch of " + copy;
    }

    @Override
    public long fullness() {
      return (BranchRule.isOutvoted(this) ? 1L << 62 : 0)
          | stranded.transfers() << 36
          | lacked << 2
          | (own == 0 ? 0 : 2)
          | (stranded.exact() ? 1 : 0);
    }
  }

  /**
   * A member has committed something with no entry in its history.
   *
   * @param setting the one that keeps commits out, if the member tells of any
   * @param after the position through which its history had agreed with another copy's
   * @param through a position that the other members have reached since
   */
  record Unlisted(String setting, long after, long through) {}

  /**
   * One snapshot of a member, as far as it bears on a {@link Branch}.
   *
   * @param rival the heartbeat in its history whose ordinal is that of the branch's first own one
   * @param holds whether its slots have the branch's {@code transfer}
   * @param holdsLacking the same of {@code lacking}
   */
  record Side(
      String copy,
      Heartbeat shows,
      @Nullable Heartbeat rival,
      boolean holds,
      boolean holdsLacking) {}
}
