package io.ledgerwatch.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The test carries the bytes between the two ends of a connection, and meddles with them. */
class SealTest {
  private static final class Connection {
    final List<String> heard = new ArrayList<>();
    final EmbeddedChannel caller = end("a", "b");
    final EmbeddedChannel listener = end("b", null);

    Connection() {
      for (int round = 0; round < 2; round++) {
        give(listener, take(caller));
        give(caller, take(listener));
      }
    }

    String say(String text) {
      Frame.send(caller, 1, 1, new Out().text(text), () -> {});
      return take(caller);
    }

    private EmbeddedChannel end(String self, @Nullable String peer) {
      var frames =
          new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
              heard.add(Frame.read(frame).body().text());
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
              var unused = context.close();
            }
          };
      var way = new Handshake.Way("secret", name -> List.of(frames));
      var settings =
          new SocketNetwork.Settings(
              self, any -> new InetSocketAddress(0), "secret", true, null, 1);
      var side = new Handshake.Self(settings, QueuedBytes.OF_PROCESS);
      return new EmbeddedChannel(
          peer == null
              ? Handshake.ofListener(side, List.of(way))
              : Handshake.ofCaller(side, way, new Callee(peer)));
    }
  }

  private final Connection connection = new Connection();

  @Test
  void framesArriveHoweverTheirBytesAreCut() {
    for (char each : (connection.say("fail") + connection.say("again")).toCharArray()) {
      give(connection.listener, String.valueOf(each));
    }
    assertThat(connection.heard).containsExactly("fail", "again");
  }

  @Test
  void aChangedFrameEndsTheConnection() {
    give(connection.listener, connection.say("fail").replace("fail", "pass"));
    assertThat(connection.heard).isEmpty();
    assertThat(connection.listener.isOpen()).isFalse();
  }

  @Test
  void aFrameIsNotTakenTwice() {
    String frame = connection.say("once");
    give(connection.listener, frame + frame);
    assertThat(connection.heard).containsExactly("once");
  }

  @Test
  void noFrameIsTakenAfterOneThatWasLeftOut() {
    connection.say("first");
    give(connection.listener, connection.say("second"));
    assertThat(connection.heard).isEmpty();
  }

  @Test
  void aFrameIsNotTakenByItsSenderOrOnAnotherConnection() {
    String frame = connection.say("mine");
    Connection other = new Connection();
    give(connection.caller, frame);
    give(other.listener, frame);
    assertThat(connection.heard).isEmpty();
    assertThat(other.heard).isEmpty();
  }

  private static String take(EmbeddedChannel from) {
    StringBuilder bytes = new StringBuilder();
    for (ByteBuf next = from.readOutbound(); next != null; next = from.readOutbound()) {
      bytes.append(next.toString(ISO_8859_1));
      next.release();
    }
    return bytes.toString();
  }

  private static void give(EmbeddedChannel to, String bytes) {
    to.writeInbound(Unpooled.copiedBuffer(bytes, ISO_8859_1));
  }
}
