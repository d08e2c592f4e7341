package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.facts.FactKeeper;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A relayed auditor's line to the leader. It brings a candidate its reply, and gets the update for
 * it. That goes on while nobody leads, so a new leader learns from the candidates' first answers
 * which auditors are up.
 */
final class RelayLink {
  static final Method METHOD = new Method("audit.relay");

  /** A node that {@code hears} nothing counts as down. */
  record Question(LeaderUpdate.Reply told, LeaderUpdate.Cargo cargo, boolean hears) {}

  /** Words this node's reply to a node with that digest. */
  interface Replies {
    LeaderUpdate.Reply to(Facts.Digest theirs, LeaderUpdate.Cargo cargo, CheckIns.Batch batch);
  }

  private final Roster roster;
  private final FactKeeper keeper;
  private final Supplier<CheckIns.Batch> batches;
  private final Replies replies;
  private final Consumer<LeaderUpdate> follow;
  private final Uplink uplink;

  /**
   * That of the last candidate to answer. It stands for all of them, or a node that looks for
   * another would send each all its facts. One that lacks more says so in its answer.
   */
  private Facts.Digest above;

  private Facts lastTold = Facts.NONE;
  private long round;

  /** Starts, on the node's loop. {@code follow} takes each update of a leader that works. */
  RelayLink(
      Network network,
      Loop loop,
      Roster roster,
      FactKeeper keeper,
      Supplier<CheckIns.Batch> batches,
      Replies replies,
      Consumer<LeaderUpdate> follow) {
    this.roster = roster;
    this.keeper = keeper;
    this.batches = batches;
    this.replies = replies;
    this.follow = follow;
    uplink = new Uplink(network, loop, METHOD, roster, roster.relays(network.self()), this::take);
    // Progress comes from above, so it is not sent up until a candidate is known to lack it.
    above = new Facts.Digest(Long.MAX_VALUE, 0, Set.of());
    round = network.self().hashCode();
    loop.every(Uplink.PERIOD, this::ask);
  }

  private void ask() {
    long turn = round++;
    CheckIns.Batch batch = batches.get();
    CheckIns.Batch again = new CheckIns.Batch(batch.workers(), batch.auditors(), List.of());
    boolean[] first = {true};
    uplink.call(
        free -> {
          LeaderUpdate.Cargo cargo = LeaderUpdate.Cargo.of(free, true, turn);
          // A change that reached the leader twice would be counted twice as judged.
          LeaderUpdate.Reply told = replies.to(above, cargo, first[0] ? batch : again);
          first[0] = false;
          // Another candidate may get this call, so each full one repeats what the last has told.
          told = cargo == LeaderUpdate.Cargo.BRIEF ? told.without(lastTold) : told;
          return new Out().json(new Question(told, cargo, uplink.hears()));
        });
  }

  private Uplink.Standing take(String candidate, In answer, boolean newest) {
    LeaderUpdate update = answer.json(LeaderUpdate.class);
    keeper.learn(update.facts(), update.view());
    above = update.digest();
    lastTold = update.facts();
    if (!update.claim().reachesStore()) {
      return Uplink.Standing.NO_LEADER;
    }
    if (newest) {
      follow.accept(update);
    }
    return candidate.equals(roster.candidates().get(update.claim().rank()))
        ? Uplink.Standing.BUSY
        : Uplink.Standing.GOOD;
  }
}
