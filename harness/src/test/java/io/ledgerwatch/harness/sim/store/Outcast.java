package io.ledgerwatch.harness.sim.store;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.harness.sim.engine.SimNode;
import io.ledgerwatch.harness.sim.engine.World;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A copy that stops applying the others' commits and still answers. It may take writes alone. */
public final class Outcast {
  private static final long FOR_GOOD = Long.MAX_VALUE / 4;

  private final Cluster cluster;
  private final SimCopy copy;

  /** Its own commits, under its position for each. */
  private final NavigableMap<Long, Commit> own = new TreeMap<>();

  private long leftAt;
  private Commits.Status answer;
  private boolean unlisted;
  private boolean oneHeartbeat;
  private Mishaps mishaps = Mishaps.NONE;
  private long nextDelayNanos;

  public Outcast(Cluster cluster, String name) {
    this.cluster = cluster;
    copy = cluster.copy(name);
  }

  public NavigableMap<Long, Commit> ownCommits() {
    return own;
  }

  public void leave() {
    copy.stall(FOR_GOOD);
    leftAt = copy.version();
  }

  /**
   * Takes a third of all batches, and gives this answer to those that fit its rows; null ends that.
   */
  public void takeWrites(Commits.Status reply) {
    answer = reply;
  }

  /** The next batch of transfers comes to this copy, and takes so long to get there. */
  public void takeTheNextTransfersLate(long nanos) {
    nextDelayNanos = nanos;
  }

  /** Goes back to a backup that ends at a version, and applies nothing more by itself. */
  public void restore(long version) {
    copy.goBackTo(version);
    copy.renumber();
    copy.goDown(cluster.world.nanosBetween(100, 600));
    leave();
  }

  /**
   * From now on tests each of the others' commits against its own rows, as a member of etcd does,
   * and applies those that fit.
   */
  public void applyWhatFits() {
    applyWhatFits(cluster.log.size());
  }

  private void applyWhatFits(int from) {
    SimCopy primary = cluster.copy("primary");
    for (Commit commit : cluster.log.subList(from, cluster.log.size())) {
      long before = primary.positionOf(commit.version - 1);
      if (commit.writes.stream()
          .allMatch(
              row -> Objects.equals(copy.value(row.key()), primary.value(row.key(), before)))) {
        commitAlone(commit.writes);
      }
    }
    int next = cluster.log.size();
    cluster.world.after(20 * World.MILLISECOND, () -> applyWhatFits(next));
  }

  /**
   * Goes on applying the others' commits, and keeps its own out of its history and from them.
   *
   * @param setting what it says of the cause
   */
  public void commitUnlisted(String setting) {
    unlisted = true;
    mishaps = new Mishaps("", null, setting);
    takeWrites(Commits.Status.COMMITTED);
  }

  /** The same of the next heartbeat alone, with no setting to tell of. */
  public void commitAHeartbeatUnlisted() {
    oneHeartbeat = true;
    commitUnlisted("");
  }

  /**
   * Changes an account to the balance that the next transfer which it applies will write there.
   *
   * @return that transfer, if it has one to apply
   */
  public Optional<Commit> damageAheadOfATransfer() {
    Optional<Commit> next = cluster.transfersAfter(copy.version()).stream().findFirst();
    next.map(commit -> commit.writes.get(0)).ifPresent(leg -> copy.rot(leg.key(), leg.value()));
    return next;
  }

  public void halt() {
    mishaps = new Mishaps("it cannot apply the next commit", mishaps.local());
  }

  /** Deletes an account in a commit that its history lists, and returns that commit's position. */
  public long delete(long account) {
    commitAlone(List.of(new Commit.Write(account, null)));
    return copy.newest();
  }

  /** Changes an account in a commit that has a label, and no position. */
  public void editUnlisted(long account, String label) {
    move(copy, account, 5);
    mishaps = new Mishaps(mishaps.halt(), new Mishaps.LocalCommit(label, copy.newest()));
  }

  public static long balance(SimCopy copy, long account) {
    return Long.parseLong(copy.value(account));
  }

  /** Changes a stored balance, and leaves no trace in any history. */
  public static void move(SimCopy copy, long account, long amount) {
    copy.rot(account, Long.toString(balance(copy, account) + amount));
  }

