package io.ledgerwatch.harness.log.writer;

import io.ledgerwatch.audit.EpochRange;
import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.StreamIds;
import io.ledgerwatch.harness.log.StreamWriter;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.protocol.Epochs;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Poll;
import io.ledgerwatch.harness.log.protocol.Resting;
import io.ledgerwatch.harness.log.stream.StreamView;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Gets a stream from two nodes of one group: one that rests, or else an id that was never used. */
final class Opener {
  /** A third answer makes that node count for the stream at once, so it is worth a short wait. */
  private static final Duration GRACE = Duration.ofMillis(20);

  private static final Duration ASK_AGAIN = Duration.ofMillis(250);

  /**
   * Leaps keep to the lower half of the epochs. Each takes up to one in so many of what is left.
   */
  private static final int LEAPS = 512;

  /**
   * A granted stint.
   *
   * @param view the stream so far
   * @param mark as in {@link LogEntry.Birth}
   * @param incarnations of each node of the group that had all of it before the stint was there; 0
   *     if not known
   */
  record Grant(StreamView view, StreamWriter.Start start, long mark, List<Long> incarnations) {}

  /**
   * One node's answer.
   *
   * @param early whether it has only just started, and will soon tell if a closed stream rests
   */
  record Offer(
      long incarnation,
      boolean wiped,
      boolean unbroken,
      int highestEpoch,
      boolean early,
      List<Resting> resting) {}

  private final RunSpec spec;
  private final Epochs epochs;
  private final Network network;
  private final Loop loop;

  /** Each worker's highest epoch that this node knows of. A log that went back has forgotten it. */
  private final Map<Integer, Integer> used = new HashMap<>();

  /** The workers whose epochs this process has skipped. */
  private final Set<Integer> leapt = new HashSet<>();

  private CompletableFuture<Void> abandoned = CompletableFuture.completedFuture(null);

  Opener(RunSpec spec, Network network, Loop loop) {
    this.spec = spec;
    this.epochs = new Epochs(spec.logGroups().size());
    this.network = network;
    this.loop = loop;
  }

  /** No later stream of its worker gets this id, or a lower one. */
  void stayAbove(long stream) {
    used.merge(Streams.worker(stream), Streams.epoch(stream), Math::max);
  }

  /** Makes one attempt, and gives its result on the loop. */
  void open(int worker, StreamIds ids, int group, Consumer<Optional<Grant>> done) {
    // An offer that was made before the last replies came in may not know of a dispute.
    Set<Long> busy = ids.busy().apply(worker);
    Poll.Question<Offer> question =
        new Poll.Question<>(
            LogCalls.EPOCH,
            new Out().unsigned(worker),
            LogCalls.READ_TIMEOUT,
            GRACE,
            in ->
                new Offer(
                    in.fixed(),
                    in.flag(),
                    in.flag(),
                    in.count(),
                    in.flag(),
                    Codec.list(in, Resting::read)));
    loop.when(
        new Poll(network, loop)
            .ask(
                spec.logGroups().get(group),
                question,
                some -> enough(some) && backers(some, busy) != 1),
        (offers, never) -> {
          if (enough(offers) && isTooEarly(offers, busy)) {
            loop.schedule(ASK_AGAIN, () -> open(worker, ids, group, done));
          } else if (enough(offers)) {
            new Resumer(
                    spec, network, loop, spec.logGroups().get(group), offers, this::abandon, done)
                .tryOrElse(ids, busy, () -> choose(worker, ids, group, offers, done));
          } else {
            done.accept(Optional.empty());
          }
        });
  }

