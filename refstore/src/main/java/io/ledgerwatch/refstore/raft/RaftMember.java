package io.ledgerwatch.refstore.raft;

import io.ledgerwatch.refstore.raft.Admission.Standing;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import io.ledgerwatch.wire.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the three members of a Raft group. It keeps a {@link RatisServer} running, since Ratis
 * gives up for good at a failed write, and lets the peers reach it as far as its {@link Admission}
 * allows.
 */
public final class RaftMember<M extends StateMachine> implements AutoCloseable {
  public static final int MAX_ENTRY_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
  private static final Method STANDING = new Method("raft.standing");

  /** Refused until the member has caught up, for which it needs both of its peers. */
  public static final Method VOTES = new Method("raft.votes");

  private static final Duration STANDING_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration PERIOD = Duration.ofMillis(50);
  private static final Duration WATCH_PERIOD = Duration.ofMillis(20);
  private static final Duration RESTART_PAUSE = Duration.ofMillis(500);
  private static final int FAILED_STARTS_OF_A_DAMAGED_DISK = 3;

  private final Network network;
  private final List<String> members;
  private final List<String> peers;
  private final RaftDisk disk;
  private final Function<Runnable, M> machines;
  private final Succession succession;
  private final ThreadLoop keeper = new ThreadLoop("raft-keeper");
  private final ThreadLoop watcher = new ThreadLoop("raft-watcher");

  /** One at a time, so that a repeated append is not acknowledged before the first is synced. */
  private final ExecutorService inbound =
      new ThreadPoolExecutor(
          1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(16), Threads.daemons("raft-inbound"));

  private volatile @Nullable RatisServer<M> server;
  private volatile boolean writeFailed;
  private volatile boolean closed;
  private boolean troubled;
  private int failedStarts;
  private String lastWarning = "";

  /**
   * Starts in the background.
   *
   * @param machines makes a new state machine, given what it must call when the log fails
   */
  public RaftMember(
      Network network, List<String> members, Path dataDir, Function<Runnable, M> machines) {
    this.network = network;
    this.members = members;
    this.peers = members.stream().filter(name -> !name.equals(network.self())).toList();
    this.disk = new RaftDisk(dataDir);
    this.machines = machines;
    this.succession = new Succession(network, peers);
    network.serve(
        RaftPulse.METHOD,
        (caller, body) -> CompletableFuture.completedFuture(new Out().json(pulse())));
    serve(STANDING, (running, body) -> new Out().json(running.standing()));
    network.serve(VOTES, (caller, body) -> votes());
    serve(
        Transport.VOTE,
        (running, body) ->
            Transport.encode(
                running.vote(Transport.decode(RequestVoteRequestProto.parser(), body))));
    serve(
        Transport.APPEND,
        (running, body) ->
            Transport.encode(
                running.append(Transport.decode(AppendEntriesRequestProto.parser(), body))));
    serve(
        Transport.SNAPSHOT,
        (running, body) ->
            Transport.encode(
                running.install(Transport.decode(InstallSnapshotRequestProto.parser(), body))));
    keeper.execute(this::keep);
    watcher.every(WATCH_PERIOD, this::watch);
  }

  /** The server, or null while none runs. */
  public @Nullable RatisServer<M> server() {
    return server;
  }

  @Override
  public void close() {
    closed = true;
    synchronized (this) {
      stop();
    }
    keeper.close();
    watcher.close();
    inbound.shutdownNow();
  }

  private synchronized void keep() {
    if (closed) {
      return;
    }
    RatisServer<M> running = server;
    if (running == null) {
      start();
    } else if (writeFailed || !running.alive()) {
      warn("Raft has failed here, and will start again from the disk");
      troubled = true;
      stop();
    } else if (!running.admission().caughtUp()) {
      consultPeers(running);
    }
    keeper.schedule(server == null ? RESTART_PAUSE : PERIOD, this::keep);
  }

  private CompletableFuture<Out> votes() {
    RatisServer<M> running = server;
    if (running == null || !running.admission().caughtUp()) {
      throw CallException.refusal(0, network.self() + " has not caught up");
    }
    return CompletableFuture.completedFuture(new Out(0));
  }

