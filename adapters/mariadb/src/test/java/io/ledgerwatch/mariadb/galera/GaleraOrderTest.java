package io.ledgerwatch.mariadb.galera;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.MariadbGtidEventData;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.RotateEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.UpdateRowsEventData;
import com.github.shyiko.mysql.binlog.event.XidEventData;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.mariadb.binlog.CommitEvents;
import io.ledgerwatch.mariadb.binlog.CommitReader;
import io.ledgerwatch.mariadb.binlog.RowShape;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.testing.KnownIssue;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shapes that a binlog has after a crash. Each commit sets one row. */
class GaleraOrderTest {
  private static final long NONE = BinlogFile.NONE;

  private final Landmarks landmarks = new Landmarks();
  private final List<String> delivered = new ArrayList<>();
  private final Omissions omissions = new Omissions();
  private CommitReader reader;
  private long domain = 1;

  @Test
  void aLaterFileReplacesThePositionsThatItRepeats() {
    open(0, file("log.1", 1, 2), file("log.2", 2, NONE));
    commit(1, 10);
    commit(2, 20);
    commit(3, 30);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    commit(2, 21);
    commit(3, 31);
    assertThat(delivered).containsExactly("1=10", "2=21", "3=31");
    landmarks.requireNoGap(0, 3);
  }

