package io.ledgerwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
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
 * each side: | nonce: 16 | name length: 1 | name |
 * each side: | HMAC-SHA256 of its role, both nonces, both names and the route: 32 |
 * </pre>
 *
 * <p>The caller sends its proof only if the greeting has the name that it wants, and the listener
 * only after it has checked the caller's. The keys of a {@link Seal} are made as the proofs are,
 * and never sent.
 *
 * <p>Any process can take the port of a node that is down, and pass a connection on once that node
 * is back. On one machine, the route is therefore the connection's two addresses, which differ on
 * the two sides of such a process. Between machines, addresses may be translated, so it is empty.
 */
final class Handshake extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final int LIMIT_SECONDS = 10;

  private final List<Way> ways;
  private final boolean sealed;
  private final boolean direct;
  private final @Nullable String wantedPeer;
  private final Set<String> strangers;
  private final QueuedBytes queued;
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
   * Makes the handler for one side of one connection.
   *
   * @param ways a caller has one, and a listener takes any of its own
   * @param sealed whether frames are signed
   * @param direct whether both sides must see the same addresses
   * @param wantedPeer the node being called, or null on the listening side
   * @param strangers the failures that have been logged; a stranger dials many times a second
   */
  Handshake(
      String self,
      List<Way> ways,
      boolean sealed,
      boolean direct,
      @Nullable String wantedPeer,
      Set<String> strangers,
      QueuedBytes queued) {
    this.queued = queued;
    this.sealed = sealed;
    this.direct = direct;
    this.ways = ways;
    this.wantedPeer = wantedPeer;
    this.strangers = strangers;
    byte[] name = self.getBytes(StandardCharsets.UTF_8);
    hello = new byte[NONCE_BYTES + 1 + name.length];
    RANDOM.nextBytes(hello);
    hello[NONCE_BYTES] = (byte) name.length;
    System.arraycopy(name, 0, hello, NONCE_BYTES + 1, name.length);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (direct) {
      String own = text(context.channel().localAddress());
      String other = text(context.channel().remoteAddress());
      route = wantedPeer == null ? other + " " + own : own + " " + other;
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
    boolean calling = wantedPeer != null;
    byte[] theirs = peerHello;
    if (theirs == null) {
      if (in.readableBytes() <= NONCE_BYTES) {
        return;
      }
      int length = NONCE_BYTES + 1 + in.getUnsignedByte(in.readerIndex() + NONCE_BYTES);
      if (in.readableBytes() >= length) {
        peerHello = ByteBufUtil.getBytes(in.readSlice(length));
        if (calling) {
          if (!name(peerHello).equals(wantedPeer)) {
            throw refusal(in);
          }
          context.writeAndFlush(Unpooled.wrappedBuffer(proof(ways.get(0), true, hello, peerHello)));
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
      context.pipeline().addLast(new FrameDecoder(queued, sealed ? Seal.TAG_BYTES : 0));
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

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String peer =
        context.channel().remoteAddress() instanceof InetSocketAddress at ? at.getHostString() : "";
    if (strangers.add(peer + cause.getClass())) {
      LOG.warn("No connection with {}: {}", peer, cause.getMessage());
    }
    context.close();
  }

  private GeneralSecurityException refusal(ByteBuf unread) {
    unread.skipBytes(unread.readableBytes());
    return new GeneralSecurityException(
        "it does not know this run's secret"
            + (direct ? ", or a relay or a NAT rule has changed the connection's addresses" : ""));
  }

  private static String name(byte[] greeting) {
    int start = NONCE_BYTES + 1;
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
