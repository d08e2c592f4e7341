package io.ledgerwatch.harness.capture;

import io.ledgerwatch.harness.Cells;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Who does the work of each auditor that is away. The first of a crew read history, which is the
 * most work, so the last ones stand in first, and none stands in for two while another is free. A
 * substitute stays for as long as it is needed and up, since its links are warm by then.
 */
final class Substitutes {
  /** An auditor, and its place in a cell's crew. */
  private record Seat(String auditor, int cell, int place) {}

  private final List<Seat> seats = new ArrayList<>();
  private final Map<String, String> byAbsentee = new HashMap<>();

  Substitutes(Cells cells) {
    for (int cell = 0; cell < cells.count(); cell++) {
      List<String> crew = cells.crew(cell);
      for (int place = 0; place < crew.size(); place++) {
        seats.add(new Seat(crew.get(place), cell, place));
      }
    }
    seats.sort(Comparator.comparingInt(Seat::place));
  }

  /** Takes the auditors that can work now. */
  void review(Set<String> able) {
    byAbsentee
        .entrySet()
        .removeIf(one -> able.contains(one.getKey()) || !able.contains(one.getValue()));
    for (Seat empty : seats) {
      if (!able.contains(empty.auditor) && !byAbsentee.containsKey(empty.auditor)) {
        seats.stream()
            .filter(seat -> able.contains(seat.auditor))
            .min(
                Comparator.<Seat>comparingInt(
                        seat -> Collections.frequency(byAbsentee.values(), seat.auditor))
                    .thenComparing(seat -> seat.place < Cells.WHOLE_CREW)
                    .thenComparing(seat -> seat.cell != empty.cell)
                    .thenComparingInt(seat -> -seat.place))
            .ifPresent(seat -> byAbsentee.put(empty.auditor, seat.auditor));
      }
    }
  }

  /** The auditor itself, unless it is away and has a substitute. */
  String of(String auditor) {
    return byAbsentee.getOrDefault(auditor, auditor);
  }
}
