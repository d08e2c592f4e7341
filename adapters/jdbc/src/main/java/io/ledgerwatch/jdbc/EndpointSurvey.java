package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds out what is behind each endpoint. Only new connections can show a balancer's servers. */
public record EndpointSurvey(StoreSettings settings, Access access) {
  private static final int CONNECTIONS = 12;

  private record Seen(String release, Set<String> servers) {}

  /** It leaves out the endpoints that do not answer. */
  List<MemberInfo> members() {
    return List.copyOf(Pool.askEach(settings.endpoints(), this::member).values());
  }

  /**
   * A balancer keeps one identity, whichever of its servers has answered. Any other stays as it is.
   */
  public MemberInfo named(MemberInfo member) {
    String endpoint = member.endpoint();
    if (!JournalOptions.of(access.options()).balanced().contains(endpoint)) {
      return member;
    }
    int servers = look(endpoint, CONNECTIONS).servers.size();
    return new MemberInfo(
        endpoint,
        member.cluster(),
        "a balancer at " + endpoint,
        member.release(),
        servers == 0 ? Map.of() : Map.of("servers_seen", Integer.toString(servers)));
  }

  private MemberInfo member(String endpoint) {
    Seen seen = look(endpoint, 1);
    String identity =
        JournalOptions.of(access.options()).gateways()
            ? "a gateway at " + endpoint
            : seen.servers.stream().findAny().orElse(endpoint);
    return named(new MemberInfo(endpoint, "", identity, seen.release, Map.of()));
  }

  private Seen look(String endpoint, int connections) {
    String who = access.tables().dialect().text("identity");
    Set<String> servers = new HashSet<>();
    String release = "";
    for (int i = 0; i < (who.isEmpty() ? 1 : connections); i++) {
      try (Connection connection = access.openers().apply(endpoint).open()) {
        JdbcServer.limit(connection, JdbcServer.QUICK);
        DatabaseMetaData about = connection.getMetaData();
        release = about.getDatabaseProductName() + " " + about.getDatabaseProductVersion();
        if (!who.isEmpty()) {
          Sql.text(connection, who).ifPresent(servers::add);
        }
      } catch (SQLException e) {
        // A server that rejects the query has answered. The claim names that fault of the dialect.
        if (release.isEmpty()) {
          throw new StoreException(
              StoreException.Kind.UNAVAILABLE, endpoint + ": " + e.getMessage(), e);
        }
        break;
      }
    }
    return new Seen(release, servers);
  }
}
