package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.Servers;
import io.ledgerwatch.cli.plan.Topology;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.cli.plan.Via;
import io.ledgerwatch.cli.process.Secrets;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a member's host says of the built-in faults that it can have. Asking applies none.
 *
 * @param lines its answer: {@code member TEXT}, {@code socket ID} for each on which the server
 *     listens, {@code unplaced} if the endpoint's address is not its own, and {@code lacks NEED
 *     TEXT} for each thing it lacks
 */
public record HostProbe(String node, Via via, List<String> lines) {
  private static final String ANY = "any";
  private static final String SOCKET = "socket ";

  /** Asks the host of each of the plan's endpoints; none if the plan has no prefix. */
  public static List<HostProbe> ofEachMember(Plan plan) {
    Secrets.learn(plan);
    Servers servers = Servers.of(plan.store().settings());
    List<HostProbe> hosts =
        plan.store().via().stream()
            .flatMap(via -> servers.all().stream().map(server -> ask(via, servers, server)))
            .toList();
    Map<String, String> mixedUp = mixedUp(hosts, servers);
    return hosts.stream().map(host -> host.besides(hosts, mixedUp)).toList();
  }

  /** By member, the lack of a prefix that confuses it with another behind tunnels. */
  private static Map<String, String> mixedUp(List<HostProbe> hosts, Servers servers) {
    Map<String, String> lacks = new HashMap<>();
    for (int i = 0; i < hosts.size(); i++) {
      HostProbe host = hosts.get(i);
      Servers.Server member = servers.all().get(i);
      if (hosts.size() > 1 && host.lines.contains("unplaced")) {
        new TunnelTrial(new Hosts(host.via), servers)
            .takenFor(member)
            .ifPresent(
                other -> {
                  String lack =
                      "lacks any a store.commands.via that leads to the right member: for %s it leads to %s"
                          .formatted(other.endpoint(), member.endpoint());
                  lacks.put(host.node, lack);
                  lacks.putIfAbsent(other.node().name(), lack);
                });
      }
    }
    return lacks;
  }

  /**
   * Behind published ports, only this shows that the prefix leads to one server for two members.
   */
  private HostProbe besides(List<HostProbe> hosts, Map<String, String> mixedUp) {
    List<String> sockets = after(SOCKET).toList();
    Stream<String> lacks =
        hosts.stream()
            .filter(other -> !other.node.equals(node))
            .filter(other -> other.after(SOCKET).anyMatch(sockets::contains))
            .map(
                other ->
                    "lacks any a server of its own: store.commands.via leads to the same one for "
                        + other.node);
    lacks = Stream.concat(lacks, Stream.ofNullable(mixedUp.get(node)));
    return new HostProbe(node, via, Stream.concat(lines.stream(), lacks).toList());
  }

  /** Refuses a plan with a built-in fault that one of its hosts cannot have. */
  public static void check(Plan plan) {
    if (plan.faults().stream().anyMatch(one -> plan.store().isBuiltIn(one.effect().command()))) {
      check(plan, ofEachMember(plan));
    }
  }

  /** The same, for hosts that have answered already. */
  public static void check(Plan plan, List<HostProbe> hosts) {
    List<Plan.Fault> faults =
        plan.faults().stream()
            .filter(one -> plan.store().isBuiltIn(one.effect().command()))
            .toList();
    Topology topology = Topology.of(plan);
    for (HostProbe host : hosts) {
      for (Plan.Fault fault : faults) {
        boolean mayHit =
            topology.candidates(fault.target()).stream()
                .anyMatch(one -> one.name().equals(host.node));
        Optional<String> lack =
            Via.STEPS.stream()
                .filter(step -> mayHit && step.command().equals(fault.effect().command()))
                .findFirst()
                .flatMap(host::lack);
        if (lack.isPresent()) {
          throw new UsageException(
              "faults[%d].action: %s cannot have \"%s\": %s"
                  .formatted(
                      plan.faults().indexOf(fault), host.node, fault.effect().verb(), lack.get()));
        }
      }
    }
  }

  private static HostProbe ask(Via via, Servers servers, Servers.Server server) {
    List<String> lines;
    try {
      lines = new Hosts(via).ask("probe", servers, server);
    } catch (IOException e) {
      lines = List.of("lacks any a way in: store.commands.via " + e.getMessage());
    }
    if (lines.stream().noneMatch(line -> line.startsWith("member ") || line.startsWith("lacks "))) {
      lines =
          List.of(
              "lacks any a store.commands.via that passes its input on, as `docker exec -i` does");
    }
    return new HostProbe(server.node().name(), via, lines.stream().map(Words::printable).toList());
  }

  /** Whether the prefix leads to a host on which the member was found. */
  public boolean isUsable() {
    return after("lacks " + ANY + " ").findAny().isEmpty();
  }

  /** A line for the member, one for the faults that it can have, and one for each lack. */
  public List<String> summary() {
    if (!isUsable()) {
      return after("lacks " + ANY + " ").map(lack -> node + " lacks " + lack).toList();
    }
    Map<String, List<String>> byLack = new LinkedHashMap<>(Map.of("", new ArrayList<>()));
    for (Via.Step step : Via.STEPS) {
      byLack
          .computeIfAbsent(
              via.lack(step).or(() -> lack(step)).orElse(""), lack -> new ArrayList<>())
          .add(step.command());
    }
    List<String> summary =
        new ArrayList<>(after("member ").map(what -> node + " is " + what).toList());
    byLack.forEach(
        (lack, steps) ->
            summary.add(
                lack.isEmpty()
                    ? "%s can have %s"
                        .formatted(
                            node, steps.isEmpty() ? "no built-in fault" : String.join(", ", steps))
                    : "%s cannot have %s: %s".formatted(node, String.join(", ", steps), lack)));
    return summary;
  }

  private Optional<String> lack(Via.Step step) {
    return Stream.concat(Stream.of(ANY), step.needs().stream())
        .flatMap(need -> after("lacks " + need + " "))
        .findFirst()
        .map(lack -> "its host lacks " + lack);
  }

  private Stream<String> after(String start) {
    return lines.stream()
        .filter(line -> line.startsWith(start))
        .map(line -> line.substring(start.length()));
  }
}
