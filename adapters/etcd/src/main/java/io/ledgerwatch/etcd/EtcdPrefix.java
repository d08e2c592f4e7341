package io.ledgerwatch.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.etcd.jetcd.api.DeleteRangeRequest;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.RangeResponse;
import io.ledgerwatch.api.kit.NamedRow;
import io.ledgerwatch.api.kit.Prefix;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The keys that start with the run's prefix. */
final class EtcdPrefix extends Prefix {
  /** As many as the bookkeeping of a run, which must go however full the database is. */
  private static final int FEW_ROWS = 16;

  /** etcd updates its size when it commits a batch, which it does every 100 ms. */
  private static final Duration TO_SHOW = Duration.ofMillis(250);

  private final EtcdWriter writer;
  private final KeySpace keys;
  private final boolean compact;
  private final int rowBytes;

  /** What may still be deleted before the database must be measured again. */
  private long roomBytes;

  EtcdPrefix(String prefix, EtcdWriter writer, boolean compact) {
    super("the etcd prefix \"" + prefix + "\"", writer);
    this.writer = writer;
    this.compact = compact;
    keys = new KeySpace(prefix);
    rowBytes = Quota.ROW_BYTES + prefix.length();
  }

  @Override
  public List<NamedRow> page(String from, @Nullable String to, int limit) {
    return keys.rows(range(from, to, limit).getKvsList());
  }

  @Override
  protected boolean isPin(byte[] value) {
    return EtcdPins.VALUE.matcher(new String(value, UTF_8)).matches();
  }

  /** Gives back the space of deleted rows, if that is allowed and the cluster needs it. */
  void reclaim() {
    if (compact && measure().share() > EtcdPins.TIGHT) {
      compactAll();
    }
  }

  /**
   * A deleted row takes more space, not less, until etcd is compacted. Each revision is kept small,
   * since {@code etcdctl make-mirror} replays it as one transaction, and exits if that is refused.
   */
  @Override
  protected void delete(List<String> names) {
    for (int at = 0; at < names.size(); ) {
      int wanted = Math.min(names.size() - at, EtcdWriter.MAX_NAMES);
      int count = names.size() <= FEW_ROWS ? wanted : admit(wanted);
      DeleteRangeRequest range =
          DeleteRangeRequest.newBuilder()
              .setKey(keys.key(names.get(at)))
              .setRangeEnd(keys.key(names.get(at + count - 1) + '\0'))
              .build();
      writer.call(KVGrpc.getDeleteRangeMethod(), range, EtcdConnection.SLOW);
      at += count;
    }
  }

  /** How many of these rows can be deleted now. */
  private int admit(int rows) {
    if (roomBytes < (long) rowBytes * FEW_ROWS) {
      Usage usage = measure();
      if (room(usage) < (long) rowBytes * FEW_ROWS && compact) {
        compactAll();
        usage = measure();
      }
      roomBytes = room(usage);
      if (roomBytes < (long) rowBytes * FEW_ROWS) {
        throw new IllegalArgumentException(
            usage
                + ", and deleting more of Ledgerwatch's rows would fill it; compact it (`etcdctl compact "
                + revision()
                + "`), then try again");
      }
    }
    int count = (int) Math.min(rows, roomBytes / rowBytes);
    roomBytes -= (long) count * rowBytes;
    return count;
  }

  /** Half of what is free, as others write too. Once NOSPACE is raised, no harm is left to do. */
  private static long room(Usage usage) {
    return usage.noSpace()
        ? Long.MAX_VALUE
        : (long) (Space.LIMIT * usage.quotaBytes() - usage.usedBytes()) / 2;
  }

  private Usage measure() {
    LockSupport.parkNanos(TO_SHOW.toNanos());
    return writer.space().measure();
  }

  private void compactAll() {
    if (Compaction.right(writer, true) == Compaction.Right.GRANTED) {
      Compaction.upTo(writer, revision(), true);
    }
  }

  private long revision() {
    return range("", "\0", 1).getHeader().getRevision();
  }

  private RangeResponse range(String from, @Nullable String to, int limit) {
    return writer.call(
        KVGrpc.getRangeMethod(), keys.range(from, to, limit).build(), EtcdConnection.SLOW);
  }
}
