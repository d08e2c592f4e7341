package io.ledgerwatch.harness.log.node;

import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.disk.Disk;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.Cursor;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.harness.log.protocol.Append;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.protocol.Resting;
import io.ledgerwatch.harness.log.protocol.Sealed;
import io.ledgerwatch.harness.log.search.IntentLogAnswers;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One of the three nodes of a log group. It has no leader and takes no decisions: it stores what
 * writers and auditors send, and says honestly how much of that it can answer for. Its disk blocks
 * its loop, so give it one of its own.
 */
public final class LogNode {
  static final Duration TICK = Duration.ofMillis(250);

  /** After so many ticks without a record, a stream's writer is taken for gone. */
  static final int SILENT_TICKS = 8;

  private final Loop loop;
  private final Holdings holdings;
  private final Journal journal;
  private final CatchUp catchUp;
  private final boolean restored;

  /** The last id granted to each worker since this node started. */
  private final Map<Integer, Long> granted = new HashMap<>();

  /** Whether this incarnation heard the log begin, and so cannot have forgotten a grant. */
  private boolean unbroken;

  /** Reads the disk, and starts to serve. */
  public LogNode(RunSpec spec, Network network, Loop loop, Disk disk) {
    List<String> group =
        spec.logGroups().stream()
            .filter(nodes -> nodes.contains(network.self()))
            .flatMap(List::stream)
            .toList();
    List<String> peers = group.stream().filter(node -> !node.equals(network.self())).toList();
    if (peers.size() != 2) {
      throw new IllegalArgumentException(network.self() + " is not one of a group of three");
    }
    this.loop = loop;
    holdings = new Holdings(spec, loop);
    journal = new Journal(disk, loop, holdings, spec.keepLog());
    Standing standing = new Standing(disk);
    restored = !standing.isOwn();
    if (restored || holdings.wiped()) {
      holdings.lostDisk();
    }
    catchUp = new CatchUp(peers, network, loop, holdings, journal, standing);
    LogCalls.serve(network, loop, LogCalls.BEGIN, this::begin);
    LogCalls.serve(network, loop, LogCalls.EPOCH, this::epoch);
    LogCalls.serve(network, loop, LogCalls.CLAIM, this::claim);
    LogCalls.serve(network, loop, LogCalls.RESUME, this::resume);
    LogCalls.serve(network, loop, LogCalls.APPEND, this::append);
    LogCalls.serve(network, loop, LogCalls.LIST, this::list);
    LogCalls.serve(network, loop, LogCalls.FETCH, catchUp::handOver);
    LogCalls.serve(network, loop, LogCalls.SEAL, this::seal);
    LogCalls.serve(network, loop, LogCalls.CLOSE, this::close);
    LogCalls.serve(network, loop, LogCalls.HAND_IN, this::handIn);
    IntentLogAnswers.serve(network, loop, new DiskHolder(holdings, disk));
    loop.every(TICK, this::tick);
    if (spec.keepLog()) {
      Archive archive = new Archive(peers, network, loop, holdings, disk);
      loop.every(TICK, archive::tick);
      LogCalls.serve(
          network,
          loop,
          LogCalls.ARCHIVED,
          request ->
              CompletableFuture.completedFuture(
                  new Out()
                      .flag(catchUp.isCaughtUp() && archive.isDone())
                      .unsigned(archive.segmentsRead())));
    }
  }

  private void tick() {
    holdings.all().forEach(replica -> replica.tick(loop.nanoTime()));
    journal.record(holdings.newClosures());
    journal.tick();
    catchUp.tick();
  }

  private CompletableFuture<Out> begin(In request) {
    requireIncarnation(request.fixed());
    List<LogEntry> entries = new ArrayList<>(List.of(new LogEntry.Wiped(false)));
    holdings.all().forEach(one -> entries.add(new LogEntry.CopyLost(one.view.stream(), false)));
    return journal
        .record(entries)
        .thenApply(
            applied -> {
              unbroken = true;
              holdings.learntAllStreams();
              holdings.all().forEach(replica -> replica.current = true);
              return new Out();
            });
  }

