package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.HoldPool;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.SimStore;
import io.ledgerwatch.harness.sim.engine.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/**
 * A store of four copies behind one order of commits. Transfers read from the first copy that is
 * up, and conflicts are decided by that order alone, so damage to that copy spreads.
 */
public final class Cluster {
  public static final List<String> COPIES =
      List.of("primary", "replica-1", "replica-2", "follower");

  /** A stamp is the store's life above these bits, and the version that was read below them. */
  private static final int LIFE_SHIFT = 40;

  /** What the store says to a batch, and the commits behind it. */
  record Reply(Commits answers, List<Commit> commits) {}

  private record Request(Transactions batch, CompletableFuture<Reply> reply) {}

  final World world;
  final Set<Mode> modes;
  final Bank bank;
  final List<Commit> log = new ArrayList<>();
  final List<Plant> plants = new ArrayList<>();
  private final Map<String, SimCopy> copies = new LinkedHashMap<>();
  private final Map<Long, Long> writtenAt = new HashMap<>();
  private final List<Request> waiting = new ArrayList<>();
  private final List<Commit> step = new ArrayList<>();
  private SimStore.Witness witness = new SimStore.Witness() {};

  /** Makes the payments of the style custom, and answers checks. */
  public final Teller teller = new Teller(this);

  /** What the adapter passes on of a copy's state. */
  public UnaryOperator<CopyState> telling = UnaryOperator.identity();

  /** The commits whose clients are told that the outcome is unknown. */
  public Predicate<Commit> unanswered = commit -> false;

  /** What becomes of each copy's own total; null if the store offers none. */
  public BiFunction<String, OwnTotal.Answer, OwnTotal.Answer> summing;

  /** Whether a transaction commits though a row that it only read has changed. */
  public boolean allowsWriteSkew;

  /** The rows to which it refuses every write. */
  public LongPredicate refusedKeys = key -> false;

  /** Whether a read says when each row was written. */
  public boolean datesRows = true;

  private final List<Commit> dropped = new ArrayList<>();
  private Predicate<Commit> drops = commit -> false;
  private long version;
  private long life;
  private boolean forked;
  private boolean silent;

  public Cluster(World world, Bank bank, Set<Mode> modes) {
    this.world = world;
    this.bank = bank;
    this.modes = modes;
    COPIES.forEach(name -> copies.put(name, new SimCopy(world, name, !isNumbered(name))));
  }

  public Store connect(SimNode node) {
    return new Connection(this, node);
  }

  /** The witness hears only of commits that will stay. */
  public void watch(SimStore.Witness newWitness) {
    witness = newWitness;
  }

  public SimCopy copy(String name) {
    return copies.get(name);
  }

  /** Whether a copy's positions are the versions of the log. */
  public boolean isNumbered(String copy) {
    return copy.equals(COPIES.get(0))
        || !(modes.contains(Mode.OWN_POSITIONS) || isDownstream(copy));
  }

  public long version() {
    return version;
  }

  /** The version that the store had so many commits ago. */
  public long versionBefore(int commits) {
    return log.get(log.size() - commits).version - 1;
  }

  public long transfers() {
    return log.stream().filter(Commit::isTransfer).count();
  }

  public boolean hasTransferIn(long after, long through) {
    return log.stream()
        .anyMatch(
            commit -> commit.isTransfer() && commit.version > after && commit.version <= through);
  }

  /** The transfers above a version, in order. */
  public List<Commit> transfersAfter(long after) {
    return log.stream().filter(commit -> commit.isTransfer() && commit.version > after).toList();
  }

  /** The first version that leaves both holds of a shared limit in the store. */
  public OptionalLong firstBrokenLimit() {
    HoldPool holds = bank.holds();
    Set<Long> present = new HashSet<>();
    for (int i = 0; i < log.size(); i++) {
      for (Commit.Write write : log.get(i).writes) {
        if (write.value() == null) {
          present.remove(write.key());
        } else if (holds.sharesALimit(write.key())) {
          present.add(write.key());
        }
      }
      boolean endsAVersion = i + 1 == log.size() || log.get(i + 1).version != log.get(i).version;
      if (endsAVersion && present.stream().map(holds::partner).anyMatch(present::contains)) {
        return OptionalLong.of(log.get(i).version);
      }
    }
    return OptionalLong.empty();
  }