  @Test
  void numbersThatRunOnAcrossACrashAreABreakThatHidesNoBalance() {
    open(0, file("log.1", 1, 3), file("log.2", 3, NONE));
    commit(1, 10);
    commit(2, 20);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    commit(3, 20);
    commit(4, 30);
    heartbeat(5);
    commit(6, 40);
    heartbeat(7);

    assertThat(delivered).contains("3=20", "4=30");
    landmarks.requireNoGap(0, 4);
    landmarks.requireNoGap(5, 7);
    assertCollected(4, 5);
    assertCollected(1, 7);
    assertThat(landmarks.breaks()).containsExactly(5L);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 9})
  void aCommitOutsideTheClusterIsNotLostInTheBreakThatFollowsIt(long next) {
    open(0, file("log.1", 1, next), file("log.2", next, NONE));
    commit(1, 10);
    commit(101, 1, "account", 1010);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    heartbeat(next);
    heartbeat(next + 1);

    assertCollected(1, next);
    long served = landmarks.breaks().get(0);
    assertThatThrownBy(() -> omissions.requireNone(KeyRange.ALL, served, next + 1))
        .hasMessageContaining("101-0-1");
  }

  @Test
  void aRotationOrAShutdownIsNoBreak() {
    open(0, file("log.1", 1, NONE));
    commit(1, 10);
    nextFile("log.2", 0);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    commit(2, 20);
    accept(EventType.STOP, null, 0);
    nextFile("log.3", CommitReader.ARTIFICIAL);
    commit(3, 30);
    assertThat(delivered).containsExactly("1=10", "2=20", "3=30");
    landmarks.requireNoGap(0, 3);
  }

  @Test
  void positionsThatARunningServerSkipsAreEmpty() {
    open(0, file("log.1", 1, NONE));
    commit(1, 10);
    commit(4, 40);
    nextFile("log.2", 0);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    commit(6, 60);

    assertThat(delivered).containsExactly("1=10", "4=40", "6=60");
    landmarks.requireNoGap(0, 6);
  }

  @Test
  void positionsThatAreMissingAfterARestartAreABreak() {
    open(1, file("log.1", 1, NONE));
    commit(1, 10);
    commit(2, 20);
    accept(EventType.STOP, null, 0);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    commit(5, 50);
    assertThat(delivered).containsExactly("2=20", "5=50");
    assertCollected(2, 5);
    landmarks.requireNoGap(4, 5);
    assertThat(landmarks.breaks()).containsExactly(4L);
  }

  @Test
  void aFeedThatWasOpenedBeforeTheNodeWentBackFails() {
    open(0, file("log.1", 1, NONE), file("log.2", NONE, NONE));
    commit(1, 10);
    commit(2, 20);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    assertThatThrownBy(() -> commit(2, 21)).hasMessageContaining("went back");
  }

  @Test
  void aFileWithAnOldNameAndOtherContentsFails() {
    open(0, file("log.1", 1, NONE));
    assertThatThrownBy(() -> commit(7, 70)).hasMessageContaining("replaced");
  }

  @Test
  void aFileThatWasTakenOutIsALossAndNoBreak() {
    open(0, file("log.1", 1, 5), file("log.3", 5, NONE));
    commit(1, 10);
    nextFile("log.2", 0);
    nextFile("log.3", CommitReader.ARTIFICIAL);
    commit(5, 50);
    assertCollected(1, 5);
    assertThat(landmarks.breaks()).isEmpty();
  }

  @Test
  void soIsOneWhoseNameTheServerUsedAgain() {
    BinlogFile again = new BinlogFile("log.2", 5, NONE, new BinlogFile.Head(1, false, false));
    open(0, file("log.1", 1, 5), again);
    commit(1, 10);
    nextFile("log.2", 0);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    commit(5, 50);
    assertCollected(1, 5);
    assertThat(landmarks.breaks()).isEmpty();
  }

  @Test
  void soIsTheFileOfAWholeLife() {
    BinlogFile later = new BinlogFile("log.2", 5, NONE, new BinlogFile.Head(4, false, false));
    open(0, file("log.1", 1, 5), later);
    commit(1, 10);
    accept(EventType.STOP, null, 0);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    commit(5, 50);
    assertCollected(1, 5);
    assertThat(landmarks.breaks()).isEmpty();
  }

  @Test
  @KnownIssue(
      value = "a node that goes on in GTID domain 0 after a crash has no history from there on",
      failsWith = "Expecting any elements of:\\s+\\[\"1=10\"]\\s+to match")
  void theClustersCommitsAreFollowedIntoDomainZero() {
    open(0, file("log.1", 1, NONE), file("log.2", NONE, NONE));
    commit(1, 10);
    nextFile("log.2", CommitReader.ARTIFICIAL);
    commit(0, 1, "marker", 5);
    commit(0, 2, "marker", 6);

    assertThat(delivered).anyMatch(commit -> commit.endsWith("=6"));
  }

  @Test
  void aCommitWithAnEventThatCannotBeDecodedIsNeverGivenAsWhole() {
    open(0, file("log.1", 1, NONE));
    begin(1, 1);
    reader.unreadable();
    update(5, "bank", "receipt", 10);
    accept(EventType.XID, new XidEventData(), 0);

    assertThat(delivered).isEmpty();
    assertThatThrownBy(() -> omissions.requireNone(KeyRange.ALL, 0, 1))
        .hasMessageContaining("rows of commit 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsOneEmptyWhoseStartOrEndCannotBeDecoded(boolean start) {
    open(0, file("log.1", 1, NONE));
    commit(1, 10);
    if (start) {
      reader.unreadable();
      update(5, "bank", "account", 20);
      accept(EventType.XID, new XidEventData(), 0);
    } else {
      begin(1, 2);
      update(5, "bank", "account", 20);
      reader.unreadable();
    }
    commit(3, 30);
    commit(5, 50);

    assertThatThrownBy(() -> omissions.requireNone(KeyRange.ALL, 0, 3))
        .hasMessageContaining("rows of commit 2");
    omissions.requireNone(KeyRange.ALL, 2, 5);
  }

  @Test
  void anotherTenantsCommitThatCannotBeDecodedHoldsNothingUp() {
    open(0, file("log.1", 1, NONE));
    begin(1, 1);
    update(6, "another", "account", -1);
    reader.unreadable();
    accept(EventType.XID, new XidEventData(), 0);
    commit(2, 20);

    assertThat(delivered).containsExactly("2=20");
    omissions.requireNone(KeyRange.ALL, 0, 2);
  }

  @Test
  void aStatementThatNoOtherNodeHasAppliedIsNotPassedOver() throws InterruptedException {
    open(0, file("log.1", 1, NONE));
    commit(1, 10);
    begin(1, 2);
    QueryEventData query = new QueryEventData();
    query.setDatabase("tools");
    query.setSql("UPDATE balances SET balance = 0");
    accept(EventType.QUERY, query, 0);
    accept(EventType.XID, new XidEventData(), 0);

    new Borrower(omissions, List::of).fill(0, 2);

    assertThatThrownBy(() -> omissions.requireNone(KeyRange.ALL, 0, 2))
        .hasMessageContaining("commit 2, which is logged as a statement");
  }

  @Test
  void aDomainIsUnsigned() {
    domain = 3_000_000_000L;
    open(0, file("log.1", 1, NONE));
    commit(domain - (1L << 32), 1, "account", 10);

    assertThat(delivered).containsExactly("1=10");
  }

  private static BinlogFile file(String name, long first, long limit) {
    return new BinlogFile(name, first, limit, new BinlogFile.Head(0, true, false));
  }

  private void open(long after, BinlogFile... files) {
    Landmarks.Place start = landmarks.before(files[0], after);
    Database bank = new Database(Product.MARIADB, "bank");
    Function<CommitReader.Place, CommitEvents> gatherers =
        place ->
            new CommitEvents(
                bank, (table, map) -> RowShape.of(bank.columns(), table, map, List::of));
    reader =
        new CommitReader(
            gatherers,
            new GaleraOrder(domain, List.of(files), start, after, landmarks, omissions),
            CommitReader.Prepares.NONE);
    nextFile(start.file(), 0);
  }

  private void nextFile(String name, int flags) {
    RotateEventData rotate = new RotateEventData();
    rotate.setBinlogFilename(name);
    accept(EventType.ROTATE, rotate, flags);
  }

  private void commit(long position, long balance) {
    commit(1, position, "account", balance);
  }

  private void heartbeat(long position) {
    commit(1, position, "marker", position);
  }

  private void commit(long domain, long position, String table, long value) {
    begin(domain, position);
    update(5, "bank", table, value);
    update(6, "another", "account", -1);
    accept(EventType.XID, new XidEventData(), 0);
  }

  private void begin(long domain, long position) {
    MariadbGtidEventData gtid = new MariadbGtidEventData();
    gtid.setDomainId(domain);
    gtid.setSequence(position);
    accept(EventType.MARIADB_GTID, gtid, 0);
  }

  private void update(long tableId, String database, String table, long value) {
    TableMapEventData map = new TableMapEventData();
    map.setTableId(tableId);
    map.setDatabase(database);
    map.setTable(table);
    map.setColumnTypes(new byte[] {8, (byte) (table.equals("account") ? 8 : 15)});
    map.setColumnNullability(BitSet.valueOf(new long[] {2}));
    accept(EventType.TABLE_MAP, map, 0);
    UpdateRowsEventData update = new UpdateRowsEventData();
    update.setTableId(tableId);
    update.setIncludedColumns(BitSet.valueOf(new long[] {3}));
    update.setIncludedColumnsBeforeUpdate(update.getIncludedColumns());
    update.setRows(List.of(Map.entry(new Serializable[] {7L, 0L}, new Serializable[] {7L, value})));
    accept(EventType.UPDATE_ROWS, update, 0);
  }

  private void accept(EventType type, EventData data, int flags) {
    EventHeaderV4 header = new EventHeaderV4();
    header.setEventType(type);
    header.setFlags(flags);
    reader
        .accept(new Event(header, data))
        .forEach(
            commit ->
                commit
                    .changes()
                    .forEach(
                        c ->
                            delivered.add(commit.position() + "=" + new String(c.after(), UTF_8))));
  }

  private void assertCollected(long after, long through) {
    assertThatThrownBy(() -> landmarks.requireNoGap(after, through))
        .matches(failure -> StoreException.of(failure).kind() == StoreException.Kind.COLLECTED);
  }
}
