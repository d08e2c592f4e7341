package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToMessageCodec;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import javax.crypto.Mac;

/**
 * Signs each frame of one connection, and takes only the peer's frames, whole, once and in order.
 *
 * <pre>
 * | frame | the {@link Signer}'s tag of the frame and of its place in its direction: 32 |
 * </pre>
 */
final class Seal extends MessageToMessageCodec<ByteBuf, ByteBuf> {
  static final int TAG_BYTES = 32;

  private final Signer outward;
  private final Signer inward;
  private boolean broken;

  /** Each direction of each connection has a key of its own. */
  Seal(Mac outward, Mac inward) {
    this.outward = new Signer(outward);
    this.inward = new Signer(inward);
  }

  @Override
  protected void encode(ChannelHandlerContext context, ByteBuf frame, List<Object> out) {
    ByteBuf afterLength = frame.slice().skipBytes(Integer.BYTES);
    out.add(frame.retain());
    out.add(Unpooled.wrappedBuffer(outward.tag(afterLength.nioBuffer())));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws GeneralSecurityException {
    ByteBuf frame = in.readSlice(in.readableBytes() - TAG_BYTES);
    broken |= !MessageDigest.isEqual(ByteBufUtil.getBytes(in), inward.tag(frame.nioBuffer()));
    if (broken) {
      throw new GeneralSecurityException("a frame was changed on its way");
    }
    out.add(frame.retain());
  }
}
