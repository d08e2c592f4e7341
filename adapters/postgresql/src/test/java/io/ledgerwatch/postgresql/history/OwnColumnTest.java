package io.ledgerwatch.postgresql.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.sql.LedgerNames;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Updates of a table that has a third column, which is the user's own. */
class OwnColumnTest {
  private static final String UNCHANGED_LONG_VALUE = "u";

  @Test
  void anUpdateIsLeftOutOnlyIfTheBalanceStayedAndAnotherColumnChanged() {
    assertThat(changes("1000", "a", "1000", "b")).isZero();
    assertThat(changes("1000", null, "1000", "b")).isZero();
    assertThat(changes("1000", "a", "1000", null)).isZero();
    assertThat(changes("1000", "a", "1001", "b")).isOne();
    assertThat(changes("1000", "a", "1001", "a")).isOne();
    assertThat(changes("1000", "a", "1000", "a")).isOne();
    assertThat(changes("1000", null, "1000", null)).isOne();
    assertThat(changes("1000", "a", "1000", UNCHANGED_LONG_VALUE)).isOne();
  }

  private static int changes(String was, String ownWas, String is, String ownIs) {
    ByteBuffer relation = ByteBuffer.allocate(200).put((byte) 'R').putInt(1);
    relation.put("bank\0account\0f".getBytes(UTF_8)).putShort((short) 3);
    for (String column : List.of("id", "note", "balance")) {
      relation.put((byte) 0).put((column + '\0').getBytes(UTF_8)).putLong(0);
    }
    ByteBuffer update = ByteBuffer.allocate(200).put((byte) 'U').putInt(1);
    tuple(update.put((byte) 'O'), "7", ownWas, was);
    tuple(update.put((byte) 'N'), "7", ownIs, is);
    Changes changes = new Changes(1);
    PgOutput output = new PgOutput(LedgerNames.PLAIN);
    output.read(relation.array(), 0, changes);
    output.read(update.array(), 0, changes);
    output.read(new byte[] {'C'}, 0, changes);
    return changes.size();
  }

  private static void tuple(ByteBuffer into, String... columns) {
    into.putShort((short) columns.length);
    for (String column : columns) {
      if (column == null || column.equals(UNCHANGED_LONG_VALUE)) {
        into.put((byte) (column == null ? 'n' : 'u'));
      } else {
        into.put((byte) 't').putInt(column.length()).put(column.getBytes(UTF_8));
      }
    }
  }
}
