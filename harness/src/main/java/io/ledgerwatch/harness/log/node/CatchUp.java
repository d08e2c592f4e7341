package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Keeps a log node level with its two peers. It learns their streams, seals and closures, and
 * copies the records that no writer will bring. After a restart, this is what lets the node count
 * again.
 */
final class CatchUp {
  /** A live writer sends what is missing itself, so copying waits for this much silence. */
  private static final int QUIET_TICKS = 3;

  /** A peer is taken for gone after so many ticks without an answer. */
  private static final int GONE_TICKS = 16;

  /** Long enough to hear one peer, and then to do without the other. */
  private static final int SOON_TICKS = GONE_TICKS + 8;

  private final List<String> peers;
  private final Network network;
  private final Loop loop;
  private final Holdings holdings;
  private final Journal journal;
  private final Set<String> busy = new HashSet<>();

  /** The latest listing of each peer since this node started, once it has been taken in. */
  private final Map<String, Listing> heard = new TreeMap<>();

  /** For each peer, its incarnation and the last change to its closures that was taken in. */
  private final Map<String, Map<Long, Long>> seenChanges = new HashMap<>();

  private final Map<String, Integer> silentTicks = new HashMap<>();
  private final Standing standing;
  private boolean trustsDisk;
  private long ticks;

  CatchUp(
      List<String> peers,
      Network network,
      Loop loop,
      Holdings holdings,
      Journal journal,
      Standing standing) {
    this.peers = peers;
    this.network = network;
    this.loop = loop;
    this.holdings = holdings;
    this.journal = journal;
    this.standing = standing;
  }

  /** Whether the node has learnt again any seal that its disk may have forgotten. */
  boolean knowsSeals() {
    return trustsDisk || heard.size() == peers.size();
  }

  /** Whether the node has just started, and is about to know them even if a peer is away. */
  boolean willSoonKnowSeals() {
    return !knowsSeals() && mayTrustDisk() && ticks < SOON_TICKS;
  }

  boolean isCaughtUp() {
    return knowsSeals()
        && holdings.knowsAllStreams()
        && holdings.all().stream().allMatch(one -> one.current || one.view.closed());
  }

  void tick() {
    ticks++;
    standing.update(isCaughtUp());
    for (String peer : peers) {
      // Silence counts only once the other peer has told its seals.
      if (!heard.isEmpty() && silentTicks.merge(peer, 1, Integer::sum) > GONE_TICKS) {
        doWithoutAPeer();
      }
      if (busy.add(peer)) {
        holdings.all().forEach(replica -> replica.succession.asking(peer, replica));
        Out request =
            new Listing.Request(seenChanges.getOrDefault(peer, Map.of()), Map.of()).write();
        step(
            peer,
            network.call(peer, LogCalls.LIST, request, LogCalls.WRITE_TIMEOUT),
            reply -> takeIn(peer, Listing.read(reply)));
      }
    }
  }

  /** Answers a peer's fetch, whether or not this node has caught up itself. */
  CompletableFuture<Out> handOver(In request) {
    Out reply = new Out();
    while (request.remaining() > 0 && reply.size() < LogCalls.CATCH_UP_BYTES) {
      Replica replica = holdings.get(request.unsigned());
      int stint = request.count();
      long from = request.unsigned();
      if (replica != null && replica.view.stint().number() == stint) {
        replica.view.records().piece(from, LogCalls.CATCH_UP_BYTES, true).write(reply);
      }
    }
    return CompletableFuture.completedFuture(reply);
  }

  private boolean mayTrustDisk() {
    return standing.isOwn() && !holdings.wiped();
  }

  private void doWithoutAPeer() {
    if (!trustsDisk && mayTrustDisk()) {
      trustsDisk = true;
      holdings.learntAllStreams();
      holdings.all().forEach(replica -> replica.current |= !replica.copyLost);
    }
  }

