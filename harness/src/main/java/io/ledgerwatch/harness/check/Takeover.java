package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.facts.Progress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a new audit can use of the {@link PassedWindows}: each copy's reads for as long as they
 * follow one another from the progress, up to a window where the ledger check was saved.
 *
 * @param ledgers by window, the ledger check at the progress and at such windows
 */
public record Takeover(
    Progress from, List<Takeover.Step> steps, NavigableMap<Long, Join.State> ledgers) {
  /** A window, with those of its reads that can be used. */
  record Step(PassedWindow window, Map<String, PassedWindow.Read> reads) {}

  public static Takeover of(Progress from, PassedWindows saved) {
    Map<String, Long> reached = new HashMap<>(from.positions());
    NavigableMap<Long, Join.State> ledgers = new TreeMap<>(Map.of(from.window(), from.join()));
    List<Step> steps = new ArrayList<>();
    for (PassedWindow window : saved.windows()) {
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
    return new Takeover(from, steps, ledgers);
  }
}
