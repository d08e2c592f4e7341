package io.ledgerwatch.refstore.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ledgerwatch.refstore.Sockets;
import io.ledgerwatch.refstore.raft.Admission.Standing;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftMemberTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path dir;
  private final Sockets sockets = new Sockets();
  private List<RaftMember<BaseStateMachine>> members;

  @BeforeEach
  void start() {
    NAMES.forEach(sockets::network);
    members =
        NAMES.stream()
            .map(
                name ->
                    new RaftMember<>(
                        sockets.network(name),
                        NAMES,
                        dir.resolve(name),
                        onFailure -> new BaseStateMachine()))
            .toList();
  }

  @AfterEach
  void stop() {
    sockets.close();
    members.parallelStream().forEach(RaftMember::close);
  }

  /** The test holds the lock that a leader holds while it waits for its senders to end. */
  @Test
  void theSendersOfADeposedLeaderDoNotWaitForItsLock() throws IOException {
    RatisServer<?> leader = leader();
    RaftServer ratis = leader.ratis();
    long term = leader.standing().term();
    synchronized (lockOf(leader)) {
      for (RatisServer<?> follower : servers().filter(server -> server != leader).toList()) {
        RaftRpcRequestProto.Builder header =
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(ratis.getId().toByteString())
                .setReplyId(follower.ratis().getId().toByteString())
                .setRaftGroupId(
                    ProtoUtils.toRaftGroupIdProtoBuilder(ratis.getGroupIds().iterator().next()));
        follower
            .ratis()
            .requestVote(
                RequestVoteRequestProto.newBuilder()
                    .setServerRequest(header)
                    .setCandidateTerm(term + 1)
                    .build());
      }
      long holder = Thread.currentThread().getId();
      await().during(Duration.ofSeconds(1)).until(() -> sendersBlockedBy(holder) == 0);
    }
    await().atMost(PATIENCE).until(() -> !leader.leadsIn(term));
  }

  /** The later term stands for a candidate that said where it stood, and then lost its disk. */
  @Test
  void aLeaderOfASpentTermIsToldSoAndTheMemberIsNotLeftOut() {
    RatisServer<?> leader = leader();
    RaftMember<?> member =
        members.stream().filter(one -> one.server() != leader).findAny().orElseThrow();
    RatisServer<?> before = member.server();
    sockets.cutOff().add(before.ratis().getId().toString());
    before.abandon();
    RatisServer<?> after =
        await()
            .atMost(PATIENCE)
            .until(member::server, server -> server != null && server != before);
    Standing later = new Standing(leader.standing().term() + 5, 0, 0, false);
    after.admission().heard(after.standing(), List.of(later, leader.standing()));
    sockets.cutOff().clear();

    await().atMost(PATIENCE).until(() -> after.standing().lastTerm() >= later.term());
  }

  /** After a failed write Ratis closes a leader's log, under a thread that may be about to read. */
  @Test
  void aLogThatClosesUnderItsLeaderRestartsTheServerAndNotTheProcess() throws IOException {
    RatisServer<?> leader = leader();
    RaftServer.Division division = lockOf(leader);
    synchronized (division) {
      long index = leader.log().getNextIndex();
      leader.propose(ByteString.copyFromUtf8("entry"));
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  LongStream.of(division.getInfo().getFollowerMatchIndices())
                      .allMatch(at -> at >= index));
      sockets.cutOff().add(division.getId().toString());
      leader.log().close();
    }
    await().atMost(PATIENCE).until(() -> servers().noneMatch(leader::equals));
    sockets.cutOff().clear();
    assertThat(leader()).isNotSameAs(leader);
  }

  /** A disk that fills again and again restarts the server each time. */
  @Test
  void aServerThatWasReplacedDoesNotStayInMemory() {
    WeakReference<RatisServer<?>> first = new WeakReference<>(leader());
    first.get().abandon();
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> {
              System.gc();
              return first.refersTo(null);
            });
  }

  private RatisServer<?> leader() {
    await().atMost(PATIENCE).until(() -> servers().filter(s -> s.followed() != null).count() == 2);
    return await()
        .atMost(PATIENCE)
        .until(
            () ->
                servers()
                    .filter(s -> s.leadsIn(s.machine().getLastAppliedTermIndex().getTerm()))
                    .findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  private static RaftServer.Division lockOf(RatisServer<?> server) throws IOException {
    return server.ratis().getDivision(server.ratis().getGroupIds().iterator().next());
  }

  private Stream<RatisServer<BaseStateMachine>> servers() {
    return members.stream().map(RaftMember::server).filter(Objects::nonNull);
  }

  private static long sendersBlockedBy(long holder) {
    return Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
        .filter(thread -> thread.getThreadName().contains("LogAppender"))
        .filter(thread -> thread.getLockOwnerId() == holder)
        .count();
  }
}
