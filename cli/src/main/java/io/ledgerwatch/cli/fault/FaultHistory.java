package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.harness.facts.Application;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import io.ledgerwatch.report.AppliedFault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every deed and application that is known, and the report's faults that follow from them. */
final class FaultHistory {
  private final Plan plan;
  private final Map<Integer, Map<String, FaultRecord>> byNumber = new HashMap<>();
  private final Map<Integer, Application> heard = new HashMap<>();
  private final Set<Integer> changed = new LinkedHashSet<>();

  FaultHistory(Plan plan) {
    this.plan = plan;
  }

  /** Gives the deeds and the applications of which more is known now. */
  FaultRecords add(FaultRecords record) {
    return new FaultRecords(
        add(record.deeds()), hear(record.applications()), List.of(), List.of(), List.of(), 0);
  }

  private List<Application> hear(List<Application> applications) {
    List<Application> news = new ArrayList<>();
    for (Application one : applications) {
      Application before = heard.get(one.number());
      Application now = heard.merge(one.number(), one, Application::merge);
      if (!now.equals(before)) {
        news.add(now);
        changed.add(now.number());
      }
    }
    return news;
  }

  private List<FaultRecord> add(List<FaultRecord> deeds) {
    List<FaultRecord> news = new ArrayList<>();
    for (FaultRecord deed : deeds) {
      Map<String, FaultRecord> nodes =
          byNumber.computeIfAbsent(deed.number(), any -> new LinkedHashMap<>());
      FaultRecord before = nodes.get(deed.node());
      FaultRecord now = before == null ? deed : before.merge(deed);
      boolean wasApplied = before != null && before.applied();
      if (now.applied() && !wasApplied) {
        // The report lists the nodes in the order in which they were counted.
        nodes.remove(now.node());
      }
      nodes.put(now.node(), now);
      if (!now.equals(before)) {
        news.add(now);
        if (now.applied() && (before == null || !now.equals(before.with(now.undo())))) {
          changed.add(now.number());
        }
      }
    }
    return news;
  }

  Map<String, FaultRecord> of(int number) {
    Map<String, FaultRecord> deeds = new LinkedHashMap<>(byNumber.getOrDefault(number, Map.of()));
    Stream.ofNullable(heard.get(number))
        .flatMap(application -> application.deeds().stream())
        .forEach(deed -> deeds.merge(deed.node(), deed, FaultRecord::merge));
    return deeds;
  }

  void tellChanges(Consumer<AppliedFault> listener) {
    for (int number : changed) {
      List<FaultRecord> hits = of(number).values().stream().filter(FaultRecord::applied).toList();
      if (!hits.isEmpty()) {
        listener.accept(fault(hits));
      }
    }
    changed.clear();
  }

  private AppliedFault fault(List<FaultRecord> hits) {
    Effect effect = plan.faults().get(hits.get(0).fault()).effect();
    Stream<String> details =
        hits.stream()
            .filter(hit -> !hit.detail().isEmpty())
            .map(hit -> hit.node() + ": " + hit.detail());
    List<Long> ends = hits.stream().map(FaultRecord::untilMillis).filter(Objects::nonNull).toList();
    return new AppliedFault(
        hits.get(0).number(),
        effect.verb(),
        hits.stream().map(FaultRecord::node).toList(),
        hits.stream().mapToLong(FaultRecord::atMillis).min().orElseThrow(),
        ends.size() < hits.size() ? null : ends.stream().max(Long::compare).orElseThrow(),
        Stream.concat(Stream.of(effect.detail()), details)
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining("; ")));
  }
}
