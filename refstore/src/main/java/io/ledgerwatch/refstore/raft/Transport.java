package io.ledgerwatch.refstore.raft;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Sends what Ratis has for its peers. Each call blocks a thread that Ratis keeps for that peer. */
final class Transport implements ServerFactory, RaftServerRpc {
  static final Method VOTE = new Method("raft.vote");
  static final Method APPEND = new Method("raft.append");
  static final Method SNAPSHOT = new Method("raft.snapshot");

  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  private final Network network;
  private final Admission admission;
  private final Map<String, Led> followers = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<In>> preVotes = new ConcurrentHashMap<>();
  private final AtomicBoolean askedForVotes = new AtomicBoolean();

  private record Led(FollowerInfo follower, LeaderState by) {}

  Transport(Network network, Admission admission) {
    this.network = network;
    this.admission = admission;
  }

  static Out encode(MessageLite message) {
    return new Out(message.toByteArray());
  }

  static <T> T decode(Parser<T> parser, In in) throws IOException {
    int length = in.remaining();
    // A message's bytes never change, so its entries need no copies of their own.
    CodedInputStream bytes =
        UnsafeByteOperations.unsafeWrap(in.array(), in.skip(length), length).newCodedInput();
    bytes.enableAliasing(true);
    return parser.parseFrom(bytes);
  }

  /** Whether Ratis has asked for a vote since this was last called. */
  boolean campaigned() {
    return askedForVotes.getAndSet(false);
  }

  /**
   * Ends this member's canvassing. Ratis sends its vote for another candidate only once its own
   * round is over, and a silent peer would draw that round out to its timeout.
   */
  void stopCanvassing() {
    Unanswered reason = new Unanswered("another candidate is ahead");
    preVotes.values().forEach(reply -> reply.completeExceptionally(reason));
  }

  /** The same test holds for this member's own requests, since a candidate votes for itself. */
  void checkMayVoteFor(RequestVoteRequestProto request) throws IOException {
    TermIndex last = TermIndex.valueOf(request.getCandidateLastEntry());
    if (!admission.mayVoteFor(request.getPreVote(), request.getCandidateTerm(), last)) {
      throw new Unanswered(network.self() + " has not caught up, so it does not vote");
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    askedForVotes.set(true);
    checkMayVoteFor(request);
    return call(VOTE, request.getServerRequest(), request, RequestVoteReplyProto.parser());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    Led led = led(header);
    AppendEntriesReplyProto reply = call(APPEND, header, request, AppendEntriesReplyProto.parser());
    if (reply.getResult() == AppendResult.NOT_LEADER) {
      throw deposed(led, reply.getTerm());
    }
    if (reply.getResult() == AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= led.follower.getMatchIndex()) {
      // The follower has lost entries that it once acknowledged. Ratis would go on counting them,
      // and never send them again; this is its only call that lowers a match index.
      led.follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    Led led = led(header);
    try {
      InstallSnapshotReplyProto reply =
          call(SNAPSHOT, header, request, InstallSnapshotReplyProto.parser());
      if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
        throw deposed(led, reply.getTerm());
      }
      return reply;
    } catch (Unanswered e) {
      // Ratis pauses after a failed append, but repeats a failed snapshot at once.
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      throw e;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("leadership is never handed over");
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    followers.put(follower.getId().toString(), new Led(follower, state));
    return ServerFactory.super.newLogAppender(server, state, follower);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new WireRpcType();
  }

  /** Peers are found by name, so this address is only ever printed. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}

  private <T> T call(
      Method method, RaftRpcRequestProto header, MessageLite request, Parser<T> parser)
      throws IOException {
    CompletableFuture<In> reply = network.call(addressee(header), method, encode(request), TIMEOUT);
    if (request instanceof RequestVoteRequestProto vote && vote.getPreVote()) {
      preVotes.put(addressee(header), reply);
    }
    try {
      return decode(parser, reply.get());
    } catch (ExecutionException e) {
      throw new Unanswered(e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(method.name());
    }
  }

  private Led led(RaftRpcRequestProto header) {
    return Objects.requireNonNull(followers.get(addressee(header)));
  }

  /**
   * Has the leader step down. Given the reply, the sending thread would take the server's lock for
   * that. A leader that is stepping down already holds this lock while it waits for that thread to
   * end, and the whole member would stand still until Ratis gave up, 5 s later.
   */
  private static Unanswered deposed(Led led, long term) {
    led.by.onFollowerTerm(led.follower, term);
    return new Unanswered(led.follower.getId() + " has moved on to term " + term);
  }

  private static String addressee(RaftRpcRequestProto header) {
    return header.getReplyId().toStringUtf8();
  }

  /** Has no stack trace, because Ratis logs one every second while a peer is down. */
  private static final class Unanswered extends IOException {
    private static final long serialVersionUID = 1;

    Unanswered(@Nullable String message) {
      super(message);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }
}
