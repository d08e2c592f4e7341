package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves to each side of a new connection that the other knows the shared secret, without sending
 * it. No frame is read before that.
 *
 * <pre>
 * each side: | life: 8 | nonce: 8 | name length: 1 | name |
 * each side: | HMAC-SHA256 of its role, both greetings and the route: 32 |
 * </pre>
 *
 * <p>The caller sends its proof only if the greeting has the name that it wants, and the listener
 * only after it has checked the caller's. The keys of a {@link Seal} are made as the proofs are,
 * and never sent.
 *
 * <p>On one machine no other process may stand between the two. The route is then the listener's
 * address, and the caller goes on only with a life that it has met before: see {@link Callee}. The
 * caller's address is no part of it, since a firewall may masquerade even the loopback. A node
 * shows its life only as a listener, so nobody knows that life before the node has its port. With
 * nobody between, frames need no seal.
 */
final class Handshake extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int LIFE_AND_NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final int LIMIT_SECONDS = 10;

  private final Self self;
  private final List<Way> ways;
  private final @Nullable Callee callee;
  private final byte[] hello;
  private byte @Nullable [] peerHello;
  private String route = "";
  private boolean done;

  /** What a digest of both greetings is for. */
  private enum Use {
    LISTENERS_PROOF,
    CALLERS_PROOF,
    KEY
  }

  /** A secret, and the handlers of all that follows for a peer of some name that knows it. */
  record Way(String secret, Function<String, List<ChannelHandler>> handlers) {}

  /**
   * What all handshakes of one node share.
   *
   * @param life tells this node from every earlier and later one of its name
   * @param strangers the failures that have been logged; a stranger dials many times a second
   */
  record Self(
      SocketNetwork.Settings settings, QueuedBytes queued, long life, Set<String> strangers) {
    Self(SocketNetwork.Settings settings, QueuedBytes queued) {
      this(settings, queued, RANDOM.nextLong(), ConcurrentHashMap.newKeySet());
    }
  }

  private Handshake(Self self, List<Way> ways, @Nullable Callee callee) {
    this.self = self;
    this.ways = ways;
    this.callee = callee;
    byte[] name = self.settings().self().getBytes(StandardCharsets.UTF_8);
    hello =
        ByteBuffer.allocate(LIFE_AND_NONCE_BYTES + 1 + name.length)
            .putLong(callee == null ? self.life() : 0)
            .putLong(RANDOM.nextLong())
            .put((byte) name.length)
            .put(name)
            .array();
  }

  static Handshake ofCaller(Self self, Way way, Callee callee) {
    return new Handshake(self, List.of(way), callee);
  }

  /** Takes a caller that knows the secret of any of these ways. */
  static Handshake ofListener(Self self, List<Way> ways) {
    return new Handshake(self, ways, null);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (onOneMachine()) {
      Channel channel = context.channel();
      route = text(callee == null ? channel.localAddress() : channel.remoteAddress());
    }
    context.writeAndFlush(Unpooled.wrappedBuffer(hello));
    context
        .executor()
        .schedule(
            () -> {
              if (!done) {
                context.close();
              }
            },
            LIMIT_SECONDS,
            TimeUnit.SECONDS);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws GeneralSecurityException {
    boolean calling = callee != null;
    byte[] theirs = peerHello;
    if (theirs == null) {
      if (in.readableBytes() <= LIFE_AND_NONCE_BYTES) {
        return;
      }
      int length =
          LIFE_AND_NONCE_BYTES + 1 + in.getUnsignedByte(in.readerIndex() + LIFE_AND_NONCE_BYTES);
      if (in.readableBytes() >= length) {
        peerHello = ByteBufUtil.getBytes(in.readSlice(length));
        if (callee != null) {
          answer(context, callee, peerHello, in);
        }
      }
    } else if (in.readableBytes() >= PROOF_BYTES) {
      byte[] given = ByteBufUtil.getBytes(in.readSlice(PROOF_BYTES));
      Way known = null;
      for (Way way : ways) {
        if (MessageDigest.isEqual(given, proof(way, !calling, theirs, hello))) {
          known = way;
        }
      }
      if (known == null) {
        throw refusal(in);
      }
      if (!calling) {
        context.writeAndFlush(Unpooled.wrappedBuffer(proof(known, false, hello, theirs)));
      }
      done = true;
      boolean sealed = !onOneMachine() && self.settings().tls() == null;
      context.pipeline().addLast(new FrameDecoder(self.queued(), sealed ? Seal.TAG_BYTES : 0));
      if (sealed) {
        context
            .pipeline()
            .addLast(
                new Seal(
                    mac(digest(known, Use.KEY, hello, theirs)),
                    mac(digest(known, Use.KEY, theirs, hello))));
      }
      known.handlers().apply(name(theirs)).forEach(context.pipeline()::addLast);
      context.pipeline().remove(this);
    }
  }

  private void answer(ChannelHandlerContext context, Callee wanted, byte[] greeting, ByteBuf unread)
      throws GeneralSecurityException {
    if (!name(greeting).equals(wanted.name())) {
      throw refusal(unread);
    }
    if (onOneMachine() && !wanted.meetsAgain(ByteBuffer.wrap(greeting).getLong())) {
      unread.skipBytes(unread.readableBytes());
      context.close();
    } else {
      context.writeAndFlush(Unpooled.wrappedBuffer(proof(ways.get(0), true, hello, greeting)));
    }
  }

  private boolean onOneMachine() {
    return !self.settings().exposed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String peer =
        context.channel().remoteAddress() instanceof InetSocketAddress at ? at.getHostString() : "";
    if (self.strangers().add(peer + cause.getClass())) {
      LOG.warn("No connection with {}: {}", peer, cause.getMessage());
    }
    context.close();
  }

  private GeneralSecurityException refusal(ByteBuf unread) {
    unread.skipBytes(unread.readableBytes());
    return new GeneralSecurityException(
        "it does not know this run's secret"
            + (onOneMachine() ? ", or a relay stands between the two nodes" : ""));
  }

  private static String name(byte[] greeting) {
    int start = LIFE_AND_NONCE_BYTES + 1;
    return new String(greeting, start, greeting.length - start, StandardCharsets.UTF_8);
  }

  private static String text(SocketAddress address) {
    return NetUtil.toSocketAddressString(
        NetUtil.toAddressString(((InetSocketAddress) address).getAddress()),
        ((InetSocketAddress) address).getPort());
  }

  private byte[] proof(Way way, boolean ofCaller, byte[] prover, byte[] verifier)
      throws GeneralSecurityException {
    return digest(way, ofCaller ? Use.CALLERS_PROOF : Use.LISTENERS_PROOF, prover, verifier);
  }

  private byte[] digest(Way way, Use use, byte[] from, byte[] to) throws GeneralSecurityException {
    Mac mac = mac(way.secret().getBytes(StandardCharsets.UTF_8));
    mac.update(use.name().getBytes(StandardCharsets.UTF_8));
    mac.update(from);
    mac.update(to);
    return mac.doFinal(route.getBytes(StandardCharsets.UTF_8));
  }

  private static Mac mac(byte[] key) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
    return mac;
  }
}
