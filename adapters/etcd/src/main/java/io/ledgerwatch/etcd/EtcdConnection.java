package io.ledgerwatch.etcd;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
import io.etcd.jetcd.api.AuthGrpc;
import io.etcd.jetcd.api.AuthenticateRequest;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.StatusRequest;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Endpoint;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.api.kit.Replies;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** The connection to one member. A request is sent again only if etcd did not admit it. */
final class EtcdConnection implements AutoCloseable {
  static final Duration QUICK = Duration.ofSeconds(2);
  static final Duration SLOW = Duration.ofSeconds(10);

  /** A watch that catches up sends a thousand revisions in one message, whatever their size. */
  private static final int MAX_REPLY_BYTES = 256 << 20;

  private static final Duration RECONNECT_EVERY = Duration.ofMillis(500);

  /** What etcd's versions answer to a token that has expired or predates a change of roles. */
  private static final Set<Status.Code> STALE_TOKEN =
      Set.of(Status.Code.UNAUTHENTICATED, Status.Code.INVALID_ARGUMENT);

  /** From 3.5.0 until this release, etcd crashes if a read-only transaction is cancelled. */
  private static final Release MENDED = new Release(3, 5, 7);

  /**
   * gRPC would tell the user that it has no epoll. A logger's level lasts only while it is held.
   */
  private static final Logger GRPC = Logger.getLogger("io.grpc");

  static {
    GRPC.setLevel(Level.WARNING);
  }

  private final Endpoint endpoint;
  private final Optional<ClientTls> tls;
  private final ManagedChannel channel;
  private final Optional<Options.Login> login;
  private final TxnLimit txnLimit = new TxnLimit();
  private volatile @Nullable Channel loggedIn;
  private volatile long reconnectedAt = System.nanoTime();

  /** Forgotten when the member goes away, as it may come back with another release or quota. */
  private volatile @Nullable Health health;

  /** What only a restart can change is good until the connection breaks, as it does at each. */
  private record Page(EtcdMetrics metrics, String startTime, AtomicBoolean broken) {}

  private volatile Page page = new Page(new EtcdMetrics(""), "", new AtomicBoolean(true));

  EtcdConnection(
      Endpoint endpoint,
      Optional<ClientTls> tls,
      Optional<Options.Login> login,
      Optional<String> token) {
    this.endpoint = endpoint;
    this.tls = tls;
    this.login = login;
    ChannelCredentials credentials =
        tls.map(
                files ->
                    TlsChannelCredentials.newBuilder()
                        .keyManager(files.keys().getKeyManagers())
                        .trustManager(files.trust().getTrustManagers())
                        .build())
            .orElseGet(InsecureChannelCredentials::create);
    channel =
        NettyChannelBuilder.forAddress(endpoint.host(), endpoint.port(), credentials)
            .eventLoopGroup(NetworkThread.SHARED)
            .channelType(NioSocketChannel.class)
            .disableRetry()
            .disableServiceConfigLookUp()
            .directExecutor()
            .keepAliveTime(15, TimeUnit.SECONDS)
            .maxInboundMessageSize(MAX_REPLY_BYTES)
            .build();
    loggedIn =
        token.map(given -> ClientInterceptors.intercept(channel, sending(given))).orElse(null);
  }

  /** Does not wait. A process's first TLS handshake can take longer than a request may. */
  void connect() {
    channel.getState(true);
  }

  /** Waits until the connection stands or has failed, or until this {@link System#nanoTime}. */
  void awaitConnected(long deadline) {
    for (ConnectivityState state : List.of(ConnectivityState.IDLE, ConnectivityState.CONNECTING)) {
      CountDownLatch left = new CountDownLatch(1);
      channel.notifyWhenStateChanged(state, left::countDown);
      if (!Uninterruptibles.awaitUninterruptibly(
          left, deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        return;
      }
    }
  }

  /** Whether the member is known to be unreachable, so that a request need not be risked on it. */
  boolean isDown() {
    boolean down = channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE;
    // Left alone, gRPC waits up to two minutes between attempts.
    if (down && System.nanoTime() - reconnectedAt > RECONNECT_EVERY.toNanos()) {
      reconnectedAt = System.nanoTime();
      channel.resetConnectBackoff();
    }
    return down;
  }

  <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration limit) {
    ListenableFuture<R> reply = send(channel(), method, request);
    try {
      return await(reply, limit);
    } catch (StoreException e) {
      if (!needsNewToken(reply)) {
        throw e;
      }
      return await(send(channel(), method, request), limit);
    }
  }

