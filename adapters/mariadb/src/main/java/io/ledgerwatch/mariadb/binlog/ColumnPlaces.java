package io.ledgerwatch.mariadb.binlog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Works out where some of a table's columns were in logged rows, from the types of all its columns
 * then and now. It knows these changes: columns were added, or dropped, or moved, or one got
 * another type.
 */
record ColumnPlaces(List<String> then, List<String> now) {
  /** Each way in which the columns that are now at these places may have been placed then. */
  List<List<Integer>> of(List<Integer> wanted) {
    if (then.size() != now.size()) {
      List<Integer> sorted = wanted.stream().sorted().toList();
      return inOrder(sorted, 0, 0).stream()
          .map(way -> wanted.stream().map(column -> way.get(sorted.indexOf(column))).toList())
          .toList();
    }
    if (IntStream.range(0, now.size()).filter(i -> !then.get(i).equals(now.get(i))).count() <= 1) {
      return List.of(wanted);
    }
    boolean moved = then.stream().sorted().toList().equals(now.stream().sorted().toList());
    return moved && wanted.stream().allMatch(i -> Collections.frequency(now, now.get(i)) == 1)
        ? List.of(wanted.stream().map(i -> then.indexOf(now.get(i))).toList())
        : List.of();
  }

  /** The ways in which the rest of the shorter table lies within the rest of the longer. */
  private List<List<Integer>> inOrder(List<Integer> wanted, int thenFrom, int nowFrom) {
    if (wanted.isEmpty()) {
      return fits(then.subList(thenFrom, then.size()), now.subList(nowFrom, now.size()))
          ? List.of(List.of())
          : List.of();
    }
    int column = wanted.get(0);
    List<List<Integer>> ways = new ArrayList<>();
    for (int place = thenFrom; place < then.size(); place++) {
      if (then.get(place).equals(now.get(column))
          && fits(then.subList(thenFrom, place), now.subList(nowFrom, column))) {
        for (List<Integer> rest :
            inOrder(wanted.subList(1, wanted.size()), place + 1, column + 1)) {
          List<Integer> way = new ArrayList<>(rest);
          way.add(0, place);
          ways.add(way);
        }
      }
    }
    return List.copyOf(ways);
  }

  private boolean fits(List<String> partThen, List<String> partNow) {
    return then.size() < now.size() ? isWithin(partThen, partNow) : isWithin(partNow, partThen);
  }

  private static boolean isWithin(List<String> few, List<String> many) {
    int found = 0;
    for (String type : many) {
      found += found < few.size() && few.get(found).equals(type) ? 1 : 0;
    }
    return found == few.size();
  }
}
