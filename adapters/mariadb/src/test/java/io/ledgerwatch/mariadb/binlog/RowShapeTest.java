package io.ledgerwatch.mariadb.binlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import io.ledgerwatch.sql.LedgerNames;
import io.ledgerwatch.sql.SqlTable;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RowShapeTest {
  /** By its types alone, the first column would be the id and the last the balance. */
  @Test
  void aSetupsColumnsGoByTheirNamesAndMayHaveNoSign() {
    byte integer = (byte) ColumnType.LONG.getCode();
    TableMapEventData map = new TableMapEventData();
    map.setColumnTypes(new byte[] {integer, (byte) ColumnType.SHORT.getCode(), integer});
    map.setColumnNullability(BitSet.valueOf(new long[] {0b100}));
    LedgerNames names = new LedgerNames("wallet", "no", "funds", Optional.of(Path.of("bank.sql")));

    Map.Entry<Long, byte[]> row =
        RowShape.of(
                names,
                SqlTable.ACCOUNT,
                map,
                () ->
                    List.of(
                        new Column("Funds", "int", true, false),
                        new Column("no", "smallint", true, false),
                        new Column("branch", "int null", false, false)))
            .orElseThrow()
            .read(new Serializable[] {-1, -2, 7}, BitSet.valueOf(new long[] {0b111}))
            .orElseThrow();

    assertThat(row.getKey()).isEqualTo(SqlTable.ACCOUNT.key(65534));
    assertThat(new String(row.getValue(), UTF_8)).isEqualTo("4294967295");
  }

  @Test
  void aRowWithNoNumberIsReadAsAStrayRow() {
    byte integer = (byte) ColumnType.LONG.getCode();
    TableMapEventData map = new TableMapEventData();
    map.setColumnTypes(new byte[] {integer, integer});
    map.setColumnNullability(BitSet.valueOf(new long[] {0b10}));
    LedgerNames names = new LedgerNames("wallet", "no", "funds", Optional.of(Path.of("bank.sql")));
    List<Column> columns =
        List.of(
            new Column("funds", "int", false, false), new Column("no", "int null", false, false));

    Map.Entry<Long, byte[]> row =
        RowShape.of(names, SqlTable.ACCOUNT, map, () -> columns)
            .orElseThrow()
            .read(new Serializable[] {5, null}, BitSet.valueOf(new long[] {0b11}))
            .orElseThrow();

    assertThat(SqlTable.ACCOUNT.keys().contains(row.getKey())).isTrue();
    assertThat(SqlTable.ACCOUNT.ownKeys().contains(row.getKey())).isFalse();
    assertThat(new String(row.getValue(), UTF_8)).isEqualTo("5");
  }

  @Test
  void timestampsOfTheOldFormatFitTheCatalog() {
    byte integer = (byte) ColumnType.LONG.getCode();
    byte time = (byte) ColumnType.TIMESTAMP.getCode();
    TableMapEventData map = new TableMapEventData();
    map.setColumnTypes(new byte[] {integer, integer, time, time});
    map.setColumnNullability(new BitSet());
    LedgerNames names = new LedgerNames("wallet", "no", "funds", Optional.of(Path.of("bank.sql")));
    List<Column> columns =
        List.of(
            new Column("no", "int", false, false),
            new Column("funds", "int", false, false),
            new Column("made", "timestamp", false, false),
            new Column("changed", "timestamp", false, false));

    assertThat(RowShape.of(names, SqlTable.ACCOUNT, map, () -> columns).map(RowShape::values))
        .contains(List.of(1));
  }
}
