package io.ledgerwatch.cli.node;

import io.ledgerwatch.cli.node.Greeting.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * The hosts whose word decides which run a fleet is in, and what their greetings add up to. A run
 * goes on with a third of its hosts away. So a third may be left over from a run that has ended,
 * and their word alone is never enough.
 *
 * @param hosts the founder comes first
 */
public record Panel(List<String> hosts) {
  /** Of so many, two thirds are almost never among the third of a large fleet that is away. */
  private static final int MOST = 21;

  /** Every host draws the same panel. */
  public static Panel of(String founder, List<String> hostsWithNodes) {
    List<String> others = new ArrayList<>(hostsWithNodes);
    others.remove(founder);
    Collections.shuffle(others, new Random(0));
    return new Panel(Stream.concat(Stream.of(founder), others.stream()).limit(MOST).toList());
  }

  public String founder() {
    return hosts.get(0);
  }

  /** The run that has nodes at work, and more than a third of the panel. */
  public Optional<Identity> live(Map<String, Greeting> heard) {
    return atWork(heard).stream()
        .filter(run -> 3 * holders(heard, run).size() > hosts.size())
        .max(Comparator.comparingInt(run -> holders(heard, run).size()));
  }

  /** The runs that some host works in, and that none knows to have ended. */
  public static List<Identity> atWork(Map<String, Greeting> heard) {
    return Stream.concat(unended(Stage.IN, heard), entered(heard)).distinct().toList();
  }

  /** The runs for which some host's proof is so fresh that it does for others too. */
  public static Stream<Identity> entered(Map<String, Greeting> heard) {
    return unended(Stage.ENTERS, heard);
  }

  private static Stream<Identity> unended(Stage stage, Map<String, Greeting> heard) {
    List<Identity> over = at(Stage.OVER, heard);
    return at(stage, heard).stream().filter(run -> !over.contains(run));
  }

  public static List<Identity> at(Stage stage, Map<String, Greeting> heard) {
    return heard.values().stream()
        .filter(greeting -> greeting.stage() == stage)
        .map(Greeting::identity)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  public List<String> holders(Map<String, Greeting> heard, Identity run) {
    return hosts.stream()
        .filter(host -> run.equals(heard.getOrDefault(host, Greeting.NEW).identity()))
        .toList();
  }

  /** More than half, or half with the founder: any two such sets share a host. */
  public boolean isQuorum(List<String> some) {
    return 2 * some.size() + (some.contains(founder()) ? 1 : 0) > hosts.size();
  }
}
