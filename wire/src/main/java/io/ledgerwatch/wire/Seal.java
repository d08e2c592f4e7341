package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageCodec;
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
final class Seal extends ByteToMessageCodec<ByteBuf> {
  private static final int TAG_BYTES = 32;

  private final Mac outward;
  private final Mac inward;
  private long sent;
  private long received;

  /** Each direction of each connection has a key of its own. */
  Seal(Mac outward, Mac inward) {
    this.outward = outward;
    this.inward = inward;
  }

  @Override
  protected void encode(ChannelHandlerContext context, ByteBuf frame, ByteBuf out) {
    byte[] tag = tag(outward, sent++, frame);
    out.writeBytes(frame).writeBytes(tag);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws GeneralSecurityException {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    long length = Integer.BYTES + in.getUnsignedInt(in.readerIndex());
    if (length <= Frame.MAX_BYTES) {
      if (in.readableBytes() < length + TAG_BYTES) {
        return;
      }
      ByteBuf frame = in.readSlice((int) length);
      byte[] given = ByteBufUtil.getBytes(in.readSlice(TAG_BYTES));
      if (MessageDigest.isEqual(given, tag(inward, received++, frame))) {
        out.add(frame.retain());
        return;
      }
    }
    in.skipBytes(in.readableBytes());
    throw new GeneralSecurityException("a frame was changed on its way");
  }

  private static byte[] tag(Mac mac, long place, ByteBuf frame) {
    mac.update(ByteBuffer.allocate(Long.BYTES).putLong(place).array());
    mac.update(frame.nioBuffer());
    return mac.doFinal();
  }
}
