package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import io.ledgerwatch.wire.ThreadLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the rows that a {@link FollowedLog} makes, so that the audit can read the log as any other
 * follower. Its checkpoint holds a bookmark. Without one it reads the run's part of the log again.
 */
public final class ReaderNode implements AutoCloseable {
  /**
   * Answers with why it has stopped for good, what it could not judge, the lost markers, and what
   * it cannot judge yet.
   */
  static final Method TROUBLE = new Method("reader.trouble");

  private static final Logger LOG = LoggerFactory.getLogger(ReaderNode.class);
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration BETWEEN_BOOKMARKS = Duration.ofSeconds(1);
  private static final Duration BETWEEN_COMPLAINTS = Duration.ofSeconds(10);

  private final Function<String, FollowedLog> opener;
  private final Path dataDir;
  private final TableHost host;
  private final RestatedRows restated;
  private final StaleRows stale;
  private final ThreadLoop reading = new ThreadLoop("reader");

  /** By their positions. They belong to the table's loop. */
  private final NavigableMap<Long, String> bookmarks = new TreeMap<>(Map.of(0L, ""));

  private volatile String halt = "";
  private volatile String unjudged;
  private volatile String brokenChain = "";
  private volatile String overdue = "";
  private volatile long lostMarkers;

  /** These belong to the reading loop. */
  private long position;

  private ReaderNotes saved;
  private long complainedAt = -1;
  private String failure = "";

  private ReaderNode(Function<String, FollowedLog> opener, Network network, Path dataDir) {
    this.opener = opener;
    this.dataDir = dataDir;
    saved = ReaderNotes.load(dataDir);
    unjudged = saved.unjudged();
    restated = new RestatedRows(saved.restated());
    stale = new StaleRows(saved.stale());
    host = new TableHost(network, dataDir, Long.MAX_VALUE, new Bookmarking());
  }

  /** Starts the node, and returns at once. The opener is given a bookmark. */
  public static ReaderNode start(
      Function<String, FollowedLog> opener, Network network, Path dataDir) {
    ReaderNode node = new ReaderNode(opener, network, dataDir);
    network.serve(
        TROUBLE,
        (caller, body) ->
            CompletableFuture.completedFuture(
                new Out()
                    .text(node.halt)
                    .text(node.doubt())
                    .unsigned(node.lostMarkers)
                    .text(node.waiting())));
    node.host.start(
        () -> {
          String bookmark = node.bookmarks.firstEntry().getValue();
          node.reading.execute(() -> node.open(bookmark));
        });
    return node;
  }

  /** The log has nothing to save, and its connections end with the process. */
  @Override
  public void close() {
    host.close();
    reading.close();
  }

  private void open(String bookmark) {
    try {
      FollowedLog log = opener.apply(bookmark);
      if (!saved.lastRead().isEmpty()) {
        log.expect(saved.lastRead());
      }
      LongStream.iterate(0, key -> key + Table.PAGE_ROWS)
          .mapToObj(
              key -> CompletableFuture.supplyAsync(() -> accountsFrom(key), host.loop()).join())
          .takeWhile(page -> page.values().byteCount() > 0)
          .forEach(log::recall);
      reading.every(BETWEEN_BOOKMARKS, () -> keepBookmark(log));
      reading.every(BETWEEN_COMPLAINTS, () -> complain(log));
      read(log, new Changes(64));
    } catch (StoreException e) {
      LOG.warn("{}", e.getMessage());
      reading.schedule(BETWEEN_BOOKMARKS, () -> open(bookmark));
    }
  }

  private Rows accountsFrom(long first) {
    Rows page =
        new Rows(host.table().floor(), new Longs(Table.PAGE_ROWS), new Values(Table.PAGE_ROWS));
    LongStream.range(first, first + Table.PAGE_ROWS).forEach(page.keys()::add);
    host.table().readLatest(page.keys(), page.values(), new Longs(Table.PAGE_ROWS));
    return page;
  }

