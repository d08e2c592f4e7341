package io.ledgerwatch.harness.log.writer;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.harness.log.IntentLog;
import io.ledgerwatch.harness.log.StreamIds;
import io.ledgerwatch.harness.log.StreamWriter;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.protocol.LogCalls;
import io.ledgerwatch.harness.log.search.IntentLogAnswers;
import io.ledgerwatch.harness.log.search.Search;
import io.ledgerwatch.harness.log.stream.Closures;
import io.ledgerwatch.harness.log.stream.StreamView;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The intent log as one worker node writes it: to all three nodes of a group, going on at two. It
 * keeps each record until it is verified, to catch a log node up, and to answer the audit itself
 * when the log nodes cannot.
 */
public final class QuorumLog implements IntentLog {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration REOPEN = Duration.ofMillis(100);

  /** The unverified records of one group may take this much memory. Then its streams stall. */
  private static final long GROUP_BUDGET_BYTES = 1L << 30;

  private final RunSpec spec;
  private final Network network;
  private final Loop loop;
  private final Opener opener;
  private final int home;
  private final long budgetBytes;
  private final Map<Integer, Group> groups = new TreeMap<>();
  private final Map<Long, QuorumWriter> writers = new LinkedHashMap<>();
  private boolean overBudget;

  public QuorumLog(RunSpec spec, Network network, Loop loop) {
    this.spec = spec;
    this.network = network;
    this.loop = loop;
    opener = new Opener(spec, network, loop);
    int groupCount = spec.logGroups().size();
    home = spec.homeGroup(Math.max(0, spec.workerNodes().indexOf(network.self())));
    int sharing = (spec.workerNodes().size() + groupCount - 1) / groupCount;
    budgetBytes = GROUP_BUDGET_BYTES / sharing;
    LogCalls.serve(network, loop, LogCalls.LIST, request -> list());
    IntentLogAnswers.serve(network, loop, new MemoryHolder());
    loop.every(TICK, this::tick);
  }

  @Override
  public CompletableFuture<StreamWriter> open(int worker, StreamIds ids) {
    CompletableFuture<StreamWriter> opened = new CompletableFuture<>();
    open(worker, ids, 0, opened);
    return opened;
  }

  @Override
  public CompletableFuture<Void> handIn(long stint, List<Transfer> told, long wholeBelow) {
    opener.stayAbove(Stint.streamOf(stint));
    return new Courier(spec, network, loop).handIn(new Testimony(stint, told, wholeBelow));
  }

  private void open(
      int worker, StreamIds ids, int attempt, CompletableFuture<StreamWriter> opened) {
    if (overBudget) {
      loop.schedule(REOPEN, () -> open(worker, ids, attempt, opened));
      return;
    }
    int group = groupFor(attempt);
    opener.open(
        worker,
        ids,
        group,
        grant -> {
          if (grant.isPresent()) {
            opener.stayAbove(grant.get().view().stream());
            opened.complete(groups.computeIfAbsent(group, Group::new).add(grant.get()));
          } else {
            loop.schedule(REOPEN, () -> open(worker, ids, attempt + 1, opened));
          }
        });
  }

  /** The home group first, then the others, from a place that spreads one group's workers out. */
  private int groupFor(int attempt) {
    int count = spec.logGroups().size();
    if (attempt % count == 0) {
      return home;
    }
    int rank = Math.max(0, spec.workerNodes().indexOf(network.self()));
    return (home + 1 + (rank + attempt % count - 1) % (count - 1)) % count;
  }

  private CompletableFuture<Out> list() {
    Map<Long, Listing.Status> streams = new LinkedHashMap<>();
    writers.forEach((stream, writer) -> streams.put(stream, Listing.Status.of(writer.view())));
    return CompletableFuture.completedFuture(
        new Listing(
                0,
                false,
                false,
                false,
                false,
                streams,
                Closures.Changes.NONE,
                writers.values().stream().map(QuorumWriter::birth).toList())
            .write());
  }

  private void tick() {
    overBudget =
        writers.values().stream().mapToLong(one -> one.view().records().memoryBytes()).sum()
            > budgetBytes;
    long now = loop.nanoTime();
    writers.values().removeIf(writer -> writer.tick(overBudget, now));
    for (Group group : groups.values()) {
      group.writers.removeIf(writer -> !writers.containsKey(writer.stream()));
      group.senders.forEach(sender -> sender.send(true));
    }
  }

  /** Answers from the records that are not yet verified. */
  private final class MemoryHolder implements IntentLogAnswers.Holder {
    @Override
    public @Nullable StreamView view(long stream) {
      QuorumWriter writer = writers.get(stream);
      return writer == null ? null : writer.view();
    }

    @Override
    public long recordedBelow(long stream) {
      QuorumWriter writer = writers.get(stream);
      return writer == null ? 0 : writer.recordedBelow();
    }

    @Override
    public CompletableFuture<Void> run(List<? extends Search> searches) {
      for (Search search : searches) {
        StreamView view = view(search.stream());
        if (view != null) {
          search.read(view.records());
          search.finish(view.closure());
        }
      }
      return CompletableFuture.completedFuture(null);
    }
  }

  /** This node's streams on one log group. */
  private final class Group {
    final Collection<QuorumWriter> writers = new LinkedHashSet<>();
    final List<AppendSender> senders = new ArrayList<>();
    private boolean waking;

    Group(int number) {
      for (String node : spec.logGroups().get(number)) {
        senders.add(new AppendSender(node, senders.size(), network, loop, writers));
      }
    }

    QuorumWriter add(Opener.Grant grant) {
      QuorumWriter writer = new QuorumWriter(grant, this::wake);
      writers.remove(QuorumLog.this.writers.put(writer.stream(), writer));
      writers.add(writer);
      wake();
      return writer;
    }

    private void wake() {
      if (!waking) {
        waking = true;
        loop.execute(
            () -> {
              waking = false;
              senders.forEach(sender -> sender.send(false));
            });
      }
    }
  }
}
