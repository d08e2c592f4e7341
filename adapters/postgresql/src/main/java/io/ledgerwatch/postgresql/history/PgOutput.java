package io.ledgerwatch.postgresql.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.SqlTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Turns the messages of the {@code pgoutput} plug-in, protocol 1 in text form, into row changes. A
 * {@code TRUNCATE} names no rows, so it adds none; the next snapshot shows what it did. Nor does an
 * update that changes only columns of the user's own. One that changes nothing is a write.
 */
final class PgOutput {
  private static final byte[] NULL = SqlTable.value(null);

  private final Map<Integer, Relation> relations = new HashMap<>();
  private final Row old = new Row();
  private final Row now = new Row();
  private long commit;
  private byte[] bytes = NULL;

  private record Relation(SqlTable table, int idColumn, int valueColumn) {}

  /** A row's key, and where its value lies. */
  private static final class Row {
    long key;
    byte[] bytes = NULL;
    int offset;
    int length;

    /** Where the tuple starts in its message. */
    int start;

    void point(byte[] source, int from, int count) {
      bytes = source;
      offset = from;
      length = count;
    }
  }

  /** The cause of a failure at a commit that no reader will ever get past. */
  static final class Undecodable extends Exception {
    private static final long serialVersionUID = 1;

    final long lsn;

    private Undecodable(long lsn) {
      this.lsn = lsn;
    }
  }

  boolean inTransaction() {
    return commit != 0;
  }

  void read(byte[] data, int start, Changes into) {
    bytes = data;
    ByteBuffer message = ByteBuffer.wrap(data).position(start);
    byte type = message.get();
    switch (type) {
      case 'B' -> commit = message.getLong();
      case 'C' -> commit = 0;
      case 'R' -> relation(message);
      case 'I', 'U', 'D' -> change(type, message, into);
      default -> {} // Origins, types and truncations.
    }
  }

  private void relation(ByteBuffer message) {
    int id = message.getInt();
    text(message); // The schema.
    String name = text(message);
    message.get(); // The replica identity.
    List<String> columns = new ArrayList<>();
    for (int left = message.getShort(); left > 0; left--) {
      message.get(); // Flags.
      columns.add(text(message));
      message.getLong(); // The type and its modifier.
    }
    SqlTable table =
        Stream.of(SqlTable.values())
            .filter(each -> each.label().equals(name))
            .filter(each -> columns.containsAll(List.of("id", each.column())))
            .findFirst()
            .orElseThrow(() -> unusable("the published table " + name + " is not as it was made"));
    relations.put(id, new Relation(table, columns.indexOf("id"), columns.indexOf(table.column())));
  }

  private void change(byte type, ByteBuffer message, Changes into) {
    Relation relation = relations.get(message.getInt());
    if (relation == null) {
      throw unusable("a change came before its table was described");
    }
    if (type != 'I') {
      if (message.get() != 'O') {
        throw unusable("the table " + relation.table.label() + " lost its REPLICA IDENTITY FULL");
      }
      row(relation, message, old);
    }
    if (type != 'D') {
      message.get(); // Says that the new row follows.
      row(relation, message, now);
    }
    if (type == 'U' && old.key == now.key) {
      if (!changesOnlyOtherColumns()) {
        add(into, true, true);
      }
      return;
    }
    if (type != 'I') {
      add(into, true, false);
    }
    if (type != 'D') {
      add(into, false, true);
    }
  }

  private boolean changesOnlyOtherColumns() {
    if (!Arrays.equals(
        old.bytes,
        old.offset,
        old.offset + old.length,
        now.bytes,
        now.offset,
        now.offset + now.length)) {
      return false;
    }
    ByteBuffer was = ByteBuffer.wrap(bytes).position(old.start);
    ByteBuffer is = ByteBuffer.wrap(bytes).position(now.start);
    for (int left = Math.min(was.getShort(), is.getShort()); left > 0; left--) {
      ByteBuffer before = column(was);
      ByteBuffer after = column(is);
      if (after.get(0) != 'u' && !after.equals(before)) {
        return true;
      }
    }
    return false;
  }

  /** The next column of a tuple, with its kind and its length. */
  private static ByteBuffer column(ByteBuffer tuple) {
    int at = tuple.position();
    int length = 1 + (tuple.get() == 't' ? Integer.BYTES + tuple.getInt() : 0);
    return tuple.position(at + length).slice(at, length);
  }

  private void add(Changes into, boolean before, boolean after) {
    into.versions().add(commit);
    into.keys().add(before ? old.key : now.key);
    if (before) {
      into.before().add(old.bytes, old.offset, old.length);
    } else {
      into.before().addAbsent();
    }
    if (after) {
      into.after().add(now.bytes, now.offset, now.length);
    } else {
      into.after().addAbsent();
    }
  }

  private void row(Relation relation, ByteBuffer message, Row into) {
    into.start = message.position();
    int columns = message.getShort();
    for (int column = 0; column < columns; column++) {
      byte kind = message.get();
      int length = kind == 't' ? message.getInt() : 0;
      int at = message.position();
      if (column == relation.idColumn) {
        String id = new String(bytes, at, length, UTF_8);
        into.key =
            relation.table.key(Long.parseLong(id.indexOf('.') < 0 ? id : SqlTable.plain(id)));
      } else if (column == relation.valueColumn) {
        switch (kind) {
          case 't' -> value(relation.table, at, length, into);
          case 'u' -> into.point(old.bytes, old.offset, old.length); // A long value, unchanged.
          default -> into.point(NULL, 0, NULL.length);
        }
      }
      message.position(at + length);
    }
  }

  private void value(SqlTable table, int at, int length, Row into) {
    if (table.isAsRead(bytes, at, length)) {
      into.point(bytes, at, length);
    } else {
      byte[] value = table.read(new String(bytes, at, length, UTF_8));
      into.point(value, 0, value.length);
    }
  }

  private String text(ByteBuffer message) {
    int start = message.position();
    int length = 0;
    while (message.get() != 0) {
      length++;
    }
    return new String(bytes, start, length, UTF_8);
  }

  private StoreException unusable(String why) {
    return new StoreException(StoreException.Kind.UNAVAILABLE, why, new Undecodable(commit));
  }
}
