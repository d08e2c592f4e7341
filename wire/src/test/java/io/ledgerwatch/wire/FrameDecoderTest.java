package io.ledgerwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final int LIMIT = 1_000_000;
  private static final int LARGE = 400_000;

  private final QueuedBytes queued = new QueuedBytes(LIMIT);

  @Test
  void framesThatStallHalfwayAreBoundedAndSmallOnesStillArrive() {
    halfOf(LARGE);
    halfOf(LIMIT - LARGE);
    assertThatThrownBy(() -> halfOf(LARGE)).hasMessageContaining("too much is arriving");
    assertThat(queued.arriving()).isEqualTo(LIMIT);
    assertThat(finish(halfOf(1000), 1000)).isEqualTo(1000);
  }

  @Test
  void roomComesBackWhenAFrameIsWholeOrItsConnectionEnds() {
    EmbeddedChannel ending = halfOf(LARGE);
    assertThat(finish(halfOf(LARGE), LARGE)).isEqualTo(LARGE);
    assertThat(queued.arriving()).isEqualTo(LARGE);
    ending.finishAndReleaseAll();
    assertThat(queued.arriving()).isZero();
  }

  @Test
  void aFrameThatComesAloneMayHaveAnyLegalSize() {
    assertThat(finish(halfOf(2 * LIMIT), 2 * LIMIT)).isEqualTo(2 * LIMIT);
  }

  private EmbeddedChannel halfOf(int bytes) {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(queued, 0));
    channel.writeInbound(Unpooled.buffer().writeInt(bytes).writeZero(bytes / 2));
    return channel;
  }

  private static int finish(EmbeddedChannel channel, int bytes) {
    channel.writeInbound(Unpooled.buffer().writeZero(bytes / 2));
    ByteBuf frame = channel.readInbound();
    int whole = frame.readableBytes();
    frame.release();
    return whole;
  }
}
