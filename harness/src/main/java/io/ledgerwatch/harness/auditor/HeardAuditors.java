package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The auditors as a leader hears of them, through their replies to its updates. */
final class HeardAuditors {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long SILENCE_NANOS = Duration.ofMillis(800).toNanos();

  /** With more auditors than this, the leader has enough to do without reading pieces. */
  private static final int LEADER_READS_UP_TO = 6;

  private record Heard(LeaderUpdate.Reply reply, long at) {}

  private final Loop loop;
  private final Network network;
  private final Roster roster;
  private final Map<String, Heard> auditors = new HashMap<>();

  HeardAuditors(Loop loop, Network network, Roster roster) {
    this.loop = loop;
    this.network = network;
    this.roster = roster;
  }

  /** Sends every auditor, this node included, an update with the facts that it lacks. */
  void send(Function<Facts.Digest, LeaderUpdate> beat, Consumer<LeaderUpdate.Reply> replied) {
    Map<Facts.Digest, Out> bodies = new HashMap<>();
    for (String auditor : roster.all()) {
      Heard last = auditors.get(auditor);
      Out body =
          bodies.computeIfAbsent(
              last == null ? Facts.Digest.NONE : last.reply.digest(),
              digest -> new Out().json(beat.apply(digest)));
      loop.when(
          network.call(auditor, LeaderUpdate.METHOD, body, TIMEOUT),
          (in, failure) -> {
            if (failure == null) {
              LeaderUpdate.Reply reply = in.json(LeaderUpdate.Reply.class);
              auditors.put(auditor, new Heard(reply, loop.nanoTime()));
              replied.accept(reply);
            }
          });
    }
  }

  Set<String> up() {
    return roster.all().stream().filter(this::isUp).collect(Collectors.toSet());
  }

  /** The nodes to hand pieces to: the auditors that are up, or else the stand-ins. */
  List<String> readers() {
    List<String> up = roster.auditors().stream().filter(this::isUp).toList();
    if (up.size() > LEADER_READS_UP_TO) {
      return up.stream().filter(node -> !node.equals(network.self())).toList();
    }
    up = up.isEmpty() ? roster.standIns().stream().filter(this::isUp).toList() : up;
    return up.isEmpty() ? List.of(network.self()) : up;
  }

  /** The newest progress that two nodes which may lead have on disk. */
  long savedTwice() {
    return roster.candidates().stream()
        .map(auditors::get)
        .filter(Objects::nonNull)
        .map(heard -> heard.reply().savedWindow())
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(0L);
  }

  private boolean isUp(String auditor) {
    Heard heard = auditors.get(auditor);
    return auditor.equals(network.self())
        || (heard != null && loop.nanoTime() - heard.at() < SILENCE_NANOS);
  }
}
