package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** An adapter whose history is a {@link Journal}. A subclass says how its database is reached. */
public abstract class JournalAdapter implements StoreAdapter {
  /** It connects to nothing, and refuses bad options. */
  protected abstract Access access(StoreSettings settings);

  @Override
  public Set<Style> styles() {
    return EnumSet.complementOf(EnumSet.of(Style.CUSTOM));
  }

  @Override
  public boolean takesHolds() {
    return true;
  }

  @Override
  public boolean takesReads() {
    return true;
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    JournalOptions.of(access(settings).options()).requireAmong(settings.endpoints());
  }

  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    return new EndpointSurvey(settings, access(settings)).members();
  }

  @Override
  public OptionalInt leader(StoreSettings settings) {
    try (JdbcCluster cluster = cluster(settings)) {
      return cluster.options().gateways()
          ? OptionalInt.empty()
          : OptionalInt.of(cluster.servers().indexOf(cluster.writer()));
    } catch (StoreException none) {
      return OptionalInt.empty();
    }
  }

  @Override
  public Optional<Electing> electing(StoreSettings settings) {
    return Optional.of(Electing.NEVER)
        .filter(any -> JournalOptions.of(access(settings).options()).gateways());
  }

  /** A term is the better name, as a dialect's identity may change with every restart. */
  @Override
  public Optional<String> leadingServer(StoreSettings settings) {
    try (JdbcCluster cluster = cluster(settings)) {
      JdbcServer writer = cluster.writer();
      return Stream.of("term", "identity")
          .map(key -> writer.call(JdbcServer.QUICK, connection -> writer.ask(connection, key)))
          .filter(name -> !name.isEmpty())
          .findFirst();
    }
  }

  @Override
  public Optional<String> ailment(StoreSettings settings) {
    try (JdbcCluster cluster = cluster(settings)) {
      cluster.writer();
      return Optional.empty();
    } catch (StoreException none) {
      return Optional.of("no single endpoint takes writes");
    }
  }

  @Override
  public StoreSettings withFollowers(StoreSettings settings) {
    DialectFile dialect = access(settings).tables().dialect();
    if (dialect.text("pass_gate").isEmpty() || dialect.text("close_gate").isEmpty()) {
      throw new IllegalArgumentException(
          "a plan with followers needs a dialect that has the keys pass_gate and close_gate");
    }
    return JournalOptions.followed(settings);
  }

  @Override
  public Store open(StoreSettings settings) {
    JdbcCluster cluster = cluster(settings);
    return new JournalStore(new JdbcStore(cluster, settings, JournalStore.KIND), cluster);
  }

  @Override
  public Store openFollower(StoreSettings settings) {
    Access access = access(settings);
    CopyKind kind =
        new CopyKind(CopyKind.History.NONE, false, access.options().flag("atomic"), true);
    JdbcCluster cluster = new JdbcCluster(settings, access);
    if (kind.atomic()) {
      cluster.servers().get(0).reads().watchForABalancer(System::nanoTime);
    }
    return new JdbcStore(cluster, settings, kind);
  }

  /** A refusal has every fault of the dialect that could be found. */
  @Override
  public List<String> claim(StoreSettings settings, Needs needs) {
    Access given = access(settings);
    // That trial commits an account, which a follower would take for the run's.
    boolean countsOnLocks =
        settings.style() == Style.LOCKING && !given.options().flag(JournalOptions.FOLLOWED);
    DialectProbe probe = new DialectProbe(settings.endpoints(), given);
    Set<String> faults = new LinkedHashSet<>(probe.faults());
    Access access = given.with(probe.tables());
    try (JdbcCluster cluster = new JdbcCluster(settings, access)) {
      new TableClaim(cluster).take(needs.accounts(), countsOnLocks, faults);
    } catch (StoreException | IllegalArgumentException e) {
      faults.add(String.valueOf(e.getMessage()));
    }
    if (!faults.isEmpty()) {
      throw new IllegalArgumentException(String.join(". Also, ", faults));
    }
    return given.tables().dialect().isSet("untried")
        ? List.of(
            "this dialect was written from the database's manual, and its authors have never run it")
        : List.of();
  }

  @Override
  public void release(StoreSettings settings) {
    onTables(settings, TableClaim::release);
  }

  @Override
  public void remove(StoreSettings settings) {
    onTables(settings, TableClaim::remove);
  }

  @Override
  public List<String> remains(StoreSettings settings) {
    try (JdbcCluster cluster = cluster(settings)) {
      return new TableClaim(cluster).remains();
    }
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
