package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Pool;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;

/** An adapter whose history is a {@link Journal}. A subclass says how its database is reached. */
public abstract class JournalAdapter implements StoreAdapter {
  /** It connects to nothing, and refuses bad options. */
  protected abstract Access access(StoreSettings settings);

  @Override
  public Set<Style> styles() {
    return EnumSet.complementOf(EnumSet.of(Style.CUSTOM));
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    JournalOptions.of(access(settings).options()).requireAmong(settings.endpoints());
  }

  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    try (JdbcCluster cluster = cluster(settings)) {
      return List.copyOf(Pool.askEach(cluster.servers(), JdbcServer::info).values());
    }
  }

  @Override
  public OptionalInt leader(StoreSettings settings) {
    try (JdbcCluster cluster = cluster(settings)) {
      return OptionalInt.of(cluster.servers().indexOf(cluster.writer()));
    } catch (StoreException none) {
      return OptionalInt.empty();
    }
  }

  /** A term is the better name, as a dialect's identity may change with every restart. */
  @Override
  public Optional<String> leadingServer(StoreSettings settings) {
    try (JdbcCluster cluster = cluster(settings)) {
      JdbcServer writer = cluster.writer();
      String key = cluster.tables().dialect().text("term").isEmpty() ? "identity" : "term";
      return Optional.of(writer.call(JdbcServer.QUICK, connection -> writer.ask(connection, key)));
    }
  }

  @Override
  public Optional<String> ailment(StoreSettings settings) {
    return leader(settings).isPresent()
        ? Optional.empty()
        : Optional.of("no single endpoint takes writes");
  }

  @Override
  public Store open(StoreSettings settings) {
    JdbcCluster cluster = cluster(settings);
    return new JournalStore(new JdbcStore(cluster, settings.style()), cluster);
  }

  @Override
  public StoreSettings examineFollower(StoreSettings settings) {
    throw new IllegalArgumentException("a follower cannot be read through a journal");
  }

  @Override
  public List<String> claim(StoreSettings settings, Needs needs) {
    onTables(settings, TableClaim::take);
    return List.of();
  }

  @Override
  public void release(StoreSettings settings) {
    onTables(settings, TableClaim::release);
  }

  @Override
  public void remove(StoreSettings settings) {
    onTables(settings, TableClaim::remove);
  }

  private void onTables(StoreSettings settings, Consumer<TableClaim> step) {
    try (JdbcCluster cluster = cluster(settings)) {
      step.accept(new TableClaim(cluster));
    } catch (StoreException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  JdbcCluster cluster(StoreSettings settings) {
    return new JdbcCluster(settings, access(settings));
  }
}