  public void arm(Plant plant) {
    plants.add(plant);
    plant.bug.armed(this, plant);
  }

  /** From now on, acknowledges so many commits of a kind and applies none of them. */
  public void drop(Predicate<Commit> kind, int strikes) {
    drops = commit -> dropped.size() < strikes && kind.test(commit);
  }

  public List<Commit> dropped() {
    return dropped;
  }

  /** From now on only the primary gets the commits. Unless {@code told}, nobody hears of them. */
  public void fork(boolean told) {
    forked = true;
    silent = !told;
  }

  /** Forgets every commit above a version, and returns them. One copy may stay as it is. */
  public List<Commit> goBackTo(long last, String staying) {
    List<Commit> lost = log.stream().filter(commit -> commit.version > last).toList();
    log.removeIf(commit -> commit.version > last);
    writtenAt.replaceAll((key, at) -> Math.min(at, last));
    // A store that has lost everything takes new accounts.
    writtenAt.keySet().removeIf(key -> last == 0);
    for (SimCopy copy : copies.values()) {
      if (copy.name().equals(staying)) {
        copy.stall(Long.MAX_VALUE / 2);
      } else {
        copy.goBackTo(last);
        copy.goDown(!forked || copy.name().equals(COPIES.get(0)) ? 600 * World.MILLISECOND : 0);
      }
    }
    version = modes.contains(Mode.TIMESTAMPS) ? version : last;
    life++;
    forked = false;
    silent = false;
    return lost;
  }

  /** Gives each account of every copy the balance that it had at a version, in place. */
  public void takeBalancesBackTo(long last) {
    for (SimCopy copy : copies.values()) {
      for (long account = 0; account < bank.accounts(); account++) {
        copy.rot(account, copy.value(account, copy.positionOf(last)));
      }
    }
  }

  boolean isDownstream(String copy) {
    return modes.contains(Mode.DOWNSTREAM) && copy.equals("follower");
  }

  public boolean borrows(String copy) {
    return modes.contains(Mode.BORROWED) && isDownstream(copy);
  }

  /** Whether a transfer's own fence has taken the place of its receipt. */
  public boolean isFenced(Commit transfer) {
    long slot = transfer.writes.stream().mapToLong(Commit.Write::key).filter(Text::isSlot).sum();
    return log.stream()
        .flatMap(commit -> commit.writes.stream())
        .filter(write -> write.key() == slot)
        .map(write -> Text.receipt(slot, write.value()))
        .anyMatch(held -> held.fences() && held.sequence() == transfer.receipt.sequence());
  }

  /**
   * Whether every account of a bug's copy now has the balance of a member with no bug of its own.
   * An account that only another bug's skipped commit has left wrong says nothing of this bug.
   */
  public boolean hasHealed(Plant bug) {
    String copy = bug.copy;
    List<Commit> skipped =
        plants.stream()
            .filter(
                other ->
                    !other.equals(bug)
                        && other.bug() == Bug.SKIPPED_ENTRY
                        && copy.equals(other.copy))
            .flatMap(other -> other.struck().stream())
            .toList();
    String sound =
        COPIES.stream()
            .filter(one -> plants.stream().noneMatch(plant -> one.equals(plant.copy)))
            .findFirst()
            .orElseThrow();
    return LongStream.range(0, bank.accounts())
        .filter(
            key ->
                skipped.stream().noneMatch(commit -> commit.touches(key))
                    || bug.struck().stream().anyMatch(commit -> commit.touches(key)))
        .allMatch(key -> Objects.equals(copy(copy).value(key), copy(sound).value(key)));
  }

  SimStore.Witness witness() {
    return witness;
  }

  LatestRows readLatest(long[] keys) {
    SimCopy source = source();
    long read = source.version();
    if (modes.contains(Mode.STALE_READS) && world.chance(0.2)) {
      read = Math.max(Math.min(read, openedAt()), read - world.random().nextInt(20));
    }
    long position = source.positionOf(read);
    boolean labelled = datesRows && !modes.contains(Mode.OWN_POSITIONS);
    LatestRows rows = new LatestRows(keys.length);
    for (long key : keys) {
      rows.add(
          SimCopy.bytes(source.value(key, position)),
          life << LIFE_SHIFT | read,
          labelled ? source.writtenAt(key, position) : 0);
      rows.sources().add(COPIES.indexOf(source.name()));
      rows.readAt().add(position);
    }
    return rows;
  }

