package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.IntentLogKeeper;
import io.ledgerwatch.harness.log.protocol.Epochs;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Poll;
import io.ledgerwatch.harness.log.stream.Births;
import io.ledgerwatch.harness.log.stream.Closures;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Asks the nodes of one group what they hold, and remembers the closures that they tell of. */
final class Lister {
  /** Enough for three nodes and the incarnations that they have just left. */
  private static final int REMEMBERED_INCARNATIONS = 8;

  private final RunSpec spec;
  private final int number;
  private final Epochs epochs;
  private final Poll poll;
  private final Closures closures = new Closures();
  private final Births births = new Births();
  private boolean clashed;
  private final Map<Long, Long> seenChanges = new LinkedHashMap<>();

  /** The worker nodes whose home this group is, and those that were seen to write to it. */
  private final Set<String> writers = new TreeSet<>();

  Lister(RunSpec spec, int number, Poll poll) {
    this.spec = spec;
    this.number = number;
    this.poll = poll;
    epochs = new Epochs(spec.logGroups().size());
    for (int i = 0; i < spec.workerNodes().size(); i++) {
      if (spec.homeGroup(i) == number) {
        writers.add(spec.workerNodes().get(i));
      }
    }
  }

  List<String> nodes() {
    return spec.logGroups().get(number);
  }

  Closures closures() {
    return closures;
  }

  /** Whether the group has two streams with one id. Its nodes are then read no more. */
  boolean clashed() {
    return clashed;
  }

  boolean holds(long stream) {
    return Streams.epoch(stream) > 0 && epochs.group(stream) == number;
  }

  /**
   * Lists the log nodes.
   *
   * @param verified told to them, as in {@link IntentLogKeeper#trim}
   * @param grace how long the third node still gets once two have answered for everything
   */
  CompletableFuture<GroupView> list(Map<Long, Long> verified, Duration grace) {
    Out request = new Listing.Request(seenChanges, verified).write();
    return poll.ask(
            nodes(),
            new Poll.Question<>(LogCalls.LIST, request, LogCalls.READ_TIMEOUT, grace, this::takeIn),
            listings -> new GroupView(listings, closures).hasEveryIntent())
        .thenApply(listings -> new GroupView(clashed ? Map.of() : listings, closures));
  }

  /** Those to read from: the log nodes that answered and, if they may lack some, the writers. */
  CompletableFuture<Map<String, Listing>> holders(GroupView view) {
    if (view.hasEveryIntent()) {
      return CompletableFuture.completedFuture(view.listings());
    }
    Poll.Question<Listing> question =
        new Poll.Question<>(
            LogCalls.LIST, new Out(), LogCalls.READ_TIMEOUT, Duration.ZERO, Listing::read);
    return poll.ask(List.copyOf(writers), question, all -> false)
        .thenApply(
            own -> {
              own.values().forEach(this::admit);
              Map<String, Listing> holders =
                  new LinkedHashMap<>(clashed ? Map.of() : view.listings());
              holders.putAll(own);
              return holders;
            });
  }

  private void admit(Listing listing) {
    clashed |= listing.clashed() || !births.admit(listing.births());
  }

  private Listing takeIn(In reply) {
    Listing listing = Listing.read(reply);
    admit(listing);
    if (clashed) {
      return listing;
    }
    listing.changes().closures().forEach(closures::add);
    seenChanges.remove(listing.incarnation());
    seenChanges.put(listing.incarnation(), listing.changes().through());
    if (seenChanges.size() > REMEMBERED_INCARNATIONS) {
      seenChanges.remove(seenChanges.keySet().iterator().next());
    }
    for (long stream : listing.streams().keySet()) {
      writers.add(spec.workerNodes().get(Streams.worker(stream) % spec.workerNodes().size()));
    }
    return listing;
  }
}
