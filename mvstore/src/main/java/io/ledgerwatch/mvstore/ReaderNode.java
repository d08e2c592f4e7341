package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.FollowedLog;
import io.ledgerwatch.api.Longs;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the rows that a {@link FollowedLog} makes, so that the audit can read the log as any other
 * follower. Its checkpoint holds a bookmark. Without one it reads the run's part of the log again.
 */
public final class ReaderNode implements AutoCloseable {
  /** Answers with why it has stopped for good, what it could not judge, and the lost markers. */
  static final Method TROUBLE = new Method("reader.trouble");

  private static final Logger LOG = LoggerFactory.getLogger(ReaderNode.class);
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Duration BETWEEN_BOOKMARKS = Duration.ofSeconds(1);
  private static final Duration BETWEEN_COMPLAINTS = Duration.ofSeconds(10);

  private final Function<String, FollowedLog> opener;
  private final TableHost host;
  private final ThreadLoop reading = new ThreadLoop("reader");

  /** By their positions. They belong to the table's loop. */
  private final NavigableMap<Long, String> bookmarks = new TreeMap<>(Map.of(0L, ""));

  private volatile String halt = "";
  private volatile String unjudged = "";
  private volatile long lostMarkers;

  /** These belong to the reading loop. */
  private long position;

  private long complainedAt = -1;
  private String failure = "";

  private ReaderNode(Function<String, FollowedLog> opener, Network network, Path dataDir) {
    this.opener = opener;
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
                new Out().text(node.halt).text(node.unjudged).unsigned(node.lostMarkers)));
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
      reading.every(BETWEEN_BOOKMARKS, () -> keepBookmark(log));
      reading.every(BETWEEN_COMPLAINTS, () -> complain(log));
      read(log, new Changes(64));
    } catch (StoreException e) {
      LOG.warn("{}", e.getMessage());
      reading.schedule(BETWEEN_BOOKMARKS, () -> open(bookmark));
    }
  }

  /** A call that fails may have added commits, so the next one goes on with the same columns. */
  private void read(FollowedLog log, Changes changes) {
    try {
      long through = log.next(changes);
      position = through;
      failure = "";
      unjudged = log.unjudged();
      lostMarkers = log.lostMarkers();
      host.loop().execute(() -> apply(log, changes, through));
    } catch (StoreException e) {
      failure = String.valueOf(e.getMessage());
      reading.schedule(RETRY, () -> read(log, changes));
    } catch (IllegalArgumentException e) {
      failure = String.valueOf(e.getMessage());
      halt = failure;
      unjudged = "could not be read to its end: " + halt + ".";
    }
  }

  private void apply(FollowedLog log, Changes changes, long through) {
    if (host.isFull()) {
      host.loop().schedule(RETRY, () -> apply(log, changes, through));
      return;
    }
    reading.execute(() -> read(log, new Changes(64)));
    Table table = host.table();
    for (int i = 0; i < changes.size(); i++) {
      if (changes.versions().get(i) > table.applied() && !isThere(changes, i)) {
        table.put(changes.versions().get(i), changes.keys().get(i), changes.after(), i);
      }
    }
    host.advance(Math.max(table.applied(), through));
  }

  /** An update of some other column changes nothing, and the members list none. */
  private boolean isThere(Changes changes, int i) {
    Longs key = new Longs(1);
    key.add(changes.keys().get(i));
    Values held = new Values(1);
    host.table().readLatest(key, held, new Longs(1));
    return held.same(0, changes.after(), i);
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
