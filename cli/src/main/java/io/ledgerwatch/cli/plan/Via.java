package io.ledgerwatch.cli.plan;

import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Ledgerwatch's own faults on a team's hosts: {@code store.commands.via} and {@code [store.host]}.
 * Each becomes an ordinary command of the plan, so it is applied, owed and undone like the team's.
 *
 * @param prefix shell text that runs the words after it on a member's host
 * @param start what starts the member there; empty if the plan does not say
 * @param port where the member listens there; 0 if that is its endpoint's port
 * @param data its folder there, with {@code $2} for its number; empty if the plan does not say
 * @param own the names of the commands that the team wrote
 */
public record Via(
    String prefix,
    String start,
    int port,
    List<Integer> otherPorts,
    String data,
    boolean mayDestroyData,
    Set<String> own) {
  public static final String PACKET_LOSS = "packet-loss";
  public static final String FULL_DISK = "full-disk";

  /** A host ends its faults by itself once it has not heard from the launcher for this long. */
  public static final Duration LEASE = Duration.ofSeconds(40);

  /** The status of a bridge or a ring that is in force, and has had no packet to drop. */
  public static final int NO_TRAFFIC = 75;

  /**
   * The status of a step that has run {@code start}, after which the member does not listen yet.
   */
  public static final int NOT_UP = 76;

  /**
   * The status of a step that has done its work, and found an expected fault no longer in force.
   */
  public static final int LAPSED = 77;

  private static final String VIA = "via";
  private static final String START = "start";
  private static final int LAST_PORT = 65_535;
  private static final String ENDPOINTS = resource("endpoints.sh");
  private static final String SENDER = ENDPOINTS + resource("send.sh");
  private static final String PROGRAM =
      "no_traffic=%d not_up=%d lapsed=%d delayer=%s\n"
              .formatted(NO_TRAFFIC, NOT_UP, LAPSED, Words.argument(resource("delayer.pl")))
          + ENDPOINTS
          + Stream.of(
                  "base",
                  "processes",
                  "member",
                  "needs",
                  "lease",
                  "signals",
                  "firewall",
                  "disk",
                  "steps")
              .map(part -> resource(part + ".sh"))
              .collect(Collectors.joining());

  /**
   * A built-in fault.
   *
   * @param needs what it needs of a host, in the words of the program's probe
   */
  public record Step(String command, String undo, List<String> needs) {
    Step(String command, String undo, String... needs) {
      this(command, undo, List.of(needs));
    }
  }

  public static final List<Step> STEPS =
      List.of(
          new Step("kill", Effect.RESTART, "signals"),
          new Step("pause", "resume", "signals"),
          new Step("partition", Effect.HEAL, "firewall"),
          new Step("partition-inbound", Effect.HEAL, "firewall"),
          new Step("partition-outbound", Effect.HEAL, "firewall"),
          new Step("isolate", Effect.HEAL, "peers"),
          new Step("isolate-bridge", Effect.HEAL, "peers"),
          new Step("isolate-ring", Effect.HEAL, "peers"),
          new Step("isolate-flapping", Effect.HEAL, "peers"),
          new Step(PACKET_LOSS, Effect.UNDO + PACKET_LOSS, "firewall"),
          new Step("slow", Effect.UNDO + "slow", "queue"),
          new Step(FULL_DISK, Effect.UNDO + FULL_DISK, "own_disk"),
          new Step("wipe", Effect.RESTART, "signals", "data"),
          new Step("corrupt", Effect.RESTART, "signals", "data"),
          new Step("corrupt-truncate", Effect.RESTART, "signals", "data"));

  /** Takes its own keys out of a plan's commands, if those have a prefix. */
  static Optional<Via> read(PlanTable store, Map<String, String> commands, boolean throwaway) {
    if (!commands.containsKey(VIA)) {
      store.forbid("is for the hosts that store.commands.via reaches", "host");
      return Optional.empty();
    }
    if (throwaway) {
      throw store
          .table("commands")
          .error(VIA, "needs store.endpoints: it is for a cluster that you run");
    }
    PlanTable host = store.table("host").only("port", "other_ports", "data", "may_destroy_data");
    List<Integer> others = new ArrayList<>();
    if (host.has("other_ports")) {
      host.value("other_ports").forEach(one -> others.add(one.isInt() ? one.asInt() : 0));
      if (!host.value("other_ports").isArray()
          || others.stream().anyMatch(one -> one < 1 || one > LAST_PORT)) {
        throw host.expected("other_ports", "a list of ports, such as [8008]");
      }
    }
    String data = host.text("data", "");
    if (host.has("data") && !data.startsWith("/")) {
      throw host.expected("data", "an absolute path on the member's host");
    }
    return Optional.of(
        new Via(
            Objects.requireNonNull(commands.remove(VIA)).strip(),
            Objects.requireNonNullElse(commands.remove(START), ""),
            host.count("port", 0, 1, LAST_PORT),
            List.copyOf(others),
            data,
            host.flag("may_destroy_data", false),
            Set.copyOf(commands.keySet())));
  }

  /** Writes its keys into the table {@code [store]}. */
  void write(ObjectNode store) {
    ObjectNode commands = store.withObjectProperty("commands").put(VIA, prefix);
    if (!start.isEmpty()) {
      commands.put(START, start);
    }
    ObjectNode host = store.withObjectProperty("host").put("may_destroy_data", mayDestroyData);
    if (port > 0) {
      host.put("port", port);
    }
    if (!data.isEmpty()) {
      host.put("data", data);
    }
    otherPorts.forEach(host.putArray("other_ports")::add);
  }

  /** By name, the built-in commands that this plan has. */
  Map<String, String> commands() {
    Map<String, String> commands = new LinkedHashMap<>();
    for (Step step : STEPS) {
      if (lack(step).isEmpty()) {
        commands.put(step.command, script(step.command));
        commands.put(step.undo, script(step.undo));
      }
    }
    return commands;
  }

  /** Whether the plan's command of this name is a built-in one. */
  public boolean provides(String command) {
    return STEPS.stream()
        .anyMatch(
            step -> List.of(step.command, step.undo).contains(command) && lack(step).isEmpty());
  }

  /**
   * Why the plan does not have a built-in fault, if it does not. A team's command cannot end what a
   * built-in one did, or the reverse, so one such command replaces all that share its undo.
   */
  public Optional<String> lack(Step step) {
    List<String> rivals = new ArrayList<>(Effect.commandsEndedBy(step.undo));
    Collections.addAll(rivals, step.command, step.undo, Effect.UNDO + step.command);
    Optional<String> rival = rivals.stream().filter(own::contains).findFirst();
    if (rival.isPresent()) {
      return Optional.of(
          "the plan's own store.commands.%s takes the place of the built-in commands"
              .formatted(rival.get()));
    }
    boolean destroys = step.needs.contains("data");
    boolean fills = step.command.equals(FULL_DISK);
    if ((fills || step.undo.equals(Effect.RESTART)) && start.isEmpty()) {
      return Optional.of("the built-in one needs store.commands.start");
    }
    if ((fills || destroys) && data.isEmpty()) {
      return Optional.of("the built-in one needs store.host.data");
    }
    return Optional.of("the built-in one needs store.host.may_destroy_data = true")
        .filter(text -> destroys && !mayDestroyData);
  }

  /**
   * A command that runs one step of the program on a member's host. Some prefixes have a shell read
   * their arguments again and some do not, so all text travels on the standard input, quoted.
   */
  public String script(String step) {
    String ports = otherPorts.stream().map(String::valueOf).collect(Collectors.joining(" "));
    String fixed =
        "start=%s data=%s port=%s other_ports='%s' lease=%d\n"
            .formatted(
                Words.argument(start),
                Words.argument(data).replace("$2", "'\"$number\"'"),
                port == 0 ? "" : port,
                ports,
                LEASE.toSeconds());
    // The steps that end a fault have the host's notes, and must not wait for a name server.
    boolean locates =
        List.of("probe", "sweep").contains(step)
            || STEPS.stream().anyMatch(one -> one.command.equals(step));
    return "(step=%s locates=%s program=%s\n%s) | %s sh\n"
        .formatted(step, locates, Words.argument(fixed + PROGRAM), SENDER, prefix);
  }

  private static String resource(String name) {
    try (InputStream in = Objects.requireNonNull(Via.class.getResourceAsStream("host/" + name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
