package io.ledgerwatch.postgresql.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.sql.SqlTable;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * Finds the id and the value in a row as the WAL has it ({@code xl_heap_header}, {@code
 * htup_details.h}).
 *
 * <pre>
 * count of columns 2, flags 2, size of the full header 1, a bit for each column that is not NULL if
 * any is, padding, columns
 * </pre>
 */
final class RowLayout {
  /** A piece of a value: the value's id, the piece's number, and its bytes. */
  static final RowLayout TOAST = new RowLayout("4.4.int4out.id/4.4/-1.4.byteaout.value");

  private static final String KNOWN = "(int[248]|float[48]|numeric_|text|varchar)out|ascii";

  /** The place of a column that is NULL. */
  private static final int NULL = -1;

  private static final int COLUMN_COUNT = 0x7FF;
  private static final int FLAGS_AT = 2;
  private static final int HAS_NULL = 0x01;
  private static final int HEADER_SIZE_AT = 4;
  static final int HEADER_BYTES = 5;
  private static final int HEADER_NOT_LOGGED = 18;

  private final int[] sizes;
  private final int[] alignments;
  private final String[] types;
  private int id = -1;
  private int value = -1;

  /**
   * Takes the columns in order, with slashes between them. Each has its size, -1 if that varies,
   * and its alignment. Two also have the function that prints their type, and "id" or "value".
   */
  RowLayout(String text) {
    String[] columns = text.split("/", -1);
    sizes = new int[columns.length];
    alignments = new int[columns.length];
    types = new String[columns.length];
    for (int i = 0; i < columns.length; i++) {
      String[] fields = (columns[i] + "..").split("\\.", -1);
      sizes[i] = Integer.parseInt(fields[0]);
      alignments[i] = Integer.parseInt(fields[1]);
      types[i] = fields[2];
      id = fields[3].equals("id") ? i : id;
      value = fields[3].equals("value") ? i : value;
    }
  }

  /** Whether it can print the id and the value. */
  boolean knowsTypes() {
    return id >= 0 && value >= 0 && types[id].matches(KNOWN) && types[value].matches(KNOWN);
  }

  int idAt(ByteBuffer record, int row) throws NotPlain {
    return place(record, row, id);
  }

  /** Negative for a NULL. */
  int valueAt(ByteBuffer record, int row) throws NotPlain {
    return place(record, row, value);
  }

  long key(SqlTable table, ByteBuffer record, int row) throws NotPlain {
    int at = idAt(record, row);
    return at != NULL && types[id].equals("int8out")
        ? table.key(record.getLong(at))
        : RowChange.key(table, new String(text(types[id], record, at), UTF_8));
  }

  boolean isOutside(ByteBuffer record, int valueAt) {
    return valueAt != NULL && sizes[value] < 0 && Varlena.isOutside(record, valueAt);
  }

  /** The text of a value that lies in its row. */
  byte[] value(ByteBuffer record, int at) throws NotPlain {
    return text(types[value], record, at);
  }

  /** The text of a value of varying length, given its data. */
  byte[] value(byte[] data) throws NotPlain {
    return text(types[value], data);
  }

  private static byte[] text(String type, ByteBuffer record, int at) throws NotPlain {
    if (at == NULL) {
      return SqlTable.value(null);
    }
    return switch (type) {
      case "int2out" -> SqlTable.value(Short.toString(record.getShort(at)));
      case "int4out" -> SqlTable.value(Integer.toString(record.getInt(at)));
      case "int8out" -> SqlTable.value(Long.toString(record.getLong(at)));
      case "float4out" -> {
        float number = record.getFloat(at);
        yield SqlTable.value(shortest(Math.nextDown(number), number, Math.nextUp(number)));
      }
      case "float8out" -> {
        double number = record.getDouble(at);
        yield SqlTable.value(shortest(Math.nextDown(number), number, Math.nextUp(number)));
      }
      case "numeric_out", "textout", "varcharout", "ascii" ->
          text(type, Varlena.inside(record, at));
      default -> throw unknown(type);
    };
  }

  private static byte[] text(String type, byte[] data) throws NotPlain {
    return switch (type) {
      case "numeric_out" -> SqlTable.value(Varlena.numeric(data));
      case "textout", "varcharout" -> data;
      case "ascii" -> ascii(data);
      default -> throw unknown(type);
    };
  }

  /** As the server prints a float: the fewest digits that are nearer to it than to a neighbour. */
  private static String shortest(double below, double number, double above) {
    if (!Double.isFinite(below) || !Double.isFinite(above)) {
      return Double.toString(number);
    }
    BigDecimal exact = new BigDecimal(number);
    for (int digits = 1; ; digits++) {
      BigDecimal rounded = exact.round(new MathContext(digits, RoundingMode.HALF_EVEN));
      BigDecimal twiceAsFar = rounded.add(rounded.subtract(exact));
      if (twiceAsFar.compareTo(new BigDecimal(below)) > 0
          && twiceAsFar.compareTo(new BigDecimal(above)) < 0) {
        return rounded.toPlainString();
      }
    }
  }

  /** Only ASCII is the same in every encoding. */
  private static byte[] ascii(byte[] data) throws NotPlain {
    for (byte each : data) {
      if (each < 0) {
        throw new NotPlain("text that is neither ASCII nor UTF-8");
      }
    }
    return data;
  }

  private static NotPlain unknown(String type) {
    return new NotPlain("a value of a type that only " + type + " can print");
  }

  private int place(ByteBuffer record, int row, int column) throws NotPlain {
    if (column < 0 || column >= (record.getChar(row) & COLUMN_COUNT)) {
      throw new NotPlain("a row that lacks one of the run's columns");
    }
    boolean hasNull = (record.getChar(row + FLAGS_AT) & HAS_NULL) != 0;
    int first = row + Byte.toUnsignedInt(record.get(row + HEADER_SIZE_AT)) - HEADER_NOT_LOGGED;
    int offset = 0;
    for (int i = 0; i <= column; i++) {
      if (hasNull && (record.get(row + HEADER_BYTES + i / 8) >> (i % 8) & 1) == 0) {
        continue;
      }
      // Padding is zero, and a short value, which is not aligned, never starts with zero.
      if (sizes[i] > 0 || record.get(first + offset) == 0) {
        offset = (offset + alignments[i] - 1) & -alignments[i];
      }
      if (i == column) {
        return first + offset;
      }
      offset += sizes[i] > 0 ? sizes[i] : Varlena.size(record, first + offset);
    }
    return NULL;
  }
}