  /** A call that fails may have added commits, so the next one goes on with the same columns. */
  private void read(FollowedLog log, Changes changes) {
    try {
      long through = log.next(changes);
      position = through;
      failure = "";
      unjudged = unjudged.isEmpty() ? log.unjudged() : unjudged;
      overdue = log.overdue();
      lostMarkers = log.lostMarkers();
      ReaderNotes notes =
          new ReaderNotes(log.lastRead(), doubt(), restated.waiting(), stale.oldest());
      if (!notes.equals(saved)) {
        notes.save(dataDir);
        saved = notes;
      }
      Changes stated = log.takeRestated();
      Changes repeated = log.takeRepeated();
      host.loop().execute(() -> apply(log, changes, stated, repeated, through));
    } catch (StoreException e) {
      failure = String.valueOf(e.getMessage());
      reading.schedule(RETRY, () -> read(log, changes));
    } catch (IllegalArgumentException e) {
      failure = String.valueOf(e.getMessage());
      halt = failure;
      unjudged = "could not be read to its end: " + halt + ".";
    }
  }

  private void apply(
      FollowedLog log, Changes changes, Changes stated, Changes repeated, long through) {
    if (host.isFull()) {
      host.loop().schedule(RETRY, () -> apply(log, changes, stated, repeated, through));
      return;
    }
    reading.execute(() -> read(log, new Changes(64)));
    Table table = host.table();
    int judged = 0;
    int compared = 0;
    for (int i = 0; i < changes.size(); i++) {
      while (judged < stated.size() && stated.versions().get(judged) < changes.versions().get(i)) {
        judge(table, stated, judged++);
      }
      while (compared < repeated.size()
          && repeated.versions().get(compared) < changes.versions().get(i)) {
        compare(table, repeated, compared++);
      }
      stale.written(changes.keys().get(i));
      restated.written(changes, i, changes.versions().get(i) <= table.floor());
      if (changes.versions().get(i) > table.applied()) {
        write(table, changes, i);
      }
    }
    IntStream.range(judged, stated.size()).forEach(i -> judge(table, stated, i));
    IntStream.range(compared, repeated.size()).forEach(i -> compare(table, repeated, i));
    host.advance(Math.max(table.applied(), through));
  }

  private void judge(Table table, Changes stated, int i) {
    restated.stated(stated, i, held(table, stated.keys().get(i)));
  }

  private void compare(Table table, Changes repeated, int i) {
    stale.repeated(repeated, i, held(table, repeated.keys().get(i)));
  }

  private static Values held(Table table, long row) {
    Longs key = new Longs(1);
    key.add(row);
    Values held = new Values(1);
    table.readLatest(key, held, new Longs(1));
    return held;
  }

  private void write(Table table, Changes changes, int i) {
    long version = changes.versions().get(i);
    long key = changes.keys().get(i);
    Values held = held(table, key);
    boolean update = !changes.before().isAbsent(i) && !changes.after().isAbsent(i);
    // Up to the floor, a restored row may be newer than the write.
    if (update
        && version > table.floor()
        && !held.same(0, changes.before(), i)
        && brokenChain.isEmpty()) {
      brokenChain =
          "had a record that replaces a value of %s which no record before it had left there."
              .formatted(Keys.name(key));
    }
    // An update of some other column changes nothing, and the members list none.
    if (!held.same(0, changes.after(), i)) {
      table.put(version, key, changes.after(), i);
    }
  }

  private String doubt() {
    return unjudged.isEmpty() ? brokenChain : unjudged;
  }

  private String waiting() {
    return Stream.of(restated.doubt(), stale.doubt(), overdue)
        .filter(words -> !words.isEmpty())
        .findFirst()
        .orElse("");
  }

  private void keepBookmark(FollowedLog log) {
    if (failure.isEmpty() && position > 0) {
      long at = position;
      String bookmark = log.bookmark();
      host.loop().execute(() -> bookmarks.put(at, bookmark));
    }
  }

  private void complain(FollowedLog log) {
    if (complainedAt == position) {
      LOG.warn("No commit has come for a while: {}", failure.isEmpty() ? log.awaited() : failure);
    }
    complainedAt = position;
  }

  private final class Bookmarking implements TableHost.Owner {
    @Override
    public boolean isCaughtUp() {
      return true;
    }

    /** A checkpoint's pages have several versions, of which none is below the last checkpoint's. */
    @Override
    public String notes() {
      bookmarks.headMap(bookmarks.floorKey(host.checkpointed())).clear();
      return bookmarks.firstEntry().getValue();
    }

    @Override
    public void recall(String notes) {
      bookmarks.put(0L, notes);
    }
  }
}
