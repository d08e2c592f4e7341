package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;

/**
 * One request or reply on an authenticated connection.
 *
 * <pre>
 * | length: 4 | call number: 8 | word: 4 | body |
 * </pre>
 *
 * <p>In a request the word is the method. In a reply it is {@link #OK}, or {@link #FAILED} with the
 * kind, code and message of a {@link CallException} as the body.
 */
record Frame(long call, int word, In body) {
  static final int OK = 0;
  static final int FAILED = 1;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  static final int MAX_BYTES = Integer.BYTES + HEADER_BYTES + Network.MAX_BODY_BYTES;

  static Frame read(ByteBuf buffer) {
    long call = buffer.readLong();
    int word = buffer.readInt();
    byte[] body = new byte[buffer.readableBytes()];
    buffer.readBytes(body);
    return new Frame(call, word, new In(body));
  }

  /** Runs {@code gone} once the frame has left this process, or never will. */
  static void send(Channel channel, long call, int word, Out body, Runnable gone) {
    int length = HEADER_BYTES + body.size();
    ByteBuf buffer = channel.alloc().ioBuffer(Integer.BYTES + length);
    buffer.writeInt(length).writeLong(call).writeInt(word).writeBytes(body.array(), 0, body.size());
    channel
        .writeAndFlush(buffer)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(written -> gone.run());
  }

  static Out encode(CallException failure) {
    return new Out()
        .text(failure.kind().name())
        .signed(failure.code())
        .text(String.valueOf(failure.getMessage()));
  }

  CallException failure() {
    return new CallException(
        CallException.Kind.valueOf(body.text()), (int) body.signed(), body.text());
  }
}