  private CompletableFuture<Out> epoch(In request) {
    if (journal.failing()) {
      throw LogCalls.refusal("the disk cannot be written");
    }
    Out reply = new Out().fixed(holdings.incarnation()).flag(holdings.wiped()).flag(unbroken);
    int worker = request.count();
    // A grant that the disk refused is not among the holdings, yet it cannot be made again.
    int lastGranted = Streams.epoch(granted.getOrDefault(worker, 0L));
    reply.unsigned(Math.max(holdings.highestEpoch(worker), lastGranted));
    reply.flag(
        catchUp.willSoonKnowSeals()
            && holdings.of(worker).stream().anyMatch(replica -> replica.view.closed()));
    List<Resting> resting = new ArrayList<>();
    for (Replica replica : holdings.of(worker)) {
      // Until it has heard its peers, the node may have forgotten that it granted the next stint.
      if (catchUp.knowsSeals() && holdings.rests(replica)) {
        Cursor end = replica.view.records().head().cursor();
        Closure opening = holdings.complete(replica.view.closure()).next(end);
        replica.succession.offer(opening.stint().number());
        resting.add(new Resting(opening, end));
      }
    }
    return CompletableFuture.completedFuture(Codec.write(reply, resting, Resting::write));
  }

  /** Grants a stint that this incarnation has offered, and answers with the unverified records. */
  private CompletableFuture<Out> resume(In request) {
    requireIncarnation(request.fixed());
    long mark = request.fixed();
    Closure opening = (Closure) LogEntry.read(request);
    Stint next = opening.stint();
    Replica replica = holdings.get(opening.stream());
    // The other node of the pair may have told this one of the stint already.
    if (replica == null
        || replica.view.length() != next.since()
        || !(replica.view.stint().number() == next.number()
            ? !replica.sealed
            : replica.view.stint().number() + 1 == next.number() && holdings.rests(replica))
        || !replica.succession.grant(next.number(), mark)) {
      throw LogCalls.refusal(Streams.name(opening.stream()) + " does not rest");
    }
    Out reply = new Out().unsigned(replica.view.verified());
    replica.view.records().piece(0, Integer.MAX_VALUE, true).write(reply);
    return journal
        .record(holdings.closures().isNews(opening) ? List.of(opening) : List.of())
        .thenApply(applied -> reply);
  }

  private CompletableFuture<Out> claim(In request) {
    requireIncarnation(request.fixed());
    long stream = request.unsigned();
    // The id is above all that this incarnation knew when asked, so only a later grant can clash.
    if (stream <= granted.getOrDefault(Streams.worker(stream), 0L)) {
      throw LogCalls.refusal(Streams.name(stream) + " is taken");
    }
    granted.put(Streams.worker(stream), stream);
    return journal
        .record(List.of(LogEntry.Piece.empty(stream, null)))
        .thenApply(applied -> new Out());
  }

  private CompletableFuture<Out> append(In body) {
    Append request = Append.read(body);
    boolean addressed = request.incarnation() == holdings.incarnation();
    List<LogEntry.Birth> births = request.parts().stream().map(Append.Part::birth).toList();
    if (!holdings.births().admit(births)) {
      throw LogCalls.refusal("the node holds another stream with that id");
    }
    List<LogEntry> entries = new ArrayList<>(holdings.unwritten(births).toList());
    request.parts().forEach(part -> take(part, entries));
    return journal
        .record(entries)
        .thenApply(
            applied -> {
              List<Append.Ack> acks = new ArrayList<>(births.size());
              request.parts().forEach(part -> acks.add(acknowledge(part, addressed)));
              return new Append.Reply(holdings.incarnation(), acks).write();
            });
  }

  /**
   * Adds the entries that a part comes to. Records that are not taken never reach the disk, as a
   * later stint may have others at their offsets.
   */
  private void take(Append.Part part, List<LogEntry> entries) {
    LogEntry.Piece piece = part.piece();
    Replica replica = holdings.get(piece.stream());
    int stint = part.birth().stint();
    int known = holdings.closures().of(piece.stream()).stint().number();
    if (stint < known || holdings.closures().isRetired(piece.stream())) {
      return;
    }
    long length = replica == null ? 0 : replica.view.length();
    if (stint > known) {
      entries.add(Closure.opening(piece.stream(), Stint.of(stint, part.since())));
    } else if (replica != null && replica.sealed) {
      return;
    }
    if (piece.offset() <= length || piece.base() != null) {
      entries.add(piece.asCopy());
      if (replica != null && piece.end() > length) {
        replica.silentTicks = 0;
      }
    } else if (replica == null) {
      entries.add(LogEntry.Piece.empty(piece.stream(), null));
    }
  }

