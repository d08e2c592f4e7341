package io.ledgerwatch.refstore;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.hosted.HostedAdapter;
import io.ledgerwatch.hosted.HostedStore;
import io.ledgerwatch.hosted.Switch;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
  public Set<Style> styles() {
    return EnumSet.of(Style.CONDITIONAL, Style.RELATIVE);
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
    if (settings.style() == Style.RELATIVE && size.commitGroups() > 1) {
      throw new IllegalArgumentException(
          "load.style = \"relative\" needs store.commit_groups = 1, as the leader that adds the"
              + " differences must see every balance");
    }
    return new HostedRefStore(
        RefStoreLayout.of(
                size.shards(),
                size.accounts(),
                size.workers(),
                size.gateways(),
                size.history(),
                size.historyBudgetBytes(),
                size.seed())
            .in(Mode.of(settings.options()).in(settings.style()))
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
