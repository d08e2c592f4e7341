package io.ledgerwatch.refstore.raft;

import io.ledgerwatch.refstore.raft.Admission.Standing;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.util.Preconditions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls behind {@link Admission} and {@link Pledges}: a member's peers as witnesses of what it
 * has promised. The asking methods block, and belong to one thread.
 */
final class Witnesses {
  static final Method STANDING = new Method("raft.standing");
  static final Method PLEDGE = new Method("raft.pledge");
  static final Method WITHDRAW = new Method("raft.withdraw");

  private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  /** Fewer also happen when the connection to a paused peer is replaced. */
  private static final int REFUSALS_OF_A_MEMBER_THAT_IS_DOWN = 4;

  /** A giver that cannot reach its holder must not keep a member out for good. */
  private static final int ROUNDS_FOR_A_WITHDRAWAL = 60;

  private final Network network;
  private final List<String> peers;
  private final Consumer<String> warn;
  private int refusals;
  private int roundsShutOut;
  private boolean pledgeTaken;

  /** A peer's answer. Its standing is read after its offer, so it covers the pledge. */
  record Testimony(String peer, Pledges.Offer offer, Standing standing) {}

  Witnesses(Network network, List<String> peers, Consumer<String> warn) {
    this.network = network;
    this.peers = peers;
    this.warn = warn;
  }

  Out testify(RatisServer<?> server, String caller) {
    Pledges.Offer offer = server.pledges().offer(caller);
    return new Out().json(new Testimony(network.self(), offer, server.standing()));
  }

  /** The leader of the giver's term has every entry that the giver can have helped to commit. */
  static Out take(RatisServer<?> server, String caller, In body) throws IOException {
    long ticket = body.fixed();
    if (!server.leadsIn(body.unsigned()) || !server.pledges().take(caller, ticket)) {
      throw new IOException("it does not take the pledge");
    }
    LOG.info("{} deals only with this node, which can now admit either peer alone", caller);
    return new Out(0);
  }

  static Out letGo(RatisServer<?> server, String caller) {
    server.pledges().letGo(caller);
    return new Out(0);
  }

  /** Asks the peers where they stand, for a member that has not caught up. */
  void hear(RatisServer<?> server) throws IOException {
    server.admission().progressed(server.standing());
    List<CompletableFuture<Testimony>> asked =
        peers.stream().map(peer -> ask(peer).exceptionally(away -> null)).toList();
    List<Testimony> heard =
        asked.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList();
    boolean vouched = heard.stream().anyMatch(one -> one.offer.heldFrom() != null);
    if (!vouched && heard.size() < peers.size()) {
      return;
    }
    List<Standing> theirs = heard.stream().map(Testimony::standing).toList();
    List<Standing> all = new ArrayList<>(theirs);
    all.add(server.standing());
    if (Admission.lostTwoDisks(all)) {
      warn.accept("Two commit nodes have no log; this one waits, rather than risk losing a commit");
      return;
    }
    if (!server.admission().admitted()) {
      if (awaitsWithdrawal(heard)) {
        return;
      }
      for (Testimony one : heard) {
        if (network.self().equals(one.offer.heldFrom())) {
          pledgeTaken = server.pledges().give(one.peer);
          Preconditions.assertTrue(pledgeTaken, "both peers hold this member's pledge");
        }
      }
      server.raiseTerm(all.stream().mapToLong(Standing::term).max().orElseThrow(), peers.get(0));
    }
    server.admission().heard(server.standing(), theirs);
  }

  /**
   * Keeps a pledge to the leader for as long as the third member is down. That member can return
   * only on the leader's word, so the pledge rules out no majority that could have formed.
   */
  void tendPledge(RatisServer<?> server) {
    String holder = server.pledges().givenTo();
    String leader = holder != null ? holder : server.followed();
    if (leader == null) {
      refusals = 0;
      return;
    }
    String third = peers.get(1 - peers.indexOf(leader));
    boolean down = isDown(third);
    refusals = down ? Math.min(refusals + 1, REFUSALS_OF_A_MEMBER_THAT_IS_DOWN) : 0;
    try {
      if (holder == null && refusals == REFUSALS_OF_A_MEMBER_THAT_IS_DOWN) {
        pledge(server, leader, third);
      } else if (holder != null && (!down || !pledgeTaken || server.leads())) {
        pledgeTaken = false;
        call(holder, WITHDRAW, new Out(0)).join();
        server.pledges().freed();
      }
    } catch (CompletionException e) {
      LOG.debug("The pledge to {} is unchanged: {}", leader, e.getMessage());
    }
  }

  /** Joining only once the pledge is gone means that three members can always lose any one. */
  private boolean awaitsWithdrawal(List<Testimony> heard) {
    roundsShutOut = heard.stream().anyMatch(one -> one.offer.shutsOut()) ? roundsShutOut + 1 : 0;
    return roundsShutOut > 0 && roundsShutOut <= ROUNDS_FOR_A_WITHDRAWAL;
  }

  private void pledge(RatisServer<?> server, String leader, String third) {
    Pledges.Offer offer = ask(leader).join().offer;
    pledgeTaken = false;
    if (offer.heldFrom() != null || !server.pledges().give(leader)) {
      return;
    }
    // The third member may just have started, and have been told that there is no pledge.
    if (!isDown(third)) {
      server.pledges().freed();
      return;
    }
    Out body = new Out().fixed(offer.ticket()).unsigned(server.standing().term());
    call(leader, PLEDGE, body).join();
    pledgeTaken = true;
  }

  /** A member that is merely silent may come back without a restart, so it does not count. */
  private boolean isDown(String peer) {
    long askedAt = System.nanoTime();
    try {
      return !bounded(Pulse.of(network, peer)).join().runs();
    } catch (CompletionException e) {
      return CallException.of(e).kind() == CallException.Kind.NOT_DELIVERED
          && System.nanoTime() - askedAt < Pulse.TIMEOUT.toNanos();
    }
  }

  private CompletableFuture<Testimony> ask(String peer) {
    return call(peer, STANDING, new Out(0)).thenApply(reply -> reply.json(Testimony.class));
  }

  private CompletableFuture<In> call(String peer, Method method, Out body) {
    return bounded(network.call(peer, method, body, TIMEOUT));
  }

  /** A network that is being closed may never end a call, and the member waits for this thread. */
  private static <T> CompletableFuture<T> bounded(CompletableFuture<T> call) {
    return call.orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
