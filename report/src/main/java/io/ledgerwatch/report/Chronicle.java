package io.ledgerwatch.report;

import io.ledgerwatch.audit.RunState;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers a run's {@link Story} in bounded space. Any thread may call it. */
public final class Chronicle {
  /** How far the members' logs are shown before a violation's commit, and after its alarm. */
  public static final long MARGIN_MILLIS = 5000;

  private final Positions positions = new Positions();

  /** Times are kept since 1970, because the start of load is not known at first. */
  private final Deque<Story.Lead> leaders = new ArrayDeque<>();

  private final Map<String, MemberLog> logs = new TreeMap<>();
  private final Map<String, Story.Acknowledged> acknowledged = new TreeMap<>();
  private final Map<String, Story.Bounds> earlierCommits = new TreeMap<>();

  /** Takes the store's answer, at that time, to the question of who leads. */
  public synchronized void leader(String set, @Nullable String node, Instant at) {
    long from = at.toEpochMilli();
    Story.Lead last =
        leaders.stream()
            .filter(lead -> lead.set().equals(set))
            .reduce((earlier, later) -> later)
            .orElse(null);
    if (last != null && from < last.toMillis()) {
      return; // A later question was answered sooner.
    }
    if (last != null && Objects.equals(last.node(), node)) {
      leaders.removeLastOccurrence(last);
      from = last.fromMillis();
    }
    leaders.addLast(new Story.Lead(node, from, at.toEpochMilli(), set));
    if (leaders.size() > Reporter.MAX_EVENTS) {
      leaders.removeFirst();
    }
  }

  /** Takes a line that a member has just logged. It must hold no secret. */
  public synchronized void logged(String node, Instant at, String line) {
    logs.computeIfAbsent(node, any -> new MemberLog()).add(at.toEpochMilli(), line);
  }

  /** Takes the reply to a transfer that is part of a violation. */
  public synchronized void acknowledged(
      String transfer, @Nullable String node, Instant after, Instant before) {
    acknowledged.put(
        transfer,
        new Story.Acknowledged(
            node, new Story.Bounds(after.toEpochMilli(), before.toEpochMilli())));
  }

  /** The last member that each set had named as its leader by then. */
  synchronized Map<String, String> leadersAt(Instant at) {
    Map<String, String> bySet = new TreeMap<>();
    for (Story.Lead lead : leaders) {
      if (lead.node() != null && lead.fromMillis() <= at.toEpochMilli()) {
        bySet.put(lead.set(), lead.node());
      }
    }
    return bySet;
  }

  synchronized void state(RunState state) {
    positions.add(state);
  }

  synchronized void add(Report earlier) {
    Instant start = earlier.loadStartedAt();
    if (start != null) {
      Story story = earlier.story();
      List<Story.Lead> all =
          Stream.concat(
                  leaders.stream(),
                  story.leaders().stream().map(lead -> shifted(lead, start.toEpochMilli())))
              .distinct()
              .sorted(Comparator.comparingLong(Story.Lead::toMillis))
              .toList();
      leaders.clear();
      leaders.addAll(all);
      story.logLines().forEach(l -> logged(l.node(), start.plusMillis(l.atMillis()), l.text()));
      story
          .acknowledged()
          .forEach((id, reply) -> acknowledged.put(id, shifted(reply, start.toEpochMilli())));
      earlierCommits.putAll(story.commits());
    }
  }

  synchronized Story story(
      @Nullable Instant loadStartedAt, List<Violation> violations, LongFunction<String> label) {
    if (loadStartedAt == null) {
      return Story.NONE;
    }
    long origin = loadStartedAt.toEpochMilli();
    Map<String, Story.Bounds> commits = new LinkedHashMap<>();
    Map<String, Story.Acknowledged> replies = new TreeMap<>();
    acknowledged.forEach((id, reply) -> replies.put(id, shifted(reply, -origin)));
    for (Violation violation : violations) {
      Optional<Story.Acknowledged> reply = violation.ownTransfer().map(replies::get);
      if (reply.isPresent()) {
        commits.put(violation.id(), reply.get().time());
      } else if (earlierCommits.containsKey(violation.id())) {
        commits.put(violation.id(), earlierCommits.get(violation.id()));
      } else {
        positions
            .when(violation, violation.reportedAt().toEpochMilli() - origin)
            .ifPresent(bounds -> commits.put(violation.id(), bounds));
      }
    }
    List<Story.LogLine> shown = new ArrayList<>();
    if (!violations.isEmpty()) {
      Violation first = violations.get(0);
      long reported = first.reportedAt().toEpochMilli() - origin;
      Story.Bounds made = commits.getOrDefault(first.id(), new Story.Bounds(reported, reported));
      long from = Math.min(made.afterMillis(), reported) - MARGIN_MILLIS;
      logs.forEach(
          (node, log) ->
              log.choose(origin + from, origin + reported + MARGIN_MILLIS)
                  .forEach(
                      l -> shown.add(new Story.LogLine(node, l.epochMillis() - origin, l.text()))));
      shown.sort(Comparator.comparingLong(Story.LogLine::atMillis));
    }
    Map<String, String> labels = new TreeMap<>();
    violations.stream()
        .flatMap(Violation::versions)
        .forEach(version -> labels.put(version.toString(), label.apply(version)));
    labels.entrySet().removeIf(each -> each.getKey().equals(each.getValue()));
    return new Story(
        leaders.stream().map(lead -> shifted(lead, -origin)).toList(),
        commits,
        replies,
        labels,
        shown);
  }

  private static Story.Acknowledged shifted(Story.Acknowledged reply, long millis) {
    Story.Bounds time = reply.time();
    return new Story.Acknowledged(
        reply.node(), new Story.Bounds(time.afterMillis() + millis, time.beforeMillis() + millis));
  }

  private static Story.Lead shifted(Story.Lead lead, long millis) {
    return new Story.Lead(
        lead.node(), lead.fromMillis() + millis, lead.toMillis() + millis, lead.set());
  }
}
