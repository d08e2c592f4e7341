package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.refstore.Planted;
import io.ledgerwatch.refstore.feed.Chunk;
import io.ledgerwatch.refstore.feed.FeedBuffer;
import io.ledgerwatch.refstore.feed.FeedCalls;
import io.ledgerwatch.wire.Json;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * The Raft state machine: it counts versions and hands committed entries to the feed. It holds no
 * rows, so the log is the data. A snapshot is therefore taken of an <em>old</em> state, one that
 * every storage node has passed, and a member that installs it still gets all that they may need.
 */
final class CommitLog extends BaseStateMachine {
  /** The answer to an entry that applied. */
  static final Message APPLIED = Message.valueOf("applied");

  private static final long MARK_SPACING_BYTES = 1 << 20;
  private static final long MIN_TRIM_BYTES = 8 << 20;
  private static final long BUFFER_BYTES = 48 << 20;
  private static final Mark ORIGIN = new Mark(TermIndex.INITIAL_VALUE, LogState.EMPTY);

  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private final FeedBuffer buffer = new FeedBuffer(BUFFER_BYTES);
  private final Planted planted;
  private final Runnable onFailure;

  /** By version, from the snapshot on: places where a read can start or a snapshot be taken. */
  private final ConcurrentNavigableMap<Long, Mark> marks = new ConcurrentSkipListMap<>();

  private volatile Mark applied = ORIGIN;
  private volatile Mark oldest = ORIGIN;
  private volatile long trimmableThrough;
  private long markedAtBytes;

  /** The state after one Raft entry. */
  record Mark(TermIndex entry, LogState state) {}

  CommitLog(Planted planted, Runnable onFailure) {
    this.planted = planted;
    this.onFailure = onFailure;
  }

  Mark applied() {
    return applied;
  }

  FeedBuffer buffer() {
    return buffer;
  }

  long retainedBytes() {
    return applied.state.weightBytes() - oldest.state.weightBytes();
  }

  /** Sets how far the next snapshot may go, and tells whether taking one is worth it. */
  boolean allowTrim(long throughVersion) {
    trimmableThrough = throughVersion;
    return trimPoint().state.weightBytes() - oldest.state.weightBytes() >= MIN_TRIM_BYTES;
  }

  /** Reads applied chunks from the disk; none if the version after {@code after} is trimmed. */
  List<Chunk> read(RaftLog log, long after) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    Map.Entry<Long, Mark> from = marks.floorEntry(after);
    if (from == null) {
      return chunks;
    }
    LogState state = from.getValue().state;
    long end = applied.entry.getIndex();
    long bytes = 0;
    for (long i = from.getValue().entry.getIndex() + 1;
        i <= end && bytes < FeedCalls.REPLY_BYTES;
        i++) {
      LogEntryProto entry = log.get(i);
      if (entry == null) {
        break;
      }
      Proposal proposal = entry.hasStateMachineLogEntry() ? Proposal.in(entry) : null;
      if (proposal != null && state.accepts(proposal, entry.getTerm())) {
        state = state.after(proposal);
        if (state.version() > after && proposal.chunk() != null) {
          chunks.add(proposal.chunk());
          bytes += proposal.chunkBytes();
        }
      }
    }
    return chunks;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    Proposal proposal = Proposal.in(entry);
    if (!applied.state.accepts(proposal, entry.getTerm())) {
      notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
      return CompletableFuture.completedFuture(Message.EMPTY);
    }
    if (proposal.chunk() != null) {
      buffer.addOwn(proposal.chunk());
    }
    proposal.hits().forEach(hit -> hit.record(planted));
    advance(TermIndex.valueOf(entry), applied.state.after(proposal));
    if (applied.state.weightBytes() - markedAtBytes >= MARK_SPACING_BYTES) {
      mark();
    }
    return CompletableFuture.completedFuture(APPLIED);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    advance(TermIndex.valueOf(term, index), applied.state);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    onFailure.run();
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    reinitialize();
  }

  @Override
  public void pause() {
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  @Override
  public long takeSnapshot() throws IOException {
    Mark point = trimPoint();
    if (point.entry.getIndex() <= oldest.entry.getIndex()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    File file = snapshots.getSnapshotFile(point.entry.getTerm(), point.entry.getIndex());
    AtomicFileOutputStream out = new AtomicFileOutputStream(file);
    try {
      out.write(Json.MAPPER.writeValueAsBytes(point.state));
    } catch (IOException e) {
      out.abort();
      throw e;
    }
    out.close();
    MD5Hash digest;
    try {
      digest = MD5FileUtil.computeAndSaveMd5ForFile(file);
    } catch (IllegalStateException e) {
      throw new IOException(e);
    }
    snapshots.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), point.entry));
    oldest = point;
    marks.headMap(point.state.version()).clear();
    return point.entry.getIndex();
  }

  /** Ratis asks before every append, and its own answer lists a folder until there is one. */
  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return oldest.entry.getIndex() < 0 && getLifeCycleState() == LifeCycle.State.RUNNING
        ? null
        : snapshots.getLatestSnapshot();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  private void loadSnapshot() throws IOException {
    SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
    if (snapshot != null) {
      File file = snapshot.getFile().getPath().toFile();
      if (snapshot.hasMd5()) {
        MD5FileUtil.verifySavedMD5(file, MD5FileUtil.computeMd5ForFile(file));
      }
      applied = new Mark(snapshot.getTermIndex(), Json.MAPPER.readValue(file, LogState.class));
      setLastAppliedTermIndex(applied.entry);
    }
    oldest = applied;
    buffer.startAfter(applied.state.version());
    marks.clear();
    mark();
  }

  private Mark trimPoint() {
    Map.Entry<Long, Mark> point = marks.floorEntry(trimmableThrough);
    return point == null ? oldest : point.getValue();
  }

  private void advance(TermIndex entry, LogState state) {
    applied = new Mark(entry, state);
    updateLastAppliedTermIndex(entry);
  }

  private void mark() {
    marks.put(applied.state.version(), applied);
    markedAtBytes = applied.state.weightBytes();
  }
}
