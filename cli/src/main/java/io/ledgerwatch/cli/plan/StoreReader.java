package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.Options;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads the systems under test: {@code [store]} and {@code [[followers]]}. */
final class StoreReader {
  private static final String PREFIX = "ledgerwatch/";
  private static final int MAX_FOLLOWERS = 16;
  private static final String HOLDS_CREDENTIALS =
      "holds credentials, which would appear in the report";

  private StoreReader() {}

  static Plan.Store store(
      PlanTable table,
      Style style,
      int shards,
      int gateways,
      int commitGroups,
      Ingredients ingredients) {
    table.only(
        "kind",
        "shards",
        "endpoints",
        Options.WRITE_ENDPOINT,
        "prefix",
        "history",
        "history_budget",
        "gateways",
        "commit_groups",
        "jars",
        "options",
        "settings",
        "commands",
        "host",
        "upgrade_to");
    String kind = table.name("kind", Plan.Store.DEFAULT_KIND);
    if (!kind(table).hasEndpoints()) {
      table.forbid(
          "the " + kind + " store is started by the run; set store.kind",
          "endpoints",
          Options.WRITE_ENDPOINT);
    }
    List<String> endpoints = endpoints(table);
    if (!endpoints.isEmpty() && !table.table("settings").asTexts().isEmpty()) {
      throw table.error(
          "settings", "are for a throwaway cluster; Ledgerwatch never reconfigures yours");
    }
    List<Path> jars = table.texts("jars").stream().map(table::resolve).toList();
    if (!kind(table).hasEndpoints() || !endpoints.isEmpty()) {
      table.forbid("is for a throwaway cluster of a real store", "upgrade_to");
    }
    Optional<String> upgradeTo =
        table.has("upgrade_to")
            ? Optional.of(table.resolve(table.text("upgrade_to", "")).toAbsolutePath().toString())
            : Optional.empty();
    Map<String, String> commands =
        new TreeMap<>(commands(table.table("commands"), endpoints.isEmpty()));
    Optional<Via> via = Via.read(table, commands, endpoints.isEmpty());
    via.ifPresent(builtIn -> commands.putAll(builtIn.commands()));
    return new Plan.Store(
        kind,
        shards,
        gateways,
        commitGroups,
        table.flag("history", true),
        table.size("history_budget", 512 * Units.MB, 64 << 10, 2 * Units.GB),
        endpoints,
        table.text("prefix", PREFIX),
        jars.stream().map(Path::toString).toList(),
        options(table),
        withoutSecrets(table.table("settings")),
        style,
        commands,
        via,
        upgradeTo,
        ingredients);
  }

  /**
   * An adapter is given the write endpoint as an option, and the whole path of a setup or a server.
   */
  private static Map<String, String> options(PlanTable table) {
    table.table("options").forbid("is a key of [store] itself", Options.WRITE_ENDPOINT);
    Map<String, String> options = withoutSecrets(table.table("options"));
    if (table.has(Options.WRITE_ENDPOINT)) {
      String endpoint = table.text(Options.WRITE_ENDPOINT, "");
      if (endpoint.contains("@")) {
        throw table.error(Options.WRITE_ENDPOINT, HOLDS_CREDENTIALS);
      }
      options.put(Options.WRITE_ENDPOINT, endpoint);
    }
    options.computeIfPresent(
        "setup", (key, path) -> table.resolve(path).toAbsolutePath().toString());
    // To another team's adapter, a bare name may mean a program on the path.
    options.computeIfPresent(
        "binary",
        (key, path) ->
            path.contains("/") || Files.exists(table.resolve(path))
                ? table.resolve(path).toAbsolutePath().toString()
                : path);
    return options;
  }

  static StoreKind kind(PlanTable table) {
    return StoreKind.named(table.name("kind", Plan.Store.DEFAULT_KIND));
  }

