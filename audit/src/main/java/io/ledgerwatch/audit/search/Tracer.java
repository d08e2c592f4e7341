package io.ledgerwatch.audit.search;

import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Exhibit.Change;
import io.ledgerwatch.audit.judge.Exhibit.Claim;
import io.ledgerwatch.audit.judge.Exhibit.CommitView;
import io.ledgerwatch.audit.judge.Exhibit.Source;
import io.ledgerwatch.audit.judge.Ruling;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Follows a symptom back to its cause. A commit that met a wrong row leads to that row, and a wrong
 * row leads to the last commit that set the copies apart on it, or to damage at rest.
 */
final class Tracer {
  private static final int VERSIONS_AT_ONCE = 64;
  private static final int MAX_WAITING = 1_000;

  private final Inquiry inquiry;
  private final Examiner examiner;
  private final RowInspector inspector;
  private final Queue<Sighting> waiting = new ArrayDeque<>();
  private final Set<Long> examined = new HashSet<>();
  private final Set<Ruling.Doubt> traced = new HashSet<>();

  Tracer(Inquiry inquiry) {
    this.inquiry = inquiry;
    this.examiner = new Examiner(inquiry);
    this.inspector = new RowInspector(inquiry, this::judge);
  }

  void examine(Lead lead) {
    for (int i = 0; i < lead.versions().size() && inquiry.hasTime(); i += VERSIONS_AT_ONCE) {
      judge(lead.part(i, VERSIONS_AT_ONCE));
      drain();
    }
  }

  void trace(Sighting sighting) {
    waiting.add(sighting);
    drain();
  }

  /** Follows up an exhibit that has been judged already. */
  void trace(Exhibit.Commit exhibit, Ruling ruling) {
    followUp(exhibit, ruling);
    drain();
  }

  RowInspector inspector() {
    return inspector;
  }

  private void drain() {
    while (!waiting.isEmpty() && inquiry.hasTime()) {
      Sighting next = waiting.remove();
      if ((next.contradictory() || !inquiry.knows(next))
          && traced.add(new Ruling.Doubt(next.key(), next.version()))) {
        inspector.inspect(next);
      }
    }
  }

  /** Files the exhibits of a lead, and tells whether one shows a fault. */
  private boolean judge(Lead lead) {
    boolean faulty = false;
    boolean bare = lead.equals(Lead.at(lead.versions()));
    if (!examined.addAll(lead.versions()) && bare) {
      return false;
    }
    for (Exhibit.Commit exhibit : examiner.gather(lead)) {
      inquiry.step(
          "Read the rows at version %d and just before it, on %d copies."
              .formatted(exhibit.version(), exhibit.copies().size()));
      Ruling ruling = inquiry.file(exhibit);
      followUp(exhibit, ruling);
      faulty |= !ruling.faults().isEmpty() || judgeLater(exhibit);
    }
    return faulty;
  }

  private void followUp(Exhibit.Commit exhibit, Ruling ruling) {
    for (Ruling.Doubt doubt : ruling.doubts()) {
      if (waiting.size() < MAX_WAITING) {
        waiting.add(sighting(exhibit, doubt));
      }
    }
    if (ruling.doubts().stream().noneMatch(doubt -> doubt.version() == exhibit.version())) {
      remember(exhibit);
    }
  }

  /** A transfer that shows before the version that its client was told may be applied there too. */
  private boolean judgeLater(Exhibit.Commit exhibit) {
    Set<Long> versions =
        exhibit.copies().stream()
            .flatMap(view -> view.later().stream())
            .map(Change::version)
            .filter(version -> !examined.contains(version))
            .collect(Collectors.toCollection(TreeSet::new));
    if (versions.isEmpty()) {
      return false;
    }
    Set<Long> keys =
        exhibit.copies().get(0).reads().stream().map(Change::key).collect(Collectors.toSet());
    return judge(new Lead(List.copyOf(versions), keys, List.of(), true));
  }

  private void remember(Exhibit.Commit exhibit) {
    Map<Long, Sighting> rows = new HashMap<>();
    for (CommitView view : exhibit.copies()) {
      for (Change read : view.reads()) {
        rows.computeIfAbsent(read.key(), key -> new Sighting(key, exhibit.version()))
            .answer(view.copy(), read.after());
      }
    }
    rows.values().forEach(inquiry::remember);
  }

  private static Sighting sighting(Exhibit.Commit exhibit, Ruling.Doubt doubt) {
    Sighting sighting = new Sighting(doubt.key(), doubt.version());
    boolean before = doubt.version() < exhibit.version();
    for (CommitView view : exhibit.copies()) {
      view.reads().stream()
          .filter(read -> read.key() == doubt.key())
          .forEach(read -> sighting.answer(view.copy(), before ? read.before() : read.after()));
      view.history().stream()
          .filter(change -> before && change.key() == doubt.key())
          .limit(1)
          .map(change -> new Claim(Source.NEXT_CHANGE, change.version(), change.before()))
          .forEach(claim -> sighting.add(view.copy(), claim));
    }
    return sighting;
  }
}
