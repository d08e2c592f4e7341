package io.ledgerwatch.harness.log.writer;

import io.ledgerwatch.audit.Hash;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.StreamIds;
import io.ledgerwatch.harness.log.StreamWriter;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Resting;
import io.ledgerwatch.harness.log.stream.StreamView;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One attempt to get the next stint of a stream that rests, from two nodes of its group. */
final class Resumer {
  private final RunSpec spec;
  private final Network network;
  private final Loop loop;
  private final List<String> nodes;
  private final Map<String, Opener.Offer> offers;
  private final Consumer<Testimony> abandon;
  private final Consumer<Optional<Opener.Grant>> done;

  Resumer(
      RunSpec spec,
      Network network,
      Loop loop,
      List<String> nodes,
      Map<String, Opener.Offer> offers,
      Consumer<Testimony> abandon,
      Consumer<Optional<Opener.Grant>> done) {
    this.spec = spec;
    this.network = network;
    this.loop = loop;
    this.nodes = nodes;
    this.offers = offers;
    this.abandon = abandon;
    this.done = done;
  }

  /**
   * Tries the streams that two nodes offer, lowest first, and does the other thing if none fits.
   */
  void tryOrElse(StreamIds ids, Set<Long> busy, Runnable otherwise) {
    Map<Long, Resting> byStream = new TreeMap<>();
    offers.values().stream()
        .flatMap(offer -> offer.resting().stream())
        .filter(one -> !busy.contains(one.opening().stream()))
        .filter(one -> incarnations(one).stream().filter(known -> known != 0).count() >= 2)
        .forEach(one -> byStream.putIfAbsent(one.opening().stream(), one));
    tryEach(byStream.values().iterator(), ids, otherwise);
  }

  private void tryEach(Iterator<Resting> left, StreamIds ids, Runnable otherwise) {
    if (!left.hasNext()) {
      otherwise.run();
      return;
    }
    Resting stream = left.next();
    List<Long> commits = new ArrayList<>(stream.end().acknowledged().latest());
    stream.opening().stint().inherited().values().stream()
        .filter(one -> one.outcome() == Outcome.COMMITTED)
        .forEach(one -> commits.add(one.sequence()));
    loop.when(
        ids.rings().reached(stream.opening().stream(), stream.end().nextSequence(), commits),
        (reached, failure) -> {
          if (failure != null) {
            done.accept(Optional.empty());
          } else if (reached.isPresent()) {
            claim(stream, reached.get());
          } else {
            tryEach(left, ids, otherwise);
          }
        });
  }

  /**
   * A node may grant the stint, restart on an old disk, and ask its peer before the peer has
   * granted it. One that answers a second round in the same incarnation outlived the peer's grant.
   */
  private void claim(Resting stream, long[] reached) {
    Closure opening = stream.opening();
    long next = stream.end().nextSequence();
    long mark = LogEntry.Birth.markOf(Hash.key(loop.nanoTime()), opening.stint().number());
    loop.when(
        ask(stream, mark).thenComposeAsync(first -> ask(stream, mark), loop),
        (reply, failure) -> {
          if (failure != null) {
            abandon.accept(new Testimony(opening.stintId(), List.of(), next));
            done.accept(Optional.empty());
            return;
          }
          StreamView view =
              new StreamView(opening.stream(), Hash.key(spec.bank().seed()), loop.nanoTime());
          view.verifiedBelow(reply.unsigned());
          view.add((LogEntry.Piece) LogEntry.read(reply), loop.nanoTime());
          view.setClosure(opening);
          StreamWriter.Start start = new StreamWriter.Start(opening.stintId(), next, reached);
          done.accept(Optional.of(new Opener.Grant(view, start, mark, incarnations(stream))));
        });
  }

  /** Gives one node's answer, once two have granted the stint. */
  private CompletableFuture<In> ask(Resting stream, long mark) {
    List<Long> incarnations = incarnations(stream);
    List<CompletableFuture<In>> pair =
        IntStream.range(0, nodes.size())
            .filter(i -> incarnations.get(i) != 0)
            .limit(2)
            .mapToObj(
                i -> {
                  Out request = new Out().fixed(incarnations.get(i)).fixed(mark);
                  stream.opening().write(request);
                  return network.call(
                      nodes.get(i), LogCalls.RESUME, request, LogCalls.WRITE_TIMEOUT);
                })
            .toList();
    return pair.get(0).thenCombine(pair.get(1), (first, second) -> first);
  }

  /** That of each node of the group that offers this, and 0 for the others. */
  private List<Long> incarnations(Resting stream) {
    return nodes.stream()
        .map(offers::get)
        .map(
            offer ->
                offer != null && offer.resting().stream().anyMatch(stream::isSameAs)
                    ? offer.incarnation()
                    : 0L)
        .toList();
  }
}
