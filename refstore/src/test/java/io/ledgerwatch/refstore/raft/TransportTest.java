package io.ledgerwatch.refstore.raft;

import static org.awaitility.Awaitility.await;

import io.ledgerwatch.refstore.Sockets;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest {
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
    await().atMost(PATIENCE).until(() -> servers().filter(s -> s.followed() != null).count() == 2);
    Server<?> leader =
        await()
            .atMost(PATIENCE)
            .until(() -> servers().filter(Server::leads).findAny(), Optional::isPresent)
            .orElseThrow();
    RaftServer ratis = leader.ratis();
    long term = leader.standing().term();
    synchronized (ratis.getDivision(ratis.getGroupIds().iterator().next())) {
      for (Server<?> follower : servers().filter(server -> server != leader).toList()) {
        follower.raiseTerm(term + 1, ratis.getId().toString());
      }
      long holder = Thread.currentThread().getId();
      await().during(Duration.ofSeconds(1)).until(() -> sendersBlockedBy(holder) == 0);
    }
    await().atMost(PATIENCE).until(() -> !leader.leadsIn(term));
  }

  private Stream<Server<BaseStateMachine>> servers() {
    return members.stream().map(RaftMember::server).filter(Objects::nonNull);
  }

  private static long sendersBlockedBy(long holder) {
    return Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
        .filter(thread -> thread.getThreadName().contains("LogAppender"))
        .filter(thread -> thread.getLockOwnerId() == holder)
        .count();
  }
}
