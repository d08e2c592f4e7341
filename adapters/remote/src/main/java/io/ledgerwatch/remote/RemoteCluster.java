package io.ledgerwatch.remote;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ConfigurableCluster;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.remote.protocol.Message;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A throwaway cluster that the adapter lays out. */
final class RemoteCluster implements ConfigurableCluster {
  private static final int MAX_PORTS = 100;

  private final SharedLinks links;
  private @Nullable StoreSettings planned;
  private Map<String, String> loginOptions = Map.of();
  private List<String> confinement = List.of();

  RemoteCluster(SharedLinks links) {
    this.links = links;
  }

  @Override
  public List<Member> members(
      Path dir, IntSupplier freePorts, IntUnaryOperator front, StoreSettings settings) {
    planned = settings;
    return links.use(
        settings,
        calls -> {
          Message hello = RemoteAdapter.hello(calls, settings);
          long count = Calls.refusing(() -> hello.has("ports") ? hello.number("ports") : 0);
          if (count < 1 || count > MAX_PORTS) {
            throw new IllegalArgumentException(
                "store.endpoints is missing. Name at least one, in any form that the adapter understands;"
                    + " or, for a throwaway cluster, have its hello ask for 1 to "
                    + MAX_PORTS
                    + " ports");
          }
          int[] listen = IntStream.generate(freePorts).limit(count).toArray();
          return calls.required(
              "cluster",
              new Message()
                  .with("dir", dir.toString())
                  .with("listen", listen)
                  .with("dial", IntStream.of(listen).map(front).toArray()),
              calls.link().timeout(),
              reply -> {
                loginOptions = reply.has("options") ? reply.table("options") : Map.of();
                confinement = reply.has("confinement") ? reply.texts("confinement") : List.of();
                return reply.messages("members").stream().map(m -> member(dir, m)).toList();
              });
        });
  }

  @Override
  public Map<String, String> loginOptions() {
    return loginOptions;
  }

  /** An adapter that gave no options has no keys, and may never have heard of the call. */
  @Override
  public Map<String, String> makeKeys() {
    return loginOptions.isEmpty()
        ? Map.of()
        : links.use(
            Objects.requireNonNull(planned),
            calls ->
                calls.required(
                    "keys",
                    new Message(),
                    AdapterClient.PATIENCE,
                    reply -> reply.table("variables")));
  }

  @Override
  public List<String> confinement() {
    return confinement;
  }

  @Override
  public void initialize(StoreSettings settings) {
    Calls.refusing(() -> tell("initialize", settings));
  }

  @Override
  public void failover(StoreSettings settings) {
    if (!tell("failover", settings)) {
      throw new UnsupportedOperationException("the adapter offers no failover");
    }
  }

  @Override
  public void tend(StoreSettings settings) {
    tell("tend", settings);
  }

  private boolean tell(String name, StoreSettings settings) {
    return links
        .use(settings, calls -> calls.optional(name, new Message(), AdapterClient.PATIENCE, r -> r))
        .isPresent();
  }

  /** A wipe empties a member's folder, so it must be the run's own. */
  private static Member member(Path dir, Message member) {
    Path data = dir.resolve(member.text("dir")).normalize();
    if (!data.startsWith(dir.normalize()) || data.equals(dir.normalize())) {
      throw Message.garbled("a member's dir must be inside the one given");
    }
    return new Member(
        member.text("endpoint"), data, member.texts("command"), member.flag("follower", false));
  }
}
