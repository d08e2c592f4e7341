package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.wire.In;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Decodes once a page of changes that several copies send alike. Every copy is still asked, and
 * every byte of its answer is compared. It keeps no page from being collected. Thread-safe.
 */
final class EqualPages {
  private static final int PLACES = 1 << 10;

  private final AtomicReferenceArray<WeakReference<Page>> known =
      new AtomicReferenceArray<>(PLACES);

  @SuppressWarnings("ArrayRecordComponent")
  private record Page(byte[] bytes, int from, int to, Changes changes) {}

  /** Reads the rest of a reply. The range and the position only say where to look for its like. */
  Changes read(In reply, KeyRange range, long position) {
    int from = reply.skip(0);
    int to = from + reply.remaining();
    int place =
        Long.hashCode((range.from() + position) * 0x9E3779B97F4A7C15L + to - from) & (PLACES - 1);
    WeakReference<Page> last = known.get(place);
    Page other = last == null ? null : last.get();
    if (other != null
        && Arrays.equals(other.bytes, other.from, other.to, reply.array(), from, to)) {
      return other.changes;
    }
    Changes changes = EncodedChanges.read(reply);
    known.set(place, new WeakReference<>(new Page(reply.array(), from, to, changes)));
    return changes;
  }
}
