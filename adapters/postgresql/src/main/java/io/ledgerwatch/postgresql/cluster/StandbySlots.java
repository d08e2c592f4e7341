package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Keeps a standby's copies of the logical slots up with the primary's, as Patroni does. A promoted
 * standby then has the audit's history, and the subscriber's place in it.
 */
record StandbySlots(List<Slot> slots) {
  static StandbySlots of(PostgresServer server) {
    List<Slot> slots = new ArrayList<>();
    if (!server.options().keepsJournal()) {
      slots.add(Slot.of(server.layout()));
    }
    if (server.options().keepsSubscriberSlot()) {
      slots.add(Subscriber.SLOT);
    }
    return new StandbySlots(slots);
  }

  /** One a line. */
  String names() {
    return slots.stream().map(Slot::name).collect(Collectors.joining("\n"));
  }

  /** False if the standby has lost one, and needs to be cloned anew. */
  boolean mirror(ManagedServer primary, ManagedServer standby) {
    for (Slot slot : slots) {
      Optional<Long> start = primary.asSuperuser().call(PostgresServer.QUICK, slot::start);
      if (start.isPresent()) {
        if (standby.asSuperuser().call(PostgresServer.QUICK, slot::start).isEmpty()) {
          return false;
        }
        standby
            .asSuperuser()
            .run(PostgresServer.SLOW, connection -> slot.advance(connection, start.get()));
      }
    }
    // What a former primary kept for its own standbys would hold WAL for ever.
    standby
        .asSuperuser()
        .run(
            PostgresServer.QUICK,
            connection ->
                Sql.text(
                    connection,
                    "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                        + " WHERE slot_type = 'physical' AND NOT active AND pg_is_in_recovery()"));
    return true;
  }
}