  /**
   * Says what the writer may rely on.
   *
   * @param addressed whether the writer knew of this node's last restart when it sent the part
   */
  private Append.Ack acknowledge(Append.Part part, boolean addressed) {
    Replica replica = holdings.get(part.piece().stream());
    if (replica == null || replica.view.stint().number() != part.birth().stint()) {
      return Append.Ack.RETIRED;
    }
    if (replica.sealed) {
      return new Append.Ack(0, false, true, replica.view.verified());
    }
    long length = replica.view.length();
    boolean fresh = addressed && part.fresh();
    replica.confirmed |= fresh || (addressed && part.last() && length >= part.piece().end());
    replica.current |= replica.confirmed;
    return new Append.Ack(length, fresh || catchUp.knowsSeals(), false, replica.view.verified());
  }

  private CompletableFuture<Out> list(In body) {
    Listing.Request request = Listing.Request.read(body);
    request.verified().forEach(holdings::verifiedBelow);
    long seen = request.seen().getOrDefault(holdings.incarnation(), 0L);
    return CompletableFuture.completedFuture(holdings.listing(seen, restored).write());
  }

  private CompletableFuture<Out> seal(In request) {
    List<Long> streams = Codec.list(request, In::unsigned);
    return journal
        .record(streams.stream().map(LogEntry.Seal::new).toList())
        .thenApply(applied -> sealed(streams).write());
  }

  private Sealed sealed(List<Long> streams) {
    Map<Long, Sealed.Copy> copies = new LinkedHashMap<>();
    for (long stream : streams) {
      Replica replica = holdings.get(stream);
      if (replica != null) {
        Closure none = Closure.none(stream);
        List<Transfer> open =
            replica.view.records().head().open().stream().map(none::outcome).toList();
        copies.put(stream, new Sealed.Copy(replica.status(), open, holdings.complete(none)));
      }
    }
    return new Sealed(holdings.incarnation(), unbroken, copies);
  }

  private CompletableFuture<Out> close(In request) {
    List<Closure> closures = new ArrayList<>();
    LogEntry.readAll(request, closure -> closures.add(holdings.complete((Closure) closure)));
    return journal.record(closures).thenApply(applied -> new Out());
  }

  /**
   * Takes replies once the stream is closed, and says whether it has. Until then it seals the
   * stream, unless its writer may be alive: only the writer's own disk vouches for anything.
   */
  private CompletableFuture<Out> handIn(In request) {
    Closure opening = Closure.opening(request.unsigned());
    long stream = opening.stream();
    long wholeBelow = request.unsigned();
    List<Transfer> told = Codec.transfers(request);
    Replica replica = holdings.get(stream);
    Closure known = holdings.closures().of(stream);
    int ahead = opening.stint().number() - known.stint().number();
    if (ahead < 0) {
      // A later stint begins only when the log has all replies.
      return CompletableFuture.completedFuture(new Out().flag(true));
    }
    if (ahead > 0 && known.retiredAt() == null) {
      return handInAhead(opening, wholeBelow, told);
    }
    Cursor end =
        replica != null && replica.view.closed()
            ? replica.view.records().head().cursor()
            : known.retiredAt();
    if (end != null) {
      long intents = end.nextSequence();
      Closure closure = known.withReplies(told, intents, wholeBelow >= intents);
      return journal.record(List.of(closure)).thenApply(applied -> new Out().flag(true));
    }
    boolean seals = replica == null || (!replica.sealed && wholeBelow > 0);
    return journal
        .record(seals ? List.of(new LogEntry.Seal(stream)) : List.of())
        .thenApply(applied -> new Out().flag(false));
  }

  /** The node has missed or forgotten this stint. Or it was never granted, and has no transfer. */
  private CompletableFuture<Out> handInAhead(
      Closure opening, long wholeBelow, List<Transfer> told) {
    Replica replica = holdings.get(opening.stream());
    long intents = replica == null ? 0 : replica.view.counts().recorded();
    boolean empty =
        wholeBelow <= intents && told.stream().allMatch(one -> one.sequence() < intents);
    return journal
        .record(empty ? List.of() : List.of(opening, new LogEntry.Seal(opening.stream())))
        .thenApply(applied -> new Out().flag(empty));
  }

  private void requireIncarnation(long incarnation) {
    if (incarnation != holdings.incarnation()) {
      throw LogCalls.refusal("the node has restarted");
    }
  }
}