  void fill(KeyRange range, byte[] value) {
    source();
    String text = new String(value, StandardCharsets.US_ASCII);
    List<Commit.Write> writes =
        LongStream.range(range.from(), range.to())
            .filter(key -> !writtenAt.containsKey(key))
            .mapToObj(key -> new Commit.Write(key, text))
            .toList();
    if (!writes.isEmpty()) {
      take(writes);
      endStep();
    }
  }

  CompletableFuture<Reply> commit(Transactions batch) {
    source();
    Request request = new Request(batch, new CompletableFuture<>());
    waiting.add(request);
    if (!modes.contains(Mode.SHARED_POSITIONS)) {
      decide();
    } else if (waiting.size() == 1) {
      world.after(world.nanosBetween(10, 70), this::decide);
    }
    return request.reply;
  }

  /** Adds a commit to the open version. */
  Commit take(List<Commit.Write> writes) {
    if (step.isEmpty()) {
      version += modes.contains(Mode.TIMESTAMPS) ? world.random().nextInt(1, 1000) : 1;
    }
    Commit commit = new Commit(writes, version);
    writes.forEach(write -> writtenAt.put(write.key(), version));
    step.add(commit);
    log.add(commit);
    return commit;
  }

  /** Sends the open version to the copies. */
  void endStep() {
    for (SimCopy copy : copies.values()) {
      boolean primary = copy.name().equals(COPIES.get(0));
      if (!step.isEmpty() && (primary || !forked)) {
        copy.receive(version, List.copyOf(step), primary ? 0 : world.nanosBetween(0, 30));
      }
    }
    step.clear();
  }

  private long openedAt() {
    return log.stream()
        .filter(Commit::isTransfer)
        .mapToLong(Commit::version)
        .findFirst()
        .orElse(version);
  }

  private SimCopy source() {
    return copies.values().stream()
        .limit(forked ? 1 : 2)
        .filter(SimCopy::isUp)
        .findFirst()
        .orElseThrow(() -> new StoreException(StoreException.Kind.UNAVAILABLE, "no member is up"));
  }

  private void decide() {
    for (Request request : waiting) {
      Reply reply = new Reply(new Commits(request.batch.size()), new ArrayList<>());
      for (int t = 0; t < request.batch.size(); t++) {
        decide(request.batch, t, reply);
      }
      request.reply.complete(reply);
    }
    waiting.clear();
    endStep();
  }

  private void decide(Transactions batch, int t, Reply reply) {
    List<Commit.Write> writes = new ArrayList<>();
    for (int i = batch.firstWrite(t); i < batch.endWrite(t); i++) {
      long key = batch.keys().get(i);
      if (batch.isRead(i) && allowsWriteSkew) {
        continue;
      }
      if (refusedKeys.test(key)
          || (life << LIFE_SHIFT | writtenAt.getOrDefault(key, 0L)) > batch.stamps().get(i)) {
        refuse(batch, t, reply);
        return;
      }
      if (!batch.isRead(i)) {
        writes.add(new Commit.Write(key, Text.of(batch.values(), i)));
      }
    }
    Commit commit =
        batch.payments().isEmpty()
            ? take(writes)
            : teller.pay(batch, batch.payments().get(t), writes);
    if (commit == null) {
      refuse(batch, t, reply);
      return;
    }
    reply.commits.add(commit);
    if (drops.test(commit)) {
      dropped.add(commit);
      COPIES.forEach(copy -> commit.on(copy).clear());
    }
    if (silent) {
      commit.answer = Commits.Status.UNKNOWN;
    } else {
      witness.decided(batch, t, commit.version);
    }
    if (unanswered.test(commit)) {
      commit.answer = Commits.Status.UNKNOWN;
    }
    // Two bugs in one commit would hide each other.
    for (Plant plant : plants) {
      if (plant.meet(this, commit)) {
        break;
      }
    }
    boolean placed = commit.isAcknowledged() && !modes.contains(Mode.OWN_POSITIONS);
    reply.answers.set(t, commit.answer, placed ? commit.version + copy("primary").slipped() : 0);
    if (!modes.contains(Mode.SHARED_POSITIONS)) {
      endStep();
    }
  }

  private void refuse(Transactions batch, int t, Reply reply) {
    reply.answers.set(t, Commits.Status.REFUSED, 0);
    witness.decided(batch, t, 0);
  }
}