  private void takeIn(String peer, Listing listing) {
    if (!holdings.births().admit(listing.births())) {
      busy.remove(peer);
      return;
    }
    silentTicks.remove(peer);
    List<LogEntry> news = new ArrayList<>(holdings.unwritten(listing.births()).toList());
    for (Closure closure : listing.changes().closures()) {
      if (holdings.closures().isNews(closure)) {
        news.add(holdings.complete(closure));
      }
    }
    for (Listing.Status theirs : listing.streams().values()) {
      Replica mine = holdings.get(theirs.stream());
      if (mine == null && holdings.closures().isRetired(theirs.stream())) {
        continue;
      }
      if (mine != null) {
        mine.succession.hear(peer, theirs, mine);
      }
      if (theirs.sealed() && (mine == null || lacksSeal(mine, theirs.stint()))) {
        news.add(new LogEntry.Seal(theirs.stream()));
      } else if (mine == null) {
        news.add(LogEntry.Piece.empty(theirs.stream(), null));
      }
    }
    step(
        peer,
        journal.record(news),
        applied -> {
          seenChanges.put(peer, Map.of(listing.incarnation(), listing.changes().through()));
          listing
              .streams()
              .forEach((stream, its) -> holdings.verifiedBelow(stream, its.verified()));
          if (!listing.changes().more()) {
            heard.put(peer, listing);
            conclude();
          }
          fetch(peer, listing);
        });
  }

  private static boolean lacksSeal(Replica mine, Stint sealed) {
    int stint = mine.view.stint().number();
    return stint < sealed.number() || (stint == sealed.number() && !mine.sealed);
  }

  private void conclude() {
    List<LogEntry> entries = new ArrayList<>();
    // Two wiped nodes may have been the only ones to know a stream, so both stay wiped.
    if (knowsSeals() && !holdings.wiped()) {
      holdings.learntAllStreams();
    } else if (knowsSeals() && heard.values().stream().noneMatch(Listing::wiped)) {
      journal.record(List.of(new LogEntry.Wiped(false))).thenRun(holdings::learntAllStreams);
    }
    for (Replica replica : holdings.all()) {
      replica.current = replica.current || hasCopiedBoth(replica);
      if (replica.sealed || replica.view.closed()) {
        compare(replica, entries);
      }
      if (replica.copyLost && replica.current) {
        entries.add(new LogEntry.CopyLost(replica.view.stream(), false));
      }
    }
    journal.record(entries);
  }

  private void compare(Replica replica, List<LogEntry> entries) {
    long stream = replica.view.stream();
    List<Listing.Status> theirs =
        heard.values().stream().map(listing -> listing.status(stream)).toList();
    if (replica.view.closed()) {
      replica.succession.compare(theirs, replica);
    }
    // It is spent at once, since a further restart would forget why.
    if (theirs.size() == peers.size()
        && !replica.view.closure().spent()
        && !replica.status().rest().agreed()
        && Succession.isHopeless(theirs, replica)) {
      entries.add(replica.view.closure().spend());
    }
  }

  /** Sealed peers acknowledge no more, so their records include all that this node forgot. */
  private boolean hasCopiedBoth(Replica replica) {
    List<Listing.Status> copies = new ArrayList<>(List.of(replica.status()));
    for (Listing listing : heard.values()) {
      Listing.Status theirs = listing.streams().get(replica.view.stream());
      if (theirs == null
          || theirs.stint().number() != replica.view.stint().number()
          || theirs.length() > replica.view.length()) {
        return false;
      }
      copies.add(theirs);
    }
    return Listing.Status.decisive(copies);
  }

  private void fetch(String peer, Listing listing) {
    Out wanted = new Out();
    for (Listing.Status theirs : listing.streams().values()) {
      Replica mine = holdings.get(theirs.stream());
      if (mine != null
          && (mine.sealed || mine.silentTicks >= QUIET_TICKS)
          && mine.view.stint().number() == theirs.stint().number()
          && !mine.view.ended()
          && theirs.length() > mine.view.length()) {
        wanted
            .unsigned(theirs.stream())
            .unsigned(theirs.stint().number())
            .unsigned(mine.view.length());
      }
    }
    if (wanted.size() == 0) {
      busy.remove(peer);
      return;
    }
    step(
        peer,
        network.call(peer, LogCalls.FETCH, wanted, LogCalls.WRITE_TIMEOUT),
        reply -> {
          List<LogEntry> entries = new ArrayList<>();
          LogEntry.readAll(reply, entries::add);
          step(peer, journal.record(entries), applied -> busy.remove(peer));
        });
  }

  /** Goes on with a peer when a step is done. If it fails, the next tick starts again. */
  private <T> void step(String peer, CompletableFuture<T> work, Consumer<T> next) {
    loop.when(
        work,
        (result, failure) -> {
          if (failure == null) {
            next.accept(result);
          } else {
            busy.remove(peer);
          }
        });
  }
}
