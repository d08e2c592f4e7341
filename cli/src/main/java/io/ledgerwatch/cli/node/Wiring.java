package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.ShardLayout;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.audit.Migration;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Mix;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.cli.adapter.AdapterLoader;
import io.ledgerwatch.cli.plan.Address;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.hosted.HostedAdapter;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.wire.Json;
import io.ledgerwatch.wire.Tls;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * All that the nodes of a run are told. It has nothing about bugs or faults, and no secret.
 *
 * @param size which only a hosted store is told. A saved run may have none
 * @param followers the downstream systems that Ledgerwatch only reads
 * @param history whether the store's row history is used
 * @param addresses of every node that Ledgerwatch itself implements
 * @param bind the address that this machine's nodes listen on
 * @param loopback whether the whole run stays on this machine
 */
public record Wiring(
    RunSpec spec,
    HostedAdapter.@Nullable Size size,
    String kind,
    StoreSettings settings,
    List<Follower> followers,
    List<String> jars,
    boolean history,
    Map<String, Address> addresses,
    String bind,
    boolean loopback,
    @Nullable Tls tls,
    int networkThreads) {

  public static final Migration MIGRATION =
      Migration.NONE
          .add(Bank.class, "terms", Terms.PLAIN)
          .add(HostedAdapter.Size.class, "commitGroups", 1)
          .add(RunSpec.class, "checks", List.of())
          .add(RunSpec.class, "keepsReceipts", false)
          .add(RunSpec.class, "writesDifferences", false)
          .add(RunSpec.class, "heapBytes", RunSpec.USUAL_HEAP_BYTES)
          .add(RunSpec.class, "likelyRate", 0L)
          .add(RunSpec.class, "readsEverySlot", false)
          .add(RunSpec.class, "startUp", RunSpec.ONE_MACHINE_START_UP)
          .add(ShardLayout.Shard.class, "hidden", List.of())
          .add(StoreSettings.class, "ingredients", List.of())
          .add(StoreSettings.class, "layout", ShardLayout.NONE)
          .add(StoreSettings.class, "settings", Map.of())
          .add(StoreSettings.class, "style", Style.CONDITIONAL)
          .add(Terms.class, "mix", Mix.PLAIN)
          .add(Terms.class, "overdraft", 0L)
          .add(Wiring.class, "followers", List.of())
          .add(Wiring.class, "size", null);

  private static final JsonMapper STORED = MIGRATION.on(Json.MAPPER.rebuild());

  /** The store, if its nodes are processes of this program. */
  public Optional<HostedStore> hostedStore() {
    return Optional.ofNullable(size)
        .flatMap(
            known -> AdapterLoader.hosted(kind).map(adapter -> adapter.layOut(settings, known)));
  }

  public Address address(String node) {
    return Objects.requireNonNull(addresses.get(node), node);
  }

  public InetSocketAddress resolve(String node) {
    return new InetSocketAddress(address(node).host(), address(node).port());
  }

  public static Wiring read(RunFolder folder) {
    return RunFolder.read(folder.wiring(), json -> STORED.readValue(json, Wiring.class))
        .orElseThrow(() -> new UsageException(folder.root() + " is not the folder of a run"));
  }
}
