package io.ledgerwatch.harness.log.protocol;

import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A log node's answer to a seal. A stream that it has retired is left out.
 *
 * @param unbroken whether the node has run since the log began, so its disk cannot have gone back
 */
public record Sealed(long incarnation, boolean unbroken, Map<Long, Copy> streams) {
  public static Sealed read(In in) {
    long incarnation = in.fixed();
    boolean unbroken = in.flag();
    Map<Long, Copy> streams = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      Copy copy =
          new Copy(Listing.Status.read(in), Codec.transfers(in), (Closure) LogEntry.read(in));
      streams.put(copy.status().stream(), copy);
    }
    return new Sealed(incarnation, unbroken, streams);
  }

  /** Whether this node's copy of a stream is known to lack nothing that it ever had. */
  public boolean witnesses(long stream, Stint stint) {
    Copy copy = streams.get(stream);
    return unbroken || (copy != null && copy.stint() == stint.number() && copy.status().vouched());
  }

  /** Less the streams that have begun another stint since an earlier answer. */
  public Sealed inStintsOf(Sealed earlier) {
    Map<Long, Copy> same = new LinkedHashMap<>(streams);
    same.values()
        .removeIf(
            copy ->
                earlier.streams.getOrDefault(copy.status().stream(), copy).stint() != copy.stint());
    return new Sealed(incarnation, unbroken, same);
  }

  public Out write() {
    return Codec.write(
        new Out().fixed(incarnation).flag(unbroken),
        streams.values(),
        (copy, out) -> {
          copy.status().write(out);
          copy.known().write(Codec.writeTransfers(out, copy.open()));
        });
  }

  /**
   * One stream on that node.
   *
   * @param open the intents that its writer gave no definite outcome
   * @param known what the node can add to the stream's closure
   */
  public record Copy(Listing.Status status, List<Transfer> open, Closure known) {
    public int stint() {
      return status.stint().number();
    }
  }
}
