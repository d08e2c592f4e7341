package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.kit.StreamedHistory;
import io.ledgerwatch.postgresql.client.Position;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Publication;
import io.ledgerwatch.postgresql.client.Query;
import io.ledgerwatch.postgresql.client.SchemaNames;
import java.util.List;
import java.util.Map;

/**
 * All that a read of the history must know of the primary. It takes one round trip, because a
 * snapshot is rolled back with about ten such reads, one after another.
 */
record WalTip(
    PostgresServer primary,
    Position at,
    Rewrites.Columns columns,
    FileListing.Listed listed,
    Publication.State state)
    implements StreamedHistory.Tip {

  /** The position is asked first, so that the rest has seen every change to the tables below it. */
  static WalTip of(PostgresServer primary) {
    SchemaNames layout = primary.layout();
    Query<WalTip> query =
        Position.QUERY
            .and(Rewrites.columns(layout), Map::entry)
            .and(
                FileListing.listed(layout).and(Publication.of(layout).state(layout), Map::entry),
                (first, last) ->
                    new WalTip(
                        primary, first.getKey(), first.getValue(), last.getKey(), last.getValue()));
    WalTip tip = primary.call(PostgresServer.QUICK, query::on);
    if (tip.listed.isNew()) {
      primary.call(PostgresServer.USUAL, on -> FileListing.update(on, layout));
    }
    return tip;
  }

  @Override
  public long newest() {
    return at.newest();
  }

  /** A feed also ends with the publication or the files that it reads by. */
  @Override
  public String branch() {
    return List.of(
            primary.endpoint(),
            at.timeline(),
            at.started(),
            state.origin(),
            state.breach(),
            listed.now().files)
        .toString();
  }
}
