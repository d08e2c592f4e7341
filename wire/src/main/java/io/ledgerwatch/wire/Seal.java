package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToMessageCodec;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import javax.crypto.Mac;

/**
 * Signs each frame of one connection, and takes only the peer's frames, whole, once and in order.
 *
 * <pre>
 * | frame | HMAC-SHA256 of the frame's place in its direction, and the frame: 32 |
 * </pre>
 */
final class Seal extends MessageToMessageCodec<ByteBuf, ByteBuf> {
  static final int TAG_BYTES = 32;

  private final Mac outward;
  private final Mac inward;
  private long sent;
  private long received;
  private boolean broken;

  /** Each direction of each connection has a key of its own. */
  Seal(Mac outward, Mac inward) {
    this.outward = outward;
    this.inward = inward;
  }

  @Override
  protected void encode(ChannelHandlerContext context, ByteBuf frame, List<Object> out) {
    ByteBuf afterLength = frame.slice().skipBytes(Integer.BYTES);
    out.add(frame.retain());
    out.add(Unpooled.wrappedBuffer(tag(outward, sent++, afterLength)));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws GeneralSecurityException {
    ByteBuf frame = in.readSlice(in.readableBytes() - TAG_BYTES);
    broken |= !MessageDigest.isEqual(ByteBufUtil.getBytes(in), tag(inward, received++, frame));
    if (broken) {
      throw new GeneralSecurityException("a frame was changed on its way");
    }
    out.add(frame.retain());
  }

  private static byte[] tag(Mac mac, long place, ByteBuf afterLength) {
    ByteBuffer head = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    mac.update(head.putLong(place).putInt(afterLength.readableBytes()).array());
    mac.update(afterLength.nioBuffer());
    return mac.doFinal();
  }
}
