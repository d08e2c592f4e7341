package io.ledgerwatch.mariadb.galera;

import io.ledgerwatch.api.StoreException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What earlier feeds have learned of a node's binlog: where to seek to, and what it lacks. */
final class Landmarks {
  /** A place is kept for every this many commits. */
  static final int SPACING = 1000;

  private static final int MAX_ENTRIES = 10_000;
  private static final int BREAKS_TOLD = 64;
  static final long FILE_START = 4;

  private final NavigableMap<Long, Place> places = new TreeMap<>();

  /** By their first position. */
  private final NavigableMap<Long, Gap> gaps = new TreeMap<>();

  private record Gap(long last, boolean byCrash) {}

  /** Where a commit begins. The position is {@link BinlogFile#NONE} in a file with none yet. */
  record Place(String file, long offset, long position) {}

  /** The nearest known place in a file from which a position is reached. */
  synchronized Place before(BinlogFile file, long position) {
    Map.Entry<Long, Place> near = places.floorEntry(position);
    return near != null && near.getValue().file().equals(file.name())
        ? near.getValue()
        : new Place(file.name(), FILE_START, file.first());
  }

  synchronized void add(Place place) {
    places.put(place.position(), place);
    trim(places);
  }

  /** After a state transfer, a file may have an old name and other contents. */
  synchronized void forgetPlaces() {
    places.clear();
  }

  /** {@code byCrash} is false if the node had logged those commits, and they were taken away. */
  synchronized void addGap(long first, long last, boolean byCrash) {
    gaps.put(first, new Gap(last, byCrash));
    trim(gaps);
  }

  /** The last position of each of the latest gaps that a crash left. */
  synchronized List<Long> breaks() {
    return gaps.descendingMap().values().stream()
        .filter(Gap::byCrash)
        .map(Gap::last)
        .limit(BREAKS_TOLD)
        .toList();
  }

  synchronized void requireNoGap(long after, long through) {
    Map.Entry<Long, Gap> gap = gaps.floorEntry(through);
    if (gap != null && gap.getValue().last > after && after < through) {
      throw new StoreException(
          StoreException.Kind.COLLECTED, "its binlog has a break at position " + gap.getKey());
    }
  }

  private static void trim(NavigableMap<Long, ?> entries) {
    if (entries.size() > MAX_ENTRIES) {
      entries.pollFirstEntry();
    }
  }
}
