package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.sql.SqlTable;

/** One of the run's tables, or a partition of it, by the numbers that the WAL has for it. */
final class TableFile {
  final SqlTable kind;
  final int oid;
  final int database;
  final RowLayout layout;

  /** It has had its name, file and columns since this transaction, if not for longer. */
  final int since;

  private final int tablespace;
  private final int file;
  private final int toastFile;
  private final String text;

  /** Takes the fields with commas between them, as {@link FileListing} asks for them. */
  TableFile(String text) {
    this.text = text;
    String[] fields = text.split(",", -1);
    kind = SqlTable.valueOf(fields[0]);
    oid = Integer.parseUnsignedInt(fields[1]);
    tablespace = Integer.parseUnsignedInt(fields[2]);
    database = Integer.parseUnsignedInt(fields[3]);
    file = Integer.parseUnsignedInt(fields[4]);
    toastFile = Integer.parseUnsignedInt(fields[5]);
    layout = new RowLayout(fields[6]);
    since = Integer.parseUnsignedInt(fields[7]);
  }

  /** Where the WAL says that a file is. */
  record Locator(int tablespace, int database, int file) {}

  Locator locator() {
    return new Locator(tablespace, database, file);
  }

  boolean hasToast() {
    return toastFile != 0;
  }

  boolean hasColumnsOf(TableFile other) {
    return text.split(",", -1)[6].equals(other.text.split(",", -1)[6]);
  }

  /** The same table with the same columns, in other files. */
  TableFile movedTo(int heap, int toast) {
    String[] fields = text.split(",", -1);
    fields[4] = Integer.toUnsignedString(heap);
    fields[5] = Integer.toUnsignedString(toast);
    return new TableFile(String.join(",", fields));
  }

  /** Whether a record writes its rows. */
  boolean hasRowsOf(RecordParts record) {
    return record.file == file && isBeside(record);
  }

  /** Whether a record writes the pieces of its long values. */
  boolean hasPiecesOf(RecordParts record) {
    return record.file == toastFile && isBeside(record);
  }

  private boolean isBeside(RecordParts record) {
    return record.database == database && record.tablespace == tablespace;
  }

  /** Upkeep, such as a {@code GRANT}, may move {@link #since} and change nothing else. */
  private String identity() {
    return text.substring(0, text.lastIndexOf(','));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TableFile that && identity().equals(that.identity());
  }

  @Override
  public int hashCode() {
    return file;
  }

  @Override
  public String toString() {
    return text;
  }
}
