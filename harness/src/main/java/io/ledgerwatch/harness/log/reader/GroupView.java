package io.ledgerwatch.harness.log.reader;

import io.ledgerwatch.audit.Counts;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.log.protocol.Listing;
import io.ledgerwatch.harness.log.stream.Closures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The listings of one group's nodes, put together, less the streams that are retired. */
final class GroupView {
  private final Map<String, Listing> listings;
  private final Map<Long, List<Listing.Status>> copies = new TreeMap<>();

  GroupView(Map<String, Listing> listings, Closures closures) {
    this.listings = Listing.atLatestStints(listings);
    for (Listing listing : this.listings.values()) {
      for (Listing.Status status : listing.streams().values()) {
        if (!closures.isRetired(status.stream())) {
          copies.computeIfAbsent(status.stream(), stream -> new ArrayList<>()).add(status);
        }
      }
    }
  }

  Map<String, Listing> listings() {
    return listings;
  }

  Set<Long> streams() {
    return copies.keySet();
  }

  /**
   * Any stream with a recorded intent is on two nodes, so on one of any two that know all theirs.
   */
  boolean hasEveryStream() {
    return listings.values().stream().filter(Listing::knowsAllStreams).count() >= 2;
  }

  /** Whether the longest copy of each stream has all that was recorded. */
  boolean hasEveryIntent() {
    return hasEveryStream() && copies.keySet().stream().allMatch(this::hasEveryIntent);
  }

  /**
   * Whether a stream cannot have been longer. Volumes that went back whole look sound to their
   * nodes, so that takes the writer's word.
   */
  boolean isVouchedFor(long stream) {
    List<Listing.Status> known = copies.get(stream);
    return known == null || known.stream().filter(Listing.Status::vouched).count() >= 2;
  }

  /** Every transfer below this sequence number has a definite outcome on two disks. */
  long firm(long stream) {
    List<Listing.Status> known = copies.getOrDefault(stream, List.of());
    long[] each = known.stream().mapToLong(Listing.Status::firstUnknown).sorted().toArray();
    long verified = known.stream().mapToLong(Listing.Status::verified).max().orElse(0);
    return Math.max(verified, each.length < 2 ? 0 : each[each.length - 2]);
  }

  Counts counts() {
    return copies.values().stream()
        .map(stream -> best(stream).counts())
        .reduce(Counts.ZERO, Counts::plus);
  }

  /** How many intents each stream has. */
  Map<Long, Long> ends() {
    Map<Long, Long> ends = new HashMap<>();
    copies.forEach((stream, its) -> ends.put(stream, best(its).counts().recorded()));
    return ends;
  }

  int openStreams() {
    return (int) copies.values().stream().filter(stream -> !best(stream).closed()).count();
  }

  /** A sentence on each loss of records that is for good, once the log has begun. */
  List<String> losses(List<String> nodes) {
    List<String> losses = new ArrayList<>();
    if (listings.values().stream().filter(Listing::wiped).count() >= 2) {
      losses.add("Two or more of " + String.join(", ", nodes) + " lost their disks at once.");
    }
    copies.values().forEach(stream -> loss(stream).ifPresent(losses::add));
    return losses;
  }

  /** The open streams that are sealed or silent, or all of them. One node alone can close none. */
  List<Long> toClose(boolean everyStream) {
    return copies.values().stream()
        .filter(stream -> listings.size() >= 2 && !best(stream).closed())
        .filter(
            stream ->
                everyStream
                    || stream.stream().anyMatch(Listing.Status::sealed)
                    || stream.stream().allMatch(Listing.Status::silent))
        .map(stream -> stream.get(0).stream())
        .toList();
  }

  private boolean hasEveryIntent(long stream) {
    List<Listing.Status> each = listings.values().stream().map(one -> one.status(stream)).toList();
    return each.stream().anyMatch(Listing.Status::closed) || Listing.Status.cover(each);
  }

  private static Optional<String> loss(List<Listing.Status> stream) {
    Listing.Status best = best(stream);
    String name = Streams.name(best.stream());
    if (best.closed() && best.counts().unknown() > 0) {
      return Optional.of(
          "The slots of stream "
              + name
              + " can no longer tell what became of "
              + best.counts().unknown()
              + " of its transfers.");
    }
    if (!best.closed() && stream.stream().filter(s -> s.sealed() && s.copyLost()).count() >= 2) {
      return Optional.of("Stream " + name + " lost its writer and two of its three copies.");
    }
    return Optional.empty();
  }

  private static Listing.Status best(List<Listing.Status> stream) {
    return Collections.max(stream, Listing.Status.KNOWLEDGE);
  }
}
