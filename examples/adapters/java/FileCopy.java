import io.ledgerwatch.api.*;
import io.ledgerwatch.api.kit.*;
import java.util.*;

/**
 * The store's one copy, and the way to write. Rows have names such as account/0000000042. A run
 * writes only ASCII values, and deletes nothing. An exception from a read means "unavailable", and
 * one from a commit means "unknown".
 */
record FileCopy(FileDb db) implements Member, Writer {
  public long newest() {
    return db.newest();
  }

  public CopyState state() { // Life, tail and history: no server runs, and no line is ever dropped.
    return new CopyState("file", "", "file", 0); // The tail is unknown, as the file is never synced.
  }

  public List<NamedRow> get(long version, List<String> names) {
    BlockingStore.requireReached(db.newest(), version); // Or it throws "not yet".
    return names.stream()
        .filter(name -> db.get(name, version) != null)
        .map(name -> new NamedRow(name, bytes(db.get(name, version))))
        .toList();
  }

  public List<NamedRow> page(long version, String from, String to, int limit) {
    List<String> names = new ArrayList<>();
    BlockingStore.requireReached(db.newest(), version);
    String name = db.nameAfter(from, true);
    while (name != null && (to == null || name.compareTo(to) < 0) && names.size() < limit) {
      if (db.get(name, version) != null) names.add(name);
      name = db.nameAfter(name, false);
    }
    return get(version, names);
  }

  public Feed feed(long after, Feed.Purpose purpose) {
    return new Feed() {
      long complete = after;

      public long next(Changes into) throws InterruptedException {
        Thread.sleep(10);
        for (long newest = db.newest(); complete < newest; complete++) {
          db.changesAt(complete + 1).forEach((name, value) ->
              into.add(complete + 1, Keys.parse(name), bytes(db.get(name, complete)), bytes(value)));
        }
        return complete;
      }

      public void close() {}
    };
  }

  public int maxNames() {
    return 1000;
  }

  public void readLatest(List<String> names, LatestRows into) {
    long version = db.newest();
    names.forEach(name -> into.add(bytes(db.get(name, version)), 0, 0)); // No stamps: by value.
  }

  public void commit(Transactions batch, int transaction, Commits into) {
    Map<String, byte[]> expected = new HashMap<>();
    Map<String, String> writes = new HashMap<>();
    for (int i = batch.firstWrite(transaction); i < batch.endWrite(transaction); i++) {
      String name = Keys.name(batch.keys().get(i));
      expected.put(name, batch.expected().get(i));
      writes.put(name, new String(batch.values().get(i)));
    }
    FileDb.Result result = db.commit(() -> expected.keySet().stream().allMatch(name ->
        Arrays.equals(expected.get(name), bytes(db.get(name, Long.MAX_VALUE)))), writes);
    if (result.committed()) into.set(transaction, Commits.Status.COMMITTED, result.newest());
    else into.set(transaction, Commits.Status.REFUSED, 0);
  }

  public void fill(List<String> names, byte[] value) {
    Map<String, String> missing = new HashMap<>();
    names.forEach(name -> missing.put(name, new String(value)));
    db.commit(() -> {
      missing.keySet().removeIf(name -> db.get(name, Long.MAX_VALUE) != null);
      return true;
    }, missing);
  }

  public void close() {}

  private static byte[] bytes(String value) {
    return value == null ? null : value.getBytes();
  }
}
