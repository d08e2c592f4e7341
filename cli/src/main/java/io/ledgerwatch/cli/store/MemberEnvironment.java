package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.kit.Options;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a throwaway member from taking its configuration from the user's shell. With {@code
 * ETCD_CONFIG_FILE} set, etcd ignores its flags and starts in the data folder of that file.
 */
final class MemberEnvironment {
  private static final List<String> PREFIXES =
      List.of(
          "ETCD",
          "MONGO",
          "PG",
          "PATRONI",
          "MYSQL",
          "MARIADB",
          "WSREP",
          "LEDGERWATCH_TOKEN",
          Options.STORE_LOGIN,
          Options.FOLLOWER_LOGIN);

  /** etcd 3.4 does not start on ARM without it. */
  private static final String KEPT = "ETCD_UNSUPPORTED_ARCH";

  private MemberEnvironment() {}

  /** Words to put before a command, so that it lacks the variables that configure a database. */
  static List<String> clearing(String kind, Set<String> variables) {
    String own = kind.toUpperCase(Locale.ROOT).replace('-', '_') + "_";
    List<String> unset =
        variables.stream()
            .filter(name -> name.startsWith(own) || PREFIXES.stream().anyMatch(name::startsWith))
            .filter(name -> !name.equals(KEPT))
            .sorted()
            .flatMap(name -> Stream.of("-u", name))
            .toList();
    return unset.isEmpty() ? unset : Stream.concat(Stream.of("env"), unset.stream()).toList();
  }
}
