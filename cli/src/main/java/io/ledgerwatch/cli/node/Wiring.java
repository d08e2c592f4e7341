package io.ledgerwatch.cli.node;

import io.ledgerwatch.api.StoreSettings;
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

  /** A saved run may have no list of followers. */
  public Wiring {
    followers = Objects.requireNonNullElse(followers, List.of());
  }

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
    String json =
        RunFolder.read(folder.wiring())
            .orElseThrow(() -> new UsageException(folder.root() + " is not the folder of a run"));
    return Json.MAPPER.readValue(json, Wiring.class);
  }
}
