package io.ledgerwatch.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.cli.node.Greeting;
import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.Panel;
import io.ledgerwatch.cli.node.RunMark.Word;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A thousand hosts that wait for their run, on a clock that moves by one pause at a time. */
class LookoutTest {
  private static final List<String> FLEET =
      IntStream.range(0, 1000).mapToObj(i -> "h" + i).toList();
  private static final Panel PANEL = Panel.of("h0", FLEET);
  private static final Identity RUN = new Identity("tonight", "plan");

  private record Host(Lookout lookout, Entrance entrance) {}

  private final Map<String, Host> waiting = new TreeMap<>();
  private final Map<String, Greeting> shown = new HashMap<>();
  private final Map<String, Integer> questions = new HashMap<>();
  private final Set<List<String>> connections = new HashSet<>();
  private long nanos;

  private void start(List<String> hosts) {
    for (String host : hosts) {
      waiting.put(
          host,
          new Host(
              new Lookout(PANEL, host, FLEET, asked -> ask(host, asked), () -> nanos),
              new Entrance(
                  PANEL,
                  host,
                  "plan",
                  Optional.empty(),
                  run -> Word.NO_PREFIX,
                  () -> Optional.of(RUN))));
    }
  }

  private Map<String, Greeting> ask(String host, List<String> asked) {
    asked.forEach(other -> connections.add(List.of(host, other)));
    Map<String, Greeting> heard = new HashMap<>(shown);
    heard.keySet().retainAll(asked);
    heard.remove(host);
    heard.keySet().forEach(other -> questions.merge(other, 1, Integer::sum));
    return heard;
  }

  /** What a host shows is seen only at the others' next look. */
  private void run(Duration time) {
    for (long end = nanos + time.toNanos(); nanos < end && !waiting.isEmpty(); ) {
      Map<String, Greeting> next = new HashMap<>();
      long pause = waiting.values().iterator().next().lookout.pause().toNanos();
      waiting.forEach(
          (name, host) ->
              next.put(
                  name,
                  host.lookout
                      .look()
                      .flatMap(host.entrance::hear)
                      .map(run -> new Greeting(Greeting.Stage.ENTERS, run))
                      .orElseGet(host.entrance::greeting)));
      waiting.keySet().removeIf(name -> next.get(name).stage() == Greeting.Stage.ENTERS);
      next.keySet().retainAll(PANEL.hosts());
      shown.putAll(next);
      nanos += pause;
    }
  }

  @Test
  void allAreInSoonAfterTheFounderComesAndThePanelIsAskedLittleMeanwhile() {
    start(FLEET.subList(1, FLEET.size()));
    run(Duration.ofSeconds(21));
    assertThat(waiting).hasSize(FLEET.size() - 1);
    assertThat(questions.values()).allMatch(asked -> asked < 21 * 150);

    start(List.of("h0"));
    run(Duration.ofMillis(2500));
    assertThat(waiting).isEmpty();
  }

  @Test
  void hostsThatStartTogetherEachConnectToAboutOneOfThePanel() {
    start(FLEET);
    run(Duration.ofSeconds(4));

    assertThat(waiting).isEmpty();
    assertThat(connections).hasSizeLessThan(FLEET.size() * 3 / 2);
  }

  @Test
  void aHostThatComesLateAsksTheWholePanelAtOnce() {
    PANEL.hosts().forEach(host -> shown.put(host, new Greeting(Greeting.Stage.IN, RUN)));
    start(FLEET.stream().filter(host -> !shown.containsKey(host)).limit(1).toList());
    run(Duration.ofMillis(1));

    assertThat(waiting).isEmpty();
    assertThat(questions).hasSameSizeAs(PANEL.hosts());
  }

  @Test
  void aHostThatWatchesOneLeftOverFromAnotherRunStillFindsItsOwn() {
    Identity old = new Identity("last night", "plan");
    PANEL.hosts().forEach(host -> shown.put(host, new Greeting(Greeting.Stage.IN, RUN)));
    shown.put(PANEL.hosts().get(1), new Greeting(Greeting.Stage.WAITS, old));
    start(FLEET.stream().filter(host -> !shown.containsKey(host)).limit(100).toList());
    run(Duration.ofSeconds(45));

    assertThat(waiting).isEmpty();
  }

  @Test
  void aHostWhoseWatchedHostIsAwayWatchesAnother() {
    List<String> away = PANEL.hosts().subList(1, 8);
    start(FLEET.stream().filter(host -> !away.contains(host)).toList());
    run(Duration.ofSeconds(30));
    assertThat(waiting).isEmpty();
  }
}
