package io.ledgerwatch.refstore.raft;

import io.ledgerwatch.refstore.raft.ModelMember.Disk;
import io.ledgerwatch.refstore.raft.ModelMember.Entry;
import io.ledgerwatch.refstore.raft.ModelMember.Without;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Three members under one seed's schedule. Messages are lost, late and out of order, a member is
 * cut off, and members restart with an intact, old or empty disk. One disk at a time goes back: the
 * next may only once that one is as good as it was.
 */
final class ModelGroup {
  static final int SIZE = 3;
  private static final int STEPS = 1500;
  private static final int ROUNDS_TO_RECOVER = 200;

  final Without without;
  private final long seed;
  private final SplittableRandom random;
  private final List<ModelMember> members = new ArrayList<>();
  private final List<List<Disk>> backups = new ArrayList<>();
  private final List<Message> messages = new ArrayList<>();
  private final Set<Long> ledTerms = new HashSet<>();
  private List<Entry> committed = List.of();
  private long committedInTerm;
  private long values;
  private int cutOff = SIZE;
  private int harmed;
  private long termBeforeHarm;
  private int disksLost;

  private record Message(int from, int to, Runnable delivery) {}

  /** A promise of Raft that was broken. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }

  ModelGroup(long seed, Without without) {
    this.seed = seed;
    this.without = without;
    random = new SplittableRandom(seed);
    for (int id = 0; id < SIZE; id++) {
      members.add(new ModelMember(this, id, Disk.EMPTY));
      backups.add(new ArrayList<>(List.of(Disk.EMPTY)));
    }
  }

  /** Plays the faults, then requires a commit without them. Returns how many disks went back. */
  int play() {
    recover();
    int calm = 1 + random.nextInt(8);
    for (int step = 0; step < STEPS; step++) {
      ModelMember member = members.get(random.nextInt(SIZE));
      switch (random.nextInt(16 + 4 * calm)) {
        case 0 -> restart(member);
        case 1 -> cutOff = random.nextInt(2 * SIZE);
        case 2 -> member.stand();
        case 3 -> backups.get(member.id).add(member.disk());
        case 4, 5 -> member.propose();
        case 6, 7, 8 -> member.sync();
        case 9, 10, 11 -> member.replicate();
        case 12, 13 -> member.consultPeers();
        default -> deliverOne();
      }
    }
    recover();
    return disksLost;
  }

  /** As on a real connection, a reply reaches only the process that made the call. */
  <T> void callPeers(
      ModelMember caller, Function<ModelMember, T> request, BiConsumer<Integer, T> then) {
    for (int other = 1; other < SIZE; other++) {
      int peer = (caller.id + other) % SIZE;
      Runnable answer =
          () -> {
            T reply = request.apply(members.get(peer));
            Runnable take =
                () -> {
                  if (members.get(caller.id).equals(caller)) {
                    then.accept(peer, reply);
                  }
                };
            messages.add(new Message(peer, caller.id, take));
          };
      messages.add(new Message(caller.id, peer, answer));
    }
  }

  long nextValue() {
    return ++values;
  }

  void elected(ModelMember leader) {
    check(ledTerms.add(leader.term), "a term has two leaders");
    check(
        leader.term < committedInTerm || startsWith(leader.log, committed),
        "a new leader lacks a commit");
  }

  void committed(long term, List<Entry> log) {
    check(startsWith(committed, log) || startsWith(log, committed), "two commits share an index");
    if (log.size() > committed.size()) {
      committed = log;
      committedInTerm = term;
    }
    for (ModelMember member : members) {
      check(
          !member.leads || member.term <= term || startsWith(member.log, log),
          "a deposed leader commits what its successor lacks");
    }
  }

  static boolean startsWith(List<Entry> log, List<Entry> start) {
    return log.size() >= start.size() && log.subList(0, start.size()).equals(start);
  }

  private void restart(ModelMember member) {
    Disk disk = member.disk();
    ModelMember last = members.get(harmed);
    boolean mended = last.admission.caughtUp() && last.term >= termBeforeHarm;
    if ((mended || member.id == harmed) && random.nextBoolean()) {
      List<Disk> old = backups.get(member.id);
      disk = random.nextInt(4) == 0 ? Disk.EMPTY : old.get(newish(old.size()));
      termBeforeHarm = Math.max(mended ? 0 : termBeforeHarm, member.term);
      harmed = member.id;
      disksLost++;
    }
    members.set(member.id, new ModelMember(this, member.id, disk));
  }

  private void deliverOne() {
    if (!messages.isEmpty()) {
      Message message = messages.remove(newish(messages.size()));
      if (message.from != cutOff && message.to != cutOff && random.nextInt(20) > 0) {
        message.delivery.run();
      }
    }
  }

  /** Mostly one of the last few places, and sometimes any. */
  private int newish(int size) {
    return size - 1 - random.nextInt(random.nextInt(8) == 0 ? size : Math.min(size, 4));
  }

  private void recover() {
    long before = values;
    for (int round = 0; round < ROUNDS_TO_RECOVER; round++) {
      if (members.stream().noneMatch(member -> member.leads)) {
        members.get(random.nextInt(SIZE)).stand();
      }
      for (ModelMember member : members) {
        member.consultPeers();
        member.propose();
        member.sync();
        member.replicate();
      }
      while (!messages.isEmpty()) {
        messages.remove(0).delivery.run();
      }
      if (committed.stream().anyMatch(entry -> entry.value() > before)
          && members.stream().allMatch(member -> member.admission.caughtUp())) {
        return;
      }
    }
    throw new AssertionError("seed " + seed + ": no commit, though every fault has ended");
  }

  private void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation("seed " + seed + ": " + otherwise);
    }
  }
}
