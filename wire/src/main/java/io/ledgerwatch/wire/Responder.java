package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening side of one connection: hands requests to handlers and sends their replies. */
final class Responder extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(Responder.class);

  private final String caller;
  private final Gate gate;
  private final Map<Integer, Network.Handler> handlers;
  private final QueuedBytes.Share unanswered;
  private final QueuedBytes.Share unsent;

  Responder(String caller, Gate gate, QueuedBytes queued, Map<Integer, Network.Handler> handlers) {
    this.caller = caller;
    this.gate = gate;
    this.handlers = handlers;
    unanswered = queued.new Share();
    unsent = queued.new Share();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
    if (!gate.hears(caller)) {
      return;
    }
    int bytes = buffer.readableBytes();
    Frame request = Frame.read(buffer);
    Channel channel = context.channel();
    long call = request.call();
    if (!unanswered.hasRoom()) {
      fail(channel, call, overloaded(CallException.Kind.NOT_DELIVERED));
      return;
    }
    Runnable answered = unanswered.hold(bytes);
    handle(request)
        .whenComplete(
            (reply, failure) -> {
              answered.run();
              if (failure != null) {
                fail(channel, call, failure);
              } else if (reply.size() > Network.MAX_BODY_BYTES) {
                fail(channel, call, new IllegalStateException("a reply is over the size limit"));
              } else if (!unsent.hasRoom()) {
                fail(channel, call, overloaded(CallException.Kind.NO_REPLY));
              } else {
                send(channel, call, Frame.OK, reply);
              }
            });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}: {}", caller, cause.toString());
    context.close();
  }

  private CompletableFuture<Out> handle(Frame request) {
    Network.Handler handler = handlers.get(request.word());
    if (handler == null) {
      return CompletableFuture.failedFuture(
          new CallException(CallException.Kind.NOT_DELIVERED, 0, "the node is not serving that"));
    }
    try {
      return handler.handle(caller, request.body());
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private void fail(Channel channel, long call, Throwable failure) {
    if (!(failure instanceof CallException) && !(failure.getCause() instanceof CallException)) {
      LOG.warn("A call from {} failed", caller, failure);
    }
    send(channel, call, Frame.FAILED, Frame.encode(CallException.of(failure)));
  }

  /** A caller that does not take its replies is not read from, so not even refusals pile up. */
  private void send(Channel channel, long call, int word, Out body) {
    if (gate.allows(caller)) {
      Runnable gone = unsent.hold(body.size());
      pace(channel);
      Frame.send(
          channel,
          call,
          word,
          body,
          () -> {
            gone.run();
            pace(channel);
          });
    }
  }

  /**
   * Only the channel's own thread may switch reading. From another, Netty puts off the stopping,
   * which can then undo a later start and leave the channel deaf.
   */
  private void pace(Channel channel) {
    if (channel.eventLoop().inEventLoop()) {
      channel.config().setAutoRead(unsent.hasRoom() || unsent.isEmpty());
    } else if (!unsent.hasRoom()) {
      channel.eventLoop().execute(() -> pace(channel));
    }
  }

  private static CallException overloaded(CallException.Kind kind) {
    return new CallException(kind, 0, "the node has too much waiting");
  }
}
