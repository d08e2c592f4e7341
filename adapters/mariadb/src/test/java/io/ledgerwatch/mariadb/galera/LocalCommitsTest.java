package io.ledgerwatch.mariadb.galera;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Mishaps;
import io.ledgerwatch.mariadb.binlog.BinlogEvent;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalCommitsTest {
  private final List<BinlogEvent> events = new ArrayList<>();

  @Test
  void aWriteToAnAccountInAnotherDomainLiesAfterTheClustersLastCommit() {
    commit("1-1-7", "Update_rows_v1", "bank.account", "bank.receipt");
    commit("103-1-1", "Update_rows_v1", "bank.account");
    commit("1-1-8", "Update_rows_v1", "bank.marker");
    assertThat(found(7)).isEqualTo(new Mishaps.LocalCommit("103-1-1", 7));
    assertThat(found(8)).isNull();
  }

  @Test
  void theRunsOwnCommitsInAnotherDomainAndOtherTablesAreNotLocal() {
    commit("1-1-7", "Update_rows_v1", "bank.marker");
    add("Format_desc", "");
    commit("0-1-1", "Update_rows_v1", "bank.account", "bank.receipt");
    commit("0-1-2", "Update_rows_v1", "bank.marker");
    commit("103-1-1", "Delete_rows_v1", "shop.account");
    assertThat(found(7)).isNull();
    commit("103-1-2", "Delete_rows_v1", "bank.receipt");
    assertThat(found(7)).isEqualTo(new Mishaps.LocalCommit("103-1-2", 7));
  }

  @Test
  void aTransferInAnotherDomainIsLocalOnANodeThatWasInTheClusters() {
    commit("1-1-7", "Update_rows_v1", "bank.marker");
    add("Rotate", "");
    add("Format_desc", "");
    commit("103-1-1", "Update_rows_v1", "bank.account", "bank.receipt");
    assertThat(found(7)).isEqualTo(new Mishaps.LocalCommit("103-1-1", 7));
  }

  @Test
  void aSearchGoesOnInsideACommitThatIsLongerThanItsPage() {
    add("Gtid", "BEGIN GTID 1-1-8");
    add("Table_map", "table_id: 29 (shop.orders)");
    add("Write_rows_v1", "table_id: 29");
    LocalCommits search = new LocalCommits(new Database(Product.MARIADB, "bank"), new Landmarks());

    assertThat(search.scan(events, 1, 7, new Landmarks.Place("binlog.000001", 0, 7)))
        .isEqualTo(new Landmarks.Place("binlog.000001", 2, 8));
  }

  private Mishaps.LocalCommit found(long after) {
    LocalCommits search = new LocalCommits(new Database(Product.MARIADB, "bank"), new Landmarks());
    search.scan(events, 1, after, new Landmarks.Place("binlog.000001", 0, 7));
    return search.found();
  }

  private void commit(String gtid, String rows, String... tables) {
    add("Gtid", "BEGIN GTID " + gtid);
    for (String table : tables) {
      add("Table_map", "table_id: 29 (" + table + ")");
      add(rows, "table_id: 29 flags: STMT_END_F");
    }
    add("Xid", "COMMIT /* xid=532 */");
  }

  private void add(String type, String info) {
    events.add(new BinlogEvent(type, events.size(), info));
  }
}
