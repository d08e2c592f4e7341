package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * A real store's processes as nodes: {@code member-1} and so on or, if it is sharded, {@code
 * router-1}, {@code shard-1-1} and {@code config-1}. Those of the plan's endpoints come first.
 */
public record Servers(List<Server> all) {
  public static final String ROUTER = "router";
  public static final String FIRST_ROUTER = ROUTER + "-1";
  public static final String CONFIG = "config";

  private static final String SHARD = "shard-";

  /** A node, where it listens, and its number in its group, from 1. */
  public record Server(Node node, String endpoint, int number) {
    /** What the plan's commands are given. */
    public List<String> arguments() {
      return List.of(endpoint, Integer.toString(number));
    }
  }

  public static Servers of(StoreSettings settings) {
    ShardLayout layout = settings.layout();
    List<Server> all = new ArrayList<>();
    add(layout.sharded() ? ROUTER : Node.Role.MEMBER.label(), settings.endpoints(), all);
    for (int i = 0; i < layout.shards().size(); i++) {
      add(shard(i), layout.shards().get(i).members(), all);
    }
    add(CONFIG, layout.config(), all);
    return new Servers(List.copyOf(all));
  }

  /** The group of the shard with this index. */
  public static String shard(int index) {
    return SHARD + (index + 1);
  }

  /** Whether only a sharded store has such a target. */
  public static boolean needsShards(String target) {
    return target.matches("shard-leader|(router|config|shard-\\d+)(-\\d+)?");
  }

  public static boolean isShard(String group) {
    return group.startsWith(SHARD);
  }

  /** The shard, or {@code config}, whose leader this node can be. Empty on any other node. */
  public static String setOf(String node) {
    return node.matches("(config|shard-\\d+)-\\d+") ? node.substring(0, node.lastIndexOf('-')) : "";
  }

  public List<Server> in(String group) {
    return all.stream().filter(server -> server.node.group().equals(group)).toList();
  }

  /** The endpoints of all the other servers. */
  public List<String> othersThan(Server one) {
    return all.stream().filter(server -> !server.equals(one)).map(Server::endpoint).toList();
  }

  public Server named(String node) {
    return all.stream().filter(server -> server.node.name().equals(node)).findFirst().orElseThrow();
  }

  private static void add(String group, List<String> endpoints, List<Server> into) {
    for (int i = 1; i <= endpoints.size(); i++) {
      into.add(
          new Server(
              new Node(group + "-" + i, Node.Role.MEMBER, group, group), endpoints.get(i - 1), i));
    }
  }
}
