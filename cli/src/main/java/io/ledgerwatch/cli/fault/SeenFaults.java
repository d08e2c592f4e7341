package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.plan.Effect;
import io.ledgerwatch.cli.process.Shell;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The built-in faults that one member's host has confirmed, and when it last saw them in force. The
 * threads that renew its lease use it too.
 */
final class SeenFaults {
  /** The steps that the host must find in force, or else end with the status for a lapse. */
  private static final String EXPECTED = "LEDGERWATCH_EXPECTED";

  private static final int LAST_LINES = 20;

  private final Map<Effect, Long> seenMillis = new HashMap<>();

  /** By the word of the step that has just applied a fault, for how long that has been in force. */
  static OptionalLong ageMillis(Episode episode, Path log) {
    Pattern told =
        Pattern.compile("fault " + episode.number() + " has been in force for (\\d{1,9}) ms");
    return Shell.lastLines(log, LAST_LINES).stream()
        .map(told::matcher)
        .filter(Matcher::find)
        .mapToLong(found -> Long.parseLong(found.group(1)))
        .findFirst();
  }

  /** What a step is told of the faults that it is to look for. */
  static Map<String, String> expecting(Map<Effect, Long> faults) {
    return Map.of(
        EXPECTED, faults.keySet().stream().map(Effect::command).collect(Collectors.joining(" ")));
  }

  synchronized void add(Effect effect, long nowMillis) {
    seenMillis.put(effect, nowMillis);
  }

  synchronized Map<Effect, Long> all() {
    return Map.copyOf(seenMillis);
  }

  synchronized void seenAgain(Map<Effect, Long> faults, long millis) {
    faults
        .keySet()
        .forEach(one -> seenMillis.computeIfPresent(one, (same, last) -> Math.max(last, millis)));
  }

  /** Gives some of the faults, and forgets them. */
  synchronized Map<Effect, Long> take(Predicate<Effect> which) {
    List<Effect> taken = seenMillis.keySet().stream().filter(which).toList();
    return taken.stream().collect(Collectors.toMap(one -> one, seenMillis::remove));
  }
}