  private static Map<String, String> commands(PlanTable table, boolean throwaway) {
    Map<String, String> commands = table.asTexts();
    for (String key : commands.keySet()) {
      if (!key.matches("[a-z][a-z0-9_-]{0,39}")) {
        throw table.error(
            key, "an action's name has small letters, digits, hyphens and underscores");
      }
      TypedSecrets.refuseIn(table, key);
      if (commands.getOrDefault(key, "").isBlank()) {
        throw table.error(key, "is empty, so the fault would do nothing");
      }
      if (Effect.isBuiltIn(key, commands.keySet())) {
        if (throwaway) {
          throw table.error(key, "needs store.endpoints: it is for a cluster that you run");
        }
      } else if (key.startsWith(Effect.UNDO)
          && !commands.containsKey(key.substring(Effect.UNDO.length()))) {
        throw table.error(key, "ends an action that has no command");
      }
    }
    return commands;
  }

  /** A follower holds the store's rows, so it has the store's prefix and names by default. */
  static List<Follower> followers(PlanTable root, Plan.Store store) {
    List<Follower> followers = new ArrayList<>();
    for (PlanTable table : root.tables("followers")) {
      table.only("name", "kind", "endpoints", "prefix", "ordered", "options");
      String name = table.require("name", "kind", "endpoints").text("name", "");
      if (!name.matches("[A-Za-z0-9][\\w.-]{0,39}")) {
        throw table.expected("name", "up to 40 letters, digits, dots, hyphens and underscores");
      }
      if (name.matches("primary|replica-\\d+")
          || store.traits().reserves(name)
          || followers.stream().anyMatch(other -> other.name().equals(name))) {
        throw table.error("name", "another copy is named \"" + name + "\"");
      }
      String kind = table.name("kind", "");
      if (!StoreKind.named(kind).hasEndpoints()) {
        throw table.expected("kind", "the name of an adapter");
      }
      List<String> endpoints = endpoints(table);
      if (endpoints.isEmpty()) {
        throw table.expected("endpoints", "at least one");
      }
      if (kind.equals(Follower.LOG_KIND)) {
        table.forbid(
            "a topic's commits are rebuilt, so the order of its rows needs no promise", "ordered");
        if (store.endpoints().isEmpty()) {
          throw table.error(
              "kind", "needs store.endpoints: the connector must be running before the run");
        }
      }
      if (store.options().containsKey("account_key")
          && !store.options().containsKey("account_id")) {
        throw table.error(
            "kind",
            "needs store.options.account_id beside account_key: give both tables a unique bigint column for the accounts' numbers");
      }
      String prefix = table.text("prefix", store.prefix());
      Map<String, String> options = new TreeMap<>(withoutSecrets(table.table("options")));
      for (String key : List.of("account_table", "account_id", "account_balance")) {
        if ((kind.equals(store.kind()) || kind.equals(Follower.LOG_KIND))
            && store.options().containsKey(key)) {
          options.putIfAbsent(key, store.options().get(key));
        }
      }
      if (kind.equals(Follower.LOG_KIND) && store.options().containsKey("replication")) {
        options.putIfAbsent("replication", store.options().get("replication"));
      }
      options.putIfAbsent(
          Options.LOGIN_FROM,
          Options.FOLLOWER_LOGIN + name.toUpperCase(Locale.ROOT).replaceAll("\\W", "_"));
      StoreSettings settings =
          new StoreSettings(endpoints, prefix, false, options)
              .withIngredients(store.ingredients().ofAFollower(kind));
      Boolean ordered = table.has("ordered") ? table.flag("ordered", false) : null;
      followers.add(new Follower(name, kind, settings, ordered));
    }
    if (followers.size() > MAX_FOLLOWERS) {
      throw root.error("followers", "expected at most " + MAX_FOLLOWERS);
    }
    return List.copyOf(followers);
  }

  private static List<String> endpoints(PlanTable table) {
    List<String> endpoints = table.texts("endpoints");
    if (endpoints.stream().anyMatch(endpoint -> endpoint.contains("@"))) {
      throw table.error("endpoints", HOLDS_CREDENTIALS);
    }
    if (endpoints.stream().anyMatch(String::isEmpty)) {
      throw table.expected("endpoints", "no empty entry");
    }
    if (endpoints.stream().distinct().count() < endpoints.size()) {
      throw table.error("endpoints", "lists a member twice, which would be compared with itself");
    }
    return endpoints;
  }

  private static Map<String, String> withoutSecrets(PlanTable table) {
    Map<String, String> values = table.asTexts();
    for (String key : values.keySet()) {
      TypedSecrets.refuseSetting(table, key);
    }
    return values;
  }
}
