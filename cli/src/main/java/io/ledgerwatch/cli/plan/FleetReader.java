package io.ledgerwatch.cli.plan;

import io.ledgerwatch.wire.Tls;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the {@code [fleet]} table, and the list of hosts that it may name. */
final class FleetReader {
  private static final int MAX_HOSTS = 10_000;
  private static final Pattern HOST =
      Pattern.compile("\\w[\\w.-]{0,252}|\\p{XDigit}*:\\p{XDigit}*:[\\p{XDigit}:]+");
  private static final String[] TLS_KEYS = {"tls_certificate", "tls_key", "tls_authority"};

  private final List<String> hosts = new ArrayList<>();
  private final Set<String> seen = new HashSet<>();

  private FleetReader() {}

  /** Null if the table names no hosts. */
  static Plan.@Nullable Fleet read(PlanTable fleet) {
    fleet.only(
        "hosts",
        "hosts_file",
        "base_port",
        "cores",
        "memory",
        "tls_certificate",
        "tls_key",
        "tls_authority");
    int basePort = fleet.count("base_port", 7400, 1, 65_535);
    int cores = fleet.count("cores", 1, 1, 1024);
    long memory = fleet.size("memory", 4 * Units.GB, 512 * Units.MB, 4096 * Units.GB);
    if (!fleet.has("hosts") && !fleet.has("hosts_file")) {
      fleet.forbid("needs fleet.hosts or fleet.hosts_file", TLS_KEYS);
      return null;
    }
    return new Plan.Fleet(new FleetReader().hosts(fleet), basePort, cores, memory, tls(fleet));
  }

  private List<String> hosts(PlanTable fleet) {
    String key = fleet.has("hosts") ? "hosts" : "hosts_file";
    if (fleet.has("hosts")) {
      fleet.forbid("give either hosts or hosts_file, not both", "hosts_file");
      fleet.texts(key).forEach(host -> add(host, cause -> fleet.error(key, cause)));
    } else {
      try {
        addAll(fleet.resolve(fleet.text(key, "")));
      } catch (UsageException inFile) {
        throw fleet.error(key, String.valueOf(inFile.getMessage()));
      }
    }
    if (hosts.isEmpty() || hosts.size() > MAX_HOSTS) {
      throw fleet.error(key, "expected 1 to 10,000 hosts, found " + hosts.size());
    }
    return List.copyOf(hosts);
  }

  private void addAll(Path file) {
    List<String> lines = TextFile.read(file).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String place = file + ":" + (i + 1) + ": ";
      String host = lines.get(i).replaceFirst("#.*", "").strip();
      if (!host.isEmpty()) {
        add(host, cause -> new UsageException(place + cause));
      }
    }
  }

  private void add(String host, Function<String, UsageException> error) {
    if (!HOST.matcher(host).matches()) {
      throw error.apply("\"%.80s\" is not one host name or address, with no port".formatted(host));
    }
    if (!seen.add(host.toLowerCase(Locale.ROOT))) {
      throw error.apply("\"" + host + "\" is listed twice");
    }
    hosts.add(host);
  }

  private static @Nullable Tls tls(PlanTable fleet) {
    if (List.of(TLS_KEYS).stream().noneMatch(fleet::has)) {
      return null;
    }
    fleet.require(TLS_KEYS);
    Function<String, String> file = key -> fleet.resolve(fleet.text(key, "")).toString();
    return new Tls(file.apply(TLS_KEYS[0]), file.apply(TLS_KEYS[1]), file.apply(TLS_KEYS[2]));
  }
}
