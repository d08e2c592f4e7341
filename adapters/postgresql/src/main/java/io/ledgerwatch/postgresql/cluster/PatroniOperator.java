package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.postgresql.client.Replication;
import io.ledgerwatch.postgresql.cluster.ManagedServer.State;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Does for a cluster under Patroni only what Patroni leaves to people: it orders a switchover, has
 * a standby that cannot catch up cloned anew, and starts again when no member has any data.
 */
final class PatroniOperator implements Operator {
  /** How long a standby may stand still, though its Patroni reaches etcd and there is a leader. */
  private static final Duration STUCK = Duration.ofSeconds(20);

  private static final Pattern ETCD_SEEN = Pattern.compile("\"dcs_last_seen\": [0-9]+");

  private final List<ManagedServer> members;
  private final Patroni patroni;
  private final String configuration;
  private final String password;
  private final Consumer<ManagedServer> ready;
  private final Map<ManagedServer, Standstill> standstills = new ConcurrentHashMap<>();
  private boolean founding;
  private volatile @Nullable ManagedServer primary;

  private record Standstill(long sinceNanos, long position, String etcdSeen) {}

  /** {@code ready} does whatever a new primary needs before the subscriber follows it. */
  PatroniOperator(
      List<ManagedServer> members,
      Control control,
      Patroni patroni,
      String configuration,
      Consumer<ManagedServer> ready) {
    this.members = members;
    this.patroni = patroni;
    this.configuration = configuration;
    this.ready = ready;
    password = control.read(Control.PASSWORD);
  }

  @Override
  public synchronized boolean tend() {
    if (!founding && members.stream().noneMatch(ManagedServer::hasData)) {
      patroni.etcd().begin(configuration);
      members.get(0).order("create");
      founding = true;
    }
    ManagedServer leader = leader().orElse(null);
    if (leader == null) {
      primary = null;
      standstills.clear();
      return false;
    }
    if (!leader.equals(primary)) {
      members.get(0).order("wait");
      founding = false;
      ready.accept(leader);
      primary = leader;
      leader.announce();
    }
    return haveSubscriberSlot()
        && Replication.ailment(members.stream().map(ManagedServer::asSuperuser).toList()).isEmpty();
  }

  @Override
  public Optional<ManagedServer> primary() {
    return Optional.ofNullable(primary);
  }

  /** Patroni names its synchronous standby in etcd only seconds after the server has it. */
  @Override
  public Optional<String> ailment() {
    if (!haveSubscriberSlot()) {
      return Optional.of("Patroni has yet to copy the subscriber's slot to a standby");
    }
    return patroni.options().synchronous() && answering("/synchronous").isEmpty()
        ? Optional.of("Patroni has no standby that it may promote")
        : Operator.super.ailment();
  }

  /** Patroni refuses the order while it rewinds, recovers or clones that member. */
  @Override
  public void keepUp(ManagedServer standby, ManagedServer primary) {
    Standstill last = standstills.remove(standby);
    Optional<State> state = standby.state();
    if (state.filter(State::streaming).isPresent()) {
      return;
    }
    long position = state.map(each -> each.at().newest()).orElse(0L);
    String status = rest(standby).get("/patroni", PostgresServer.QUICK).text();
    String seen = ETCD_SEEN.matcher(status).results().map(MatchResult::group).findAny().orElse("");
    long now = System.nanoTime();
    long since =
        last != null && last.position == position && !last.etcdSeen.equals(seen)
            ? last.sinceNanos
            : now;
    if (now - since > STUCK.toNanos()) {
      rest(standby).post("/reinitialize", Map.of("force", false), PostgresServer.USUAL);
    } else {
      standstills.put(standby, new Standstill(since, position, seen));
    }
  }

  /** A leader that is down takes no order, and is replaced when its lease ends. */
  @Override
  public void failover() {
    ManagedServer old = primary;
    Retry.within(
        patroni.options().ttl().plus(PostgresServer.SLOW),
        "Patroni did not switch over",
        () -> {
          if (old != null && leader().equals(Optional.of(old))) {
            rest(old).post("/switchover", Map.of("leader", old.name()), PostgresServer.SLOW);
          }
          if (leader().filter(now -> !now.equals(old)).isEmpty()) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "no other member leads");
          }
        });
  }

  private boolean haveSubscriberSlot() {
    return !members.get(0).asRun().options().keepsSubscriberSlot()
        || Pool.askEach(
                    members,
                    each -> each.asSuperuser().call(PostgresServer.QUICK, Subscriber.SLOT::start))
                .values()
                .stream()
                .filter(Optional::isPresent)
                .count()
            == members.size();
  }

  /** The member that runs as the primary, and whose Patroni holds the lease. */
  private Optional<ManagedServer> leader() {
    return answering("/primary");
  }

  private Optional<ManagedServer> answering(String healthCheck) {
    return Pool.askEach(members, member -> rest(member).get(healthCheck, PostgresServer.QUICK).ok())
        .entrySet()
        .stream()
        .filter(Map.Entry::getValue)
        .map(answer -> members.get(answer.getKey()))
        .findAny();
  }

  private PatroniHttp rest(ManagedServer member) {
    return patroni.rest(member.name(), password);
  }
}
