package io.ledgerwatch.etcd;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * The thread that reads and writes all of a process's connections to etcd. A watch sends each
 * revision as a message of its own, and waking for each costs more than handling it. So a busy
 * thread looks at its sockets once a millisecond, and takes what has gathered.
 */
final class NetworkThread implements SelectStrategy {
  static final EventLoopGroup SHARED =
      new NioEventLoopGroup(
          1,
          new ThreadPerTaskExecutor(new DefaultThreadFactory("shared-etcd", true)),
          SelectorProvider.provider(),
          NetworkThread::new);

  private static final long TURN_NANOS = Duration.ofMillis(1).toNanos();

  private long lookedAt = System.nanoTime();

  private NetworkThread() {}

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    LockSupport.parkNanos(lookedAt + TURN_NANOS - System.nanoTime());
    lookedAt = System.nanoTime();
    return hasTasks ? selectNow.get() : SELECT;
  }
}
