package io.ledgerwatch.mariadb.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.event.EventType;
import io.ledgerwatch.mariadb.binlog.CommitEvents;
import io.ledgerwatch.mariadb.binlog.CommitReader;
import io.ledgerwatch.mariadb.server.Database;
import io.ledgerwatch.mariadb.server.Product;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CommitReaderTest {
  @Test
  void anUnknownEventIsPassedOverOnlyIfTheServerAllowsThat() {
    GtidPlace start = new GtidPlace("first", 4, GtidSet.parse(""), false, null);
    GtidNotes notes = new GtidNotes(file -> start, () -> 0, () -> false, () -> "", new Reigns());
    Database bank = new Database(Product.MARIADB, "bank");
    CommitReader reader =
        new CommitReader(
            place -> new CommitEvents(bank, (table, map) -> Optional.empty()),
            new GtidOrder(start, 0, GroupNumbers.NO_GROUP, notes, () -> 0),
            CommitReader.Prepares.NONE);
    EventHeaderV4 header = new EventHeaderV4();
    header.setEventType(EventType.UNKNOWN);
    Event event = new Event(header, null);

    assertThatThrownBy(() -> reader.accept(event)).hasMessageContaining("no GTID");
    header.setFlags(0x80);
    assertThat(reader.accept(event)).isEmpty();
  }
}
