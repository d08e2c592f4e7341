package io.ledgerwatch.refstore.storage;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.mvstore.Numbering;
import io.ledgerwatch.mvstore.RowSum;
import io.ledgerwatch.mvstore.TableClient;
import io.ledgerwatch.mvstore.TableHost;
import io.ledgerwatch.refstore.Arming;
import io.ledgerwatch.refstore.Planted;
import io.ledgerwatch.refstore.RefStoreLayout;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.CommitEntry;
import io.ledgerwatch.refstore.feed.FeedCalls;
import io.ledgerwatch.refstore.feed.ShardRange;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard of one copy. It starts from its checkpoint, or from another copy's node if the commit
 * log no longer reaches back that far or would take much longer, and answers once it has caught up
 * with the log.
 */
public final class StorageNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageNode.class);

  /**
   * How far history may pass the budget. Load pauses a moment late, and the audit can move its pin
   * only after it has seen all that was committed until then.
   */
  static final long HEADROOM_BYTES = 64 << 20;

  private static final Duration RETAIN_PERIOD = Duration.ofSeconds(1);

  /** Replaying this many takes about as long as copying a large shard. */
  private static final long LONG_REPLAY_COMMITS = 2_000_000;

  /** With timestamps, at the full load. */
  private static final long MICROS_PER_COMMIT = 16;

  private final Network network;
  private final RefStoreLayout layout;
  private final String copy;
  private final int shard;
  private final long versionsPerCommit;
  private final CopyNumbering timeline;
  private final List<String> siblings;
  private final Planted planted;
  private final TableHost host;
  private final long headroomBytes;
  private final Loop loop;
  private final Applier applier;
  private final Puller puller;
  private final Controls controls;
  private boolean caughtUp;
  private boolean rebuilding;
  private boolean asking;

  private StorageNode(
      RefStoreLayout layout, Network network, Path dataDir, Path plantedFile, long headroomBytes) {
    this.headroomBytes = headroomBytes;
    this.network = network;
    copy = RefStoreLayout.roleOf(network.self());
    this.layout = layout;
    versionsPerCommit = layout.mode().timestamps() ? MICROS_PER_COMMIT * layout.mode().step() : 1;
    shard = RefStoreLayout.numberOf(network.self());
    siblings =
        RefStoreLayout.COPIES.stream()
            .filter(other -> !other.equals(copy))
            .map(other -> RefStoreLayout.storageNode(other, shard))
            .toList();
    planted = new Planted(plantedFile, network, layout.mode());
    host = new TableHost(network, dataDir, layout.historyBudgetBytes(), new Owner());
    loop = host.loop();
    timeline = new CopyNumbering(layout.mode(), copy, loop::nanoTime);
    applier = new Applier(host, layout, shard, planted, timeline);
    puller =
        new Puller(
            network,
            loop,
            FeedTree.place(layout, network.self()),
            layout.commitGroups(),
            new Sink());
    controls = new Controls(host, puller, versionsPerCommit);
  }

  /** Starts the node that the network's name stands for, and returns at once. */
  public static StorageNode start(
      RefStoreLayout layout, Network network, Path dataDir, Path plantedFile) {
    return start(layout, network, dataDir, plantedFile, HEADROOM_BYTES);
  }

  static StorageNode start(
      RefStoreLayout layout, Network network, Path dataDir, Path plantedFile, long headroomBytes) {
    StorageNode node = new StorageNode(layout, network, dataDir, plantedFile, headroomBytes);
    node.host.start(node::follow);
    return node;
  }

  /** A client for the storage nodes of all copies. */
  public static TableClient client(RefStoreLayout layout, Network network) {
    List<KeyRange> partitions = layout.partitions();
    Map<String, List<String>> holders = new LinkedHashMap<>();
    for (String copy : RefStoreLayout.COPIES) {
      holders.put(
          copy,
          partitions.stream()
              .map(range -> RefStoreLayout.storageNode(copy, layout.shardOf(range.from())))
              .toList());
    }
    return new TableClient(network, partitions, holders);
  }

  @Override
  public void close() {
    host.close();
    planted.close();
  }

  private void follow() {
    LOG.info("Following the commit log after version {}", host.table().applied());
    applier.restart();
    puller.start();
    if (host.isSound()) {
      rebuild(0, LONG_REPLAY_COMMITS * versionsPerCommit);
    }
    loop.every(
        RETAIN_PERIOD.multipliedBy((layout.commitGroups() + 1) / 2),
        () -> FeedCalls.retainAfter(layout, network, host.checkpointed()));
  }

  /** Switches that go by the clock are not replayed: their time has passed. */
  private void arm(CommitEntry.Arm order, long version) {
    Arming arming = order.arming();
    if (!copy.equals(arming.copy())) {
      return;
    }
    switch (arming.bug()) {
      case REDELIVERY, REPLICA_BEHIND, HISTORY_COLLECTED -> {
        if (caughtUp) {
          controls.start(arming);
        }
      }
      case PREMATURE_SNAPSHOT, COLLECTED_SNAPSHOT -> {
        if (caughtUp) {
          applier.add(new SnapshotBug(arming, applier, loop, layout.mode()));
        }
      }
      case EMPTY_READS, OUTDATED_READS, STALE_READS -> {
        int drawn = 1 + Math.floorMod(layout.seed() + arming.id(), layout.shards());
        if (caughtUp && shard == (arming.shard() == 0 ? drawn : arming.shard())) {
          applier.add(new ShardReadBug(arming, version, applier, loop));
        }
      }
      case TORN_TOTAL -> {
        if (caughtUp && shard == 1) {
          applier.add(new TornTotal(arming, applier, loop));
        }
      }
      case HIDDEN_COMMIT -> {
        if (caughtUp) {
          applier.add(new HiddenCommit(arming, applier, loop, layout.mode()));
        }
      }
      default -> {
        host.markUnsound();
        applier.add(SingleCommitBug.of(order, version, applier));
      }
    }
  }

  /** Copies the first sibling, from this one on, whose floor leads this node by enough. */
  private void rebuild(int sibling, long lead) {
    asking = sibling < siblings.size();
    if (!asking) {
      return;
    }
    String node = siblings.get(sibling);
    Runnable replacing =
        () -> {
          caughtUp = false;
          rebuilding = true;
        };
    loop.when(
        host.rebuildFrom(node, lead, replacing),
        (done, failure) -> {
          if (rebuilding) {
            rebuilding = false;
            applier.restart();
          }
          if (failure == null) {
            asking = false;
            LOG.info("Rebuilt from {} at version {}", node, host.table().applied());
          } else {
            LOG.debug("Not rebuilding from {}: {}", node, failure.getMessage());
            rebuild(sibling + 1, lead);
          }
        });
  }

  private final class Sink implements Puller.Sink {
    @Override
    public long position() {
      return applier.received();
    }

    @Override
    public boolean hasRoom() {
      return !rebuilding && !host.isFull(headroomBytes) && !timeline.isStranded();
    }

    @Override
    public boolean needsWholeCommits() {
      return applier.needsWholeCommits();
    }

    @Override
    public boolean isReadForWriting() {
      return host.isReadForWriting();
    }

    /** A node whose history is full must answer, or the pins would never move. */
    @Override
    public void take(List<Chunk> chunks, boolean newest) {
      for (Chunk chunk : chunks) {
        if (host.isFull(headroomBytes)) {
          break;
        }
        if (needsWholeCommits() && !chunk.has(ShardRange.ALL)) {
          return;
        }
        if (chunk.isOrder() && chunk.last() > position()) {
          CommitEntry entry = chunk.decode();
          timeline.take(entry, chunk.last());
          if (entry instanceof CommitEntry.Arm order) {
            arm(order, chunk.last());
          }
        }
        if (timeline.isStranded()) {
          host.markUnsound();
          break;
        }
        applier.apply(chunk);
      }
      if (!caughtUp && (newest || host.isFull(headroomBytes) || timeline.isStranded())) {
        caughtUp = true;
        LOG.info("Caught up at version {}", position());
      }
    }

    @Override
    public void trimmed() {
      if (!asking) {
        LOG.info("The commit log is trimmed beyond version {}", position());
        rebuild(0, 0);
      }
    }
  }

  private final class Owner implements TableHost.Owner {
    @Override
    public boolean isCaughtUp() {
      return caughtUp && !timeline.isAway();
    }

    /** Writes based on a lagging node would conflict, and a damaged replica would spread harm. */
    @Override
    public boolean offersLatest() {
      return !puller.isHeldBack()
          && timeline.limit() == Long.MAX_VALUE
          && (host.isSound() || copy.equals(RefStoreLayout.PRIMARY));
    }

    @Override
    public boolean canRestartAt(long version) {
      return applier.canRestartAt(version);
    }

    @Override
    public Rows show(Rows rows) {
      return applier.show(rows);
    }

    @Override
    public RowSum sum(Rows rows) {
      return RowSum.of(rows.values()).plus(new RowSum(0, -applier.leftOutOfSum(rows)));
    }

    @Override
    public long latestVersion(long applied) {
      return applier.latestVersion(applied);
    }

    @Override
    public Numbering numbering() {
      return timeline.numbering();
    }

    @Override
    public long limit() {
      return timeline.limit();
    }

    @Override
    public String notes() {
      return timeline.notes();
    }

    @Override
    public void recall(String notes) {
      timeline.recall(notes);
    }
  }
}
