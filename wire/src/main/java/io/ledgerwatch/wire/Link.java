package io.ledgerwatch.wire;

import io.ledgerwatch.wire.CallException.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls to one peer, and the connection that carries them. Its event loop owns all state. */
final class Link {
  /** TCP backs off for minutes on a dead path, so a connection this silent is replaced. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_LAST_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Callee callee;
  private final String peer;
  private final Gate gate;
  private final QueuedBytes.Share unsent;
  private final EventLoop loop;
  private final Function<ChannelHandler, ChannelFuture> dial;
  private final Map<Long, Call> calls = new LinkedHashMap<>();
  private @Nullable Channel channel;
  private boolean ready;
  private long lastCall;
  private long heardAt;
  private long closedAt = System.nanoTime() - REDIAL_NANOS;

  Link(
      Callee callee,
      Gate gate,
      QueuedBytes queued,
      EventLoop loop,
      Function<ChannelHandler, ChannelFuture> dial) {
    this.callee = callee;
    peer = callee.name();
    this.gate = gate;
    unsent = queued.new Share();
    this.loop = loop;
    this.dial = dial;
  }

  CompletableFuture<In> call(Method method, Out body, Duration timeout) {
    CompletableFuture<In> reply = new CompletableFuture<>();
    if (unsent.hasRoom()) {
      Runnable gone = unsent.hold(body.size());
      loop.execute(() -> start(method, body, gone, timeout, reply));
    } else {
      reply.completeExceptionally(failure(Kind.NOT_DELIVERED, method, "is not keeping up"));
    }
    return reply;
  }

  private void start(
      Method method, Out body, Runnable gone, Duration timeout, CompletableFuture<In> reply) {
    long number = ++lastCall;
    long dueAt = System.nanoTime() + timeout.toNanos();
    Future<?> timer =
        loop.schedule(() -> lookOnceMore(number, dueAt), timeout.toNanos(), TimeUnit.NANOSECONDS);
    Call call = new Call(number, method, body, gone, reply, timer);
    calls.put(number, call);
    if (!gate.allows(peer)) {
      call.body = null;
      gone.run();
    } else if (ready) {
      send(call);
    } else if (channel == null) {
      if (System.nanoTime() - closedAt < REDIAL_NANOS) {
        fail(call, "is not listening");
      } else {
        connect();
      }
    }
  }

  private void connect() {
    heardAt = System.nanoTime();
    ChannelFuture connecting = dial.apply(new Replies());
    channel = connecting.channel();
    connecting.channel().closeFuture().addListener(ignored -> closed());
  }

  private void send(Call call) {
    Out body = call.body;
    if (body != null && channel != null) {
      call.body = null;
      Frame.send(channel, call.number, call.method.id(), body, call.gone);
    }
  }

  /**
   * A process that wakes from a pause runs its timers before it reads its sockets. The reply may be
   * waiting there, and be the only record of what the peer said. So the call ends only after the
   * loop has read again, for about as long as the timer was late.
   */
  private void lookOnceMore(long number, long dueAt) {
    long lateNanos = Math.min(System.nanoTime() - dueAt, MAX_LAST_LOOK_NANOS);
    loop.schedule(() -> expire(number), Math.max(1, lateNanos), TimeUnit.NANOSECONDS);
  }

  private void expire(long number) {
    Call call = calls.get(number);
    if (call != null) {
      fail(call, "did not answer in time");
      if (ready && channel != null && System.nanoTime() - heardAt > SILENCE_NANOS) {
        channel.close();
      }
    }
  }

  private void closed() {
    if (callee.deservesAnotherDial() && !loop.isShuttingDown()) {
      connect();
      return;
    }
    channel = null;
    ready = false;
    closedAt = System.nanoTime();
    List.copyOf(calls.values()).forEach(call -> fail(call, "is not connected"));
  }

  private void fail(Call call, String why) {
    calls.remove(call.number);
    call.timer.cancel(false);
    Kind kind = call.body == null ? Kind.NO_REPLY : Kind.NOT_DELIVERED;
    if (call.body != null) {
      call.body = null;
      call.gone.run();
    }
    call.reply.completeExceptionally(failure(kind, call.method, why));
  }

  private CallException failure(Kind kind, Method method, String why) {
    return new CallException(kind, 0, method.name() + ": " + peer + " " + why);
  }

  private static final class Call {
    final long number;
    final Method method;
    final Runnable gone;
    final CompletableFuture<In> reply;
    final Future<?> timer;

    /** Null once the request has left, whether for the peer or into a partition. */
    @Nullable Out body;

    Call(
        long number,
        Method method,
        Out body,
        Runnable gone,
        CompletableFuture<In> reply,
        Future<?> timer) {
      this.number = number;
      this.method = method;
      this.body = body;
      this.gone = gone;
      this.reply = reply;
      this.timer = timer;
    }
  }

  /** Joins the pipeline when the handshake has passed. */
  private final class Replies extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      ready = true;
      heardAt = System.nanoTime();
      List.copyOf(calls.values()).forEach(Link.this::send);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
      if (!gate.hears(peer)) {
        return;
      }
      heardAt = System.nanoTime();
      Frame frame = Frame.read(buffer);
      Call call = calls.remove(frame.call());
      if (call == null) {
        return;
      }
      call.timer.cancel(false);
      if (frame.word() == Frame.OK) {
        call.reply.complete(frame.body());
      } else {
        call.reply.completeExceptionally(frame.failure());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