  /**
   * The most nodes that offer any one stream. Two are needed, and they are worth a wait, since a
   * new stream would add its slots to the store for good.
   */
  private static long backers(Map<String, Offer> offers, Set<Long> busy) {
    return offers.values().stream()
        .flatMap(offer -> offer.resting().stream())
        .filter(one -> !busy.contains(one.opening().stream()))
        .collect(Collectors.groupingBy(one -> one.opening().stintId(), Collectors.counting()))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  /** Whether the nodes that have just started may yet make up the two. */
  private static boolean isTooEarly(Map<String, Offer> offers, Set<Long> busy) {
    long backers = backers(offers, busy);
    return backers < 2 && backers + offers.values().stream().filter(Offer::early).count() >= 2;
  }

  /** Two wiped nodes may both have forgotten an id that they granted. */
  private static boolean enough(Map<String, Offer> offers) {
    return offers.size() >= 2 && !offers.values().stream().allMatch(Offer::wiped);
  }

  private void choose(
      int worker,
      StreamIds ids,
      int group,
      Map<String, Offer> offers,
      Consumer<Optional<Grant>> done) {
    List<String> nodes = spec.logGroups().get(group);
    EpochRange within = ids.epochs();
    List<Long> incarnations = new ArrayList<>();
    List<Integer> ranked = new ArrayList<>();
    int remembering = 0;
    int highest = within.above();
    for (int i = 0; i < nodes.size(); i++) {
      Offer offer = offers.get(nodes.get(i));
      incarnations.add(offer == null ? 0 : offer.incarnation());
      if (offer != null) {
        highest = Math.max(highest, offer.highestEpoch());
        ranked.add(offer.wiped() ? ranked.size() : remembering++, i);
      }
    }
    boolean unbroken =
        ranked.stream()
            .limit(2)
            .map(i -> offers.get(nodes.get(i)))
            .anyMatch(offer -> offer != null && offer.unbroken());
    int above = above(worker, highest, unbroken, within);
    long stream = epochs.next(worker, group, ranked.get(0), ranked.get(1), above, within.through());
    Runnable claim = () -> claim(stream, incarnations, nodes, ranked.subList(0, 2), done);
    if (unbroken) {
      claim.run();
      return;
    }
    // The skip may have ended on an id that was used, and that every disk has forgotten.
    loop.when(
        ids.isUsed().apply(stream),
        (isUsed, failure) -> {
          if (failure == null && !isUsed) {
            claim.run();
            return;
          }
          if (failure == null) {
            stayAbove(stream);
          }
          done.accept(Optional.empty());
        });
  }

  private void claim(
      long stream,
      List<Long> incarnations,
      List<String> nodes,
      List<Integer> pair,
      Consumer<Optional<Grant>> done) {
    CompletableFuture<?>[] claims =
        pair.stream()
            .map(
                i ->
                    network.call(
                        nodes.get(i),
                        LogCalls.CLAIM,
                        new Out().fixed(incarnations.get(i)).unsigned(stream),
                        LogCalls.WRITE_TIMEOUT))
            .toArray(CompletableFuture[]::new);
    loop.when(
        CompletableFuture.allOf(claims),
        (granted, failure) -> {
          if (failure != null) {
            stayAbove(stream);
            abandon(new Testimony(stream, List.of(), 0));
          }
          done.accept(
              failure == null ? Optional.of(first(stream, incarnations)) : Optional.empty());
        });
  }

  private Grant first(long stream, List<Long> incarnations) {
    long now = loop.nanoTime();
    return new Grant(
        new StreamView(stream, Hash.key(spec.bank().seed()), now),
        StreamWriter.Start.of(stream),
        LogEntry.Birth.markOf(Hash.key(now), 0),
        incarnations);
  }

  /**
   * A claim that failed may still have left an empty stint. Until its worker says that it got no
   * replies there, no loss can be counted exactly. That word counts only for a stint with no
   * intents. One goes at a time, as claims also fail when the log is overloaded.
   */
  private void abandon(Testimony nothing) {
    abandoned = abandoned.thenCompose(done -> new Courier(spec, network, loop).handIn(nothing));
  }

  /**
   * The epoch that a new stream must lie above. If both nodes of its pair have restarted, they may
   * have gone back together with this worker's disk, and no disk can rule that out. Then a process
   * skips all that the run remembers and a random number more, once.
   */
  private int above(int worker, int highest, boolean unbroken, EpochRange within) {
    int known = Math.max(highest, used.getOrDefault(worker, 0));
    if (!unbroken && leapt.add(worker)) {
      known = Math.max(known, Objects.requireNonNullElse(within.seen(), 0));
      int span = 1 + Math.max(0, within.above() + within.size() / 2 - known) / LEAPS;
      known += span / 16 + Math.floorMod(Hash.key(loop.nanoTime()), span);
      used.put(worker, known);
    }
    return known;
  }
}
