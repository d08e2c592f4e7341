package io.ledgerwatch.etcd;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.TxnRequest;
import io.grpc.Status;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Names;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Prefix;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * etcd cannot pin, but it collects only when told to. So pins are rows under the prefix, and
 * whoever moves one also compacts up to the lowest, where that is allowed. They do not hold back a
 * compaction from outside, but a pin that is renewed after one fails as "collected".
 */
final class EtcdPins implements Pins, AutoCloseable {
  /** Above this share of the quota, nothing below the lowest pin is kept. */
  static final double TIGHT = 0.5;

  static final Pattern VALUE = Pattern.compile("[0-9]{1,18} [0-9]{1,18}");

  /** When space is tight, a compaction is worth it for this share of the quota. */
  private static final double WORTH = 0.01;

  private final EtcdWriter writer;
  private final KeySpace keys;
  private final EtcdOptions options;
  private final Pool threads = new Pool("pin", 2, Duration.ofSeconds(2));
  private volatile long compacted;
  private volatile boolean denied;
  private volatile Optional<String> trouble = Optional.empty();

  /** A pin's row holds these two numbers, in decimal text. */
  private record Pin(long version, long untilEpochSecond) {
    static Optional<Pin> of(KeyValue row) {
      String[] parts = row.getValue().toStringUtf8().split(" ", -1);
      return VALUE.matcher(row.getValue().toStringUtf8()).matches()
          ? Optional.of(new Pin(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
              .filter(pin -> pin.untilEpochSecond >= Instant.now().getEpochSecond())
          : Optional.empty();
    }
  }

  EtcdPins(EtcdWriter writer, KeySpace keys, EtcdOptions options) {
    this.writer = writer;
    this.keys = keys;
    this.options = options;
  }

  @Override
  public CompletableFuture<Double> pin(String name, long version, Duration lease) {
    return threads.call(() -> renew(name, version, lease));
  }

  @Override
  public Optional<String> trouble() {
    return trouble;
  }

  @Override
  public CompletableFuture<Void> unpin(String name) {
    TxnRequest.Builder delete = TxnRequest.newBuilder();
    delete.addSuccessBuilder().getRequestDeleteRangeBuilder().setKey(keys.key(Prefix.PINS + name));
    return threads.run(() -> writer.transact(delete.build()));
  }

  @Override
  public void close() {
    threads.close();
  }

  /** Gives the share in use whatever else fails, since that is what pauses the load. */
  private double renew(String name, long version, Duration lease) {
    Usage usage;
    try {
      usage = writer.space().recent();
    } catch (IllegalArgumentException untold) {
      trouble = Optional.of(untold.getMessage() + ".");
      return 1;
    }
    List<String> causes = new ArrayList<>();
    if (usage.noSpace()) {
      causes.add("etcd has raised NOSPACE, and refuses every write");
    }
    try {
      // In a full database a pin is worth its space only if it lets a compaction go further.
      if (usage.share() <= Space.LIMIT || (options.compact() && !denied)) {
        long held = register(keys.key(Prefix.PINS + name), version, lease);
        requireKept(name, held);
      }
      if (options.compact()) {
        compact(usage);
      }
    } catch (StoreException e) {
      if (e.kind() == StoreException.Kind.COLLECTED) {
        throw e;
      }
      causes.add("The pin could not be moved: " + e.getMessage());
    }
    if (denied) {
      causes.add(Compaction.DENIAL);
    }
    if (!causes.isEmpty() || usage.share() > TIGHT) {
      causes.add(usage + (options.compact() ? "" : ", and store.options.compact is not set"));
    }
    trouble = causes.isEmpty() ? Optional.empty() : Optional.of(String.join(". ", causes) + ".");
    return usage.noSpace() ? Math.max(1, usage.share()) : usage.share();
  }

  /** Returns the version that the pin now holds. */
  private long register(ByteString key, long version, Duration lease) {
    while (true) {
      Optional<KeyValue> row = read(RangeRequest.newBuilder().setKey(key)).stream().findFirst();
      long held = Math.max(version, row.flatMap(Pin::of).map(Pin::version).orElse(0L));
      String value = held + " " + Instant.now().plus(lease).getEpochSecond();
      TxnRequest.Builder move =
          TxnRequest.newBuilder()
              .addCompare(
                  KeySpace.holds(key, row.map(was -> was.getValue().toByteArray()).orElse(null)))
              .addSuccess(KeySpace.put(key, ByteString.copyFromUtf8(value)));
      if (writer.transact(move.build()).getSucceeded()) {
        return held;
      }
    }
  }

  private void requireKept(String name, long version) {
    ByteString key = keys.key(Prefix.PINS + name);
    try {
      read(RangeRequest.newBuilder().setKey(key).setRevision(Math.max(1, version)));
    } catch (StoreException e) {
      if (EtcdConnection.code(e) != Status.Code.OUT_OF_RANGE) {
        throw e;
      }
      // Not if another node has since moved this pin on, and compacted behind it.
      boolean stillNeeded =
          read(RangeRequest.newBuilder().setKey(key)).stream()
              .anyMatch(
                  row ->
                      row.getModRevision() > version
                          && Pin.of(row).filter(pin -> pin.version == version).isPresent());
      if (stillNeeded) {
        throw new StoreException(
            StoreException.Kind.COLLECTED, "etcd has compacted the pinned revision " + version, e);
      }
    }
  }

  static RangeRequest.Builder all(KeySpace keys) {
    return keys.range(Prefix.PINS, Names.endOf(Prefix.PINS), 0);
  }

  /** The oldest revision that these pins hold; 0 if none is in force. */
  static long lowest(List<KeyValue> pins) {
    return pins.stream()
        .flatMap(row -> Pin.of(row).stream())
        .mapToLong(Pin::version)
        .min()
        .orElse(0);
  }

  private void compact(Usage usage) {
    boolean tight = usage.share() > TIGHT;
    long target = lowest(read(all(keys))) - (tight ? 0 : options.keepRevisions());
    // Each compaction walks the whole index, so it should be worth it.
    long step = options.keepRevisions() / 4;
    if (tight) {
      step = Math.min(step, (long) (WORTH * usage.quotaBytes() / (3 * Quota.ROW_BYTES)));
    }
    if (target > compacted + step) {
      try {
        Compaction.upTo(writer, target, false);
        compacted = target;
        denied = false;
      } catch (StoreException e) {
        if (!Compaction.denied(e)) {
          throw e;
        }
        denied = true;
      }
    }
  }

  private List<KeyValue> read(RangeRequest.Builder range) {
    return writer.call(KVGrpc.getRangeMethod(), range.build(), EtcdConnection.QUICK).getKvsList();
  }
}