  private RaftPulse pulse() {
    RatisServer<M> running = server;
    return running == null || writeFailed
        ? RaftPulse.NONE
        : new RaftPulse(running.leads(), succession.orphaned());
  }

  private void watch() {
    RatisServer<M> running = server;
    if (running == null || writeFailed) {
      succession.forget();
      return;
    }
    try {
      succession.watch(running);
    } catch (IOException | IllegalStateException | IllegalArgumentException e) {
      LOG.warn("Raft cannot stand for election: {}", e.toString());
      running.abandon();
    }
  }

  private void start() {
    if (troubled && !disk.hasRoom()) {
      warn("The disk is full; waiting for room");
      failedStarts = 0;
      return;
    }
    try {
      if (failedStarts >= FAILED_STARTS_OF_A_DAMAGED_DISK && bothPeersHaveLogs()) {
        warn("The Raft files are damaged; setting them aside to catch up from the peers");
        disk.setAside();
        failedStarts = 0;
      }
      writeFailed = false;
      disk.mendEmptyFiles();
      RatisServer<M> started =
          new RatisServer<>(
              network, members, disk.raftDir(), machines.apply(() -> writeFailed = true));
      failedStarts = 0;
      Standing standing = started.standing();
      if (standing.term() >= standing.lastTerm()) {
        server = started;
      } else {
        // Its term was lost. Were all three to begin below their logs, terms would come twice.
        started.ratis().close();
        disk.writeTerm(standing.lastTerm());
      }
    } catch (IOException | RuntimeException e) {
      warn("Raft did not start: " + e);
      troubled = true;
      failedStarts++;
    }
  }

  /** Every commit is on two disks, so only then can this one's log be done without. */
  private boolean bothPeersHaveLogs() {
    return peers.stream()
        .map(peer -> askStanding(peer).handle((its, away) -> its != null && !its.emptied()))
        .allMatch(CompletableFuture::join);
  }

  private void stop() {
    RatisServer<M> running = server;
    server = null;
    if (running != null) {
      running.abandon();
      try {
        running.ratis().close();
      } catch (IOException e) {
        warn("Raft did not stop cleanly: " + e);
      }
    }
  }

  /** Asks both peers where they stand. */
  private void consultPeers(RatisServer<M> running) {
    try {
      running.admission().progressed(running.standing());
      List<CompletableFuture<Standing>> asked = peers.stream().map(this::askStanding).toList();
      List<Standing> heard = asked.stream().map(CompletableFuture::join).toList();
      if (!running.admission().heard(running.standing(), heard)) {
        warn("Two commit nodes have no log; this one waits, rather than risk losing a commit");
      }
    } catch (CompletionException away) {
      LOG.debug("A peer has not said where it stands: {}", away.getMessage());
    } catch (IllegalStateException | IllegalArgumentException e) {
      warn("Raft cannot join its peers: " + e);
      running.abandon();
    }
  }

  /** A network that is being closed may never end a call, and closing waits for this thread. */
  private CompletableFuture<Standing> askStanding(String peer) {
    return network
        .call(peer, STANDING, new Out(0), STANDING_TIMEOUT)
        .orTimeout(2 * STANDING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(reply -> reply.json(Standing.class));
  }

  private void serve(Method method, Answer answer) {
    network.serve(
        method,
        (caller, body) -> {
          try {
            return CompletableFuture.supplyAsync(() -> answer(answer, body), inbound);
          } catch (RejectedExecutionException e) {
            throw CallException.refusal(0, network.self() + " is not keeping up");
          }
        });
  }

  private Out answer(Answer answer, In body) {
    RatisServer<M> running = server;
    if (running == null || writeFailed) {
      throw CallException.refusal(0, network.self() + " is not running Raft");
    }
    try {
      return answer.to(running, body);
    } catch (IOException | RuntimeException e) {
      throw CallException.refusal(0, network.self() + ": " + e.getMessage());
    }
  }

  private void warn(String text) {
    if (!text.equals(lastWarning)) {
      LOG.warn(text);
    }
    lastWarning = text;
  }

  private interface Answer {
    Out to(RatisServer<?> running, In body) throws IOException;
  }
}
