package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Holds a peer's frames back for as long as the gate says, and keeps them in order. Like a real
 * slow link, it drops those that it has no room for.
 */
final class Delay extends ChannelInboundHandlerAdapter {
  private final String peer;
  private final Gate gate;
  private final QueuedBytes.Share room;
  private final Queue<Held> held = new ArrayDeque<>();

  private record Held(Object frame, long dueNanos, Runnable gone) {}

  Delay(String peer, Gate gate, QueuedBytes queued) {
    this.peer = peer;
    this.gate = gate;
    room = queued.new Share();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    long millis = gate.delayMillis(peer);
    if (millis == 0 && held.isEmpty()) {
      context.fireChannelRead(frame);
      return;
    }
    ByteBuf bytes = (ByteBuf) frame;
    if (!room.hasRoom()) {
      bytes.release();
      return;
    }
    long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    held.add(new Held(frame, dueNanos, room.hold(bytes.readableBytes())));
    var unused = context.executor().schedule(() -> pass(context), millis, TimeUnit.MILLISECONDS);
  }

  private void pass(ChannelHandlerContext context) {
    while (!held.isEmpty() && System.nanoTime() - held.element().dueNanos >= 0) {
      Held next = held.remove();
      next.gone.run();
      context.fireChannelRead(next.frame);
    }
  }
}
