package io.ledgerwatch.refstore;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.hosted.HostedAdapter;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.hosted.Switch;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The reference store as {@code store.kind = "reference"}. */
public final class RefStoreAdapter implements HostedAdapter {
  @Override
  public Optional<Electing> electing(StoreSettings settings) {
    return Optional.of(Electing.after(Duration.ofSeconds(2)));
  }

  @Override
  public String name() {
    return "reference";
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    Mode.of(settings.options());
    if (!settings.settings().isEmpty()) {
      throw new IllegalArgumentException("the reference store takes no [store.settings]");
    }
  }

  @Override
  public HostedStore layOut(StoreSettings settings, Size size) {
    return new HostedRefStore(
        RefStoreLayout.of(
                size.shards(),
                size.accounts(),
                size.workers(),
                size.gateways(),
                size.history(),
                size.historyBudgetBytes(),
                size.seed())
            .in(Mode.of(settings.options()))
            .withCommitGroups(size.commitGroups()));
  }

  @Override
  public boolean takesHolds() {
    return true;
  }

  @Override
  public boolean takesReads() {
    return true;
  }

  @Override
  public List<Switch> switches() {
    return Arrays.stream(Bug.values()).map(Bug::describe).toList();
  }

  @Override
  public Map<String, Map<String, String>> modes() {
    return new TreeMap<>(
        Map.of(
            "shared-versions", Map.of("shared_versions", "true"),
            "timestamps", Map.of("timestamps", "true"),
            "own-positions", Map.of("own_positions", "true"),
            "no-old-reads", Map.of("old_reads", "false"),
            "fresh-reads", Map.of("fresh_reads", "true")));
  }
}
