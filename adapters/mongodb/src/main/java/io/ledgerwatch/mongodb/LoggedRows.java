package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.NamedRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a stretch of the oplog writes, at each of its versions. An entry does not say what
 * it replaced, so that is taken from the row's last entry before it.
 *
 * @param from the lowest version at which all of them are known
 */
record LoggedRows(long from, Map<String, NavigableMap<Long, Optional<NamedRow>>> rows) {
  /** Of a longer stretch only the end is kept. */
  private static final int MAX_WRITES = 200_000;

  /**
   * One operation on one row.
   *
   * @param kind the oplog's {@code op}: i, u or d
   * @param body its {@code o}
   */
  record Write(long version, String name, String kind, BsonDocument body) {
    boolean isPatch() {
      return kind.equals("u") && body.containsKey("$v");
    }

    /** A change inside a field is left as it is logged: such a row is malformed either way. */
    @Nullable BsonDocument applyTo(@Nullable BsonDocument row) {
      if (kind.equals("d")) {
        return null;
      }
      BsonDocument next = Documents.named(name);
      if (!isPatch()) {
        next.putAll(body);
        return next;
      }
      next.putAll(row == null ? Map.of() : row);
      body.getDocument("diff", body)
          .forEach(
              (section, fields) -> {
                switch (section) {
                  case "i", "u" -> next.putAll(fields.asDocument());
                  case "d" -> fields.asDocument().keySet().forEach(next::remove);
                  default -> next.put(section, fields);
                }
              });
      return next;
    }
  }

  /** Takes the writes from the end of the stretch backwards, for as long as it needs more. */
  static final class Builder {
    private final Map<String, Deque<Write>> writes = new HashMap<>();

    /** The rows whose oldest write so far does not tell what they held at the start. */
    private final Set<String> open = new HashSet<>();

    private long after;
    private int taken;

    Builder(long after) {
      this.after = after;
    }

    /** Says whether an older write can still matter. */
    boolean add(Write write) {
      if (++taken == MAX_WRITES) {
        after = Math.max(after, write.version);
      }
      boolean inStretch = write.version > after;
      if (inStretch || open.contains(write.name)) {
        writes.computeIfAbsent(write.name, any -> new ArrayDeque<>()).addFirst(write);
        if (write.kind.equals("i") || !(inStretch || write.isPatch())) {
          open.remove(write.name);
        } else {
          open.add(write.name);
        }
      }
      return inStretch || !open.isEmpty();
    }

    LoggedRows build() {
      long from = after;
      Map<String, NavigableMap<Long, Optional<NamedRow>>> rows = new HashMap<>();
      for (Map.Entry<String, Deque<Write>> row : writes.entrySet()) {
        NavigableMap<Long, Optional<NamedRow>> values = new TreeMap<>();
        boolean known = !open.contains(row.getKey());
        BsonDocument document = null;
        for (Write write : row.getValue()) {
          from = known ? from : Math.max(from, write.version);
          known |= !write.isPatch();
          document = write.applyTo(document);
          values.put(write.version, Optional.ofNullable(document).map(Documents::row));
        }
        rows.put(row.getKey(), values);
      }
      return new LoggedRows(from, rows);
    }
  }

  /** Those that exist among the named. A row that the stretch does not write is left out. */
  List<NamedRow> get(long version, List<String> names) {
    if (version < from) {
      throw new StoreException(
          StoreException.Kind.COLLECTED,
          "neither a snapshot nor the oplog has its rows before version " + from);
    }
    List<NamedRow> found = new ArrayList<>();
    for (String name : names) {
      Optional.ofNullable(rows.get(name))
          .map(values -> values.floorEntry(version))
          .flatMap(Map.Entry::getValue)
          .ifPresent(found::add);
    }
    return found;
  }
}
