package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.StoreAdapter.Needs;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.postgresql.client.PlannedFunctions;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresOptions;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.Room;
import io.ledgerwatch.postgresql.client.SchemaNames;
import io.ledgerwatch.postgresql.client.Subscription;
import io.ledgerwatch.postgresql.history.FileListing;
import io.ledgerwatch.postgresql.history.Slot;
import io.ledgerwatch.postgresql.history.SlotGuard;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds out what a downstream database can give, and readies it. Its tables are never changed. */
final class FollowerSetup {
  private FollowerSetup() {}

  /** A throwaway cluster's subscriber is known to give everything. */
  static CopyKind kind(StoreSettings settings) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    boolean decoded = settings.owned() ? !"false".equals(options.history()) : is(options.history());
    return new CopyKind(
        decoded ? CopyKind.History.OWN : CopyKind.History.NONE,
        false,
        settings.owned() || options.isAtomic(),
        true);
  }

  /** Returns the settings with each {@code auto} decided. */
  static StoreSettings examine(StoreSettings settings, Needs needs) {
    PostgresOptions options = PostgresOptions.of(settings.options());
    Map<String, String> decided = new HashMap<>(settings.options());
    on(settings, (server, connection) -> decide(server, connection, options, needs, decided));
    return settings.withOptions(decided);
  }

  static void claim(StoreSettings settings) {
    if (kind(settings).history() == CopyKind.History.OWN) {
      on(
          settings,
          (server, connection) -> {
            unready(server, connection);
            Publication.of(server.layout()).publish(connection, server.layout(), true);
            FileListing.update(connection, server.layout());
            PostgresServer.limit(connection, SchemaClaim.SLOT_MAKING);
            Slot.of(server.layout()).ensure(connection);
            SlotGuard.ensure(server);
          });
    }
  }

  static void release(StoreSettings settings) {
    on(settings, FollowerSetup::unready);
  }

  private interface Step {
    void on(PostgresServer server, Connection connection) throws SQLException;
  }

  /** A throwaway cluster sees to its own subscriber. */
  private static void on(StoreSettings settings, Step step) {
    if (!settings.owned()) {
      try (PostgresServer server = only(settings)) {
        Retry.within(
            SchemaClaim.PATIENCE,
            "cannot use PostgreSQL",
            () -> server.run(PostgresServer.SLOW, connection -> step.on(server, connection)));
      }
    }
  }

  private static PostgresServer only(StoreSettings settings) {
    if (settings.endpoints().size() != 1) {
      throw new IllegalArgumentException("a PostgreSQL follower has one endpoint");
    }
    return PostgresServer.all(settings).get(0);
  }

  private static void decide(
      PostgresServer server,
      Connection connection,
      PostgresOptions options,
      Needs needs,
      Map<String, String> into)
      throws SQLException {
    SchemaNames layout = server.layout();
    ServerInfo facts = ServerInfo.on(connection);
    facts.requireRelease(server);
    PlannedFunctions.requireConfined(connection, layout);
    boolean subscribed =
        !options.atomic().equals("false") && new Subscription(layout).feedsAll(connection);
    boolean atomic = subscribed || options.isAtomic();
    Room free = Room.on(connection);
    Room toRead = Room.neededOnCopy(needs);
    Optional<String> tooFew = free.lacks(toRead);
    if (tooFew.isPresent()) {
      throw new IllegalArgumentException("to read this follower, a run " + tooFew.get());
    }
    Optional<String> lack =
        facts.undecodable().or(() -> free.lacks(Room.withHistory(toRead.connections())));
    if (!Position.on(connection).writable()) {
      lack = Optional.of("needs a server that is not a standby");
    } else if (!atomic) {
      lack = Optional.of("needs it to apply each commit whole: a subscription, or atomic = true");
    } else if (lack.isEmpty() && !Publication.canPublish(connection, layout)) {
      lack = Optional.of(Publication.NEEDS);
    } else if (lack.isEmpty()
        && Publication.mindsGeneratedColumns(connection)
        && !FileListing.hasKnownTypes(connection, layout)) {
      lack = Optional.of("needs ids and values that are numbers, text or varchar, from release 18");
    }
    if (is(options.history()) && lack.isPresent()) {
      throw new IllegalArgumentException("to read this follower's history, a run " + lack.get());
    }
    boolean decoded = lack.isEmpty() && !options.history().equals("false");
    into.put("atomic", subscribed ? PostgresOptions.SUBSCRIPTION : Boolean.toString(atomic));
    into.put("history", Boolean.toString(decoded));
  }

  private static void unready(PostgresServer server, Connection connection) throws SQLException {
    String published = "SELECT 1 FROM pg_publication WHERE pubname = ? AND NOT pg_is_in_recovery()";
    if (Sql.text(connection, published, server.layout().runName()).isPresent()) {
      Publication.of(server.layout()).drop(connection);
    }
    Slot.of(server.layout()).drop(connection);
  }

  private static boolean is(@Nullable String option) {
    return "true".equals(option);
  }
}
