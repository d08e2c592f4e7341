package io.ledgerwatch.postgresql.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.sql.LedgerNames;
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
  private final List<RowChange> writes = new ArrayList<>();
  private long commit;
  private byte[] bytes = NULL;

  private final LedgerNames names;

  PgOutput(LedgerNames names) {
    this.names = names;
  }

  private record Relation(SqlTable table, int idColumn, int valueColumn) {}

  /** {@code start} is where the tuple starts in its message. */
  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  private record Row(long key, byte[] value, int start) {}

  boolean inTransaction() {
    return commit != 0;
  }

  void read(byte[] data, int start, Changes into) {
    bytes = data;
    ByteBuffer message = ByteBuffer.wrap(data).position(start);
    byte type = message.get();
    switch (type) {
      case 'B' -> commit = message.getLong();
      case 'C' -> {
        RowChange.commit(commit, writes, into);
        writes.clear();
        commit = 0;
      }
      case 'R' -> relation(message);
      case 'I', 'U', 'D' -> change(type, message);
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
    relations.remove(id); // A partition is described too, though its changes come as its root's.
    Stream.of(SqlTable.values())
        .filter(each -> names.label(each).equals(name))
        .filter(each -> columns.containsAll(List.of(names.id(each), names.column(each))))
        .findFirst()
        .ifPresent(
            table ->
                relations.put(
                    id,
                    new Relation(
                        table,
                        columns.indexOf(names.id(table)),
                        columns.indexOf(names.column(table)))));
  }

  private void change(byte type, ByteBuffer message) {
    Relation relation = relations.get(message.getInt());
    if (relation == null) {
      throw unusable("a published table is not as it was made");
    }
    if (type != 'I' && message.get(message.position()) != 'O') {
      throw Undecodable.noOldRow(commit, relation.table);
    }
    Row first = row(relation, message, NULL);
    switch (type) {
      case 'I' -> writes.add(new RowChange(first.key, null, first.value));
      case 'D' -> writes.add(new RowChange(first.key, first.value, null));
      default -> update(first, row(relation, message, first.value));
    }
  }

  private void update(Row old, Row now) {
    if (old.key != now.key) {
      writes.add(new RowChange(old.key, old.value, null));
      writes.add(new RowChange(now.key, null, now.value));
    } else if (!Arrays.equals(old.value, now.value) || !differ(old, now)) {
      writes.add(new RowChange(old.key, old.value, now.value));
    }
  }

  private boolean differ(Row old, Row now) {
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

  /** A long value that an update leaves {@code unchanged} is not sent again. */
  private Row row(Relation relation, ByteBuffer message, byte[] unchanged) {
    message.get(); // Says whether it is old or new.
    int start = message.position();
    String id = "NULL";
    byte[] value = NULL;
    int columns = message.getShort();
    for (int column = 0; column < columns; column++) {
      byte kind = message.get();
      int length = kind == 't' ? message.getInt() : 0;
      int at = message.position();
      if (column == relation.idColumn && kind == 't') {
        id = new String(bytes, at, length, UTF_8);
      } else if (column == relation.valueColumn && kind == 't') {
        value = RowChange.value(relation.table, Arrays.copyOfRange(bytes, at, at + length));
      } else if (column == relation.valueColumn && kind == 'u') {
        value = unchanged;
      }
      message.position(at + length);
    }
    return new Row(RowChange.key(relation.table, id), value, start);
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
    return Undecodable.at(commit, why);
  }
}
