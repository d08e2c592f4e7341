package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Commits.Status;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.ShardSplitter;
import io.ledgerwatch.refstore.raft.RatisServer;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * The leader of any group but the first. It has the resolver rule on its clients' transactions, and
 * logs the rows of those that may commit. Only this term has those rows, so until it has proposed
 * them, it can always refuse.
 */
final class Carrier extends Tenure {
  /** A grant that this term has not heard of holds up every shard, so it asks even when idle. */
  private static final long IDLE_NANOS = Duration.ofMillis(100).toNanos();

  /** It makes one entry for each answer of the resolver, so this bounds what it can carry. */
  private static final int ENTRY_BYTES = 4 << 20;

  private final ShardSplitter shards;
  private final int step;
  private final int group;
  private final Router resolver;
  private final long spacingNanos;

  /** Where the group's log will end once all proposals so far have committed. */
  private long version;

  private long askedAt;
  private boolean asking;
  private boolean owesRows;

  Carrier(
      Loop loop,
      RatisServer<CommitLog> server,
      long term,
      RefStoreLayout layout,
      int group,
      Router resolver) {
    super(loop, server, term);
    shards = ShardSplitter.in(layout);
    step = layout.mode().step();
    this.group = group;
    this.resolver = resolver;
    spacingNanos = spacingNanos(layout);
    version = committed().version();
    askedAt = loop.nanoTime() - IDLE_NANOS;
  }

  /** An entry costs a millisecond of a slow core on each of several nodes, whatever its size. */
  static long spacingNanos(RefStoreLayout layout) {
    return Duration.ofMillis(Math.min(40, 5 * layout.commitGroups())).toNanos();
  }

  @Override
  void commit(Request request) {
    if (owesRows) {
      owesRows = false;
      CommitClient.commit(resolver, request.batch()).thenAccept(request::answer);
    } else {
      super.commit(request);
    }
  }

  @Override
  void work() {
    if (asking || !hasRoom() || !leads()) {
      return;
    }
    if (hasRequests() ? hasCome(askedAt + spacingNanos) : loop.nanoTime() - askedAt >= IDLE_NANOS) {
      ask(takeRequests(ENTRY_BYTES));
    }
  }

  private void ask(List<Request> requests) {
    asking = true;
    askedAt = loop.nanoTime();
    Outline outline =
        Outline.of(group, committed().grants(), requests.stream().map(Request::batch).toList());
    loop.when(
        resolver.call(CommitCalls.RESOLVE, outline.encode()),
        (reply, failure) -> {
          asking = false;
          if (failure != null || !leads() || !take(reply, requests)) {
            requests.forEach(one -> one.answer(CommitCalls.refused(one.batch().size())));
          }
          drain();
        });
  }

  /** Logs what is owed, and tells whether that includes any of the requests. */
  private boolean take(In reply, List<Request> requests) {
    Ruling ruling = Ruling.read(reply);
    owesRows = ruling.wantsRows();
    Grant own = ruling.granted().stream().findAny().orElse(null);
    for (Grant open : Grant.read(reply)) {
      if (open.base() >= version && (own == null || open.last() < own.last())) {
        CommitEntry.Writes nothing = writes(0);
        nothing.ends().add(0);
        log(open, nothing, committed -> {});
      }
    }
    // A resolver grants below this log's end only if its group has lost its disks.
    if (own == null || own.base() < version) {
      return false;
    }
    CommitEntry.Writes writes = rows(requests, ruling.steps());
    log(
        own,
        writes,
        committed -> answer(requests, ruling, own.last() - writes.versions(), committed));
    return true;
  }

  private static CommitEntry.Writes rows(List<Request> requests, byte[] steps) {
    CommitEntry.Writes writes =
        writes(requests.stream().mapToInt(request -> request.batch().keys().size()).sum());
    int at = 0;
    for (Request request : requests) {
      for (int t = 0; t < request.batch().size(); t++) {
        add(request.batch(), t, steps[at++], writes);
      }
    }
    return writes;
  }

  private static void add(Transactions batch, int transaction, int step, CommitEntry.Writes to) {
    for (int unused = 1; unused < step; unused++) {
      to.ends().add(to.keys().size());
    }
    if (step > 0) {
      for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
        if (batch.isRead(i)) {
          continue;
        }
        to.keys().add(batch.keys().get(i));
        to.values().add(batch.values(), i);
      }
      to.ends().add(to.keys().size());
    }
  }

  private static CommitEntry.Writes writes(int capacity) {
    return new CommitEntry.Writes(
        new Longs(capacity / 2), new Longs(capacity), new Values(capacity));
  }

  private void log(Grant grant, CommitEntry.Writes writes, Consumer<Boolean> then) {
    while (writes.versions() % step != 0) {
      writes.ends().add(writes.keys().size());
    }
    Chunk chunk = Chunk.encode(grant.base(), grant.last(), writes, shards);
    List<Grant> logged = List.of(grant.with(Moved.by(writes, grant.last())));
    propose(
        new Proposal(
            term, 0, List.of(), Moved.NOTHING, version, grant.last(), chunk, logged, List.of()),
        then);
    version = grant.last();
  }

  private static void answer(List<Request> requests, Ruling ruling, long base, boolean committed) {
    long position = base + ruling.shift();
    int at = 0;
    for (Request request : requests) {
      Commits answer = new Commits(request.batch().size());
      for (int t = 0; t < answer.size(); t++) {
        int step = ruling.steps()[at++];
        position += step;
        if (step == 0) {
          answer.set(t, Status.REFUSED, 0);
        } else if (committed && !ruling.untold()) {
          answer.set(t, Status.COMMITTED, position);
        }
      }
      request.answer(answer);
    }
  }
}
