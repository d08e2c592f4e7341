package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A node's line to the leader, through one of a few contacts. Used on the node's loop. */
final class Uplink {
  static final Duration PERIOD = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofMillis(900);

  /** Once all of its contacts have been silent for so many rounds, a node tries the candidates. */
  private static final int LONELY_ROUNDS = 10;

  /** A node that has had no answer for so many rounds cannot be steered. */
  private static final int DEAF_ROUNDS = 10;

  /** More than it takes to find another contact while two thirds of them are up. */
  private static final int SILENT_ROUNDS = 3;

  /** A large network lets an idle path go cold, and then it is slow just when it is needed. */
  private static final int WARMING_ROUNDS = 25;

  /** What an answer says of the contact that gave it. */
  enum Standing {
    NO_LEADER,
    /** It will do until another is found. */
    BUSY,
    GOOD
  }

  /** Takes each answer. One is {@code newest} unless a leader's word has come for a later call. */
  interface Listener {
    Standing take(String contact, In answer, boolean newest);
  }

  private final Network network;
  private final Loop loop;
  private final Method method;
  private final Roster roster;
  private final List<String> near;
  private final Listener listener;
  private final OpenExchanges exchanges = new OpenExchanges();
  private final long phase;
  private String contact;
  private boolean settled = true;
  private long sent;
  private long answered;
  private long nearHeard;
  private long othersHeard;
  private long anyHeard;

  Uplink(
      Network network,
      Loop loop,
      Method method,
      Roster roster,
      List<String> near,
      Listener listener) {
    this.network = network;
    this.loop = loop;
    this.method = method;
    this.roster = roster;
    this.near = near;
    this.listener = listener;
    phase = network.self().hashCode();
    contact = near.get(0);
  }

  /** Whether other nodes' answers come in time. This one's calls may arrive even if none does. */
  boolean hearsOthers() {
    return sent - othersHeard <= DEAF_ROUNDS;
  }

  /** The same, or a leader's word comes through this node's own auditor. */
  boolean hears() {
    return hearsOthers() || sent - answered <= DEAF_ROUNDS;
  }

  /** Whether its last few calls have had no answer at all, not even that there is no leader. */
  boolean hearsNobody() {
    return sent - anyHeard >= SILENT_ROUNDS;
  }

  /**
   * Calls its contact, and two others as well while that is no good one. Call it each period.
   *
   * @param question is told whether the call is free to exchange facts; see {@link OpenExchanges}
   */
  void call(Function<Boolean, Out> question) {
    boolean searching = sent > answered || !settled;
    sent++;
    List<String> asked = new ArrayList<>(List.of(contact));
    if (searching) {
      asked.add(near(2 * sent));
      asked.add(near(2 * sent + 1));
    }
    if (sent - nearHeard > LONELY_ROUNDS && sent - 1 > answered) {
      asked.addAll(roster.lastResort(sent + phase));
    }
    asked.stream()
        .distinct()
        .forEach(node -> ask(node, question.apply(exchanges.begin(node, sent))));
    if (roster.isLarge() && (sent + phase) % WARMING_ROUNDS == 0) {
      Standby.ping(network, near((sent + phase) / WARMING_ROUNDS));
    }
  }

  private String near(long turn) {
    return near.get(Math.floorMod(turn, near.size()));
  }

  private void ask(String node, Out question) {
    long round = sent;
    boolean isNear = near.contains(node);
    loop.when(
        network.call(node, method, question, TIMEOUT),
        (reply, failure) -> {
          boolean heard =
              failure == null || CallException.of(failure).kind() == CallException.Kind.REFUSED;
          exchanges.end(node, round, heard);
          if (heard) {
            anyHeard = sent;
            othersHeard = node.equals(network.self()) ? othersHeard : sent;
            nearHeard = isNear ? sent : nearHeard;
          }
          Standing standing =
              failure == null ? listener.take(node, reply, round > answered) : Standing.NO_LEADER;
          boolean good = isNear && standing == Standing.GOOD;
          if (standing != Standing.NO_LEADER && (round > answered || (good && !settled))) {
            answered = Math.max(answered, round);
            contact = node;
            settled = good;
          }
        });
  }
}
