package io.ledgerwatch.harness.log.protocol;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.harness.log.format.Closure;
import io.ledgerwatch.harness.log.format.Codec;
import io.ledgerwatch.harness.log.format.LogEntry;
import io.ledgerwatch.harness.log.format.Stint;
import io.ledgerwatch.harness.log.stream.Closures;
import io.ledgerwatch.harness.log.stream.StreamView;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one log node or worker node holds, stream by stream. Retired streams have only closures.
 *
 * @param incarnation differs after each restart
 * @param knowsAllStreams whether it knows every stream for which it ever acknowledged an intent
 * @param wiped as in {@link LogEntry.Wiped}
 * @param restored whether this incarnation began on a copy of a disk
 * @param clashed whether it has met two streams with one id
 * @param births of the streams and the closures that are listed
 */
public record Listing(
    long incarnation,
    boolean knowsAllStreams,
    boolean wiped,
    boolean restored,
    boolean clashed,
    Map<Long, Status> streams,
    Closures.Changes changes,
    List<LogEntry.Birth> births) {

  /**
   * Asks for a listing.
   *
   * @param seen by incarnation, the last change to a node's closures that the asker has seen
   * @param verified by stream, the sequence number below which every transfer is verified
   */
  public record Request(Map<Long, Long> seen, Map<Long, Long> verified) {
    public static Request read(In in) {
      return new Request(Codec.map(in, In::unsigned), Codec.map(in, In::unsigned));
    }

    public Out write() {
      return Codec.writeNumbers(Codec.writeNumbers(new Out(), seen), verified);
    }
  }

  public static Listing read(In in) {
    long incarnation = in.fixed();
    boolean knowsAllStreams = in.flag();
    boolean wiped = in.flag();
    boolean restored = in.flag();
    boolean clashed = in.flag();
    Map<Long, Status> streams = new LinkedHashMap<>();
    Codec.list(in, Status::read).forEach(status -> streams.put(status.stream(), status));
    return new Listing(
        incarnation,
        knowsAllStreams,
        wiped,
        restored,
        clashed,
        streams,
        Closures.Changes.read(in),
        Codec.list(in, from -> (LogEntry.Birth) LogEntry.read(from)));
  }

  public Out write() {
    Out out = new Out().fixed(incarnation).flag(knowsAllStreams).flag(wiped).flag(restored);
    changes.write(Codec.write(out.flag(clashed), streams.values(), Status::write));
    return Codec.write(out, births, LogEntry.Birth::write);
  }

  /**
   * What a node knows that bears on a stream's next stint.
   *
   * @param agreed whether all three nodes were seen to have closed this stint at this length
   * @param remembered whether the stream's end is known from a node that heard its writer and has
   *     run since, or from a line of such nodes. Disks alone may all have gone back
   * @param neverLonger whether the node's disk cannot have held more of this stint than it does
   * @param spent as in {@link Closure#spent}
   */
  public record Rest(boolean agreed, boolean remembered, boolean neverLonger, boolean spent) {
    static final Rest NONE = new Rest(false, false, false, false);

    private static Rest read(In in) {
      return new Rest(in.flag(), in.flag(), in.flag(), in.flag());
    }

    private void write(Out out) {
      out.flag(agreed).flag(remembered).flag(neverLonger).flag(spent);
    }
  }

  /**
   * One stream on one node.
   *
   * @param firstUnknown every intent below this sequence number has a definite outcome there
   * @param verified every transfer below this sequence number is verified
   * @param current whether the node holds all that it ever acknowledged of the stream
   * @param copyLost as in {@link LogEntry.CopyLost}
   * @param silent whether its writer has sent nothing for so long that it is taken for gone
   * @param vouched whether more than this node's disk says that the copy lacks no end
   * @param rest how far the node is from granting a further stint
   */
  public record Status(
      long stream,
      Stint stint,
      long length,
      Counts counts,
      long firstUnknown,
      long verified,
      boolean closed,
      boolean sealed,
      boolean current,
      boolean copyLost,
      boolean silent,
      boolean vouched,
      Rest rest) {
    /** The copy that knows most comes last. */
    public static final Comparator<Status> KNOWLEDGE =
        Comparator.comparingLong(Status::length)
            .thenComparing(Status::closed)
            .thenComparingLong(Status::firstUnknown);

    /** A stream as its writer has it. */
    public static Status of(StreamView view) {
      return new Status(
          view.stream(),
          view.stint(),
          view.length(),
          view.counts(),
          view.firstUnknown(),
          view.verified(),
          view.closed(),
          false,
          false,
          false,
          false,
          false,
          Rest.NONE);
    }

    public static Status read(In in) {
      return new Status(
          in.unsigned(),
          Stint.of(in.count(), in.unsigned()),
          in.unsigned(),
          Codec.counts(in),
          in.unsigned(),
          in.unsigned(),
          in.flag(),
          in.flag(),
          in.flag(),
          in.flag(),
          in.flag(),
          in.flag(),
          Rest.read(in));
    }

    /**
     * Whether the longest of these copies, each from another node, has all that was recorded. Two
     * that have forgotten nothing do, and so do all three unless two disks were lost.
     */
    public static boolean cover(List<Status> copies) {
      return copies.stream().filter(Status::current).count() >= 2
          || (copies.size() == 3 && copies.stream().filter(Status::copyLost).count() < 2);
    }

    /** Whether the longest of the sealed ones has all that will ever be recorded. */
    public static boolean decisive(List<Status> copies) {
      return cover(copies.stream().filter(Status::sealed).toList());
    }

    public void write(Out out) {
      out.unsigned(stream).unsigned(stint.number()).unsigned(stint.since());
      Codec.write(out.unsigned(length), counts);
      out.unsigned(firstUnknown).unsigned(verified);
      out.flag(closed).flag(sealed).flag(current).flag(copyLost).flag(silent).flag(vouched);
      rest.write(out);
    }

    /** A disk that comes back can have unrecorded intents where a later stint has others. */
    public boolean fits(Stint latest) {
      return stint.number() >= latest.number() || length <= latest.since();
    }

    /** What it is worth once a later stint has begun, of which its node has not heard. */
    Status before(Stint later) {
      boolean fits = fits(later);
      return new Status(
          stream,
          later,
          fits ? length : 0,
          fits ? counts : Counts.ZERO,
          fits ? firstUnknown : 0,
          verified,
          false,
          false,
          fits && current,
          copyLost,
          false,
          false,
          Rest.NONE);
    }
  }

  /** The status of a stream, which is empty if the node does not know it. */
  public Status status(long stream) {
    Status known = streams.get(stream);
    return known != null
        ? known
        : new Status(
            stream,
            Stint.FIRST,
            0,
            Counts.ZERO,
            0,
            0,
            false,
            false,
            knowsAllStreams,
            wiped,
            false,
            false,
            Rest.NONE);
  }

  /** The listings, with each stream as of the latest stint that any of them has. */
  public static Map<String, Listing> atLatestStints(Map<String, Listing> listings) {
    Map<Long, Stint> latest = new HashMap<>();
    listings.values().stream()
        .flatMap(listing -> listing.streams.values().stream())
        .filter(status -> status.stint().number() > 0)
        .forEach(
            status ->
                latest.merge(
                    status.stream(), status.stint(), (a, b) -> a.number() >= b.number() ? a : b));
    Map<String, Listing> all = new LinkedHashMap<>();
    listings.forEach((node, listing) -> all.put(node, listing.at(latest)));
    return all;
  }

  private Listing at(Map<Long, Stint> latest) {
    List<Status> behind =
        streams.values().stream()
            .filter(
                one ->
                    one.stint().number() < latest.getOrDefault(one.stream(), Stint.FIRST).number())
            .toList();
    if (behind.isEmpty()) {
      return this;
    }
    Map<Long, Status> known = new LinkedHashMap<>(streams);
    behind.forEach(
        one -> known.put(one.stream(), one.before(latest.getOrDefault(one.stream(), Stint.FIRST))));
    return new Listing(
        incarnation, knowsAllStreams, wiped, restored, clashed, known, changes, births);
  }
}