  /**
   * Sends all at once, and hands over each reply with its request's index. If any call fails, this
   * throws, but only after it has handed over the replies that did come.
   */
  <Q, R> void callEach(MethodDescriptor<Q, R> method, List<Q> requests, ObjIntConsumer<R> replies) {
    Channel open = channel();
    List<ListenableFuture<R>> calls = new ArrayList<>();
    requests.forEach(one -> calls.add(send(open, method, one)));
    StoreException failure = null;
    try {
      await(Futures.successfulAsList(calls), QUICK);
      for (int i = 0; i < calls.size(); i++) {
        if (needsNewToken(calls.get(i))) {
          forget(open);
          calls.set(i, send(channel(), method, requests.get(i)));
        }
      }
      await(Futures.successfulAsList(calls), QUICK);
    } catch (StoreException late) {
      failure = late;
    }
    for (int i = 0; i < calls.size(); i++) {
      try {
        if (calls.get(i).isDone() && !calls.get(i).isCancelled()) {
          replies.accept(Futures.getDone(calls.get(i)), i);
        }
      } catch (ExecutionException e) {
        failure = failure(Status.fromThrowable(e.getCause()));
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /**
   * Several reads, each with the header of its reply. They go in transactions only where that is
   * safe: a timeout, or a harness node's death, cancels them.
   */
  List<RangeResponse> read(List<RangeRequest> ranges) {
    if (ranges.size() == 1 || !survivesCancelledReads()) {
      List<RangeResponse> found = new ArrayList<>();
      callEach(KVGrpc.getRangeMethod(), ranges, (reply, i) -> found.add(reply));
      return found;
    }
    return txnLimit.inParts(ranges, this::readInSteps);
  }

  TxnLimit txnLimit() {
    return txnLimit;
  }

  private List<RangeResponse> readInSteps(List<List<RangeRequest>> steps) {
    List<RangeResponse> found = new ArrayList<>();
    callEach(
        KVGrpc.getTxnMethod(),
        steps.stream().map(KeySpace::inOneStep).toList(),
        (reply, i) ->
            reply.getResponsesList().stream()
                .map(
                    part ->
                        part.getResponseRange().toBuilder().setHeader(reply.getHeader()).build())
                .forEach(found::add));
    return found;
  }

  Health health() {
    Health now = health(() -> sinceRestart().metrics());
    health = now;
    return now;
  }

  /** When the member's process started; empty if it serves its metrics elsewhere. */
  String startTime() {
    return sinceRestart().startTime();
  }

  /** The term in which it leads. The page of metrics is long, and this is asked every second. */
  OptionalLong leadingTerm() {
    return health(() -> new EtcdMetrics("")).term();
  }

  private Health health(Supplier<EtcdMetrics> forQuota) {
    try {
      return Health.of(
          call(MaintenanceGrpc.getStatusMethod(), StatusRequest.getDefaultInstance(), QUICK),
          forQuota);
    } catch (StoreException e) {
      if (code(e) != Status.Code.PERMISSION_DENIED) {
        throw e;
      }
      return Health.of(EtcdMetrics.of(endpoint, tls));
    }
  }

  /** The channel, logged in if need be. */
  Channel channel() {
    Channel known = loggedIn;
    return known == null ? login.map(this::logIn).orElse(channel) : known;
  }

  StoreException failure(Status status) {
    // Without a login there is nothing better to send than the token.
    if (login.isPresent() && STALE_TOKEN.contains(status.getCode()) && !TxnLimit.passed(status)) {
      loggedIn = null;
    }
    if (status.getCode() == Status.Code.UNAVAILABLE) {
      health = null;
    }
    String cause = status.getCause() == null ? "" : " (" + status.getCause().getMessage() + ")";
    return new StoreException(
        StoreException.Kind.UNAVAILABLE,
        this
            + (isDown() ? " is out of reach: " : " answered ")
            + status.getCode()
            + ", "
            + status.getDescription()
            + cause,
        status.asException());
  }

  static Status.Code code(StoreException failure) {
    return Status.fromThrowable(failure).getCode();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  @Override
  public String toString() {
    return "etcd at " + endpoint;
  }

  private static <Q, R> ListenableFuture<R> send(
      Channel on, MethodDescriptor<Q, R> method, Q request) {
    return ClientCalls.futureUnaryCall(on.newCall(method, CallOptions.DEFAULT), request);
  }

  /** etcd checks a token before it proposes the request, so this one has had no effect. */
  private boolean needsNewToken(Future<?> reply) {
    if (login.isEmpty() || !reply.isDone() || reply.isCancelled()) {
      return false;
    }
    try {
      Futures.getDone(reply);
      return false;
    } catch (ExecutionException e) {
      return Status.fromThrowable(e.getCause()).getCode() == Status.Code.UNAUTHENTICATED;
    }
  }

  private void forget(Channel expired) {
    if (expired.equals(loggedIn)) {
      loggedIn = null;
    }
  }

  private <R> R await(Future<R> reply, Duration limit) {
    try {
      return Replies.await(reply, limit);
    } catch (ExecutionException e) {
      throw failure(Status.fromThrowable(e.getCause()));
    } catch (TimeoutException e) {
      throw failure(
          Status.DEADLINE_EXCEEDED.withDescription("no reply in " + limit.toSeconds() + " s"));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw failure(Status.CANCELLED.withDescription("interrupted"));
    }
  }

  private boolean survivesCancelledReads() {
    Health known = health;
    return (known == null ? health() : known)
        .release()
        .filter(release -> release.isBelow(new Release(3, 5, 0)) || !release.isBelow(MENDED))
        .isPresent();
  }

  /** The page of metrics, read once in each life of the member. */
  private Page sinceRestart() {
    Page known = page;
    if (known.broken.get()) {
      AtomicBoolean broken = new AtomicBoolean();
      channel.notifyWhenStateChanged(ConnectivityState.READY, () -> broken.set(true));
      EtcdMetrics now = EtcdMetrics.of(endpoint, tls);
      // A member that gave the page before is asked again.
      if (now.page().isEmpty() && !known.metrics.page().isEmpty()) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, this + " gives no metrics");
      }
      known = new Page(now, now.startTime(), broken);
      page = known;
    }
    return known;
  }

  private Channel logIn(Options.Login who) {
    // The deadline starts before the wait for the lock, so that callers do not wait in turn.
    CallOptions deadline = within(QUICK);
    synchronized (this) {
      Channel known = loggedIn;
      if (known == null) {
        AuthenticateRequest request =
            AuthenticateRequest.newBuilder()
                .setName(who.user())
                .setPassword(who.password())
                .build();
        try {
          String token =
              ClientCalls.blockingUnaryCall(
                      channel, AuthGrpc.getAuthenticateMethod(), deadline, request)
                  .getToken();
          known = ClientInterceptors.intercept(channel, sending(token));
        } catch (StatusRuntimeException e) {
          if (e.getStatus().getCode() != Status.Code.FAILED_PRECONDITION) {
            throw failure(e.getStatus());
          }
          // It asks for no login, as after it has lost everything, and must still be audited.
          known = channel;
        }
        loggedIn = known;
      }
      return known;
    }
  }

  private static ClientInterceptor sending(String token) {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("token", Metadata.ASCII_STRING_MARSHALLER), token);
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }

  private static CallOptions within(Duration limit) {
    return CallOptions.DEFAULT.withDeadlineAfter(limit.toMillis(), TimeUnit.MILLISECONDS);
  }
}
