package io.ledgerwatch.mvstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackupsTest {
  private static final long MARKER = Keys.of(Keys.MARKERS, 0);

  @Test
  void aTableRebuiltLongAfterItsBackupStillGoesBackToIt() {
    Table source = new Table();
    put(source, 1, 7, "kept");
    put(source, 2, MARKER, "deleted later");
    Backups.take(source, Backups.LIMIT - 1);
    put(source, 3, 7, "lost");
    put(source, 4, 8, "lost");
    put(source, 5, MARKER, null);
    source.collect(5);
    assertThat(rows(source, 5)).isEqualTo(Map.of(7L, "lost", 8L, "lost"));

    Table rebuilt = new Table();
    Image page = null;
    while (page == null || !page.isLast()) {
      page = Image.of(source, page == null ? 0 : page.nextKey(), true, "");
      Image.read(page.encode().toIn()).restore(rebuilt);
    }
    Backups.restore(rebuilt, Backups.LIMIT - 1, 6);
    rebuilt.advance(6);

    assertThat(rows(rebuilt, 6)).isEqualTo(Map.of(7L, "kept", MARKER, "deleted later"));
  }

  @Test
  void cutsHideWhatWasGivenUpAndGiveItsPositionsOutAgain() {
    Numbering numbering =
        Numbering.PLAIN.with(new Numbering.Cut(2, 6, 0)).with(new Numbering.Cut(8, 8, 1));
    Changes changes = new Changes(9);
    LongStream.rangeClosed(1, 9).forEach(version -> changes.add(version, version, null, null));

    Changes shown = numbering.show(changes);

    assertThat(shown.keys().toArray()).containsExactly(1, 2, 7, 8, 9);
    assertThat(shown.versions().toArray()).containsExactly(1, 2, 3, 5, 6);
    assertThat(LongStream.rangeClosed(1, 6).map(numbering::version))
        .containsExactly(1L, 6L, 7L, 8L, 8L, 9L);
  }

  private static void put(Table table, long version, long key, String value) {
    Values column = new Values(1);
    column.add(value == null ? null : value.getBytes(StandardCharsets.US_ASCII));
    table.put(version, key, column, 0);
    table.advance(version);
  }

  private static Map<Long, String> rows(Table table, long version) {
    Rows rows = table.scan(version, KeyRange.ALL).rows();
    Map<Long, String> found = new HashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      found.put(rows.keys().get(i), TableTest.text(rows.values(), i));
    }
    return found;
  }
}
