package io.ledgerwatch.mvstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Longs;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest {
  private static final long[] BASES = {0, 250, Keys.of(Keys.RECEIPTS, 77L << 36)};

  private final Table table = new Table();
  private final List<Change> model = new ArrayList<>();
  private final Map<Long, String> current = new TreeMap<>();

  private record Change(long version, long key, String before, String after) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void agreesWithAListOfChanges(long seed) {
    Random random = new Random(seed);
    long version = 0;
    for (int step = 0; step < 6000; step++) {
      version += seed % 2 == 0 ? 1 : 1 + random.nextLong(1L << 40);
      if (random.nextInt(200) == 0) {
        long from = key(random);
        fill(version, new KeyRange(from, from + random.nextInt(40)), value(random));
      } else {
        for (long key : random.longs(3).map(ignored -> key(random)).distinct().toArray()) {
          put(version, key, random.nextInt(8) == 0 ? null : value(random));
        }
      }
      table.advance(version);
      if (random.nextInt(700) == 0) {
        table.collect(random.nextLong(table.floor(), version + 1));
      }
      if (random.nextInt(100) == 0) {
        long at = random.nextLong(table.floor(), version + 1);
        long from = random.nextBoolean() ? 0 : key(random);
        KeyRange range = new KeyRange(from, random.nextBoolean() ? KeyRange.ALL.to() : from + 30);
        check(range, at, random.nextLong(at, version + 1));
      }
    }
  }

  @Test
  void aFillCostsOneRecordAndIsListedRowByRowOverSeveralPages() {
    put(1, 20_000, "there already");
    put(1, 30_000, "deleted");
    put(2, 30_000, null);
    fill(3, new KeyRange(0, 70_000), "100");
    put(4, 40_000, "99");
    table.advance(4);

    assertThat(table.historyBytes()).isLessThan(100_000);
    for (long at = 0; at <= 4; at++) {
      check(KeyRange.ALL, at, 4);
    }
  }

  @Test
  void damageInPlaceShowsInTheNextBeforeImageAndNotInTheLastAfterImage() {
    put(1, 5, "100");
    table.advance(1);
    table.overwrite(5, column("101"), 0);
    put(2, 5, "96");
    table.advance(2);

    assertThat(changes(KeyRange.ALL, 0, 2))
        .containsExactly(new Change(1, 5, null, "100"), new Change(2, 5, "101", "96"));
    assertThat(scan(1, KeyRange.ALL)).isEqualTo(Map.of(5L, "101"));
  }

  @Test
  void tellsCollectedFromNotYetAndFreesWhatItCollects() {
    for (long version = 1; version <= 50_000; version++) {
      put(version, version % 8, "v" + version);
    }
    table.advance(50_000);
    long before = table.historyBytes();
    table.collect(49_000);

    assertThat(table.historyBytes()).isLessThan(before / 4);
    check(KeyRange.ALL, 49_000, 50_000);
    assertRefused(() -> scan(48_999, KeyRange.ALL), StoreException.Kind.COLLECTED);
    assertRefused(() -> changes(KeyRange.ALL, 48_999, 50_000), StoreException.Kind.COLLECTED);
    assertRefused(() -> scan(50_001, KeyRange.ALL), StoreException.Kind.NOT_YET);
    assertRefused(() -> changes(KeyRange.ALL, 49_000, 50_001), StoreException.Kind.NOT_YET);
  }

  @Test
  void pagesCopiedWhileTheFloorMovesAreEvenedOutByAReplay() {
    Table source = new Table();
    write(source, 1, 400);
    List<Image> pages = new ArrayList<>();
    for (long key = 0; key < KeyRange.ALL.to(); key = pages.get(pages.size() - 1).nextKey()) {
      source.collect(100L * (pages.size() + 1));
      pages.add(Image.of(source, key, true, ""));
    }
    pages.forEach(page -> page.restore(table));
    assertThat(table.applied()).isEqualTo(100);
    assertThat(table.floor()).isEqualTo(300);

    write(table, 101, 400);
    for (long at : new long[] {300, 350, 400}) {
      assertThat(scan(table, at, KeyRange.ALL)).isEqualTo(scan(source, at, KeyRange.ALL));
    }
    assertRefused(() -> scan(299, KeyRange.ALL), StoreException.Kind.COLLECTED);
  }

  /** Fills, writes and deletes that follow from the version alone. */
  private static void write(Table to, long first, long last) {
    for (long version = first; version <= last; version++) {
      Random random = new Random(version * 7919);
      if (version % 70 == 1) {
        to.fill(version, new KeyRange(0, 70_000), new byte[] {(byte) version});
      } else {
        String value = random.nextBoolean() ? null : "v" + version;
        to.put(version, 1750L * random.nextInt(40), column(value), 0);
      }
      to.advance(version);
    }
  }

  @Test
  void aLateReaderWalksTheLongChainsOnlyOnce() {
    for (long version = 1; version <= 200_000; version++) {
      put(version, version % 2000, "v" + version);
    }
    table.advance(200_000);
    check(KeyRange.ALL, 5000, 5000);

    assertThat(table.scan(9000, KeyRange.ALL).rows().size()).isEqualTo(2000);
    for (long at : new long[] {9000, 3000, 120_001, 199_999}) {
      check(KeyRange.ALL, at, at);
    }
  }

  @Test
  void equalHistoriesGiveEqualPagesWhereverTheirBlocksBegin() {
    Table shifted = new Table();
    for (long version = 1; version <= 90_000; version++) {
      if (version == 701) {
        shifted.reset(700);
      }
      put(version, version % 3000, "" + version);
      shifted.put(version, version % 3000, column("" + version), 0);
    }
    table.advance(90_000);
    shifted.advance(90_000);

    for (KeyRange range : List.of(KeyRange.table(Keys.ACCOUNTS), new KeyRange(100, 2500))) {
      ChangesPage.Mark from = new ChangesPage.Mark(5000);
      EncodedChanges page = new EncodedChanges();
      assertThat(table.changes(range, from, 90_000, page))
          .isEqualTo(shifted.changes(range, from, 90_000, new EncodedChanges()));
      assertThat(page.size()).isEqualTo(Table.PAGE_ROWS);
      check(range, 5000, 89_000);
    }
  }

  @Test
  void theHistoryOfATransferTakesUnderEightyBytes() {
    Random random = new Random(1);
    for (long version = 1; version <= 100_000; version++) {
      long from = random.nextInt(2_000_000);
      long to = random.nextInt(2_000_000);
      table.put(version, from, column("" + random.nextInt(200)), 0);
      table.put(version, to, column("" + random.nextInt(200)), 0);
      table.put(
          version,
          Keys.of(Keys.RECEIPTS, version % 1024),
          column(version + " " + from + " " + to + " 5"),
          0);
    }

    assertThat(table.historyBytes()).isLessThan(80 * 100_000);
  }

  @Test
  void largeValuesMakeShortPages() {
    for (long key = 0; key < 8; key++) {
      put(key + 1, key, "x".repeat(600_000));
    }
    table.advance(8);

    assertThat(table.scan(8, KeyRange.ALL).rows().size()).isEqualTo(2);
    EncodedChanges page = new EncodedChanges();
    table.changes(KeyRange.ALL, new ChangesPage.Mark(0), 8, page);
    assertThat(page.size()).isEqualTo(2);
    check(KeyRange.ALL, 3, 8);
  }

  private void check(KeyRange range, long at, long through) {
    Map<Long, String> expected = new TreeMap<>();
    for (Change change : model) {
      if (change.version <= at && range.contains(change.key)) {
        expected.compute(change.key, (key, old) -> change.after);
      }
    }
    assertThat(scan(at, range)).isEqualTo(expected);

    Longs keys = new Longs(0);
    current.keySet().stream().filter(range::contains).limit(100).forEach(keys::add);
    Rows rows = table.read(at, keys);
    for (int i = 0; i < keys.size(); i++) {
      assertThat(text(rows.values(), i)).isEqualTo(expected.get(keys.get(i)));
    }

    Comparator<Change> byKey = Comparator.comparingLong(Change::key);
    assertThat(changes(range, at, through).stream().sorted(byKey).toList())
        .isEqualTo(
            model.stream()
                .filter(it -> it.version > at && it.version <= through && range.contains(it.key))
                .sorted(byKey)
                .toList());
  }

  private Map<Long, String> scan(long version, KeyRange range) {
    return scan(table, version, range);
  }

  private static Map<Long, String> scan(Table table, long version, KeyRange range) {
    TreeMap<Long, String> rows = new TreeMap<>();
    for (long key = range.from(); key < range.to(); ) {
      Table.Scanned page = table.scan(version, new KeyRange(key, range.to()));
      for (int i = 0; i < page.rows().size(); i++) {
        assertThat(rows.ceilingKey(page.rows().keys().get(i))).as("in key order").isNull();
        rows.put(page.rows().keys().get(i), text(page.rows().values(), i));
      }
      key = page.nextKey();
    }
    return rows;
  }

  private List<Change> changes(KeyRange range, long after, long through) {
    List<Change> all = new ArrayList<>();
    ChangesPage.Mark mark = new ChangesPage.Mark(after);
    do {
      EncodedChanges page = new EncodedChanges();
      mark = table.changes(range, mark, through, page);
      Changes it = page.decode();
      for (int i = 0; i < it.size(); i++) {
        all.add(
            new Change(
                it.versions().get(i), it.keys().get(i), text(it.before(), i), text(it.after(), i)));
      }

    } while (mark.after() < through);
    return all;
  }

  private void put(long version, long key, String value) {
    table.put(version, key, column(value), 0);
    model.add(new Change(version, key, current.put(key, value), value));
  }

  private void fill(long version, KeyRange range, String value) {
    table.fill(version, range, value.getBytes(StandardCharsets.ISO_8859_1));
    for (long key = range.from(); key < range.to(); key++) {
      if (current.putIfAbsent(key, value) == null) {
        model.add(new Change(version, key, null, value));
      }
    }
  }

  private static void assertRefused(Runnable read, StoreException.Kind kind) {
    assertThatThrownBy(read::run)
        .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.kind()).isEqualTo(kind));
  }

  private static long key(Random random) {
    return BASES[random.nextInt(BASES.length)] + random.nextInt(1 + random.nextInt(60));
  }

  /** Any bytes, around the length that still fits a row's word, and now and then above a block. */
  private static String value(Random random) {
    byte[] bytes = new byte[random.nextInt(3000) == 0 ? 70_000 : random.nextInt(20)];
    random.nextBytes(bytes);
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  static Values column(String value) {
    Values column = new Values(1);
    column.add(value == null ? null : value.getBytes(StandardCharsets.ISO_8859_1));
    return column;
  }

  static String text(Values values, int i) {
    return values.isAbsent(i) ? null : new String(values.get(i), StandardCharsets.ISO_8859_1);
  }
}
