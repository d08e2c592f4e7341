package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into frames. A large frame needs room before it is gathered; with none,
 * the connection ends and its calls fail. To wait instead would let a sender that was paused in
 * mid-frame hold up the others.
 */
final class FrameDecoder extends LengthFieldBasedFrameDecoder {
  /** No more than the socket's own buffer holds, so beats get through whatever else arrives. */
  private static final int SMALL_BYTES = 16 << 10;

  private final QueuedBytes queued;
  private @Nullable Runnable arrived;

  /** Each frame is handed on without its length, and with the tag that follows it. */
  FrameDecoder(QueuedBytes queued, int tagBytes) {
    super(Frame.MAX_BYTES + tagBytes, 0, Integer.BYTES, tagBytes, Integer.BYTES);
    this.queued = queued;
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
    Object frame = super.decode(context, in);
    if (frame != null) {
      giveBack();
    } else if (arrived == null && in.readableBytes() > SMALL_BYTES) {
      arrived = queued.expect(in.getInt(in.readerIndex()));
      if (arrived == null) {
        in.skipBytes(in.readableBytes());
        throw new TooLongFrameException("too much is arriving at once");
      }
    }
    return frame;
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    giveBack();
  }

  private void giveBack() {
    if (arrived != null) {
      arrived.run();
      arrived = null;
    }
  }
}
