package io.ledgerwatch.mongodb;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.NamedRow;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A member with these rows at these versions. It has collected all others. */
record Snapshots(Map<Long, Map<String, String>> rows) implements Member {
  static final String A = "account/0000000001";
  static final String B = "account/0000000002";

  static byte[] bytes(String value) {
    return value.getBytes(US_ASCII);
  }

  /** Each change as its version, its account, and the values before and after it. */
  static List<String> lines(Changes changes) {
    return IntStream.range(0, changes.size())
        .mapToObj(
            i ->
                "%d #%d %s>%s"
                    .formatted(
                        changes.versions().get(i),
                        Keys.index(changes.keys().get(i)),
                        text(changes.before().get(i)),
                        text(changes.after().get(i))))
        .toList();
  }

  private static String text(byte[] value) {
    return value == null ? "none" : new String(value, US_ASCII);
  }

  @Override
  public List<NamedRow> get(long version, List<String> names) {
    Map<String, String> then = rows.get(version);
    if (then == null) {
      throw new StoreException(StoreException.Kind.COLLECTED, "SnapshotUnavailable");
    }
    return names.stream()
        .filter(then::containsKey)
        .map(name -> new NamedRow(name, bytes(then.get(name))))
        .toList();
  }

  @Override
  public long newest() {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<NamedRow> page(long version, String from, String to, int limit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Feed feed(long after, Feed.Purpose purpose) {
    throw new UnsupportedOperationException();
  }
}
