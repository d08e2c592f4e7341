package io.ledgerwatch.refstore.raft;

import io.ledgerwatch.refstore.raft.Admission.Standing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * One process of a textbook Raft member, behind a real {@link Admission} that is asked where {@link
 * RatisServer} asks it. Ratis itself has threads and timers of its own, so no seed can replay it.
 * An append carries the leader's whole log, and all that is said to a peer was synced first, except
 * for the end of a leader's own log.
 */
final class ModelMember {
  private static final int NOBODY = -1;

  final int id;
  final Admission admission = new Admission();
  long term;
  boolean leads;
  List<Entry> log;
  private final ModelGroup group;
  private final boolean startedEmpty;
  private final int[] matched = new int[ModelGroup.SIZE];
  private int votedFor;
  private int synced;

  record Entry(long term, long value) {}

  record Disk(long term, int votedFor, List<Entry> log) {
    static final Disk EMPTY = new Disk(0, NOBODY, List.of());
  }

  /** A part of the rule to leave out, which shows that the simulation would miss it. */
  enum Without {
    NOTHING,
    ASKING_BOTH_PEERS,
    WAITING_FOR_A_RECENT_LOG,
    SKIPPING_SPENT_TERMS,
    SHUTTING_OUT_OLD_LEADERS
  }

  ModelMember(ModelGroup group, int id, Disk disk) {
    this.group = group;
    this.id = id;
    term = disk.term;
    votedFor = disk.votedFor;
    log = disk.log;
    synced = log.size();
    startedEmpty = log.isEmpty();
  }

  Disk disk() {
    return new Disk(term, votedFor, log.subList(0, synced));
  }

  void consultPeers() {
    if (admission.caughtUp()) {
      return;
    }
    admission.progressed(standing());
    List<Standing> heard = new ArrayList<>();
    int needed = group.without == Without.ASKING_BOTH_PEERS ? 1 : 2;
    group.callPeers(
        this,
        ModelMember::standing,
        (peer, standing) -> {
          heard.add(standing);
          if (heard.size() == needed && !admission.caughtUp()) {
            admission.heard(standing(), heard);
          }
        });
  }

  void stand() {
    if (leads || !mayVoteFor(true, term + 1, last(log))) {
      return;
    }
    long wanted = ++term;
    votedFor = id;
    TermIndex last = last(log);
    if (mayVoteFor(false, wanted, last)) {
      group.callPeers(
          this,
          peer -> peer.vote(id, wanted, last),
          (peer, reply) -> {
            see(reply.term);
            if (reply.yes && term == wanted && !leads) {
              leads = true;
              group.elected(this);
              Arrays.fill(matched, 0);
              propose();
            }
          });
    }
  }

  void propose() {
    if (leads) {
      List<Entry> longer = new ArrayList<>(log);
      longer.add(new Entry(term, group.nextValue()));
      log = List.copyOf(longer);
    }
  }

  void sync() {
    synced = log.size();
    commit();
  }

  void replicate() {
    long led = term;
    List<Entry> sent = log;
    if (leads) {
      group.callPeers(
          this,
          peer -> peer.append(led, sent),
          (peer, reply) -> {
            see(reply.term);
            if (reply.yes && term == led) {
              matched[peer] = Math.max(matched[peer], sent.size());
              commit();
            }
          });
    }
  }

  /** Term 0 tells the caller nothing. */
  private record Reply(long term, boolean yes) {}

  private Reply vote(int candidate, long wanted, TermIndex last) {
    if (!mayVoteFor(false, wanted, last)) {
      return new Reply(0, false);
    }
    see(wanted);
    boolean yes = term == wanted && votedFor == NOBODY && last.compareTo(last(log)) >= 0;
    votedFor = yes ? candidate : votedFor;
    return new Reply(term, yes);
  }

  private Reply append(long led, List<Entry> sent) {
    if (!admission.mayFollow(
        group.without == Without.SHUTTING_OUT_OLD_LEADERS ? Long.MAX_VALUE : led)) {
      return new Reply(admission.spentTerm(), false);
    }
    see(led);
    if (led == term) {
      log = ModelGroup.startsWith(log, sent) ? log : sent;
      synced = log.size();
    }
    return new Reply(term, led == term);
  }

  private void commit() {
    int count = Math.min(synced, Arrays.stream(matched).max().orElseThrow());
    if (leads && count > 0 && log.get(count - 1).term == term) {
      group.committed(term, log.subList(0, count));
    }
  }

  private void see(long other) {
    if (other > term) {
      term = other;
      votedFor = NOBODY;
      leads = false;
    }
  }

  private boolean mayVoteFor(boolean preVote, long wanted, TermIndex last) {
    return admission.mayVoteFor(
        preVote || group.without == Without.SKIPPING_SPENT_TERMS,
        wanted,
        group.without == Without.WAITING_FOR_A_RECENT_LOG
            ? TermIndex.valueOf(Long.MAX_VALUE, 0)
            : last);
  }

  private Standing standing() {
    TermIndex last = last(log);
    return new Standing(
        term, last.getTerm(), last.getIndex(), startedEmpty && !admission.caughtUp());
  }

  private static TermIndex last(List<Entry> log) {
    return log.isEmpty()
        ? Standing.NOTHING
        : TermIndex.valueOf(log.get(log.size() - 1).term, log.size() - 1);
  }
}
