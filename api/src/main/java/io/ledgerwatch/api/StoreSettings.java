package io.ledgerwatch.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the plan says about a store. It is written to disk, so it holds no secret: an adapter reads
 * credentials from the environment, or from files that the options name.
 *
 * @param prefix where in the store the run may write
 * @param owned whether Ledgerwatch started this cluster, and so may compact and reconfigure it
 * @param options the plan's {@code [store.options]}, for the adapter to read. They include the
 *     plan's {@code write_endpoint}, and its {@code setup} as an absolute path
 * @param settings the plan's {@code [store.settings]}: server settings of a throwaway cluster
 * @param layout what is behind the endpoints, if they are routers
 * @param ingredients the spellings, shapes and upkeep jobs of this run
 */
public record StoreSettings(
    List<String> endpoints,
    String prefix,
    boolean owned,
    Map<String, String> options,
    Map<String, String> settings,
    Style style,
    ShardLayout layout,
    List<Ingredient> ingredients) {

  /** With no ingredients. */
  public StoreSettings(
      List<String> endpoints,
      String prefix,
      boolean owned,
      Map<String, String> options,
      Map<String, String> settings,
      Style style,
      ShardLayout layout) {
    this(endpoints, prefix, owned, options, settings, style, layout, List.of());
  }

  public StoreSettings(
      List<String> endpoints,
      String prefix,
      boolean owned,
      Map<String, String> options,
      Map<String, String> settings,
      Style style) {
    this(endpoints, prefix, owned, options, settings, style, ShardLayout.NONE);
  }

  public StoreSettings(
      List<String> endpoints, String prefix, boolean owned, Map<String, String> options) {
    this(endpoints, prefix, owned, options, Map.of(), Style.CONDITIONAL);
  }

  /** The same, with these options added or replaced. */
  public StoreSettings withOptions(Map<String, String> more) {
    Map<String, String> all = new TreeMap<>(options);
    all.putAll(more);
    return new StoreSettings(endpoints, prefix, owned, all, settings, style, layout, ingredients);
  }

  public StoreSettings withIngredients(List<Ingredient> others) {
    return new StoreSettings(endpoints, prefix, owned, options, settings, style, layout, others);
  }

  public StoreSettings with(ShardLayout behind) {
    return new StoreSettings(
        endpoints, prefix, owned, options, settings, style, behind, ingredients);
  }

  /** The same for some servers as a cluster of their own, such as one shard's members. */
  public StoreSettings at(List<String> servers) {
    return new StoreSettings(servers, prefix, owned, options, settings, style);
  }
}