  /** Pays an account from the next, as far as that can, in a commit that is no transfer. */
  public static void payEverywhere(Cluster cluster, long account, long amount) {
    SimCopy primary = cluster.copy("primary");
    long moved = Math.min(amount, balance(primary, account + 1));
    cluster.take(
        List.of(
            new Commit.Write(account, Long.toString(balance(primary, account) + amount)),
            new Commit.Write(account + 1, Long.toString(balance(primary, account + 1) - moved))));
    cluster.endStep();
  }

  /** Undoes its own commits, and catches up. */
  public void rejoin() {
    answer = null;
    copy.dropPending();
    copy.goBackTo(leftAt);
    copy.goDown(cluster.world.nanosBetween(100, 300));
    cluster.log.stream()
        .filter(commit -> commit.version > leftAt)
        .collect(Collectors.groupingBy(Commit::version, TreeMap::new, Collectors.toList()))
        .forEach((version, commits) -> copy.receive(version, commits, 0));
    copy.stall(0);
  }

  /** A node's connection, as it is with this copy in the cluster. */
  public Store connect(SimNode node, Store store) {
    return new ForwardingStore(store) {
      @Override
      public CompletableFuture<Commits> commit(Transactions batch) {
        boolean takes =
            answer != null
                && (oneHeartbeat
                    ? own.isEmpty() && batch.keys().get(0) == Heartbeat.KEY
                    : cluster.world.chance(1.0 / 3));
        long delay = Text.isAccount(batch.keys().get(0)) ? nextDelayNanos : 0;
        if (!takes && delay == 0) {
          return super.commit(batch);
        }
        nextDelayNanos -= delay;
        cluster.witness().sent(batch);
        List<Commit> made = new ArrayList<>();
        return node.askStore(() -> decideAfter(delay, batch, made))
            .whenComplete(
                (reply, lost) ->
                    made.forEach(one -> one.heardBy = reply == null ? null : node.self()))
            .exceptionally(failure -> new Commits(batch.size()));
      }

      @Override
      public CompletableFuture<Mishaps> mishaps(String name, long after) {
        return name.equals(copy.name())
            ? node.askStore(() -> CompletableFuture.completedFuture(mishaps))
            : super.mishaps(name, after);
      }
    };
  }

  private CompletableFuture<Commits> decideAfter(
      long nanos, Transactions batch, List<Commit> made) {
    if (nanos == 0) {
      return CompletableFuture.completedFuture(decide(batch, made));
    }
    CompletableFuture<Commits> answers = new CompletableFuture<>();
    cluster.world.after(nanos, () -> answers.complete(decide(batch, made)));
    return answers;
  }

  private Commits decide(Transactions batch, List<Commit> made) {
    Commits answers = new Commits(batch.size());
    for (int t = 0; t < batch.size(); t++) {
      int[] rows = IntStream.range(batch.firstWrite(t), batch.endWrite(t)).toArray();
      boolean fits =
          IntStream.of(rows)
              .allMatch(
                  i ->
                      Objects.equals(
                          copy.value(batch.keys().get(i)), Text.of(batch.expected(), i)));
      if (answer == null || !fits) {
        answers.set(t, Commits.Status.REFUSED, 0);
        continue;
      }
      Commit commit =
          commitAlone(
              IntStream.of(rows)
                  .mapToObj(i -> new Commit.Write(batch.keys().get(i), Text.of(batch.values(), i)))
                  .toList());
      commit.answer = answer;
      made.add(commit);
      boolean placed = commit.isAcknowledged() && !cluster.modes.contains(Mode.OWN_POSITIONS);
      answers.set(t, answer, placed ? copy.newest() : 0);
    }
    return answers;
  }

  private Commit commitAlone(List<Commit.Write> writes) {
    Commit commit = new Commit(writes, copy.version() + 1);
    if (unlisted) {
      copy.applyUnlisted(commit);
      own.put(own.size() + 1L, commit);
      return commit;
    }
    copy.dropPending();
    copy.stall(0);
    copy.receive(commit.version, List.of(commit), 0);
    copy.stall(FOR_GOOD);
    own.put(copy.newest(), commit);
    return commit;
  }
}
