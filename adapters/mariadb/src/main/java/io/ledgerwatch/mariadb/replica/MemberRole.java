package io.ledgerwatch.mariadb.replica;

import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.mariadb.server.ReplicaChannel;
import io.ledgerwatch.mariadb.server.ReplicationMode;
import io.ledgerwatch.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a member does in its cluster now.
 *
 * @param origin that of the commits which it makes
 * @param inGroup whether it is online in a group, and reaches most of that
 * @param sources the ids of the servers whose commits it is receiving
 * @param applies whether it also applies them
 */
public record MemberRole(
    long id,
    String origin,
    boolean writable,
    boolean inGroup,
    Set<Long> sources,
    boolean applies,
    GtidSet executed) {
  private static final String IN_GROUP =
      """
      SELECT sum(member_id = @@server_uuid AND member_state = 'ONLINE')
        AND 2 * sum(member_state = 'UNREACHABLE') < count(*)
      FROM performance_schema.replication_group_members""";

  /** A server that has not joined its group may be writable, and would keep a commit to itself. */
  public static MemberRole of(Connection connection, MariaOptions options) throws SQLException {
    Product product = options.product();
    boolean group = options.replication() == ReplicationMode.GROUP;
    boolean inGroup = group && Sql.text(connection, IN_GROUP).equals(Optional.of("1"));
    List<ReplicaChannel> channels =
        group
            ? List.of()
            : ReplicaChannel.all(connection, product).stream()
                .filter(ReplicaChannel::receives)
                .toList();
    GtidSet executed = GtidSet.executed(connection, product);
    return Sql.list(
            connection,
            row ->
                new MemberRole(
                    row.getLong(1),
                    row.getString(2),
                    row.getBoolean(3) && group == inGroup,
                    inGroup,
                    channels.stream().map(ReplicaChannel::source).collect(Collectors.toSet()),
                    channels.stream().anyMatch(ReplicaChannel::applies),
                    executed),
            "SELECT @@global.server_id, " + origin(options) + ", " + Product.WRITABLE)
        .get(0);
  }

  /** The expression that gives a member's {@link #origin}. */
  static String origin(MariaOptions options) {
    return options.replication() == ReplicationMode.GROUP
        ? "concat(lower(@@group_replication_group_name), ':')"
        : options
            .product()
            .either(
                "concat(@@global.gtid_domain_id, '-', @@global.server_id, '-')",
                "concat(@@server_uuid, ':')");
  }

  public boolean follows(MemberRole other) {
    return sources.contains(other.id);
  }
}
