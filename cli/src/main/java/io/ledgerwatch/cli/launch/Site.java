package io.ledgerwatch.cli.launch;

import io.ledgerwatch.api.kit.Ports;
import io.ledgerwatch.cli.node.Secret;
import io.ledgerwatch.cli.plan.Address;
import io.ledgerwatch.cli.plan.Node;
import io.ledgerwatch.cli.plan.Placement;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Spelling;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.process.Shell;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.wire.Tls;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This machine's part in a run.
 *
 * @param host its name in the fleet; null for a run on one machine
 * @param nodes those that it starts, less the members of a real store
 * @param first whether it does what only one launcher may do
 * @param watchesClosely whether it polls often and arms bugs. In a large fleet only a few do, or
 *     the launchers would load the auditors more than the run does
 * @param polling that of the hosts that do not watch closely
 */
record Site(
    @Nullable String host,
    List<Node> nodes,
    Map<String, Address> addresses,
    String bind,
    boolean loopback,
    boolean first,
    boolean watchesClosely,
    Polling polling) {
  private static final Duration GIVING_WAY = Duration.ofSeconds(5);
  private static final int SMALL_FLEET = 40;

  static Site of(Plan plan, @Nullable String host, Ports ports) {
    Topology topology = Topology.of(plan).without(Node.Role.MEMBER);
    Plan.Fleet fleet = plan.fleet();
    if (fleet != null) {
      return inFleet(topology, fleet, host, Roster.of(Topology.of(plan).spec(plan)));
    }
    if (host != null) {
      throw new UsageException("--host needs a plan with fleet.hosts or fleet.hosts_file");
    }
    Map<String, Address> addresses = new LinkedHashMap<>();
    for (Node node : topology.nodes()) {
      addresses.put(node.name(), new Address(Address.LOOPBACK, ports.getAsInt()));
    }
    return new Site(
        null, topology.nodes(), addresses, Address.LOOPBACK, true, true, true, Polling.CLOSELY);
  }

  Polling ownPolling() {
    return watchesClosely ? Polling.CLOSELY : polling;
  }

  Duration pollPeriod() {
    return ownPolling().usual();
  }

  /** The time in which every host that is in reach learns what one has said. */
  Duration linger() {
    return polling.usual().multipliedBy(3).plusSeconds(4);
  }

  /**
   * A fleet's ports are fixed by the plan, so they may be taken, if only by a launcher that is
   * giving way.
   */
  void checkPorts() {
    checkPorts(nodes);
  }

  void checkPorts(List<Node> some) {
    long deadline =
        System.nanoTime() + (host == null ? 0 : pollPeriod().plus(GIVING_WAY).toNanos());
    for (Node node : some) {
      int port = address(node).port();
      if (!Shell.await(() -> Ports.isFree(bind, port), deadline)) {
        throw new UsageException(
            "cannot listen on %s: the port is taken (change fleet.base_port), or %s is not this machine"
                .formatted(new Address(bind, port), host));
      }
    }
  }

  Address address(Node node) {
    return Objects.requireNonNull(addresses.get(node.name()));
  }

  private static Site inFleet(
      Topology topology, Plan.Fleet fleet, @Nullable String host, Roster roster) {
    List<String> hosts = fleet.hosts();
    if (host == null) {
      throw new UsageException("the plan has a fleet: run it on every host with --host NAME");
    }
    Placement placement = Placement.of(topology, fleet);
    List<Node> nodes = placement.byHost().get(host);
    if (nodes == null) {
      throw new UsageException(
          "--host " + host + " is not in the plan's fleet; " + Spelling.hint(host, hosts));
    }
    boolean loopback = isLoopback(host) && hosts.stream().allMatch(Site::isLoopback);
    Secret.token(loopback);
    checkFiles(fleet.tls());
    // The first commit group's leader is the busiest node of a fast fleet.
    List<String> commits = topology.names(Node.Role.COMMIT);
    List<String> lastGroup = commits.subList(Math.max(0, commits.size() - 3), commits.size());
    boolean close =
        hosts.size() <= SMALL_FLEET
            || hosts.indexOf(host) < 3
            || nodes.stream().map(Node::name).anyMatch(lastGroup::contains);
    // A machine's own name often stands for a loopback address there, which others cannot reach.
    boolean exact = loopback || NetUtil.createByteArrayFromIpAddressString(host) != null;
    return new Site(
        host,
        nodes,
        placement.addresses(),
        exact ? host : "0.0.0.0",
        loopback,
        hosts.indexOf(host) == 0,
        close,
        Polling.among(hosts.size(), roster));
  }

  private static boolean isLoopback(String host) {
    InetSocketAddress address = new InetSocketAddress(host, 0);
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  private static void checkFiles(@Nullable Tls tls) {
    if (tls != null) {
      for (String file : List.of(tls.certificate(), tls.key(), tls.authority())) {
        if (!Files.isReadable(Path.of(file))) {
          throw new UsageException("the TLS file " + file + " cannot be read");
        }
      }
    }
  }
}
