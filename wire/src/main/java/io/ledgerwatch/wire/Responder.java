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

  Responder(String caller, Gate gate, Map<Integer, Network.Handler> handlers) {
    this.caller = caller;
    this.gate = gate;
    this.handlers = handlers;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
    if (!gate.hears(caller)) {
      return;
    }
    Frame request = Frame.read(buffer);
    Channel channel = context.channel();
    long call = request.call();
    handle(request)
        .whenComplete(
            (reply, failure) -> {
              if (failure != null) {
                fail(channel, call, failure);
              } else if (reply.size() > Network.MAX_BODY_BYTES) {
                fail(channel, call, new IllegalStateException("a reply is over the size limit"));
              } else if (gate.allows(caller)) {
                Frame.send(channel, call, Frame.OK, reply);
              }
            });
  }

  /** A caller that does not take its replies is not read from, which bounds what waits for it. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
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
    if (gate.allows(caller)) {
      Frame.send(channel, call, Frame.FAILED, Frame.encode(CallException.of(failure)));
    }
  }
}
