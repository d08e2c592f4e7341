package io.ledgerwatch.wire;

import io.ledgerwatch.wire.CallException.Kind;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A network on TCP, with one connection to each peer that is called. */
public final class SocketNetwork implements Network, AutoCloseable {
  private static final int CONNECT_MILLIS = 4000;

  private final Settings settings;
  private final Gate gate;
  private final QueuedBytes queued;
  private final EventLoopGroup group;
  private final @Nullable SslContext serverTls;
  private final @Nullable SslContext clientTls;
  private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
  private final Map<String, Link> links = new ConcurrentHashMap<>();
  private final List<Handshake.Way> waysIn = new CopyOnWriteArrayList<>();
  private final Handshake.Self side;

  /**
   * Who this node is and whom it may call.
   *
   * @param addresses gives the address of a node by name, each time that it is dialled
   * @param secret what every node of the run knows, and nobody else
   * @param exposed whether traffic may leave the machine, and so have its addresses translated
   * @param tls null for none. Each frame is then signed, if traffic is {@code exposed}
   * @param threads how many network threads to run
   */
  public record Settings(
      String self,
      Function<String, InetSocketAddress> addresses,
      String secret,
      boolean exposed,
      @Nullable Tls tls,
      int threads) {
    @Override
    public String toString() {
      return self;
    }
  }

  public SocketNetwork(Settings settings, Gate gate) {
    this(settings, gate, QueuedBytes.OF_PROCESS);
  }

  SocketNetwork(Settings settings, Gate gate, QueuedBytes queued) {
    if (settings.secret().isEmpty()) {
      throw new IllegalArgumentException("the shared secret is empty");
    }
    this.settings = settings;
    this.gate = gate;
    this.queued = queued;
    side = new Handshake.Self(settings, queued);
    waysIn.add(way(settings.secret(), peer -> new Responder(peer, gate, queued, handlers)));
    Tls tls = settings.tls();
    try {
      serverTls = tls == null ? null : tls.server();
      clientTls = tls == null ? null : tls.client();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot use the TLS files " + tls, e);
    }
    group =
        new MultiThreadIoEventLoopGroup(
            settings.threads(), Threads.daemons("network"), NioIoHandler.newFactory());
  }

  /** Starts to accept connections, and returns the address that was bound. */
  public InetSocketAddress listen(InetSocketAddress address) {
    return (InetSocketAddress)
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(pipeline(serverTls, () -> Handshake.ofListener(side, waysIn)))
            .bind(address)
            .syncUninterruptibly()
            .channel()
            .localAddress();
  }

  @Override
  public String self() {
    return settings.self();
  }

  @Override
  public CompletableFuture<In> call(String peer, Method method, Out body, Duration timeout) {
    if (body.size() > MAX_BODY_BYTES || group.isShuttingDown()) {
      String why = group.isShuttingDown() ? "the node is stopping" : "over the size limit";
      return CompletableFuture.failedFuture(
          new CallException(Kind.NOT_DELIVERED, 0, method.name() + ": " + why));
    }
    return links.computeIfAbsent(peer, this::link).call(method, body, timeout);
  }

  @Override
  public void serve(Method method, Handler handler) {
    if (handlers.putIfAbsent(method.id(), handler) != null) {
      throw new IllegalStateException(method.name() + " is served already");
    }
  }

  @Override
  public ThreadLoop loop(String name) {
    return settings.threads() == 1 ? new ThreadLoop(group.next()) : new ThreadLoop(name);
  }

  /** Answers this method, and no other, to callers that know another secret than the run's. */
  public void serveVisitors(String secret, Method method, Handler handler) {
    waysIn.add(
        way(secret, peer -> new Responder(peer, gate, queued, Map.of(method.id(), handler))));
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }

  private Link link(String peer) {
    EventLoop loop = group.next();
    Callee callee = new Callee(peer);
    return new Link(
        callee,
        gate,
        queued,
        loop,
        replies ->
            new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                // If this takes the port of a node that is down, that node can still listen on it.
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .handler(
                    pipeline(
                        clientTls,
                        () ->
                            Handshake.ofCaller(
                                side, way(settings.secret(), name -> replies), callee)))
                .connect(settings.addresses().apply(peer)));
  }

  private Handshake.Way way(String secret, Function<String, ChannelHandler> frames) {
    return new Handshake.Way(
        secret, name -> List.of(new Delay(name, gate, queued), frames.apply(name)));
  }

  private ChannelInitializer<Channel> pipeline(
      @Nullable SslContext tls, Supplier<Handshake> handshake) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .config()
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 8192, 1 << 20));
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new FlushConsolidationHandler(256, true), handshake.get());
      }
    };
  }
}
