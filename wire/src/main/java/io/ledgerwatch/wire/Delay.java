package io.ledgerwatch.wire;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Holds a peer's frames back for as long as the gate says, and keeps them in order. */
final class Delay extends ChannelInboundHandlerAdapter {
  private final String peer;
  private final Gate gate;
  private final Queue<Held> held = new ArrayDeque<>();

  private record Held(Object frame, long dueNanos) {}

  Delay(String peer, Gate gate) {
    this.peer = peer;
    this.gate = gate;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    long millis = gate.delayMillis(peer);
    if (millis == 0 && held.isEmpty()) {
      context.fireChannelRead(frame);
      return;
    }
    held.add(new Held(frame, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis)));
    var unused = context.executor().schedule(() -> pass(context), millis, TimeUnit.MILLISECONDS);
  }

  private void pass(ChannelHandlerContext context) {
    while (!held.isEmpty() && System.nanoTime() - held.element().dueNanos >= 0) {
      context.fireChannelRead(held.remove().frame);
    }
  }
}
