package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.mariadb.binlog.Gtid;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What feeds have learned of a binlog in one life of its server. Thread-safe. */
final class GtidNotes implements GtidOrder.Notes {
  private static final int MAX_PLACES = 1000;

  private final Function<String, GtidPlace> heads;
  private final LongSupplier loadedAt;
  private final BooleanSupplier unordered;
  private final Supplier<String> groupOrigin;
  private final Reigns reigns;

  /** By the count before them. */
  private final NavigableMap<Long, GtidPlace> places = new TreeMap<>();

  private final NavigableMap<Long, GtidOrder.Unread> withoutRows = new TreeMap<>();

  /** The commits with statements for which no other member has answered yet. */
  private final NavigableMap<Long, Gtid> statements = new TreeMap<>();

  GtidNotes(
      Function<String, GtidPlace> heads,
      LongSupplier loadedAt,
      BooleanSupplier unordered,
      Supplier<String> groupOrigin,
      Reigns reigns) {
    this.groupOrigin = groupOrigin;
    this.unordered = unordered;
    this.loadedAt = loadedAt;
    this.heads = heads;
    this.reigns = reigns;
  }

  @Override
  public GtidPlace startOf(String file) {
    return heads.apply(file);
  }

  @Override
  public long loadedAt() {
    return loadedAt.getAsLong();
  }

  @Override
  public boolean isGroupUnordered() {
    return unordered.getAsBoolean();
  }

  @Override
  public String groupOrigin() {
    return groupOrigin.get();
  }

  @Override
  public synchronized void place(GtidPlace place) {
    places.put(place.before().size(), place);
    if (places.size() > MAX_PLACES) {
      places.pollFirstEntry();
    }
  }

  @Override
  public synchronized void forgetPlaces() {
    places.clear();
  }

  @Override
  public void reign(Reign reign) {
    reigns.note(reign);
  }

  @Override
  public synchronized void lacksRows(long position, GtidOrder.Unread commit) {
    withoutRows.put(position, commit);
  }

  @Override
  public synchronized void hasStatements(long position, Gtid gtid) {
    statements.put(position, gtid);
  }

  synchronized Optional<Gtid> firstWithStatements(long after, long through) {
    return Optional.ofNullable(statements.higherEntry(after))
        .filter(commit -> commit.getKey() <= through)
        .map(Map.Entry::getValue);
  }

  synchronized void appliedElsewhere(GtidSet executed) {
    statements.values().removeIf(executed::contains);
  }

  /** The last known place in a file that has at most this many commits before it. */
  synchronized GtidPlace nearest(GtidPlace start, long count) {
    Map.Entry<Long, GtidPlace> near = places.floorEntry(count);
    return near != null && near.getValue().file().equals(start.file()) ? near.getValue() : start;
  }

  synchronized Optional<GtidOrder.Unread> firstWithoutRows(long after, long through) {
    return Optional.ofNullable(withoutRows.higherEntry(after))
        .filter(commit -> commit.getKey() <= through)
        .map(Map.Entry::getValue);
  }

  synchronized Optional<Mishaps.LocalCommit> firstEditWithoutRows(long after) {
    return withoutRows.tailMap(after, false).entrySet().stream()
        .filter(commit -> commit.getValue().isEdit())
        .findFirst()
        .map(
            commit ->
                new Mishaps.LocalCommit(commit.getValue().gtid().toString(), commit.getKey() - 1));
  }
}
