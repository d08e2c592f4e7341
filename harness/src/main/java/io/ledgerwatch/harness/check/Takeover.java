package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.facts.CloseWork;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a new audit can use of the work of earlier ones. Of the {@link PassedWindows} that is each
 * copy's reads for as long as they follow one another from the progress, up to a window where the
 * ledger check was saved.
 *
 * @param ledgers by window, the ledger check at the progress and at such windows
 * @param ends of the unverified windows, in order
 * @param last the close's last heartbeat, which is among them; {@link Heartbeat#NONE} if it is not
 */
public record Takeover(
    Progress from,
    List<Takeover.Step> steps,
    NavigableMap<Long, Join.State> ledgers,
    List<WindowEnd> ends,
    Heartbeat last) {
  /** A window, with those of its reads that can be used. */
  record Step(PassedWindow window, Map<String, PassedWindow.Read> reads) {}

  /**
   * Takes the facts, and the ends that the previous audit has handed on.
   *
   * @param resumes whether the new audit follows the history that the store went back to
   */
  public static Takeover of(Progress from, Facts facts, List<WindowEnd> handedOn, boolean resumes) {
    PassedWindows saved = facts.part(PassedWindows.NONE);
    Map<String, Long> reached = new HashMap<>(from.positions());
    NavigableMap<Long, Join.State> ledgers = new TreeMap<>(Map.of(from.window(), from.join()));
    List<Step> steps = new ArrayList<>();
    for (PassedWindow window : saved.windows()) {
      if (!precedesAnyFork(window.heartbeat(), facts)) {
        break;
      }
      Map<String, PassedWindow.Read> reads = new TreeMap<>();
      window
          .reads()
          .forEach(
              (copy, read) -> {
                if (window.ordinal() > from.window()
                    && reached.replace(copy, read.after(), read.through())) {
                  reads.put(copy, read);
                }
              });
      if (!reads.isEmpty()) {
        steps.add(new Step(window, reads));
        saved.ledgers().stream()
            .filter(one -> one.heartbeat().equals(window.heartbeat()))
            .forEach(one -> ledgers.put(one.ordinal(), one.state()));
      }
    }
    steps.removeIf(step -> step.window.ordinal() > ledgers.lastKey());
    if (facts.fork() != null) {
      // The saved ends may be of either history.
      List<WindowEnd> ends =
          handedOn.stream()
              .filter(end -> !resumes || precedesAnyFork(end.heartbeat(), facts))
              .toList();
      return new Takeover(from, steps, ledgers, ends, Heartbeat.NONE);
    }
    CloseWork.Last last = facts.part(CloseWork.NONE).last();
    WindowEnds ends = facts.part(WindowEnds.NONE);
    if (last == null || last.heartbeat().ordinal() <= ledgers.lastKey()) {
      return new Takeover(from, steps, ledgers, ends.among(handedOn), Heartbeat.NONE);
    }
    WindowEnds closing = new WindowEnds(0, List.of(new WindowEnd(last.heartbeat(), true, 0)));
    return new Takeover(
        from, steps, ledgers, ends.merge(closing).among(handedOn), last.heartbeat());
  }

  /** Whether a heartbeat is in the store's history however far that is known to have gone back. */
  static boolean precedesAnyFork(Heartbeat heartbeat, Facts facts) {
    LossExhibit.Fork fork = facts.fork();
    return fork == null || !fork.builtOn().lacks(heartbeat);
  }

  /** About how old the heartbeat of the progress is. */
  Duration age() {
    return ageAfter(from.window());
  }

  /** The time from a heartbeat to the last of the ends. */
  Duration spanAfter(long ordinal) {
    return ageAfter(ordinal)
        .minusMillis(ends.isEmpty() ? 0 : ends.get(ends.size() - 1).ageMillis());
  }

  private Duration ageAfter(long ordinal) {
    return ends.stream()
        .filter(end -> end.heartbeat().ordinal() > ordinal)
        .findFirst()
        .map(end -> Duration.ofMillis(end.ageMillis()))
        .orElse(Duration.ZERO);
  }
}
