package io.ledgerwatch.harness.auditor;

import io.ledgerwatch.audit.RunState.Phase;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Witnesses;
import io.ledgerwatch.harness.log.Testimony;
import io.ledgerwatch.harness.log.writer.Courier;
import io.ledgerwatch.harness.reads.BalanceChange;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A launcher hands in what the disks of its nodes know, for those that are down, stopped, deaf or
 * cut off. At the close it then tells the leader that they have nothing more to say.
 */
public final class DiskHandIn {
  private static final long AGAIN_NANOS = Duration.ofSeconds(1).toNanos();

  private record HandedIn(Set<BalanceChange> changes, long againAt) {}

  private final Courier courier;
  private final RunObserver observer;
  private final Set<String> own;
  private final Function<String, List<Testimony>> disks;
  private final Function<String, UnjudgedChanges.Disk> changes;
  private final Map<String, List<CompletableFuture<Void>>> begun = new HashMap<>();
  private final Map<String, HandedIn> handedIn = new HashMap<>();
  private boolean closing;

  /**
   * {@code disks} and {@code changes} read the disk of one of the launcher's {@code own} nodes, on
   * the courier's loop.
   */
  public DiskHandIn(
      Courier courier,
      RunObserver observer,
      Set<String> own,
      Function<String, List<Testimony>> disks,
      Function<String, UnjudgedChanges.Disk> changes) {
    this.changes = changes;
    this.courier = courier;
    this.observer = observer;
    this.own = own;
    this.disks = disks;
  }

  /** Takes the nodes that are down, stopped or cut off now. Any thread may call it. */
  public void speakFor(Set<String> down, Facts known) {
    // What is left of a log that has lost records may not be read at all, though its node is up.
    Set<String> absent =
        own.stream()
            .filter(node -> down.contains(node) || (!known.canCountLosses() && isLogNode(node)))
            .collect(Collectors.toCollection(HashSet::new));
    known.part(Witnesses.NONE).deaf().stream().filter(own::contains).forEach(absent::add);
    courier.loop().execute(() -> follow(absent, known.phase() == Phase.CLOSING));
  }

  private boolean isLogNode(String node) {
    return courier.spec().logGroups().stream().anyMatch(group -> group.contains(node));
  }

  /** Under load a log node's streams stay open, and so would take nothing. */
  private void follow(Set<String> absent, boolean closingNow) {
    for (String node : List.copyOf(begun.keySet())) {
      if (closing != closingNow || !absent.contains(node)) {
        begun.getOrDefault(node, List.of()).forEach(handIn -> handIn.cancel(false));
        begun.remove(node);
      }
    }
    closing = closingNow;
    absent.stream()
        .filter(node -> closing || !isLogNode(node))
        .filter(node -> !begun.containsKey(node))
        .sorted()
        .forEachOrdered(this::testify);
    handedIn.keySet().retainAll(absent);
    absent.stream().sorted().forEachOrdered(this::handInChanges);
  }

  /** A node that is cut off may go on reading the store, so its file is looked at again. */
  private void handInChanges(String node) {
    long now = courier.loop().nanoTime();
    HandedIn last = handedIn.getOrDefault(node, new HandedIn(Set.of(), now));
    if (now - last.againAt >= 0) {
      List<BalanceChange> all = changes.apply(node).load();
      observer.handIn(all.stream().filter(one -> !last.changes.contains(one)).toList());
      handedIn.put(node, new HandedIn(new HashSet<>(all), now + AGAIN_NANOS));
    }
  }

  /** A worker may hear replies until its streams are closed, so only a later reading vouches. */
  private void testify(String node) {

    List<Testimony> first =
        disks.apply(node).stream().filter(one -> !one.isOnlyAClosure()).toList();
    Set<Long> stints = first.stream().map(Testimony::stint).collect(Collectors.toSet());
    observer.learn(Witnesses.told(List.of(), first.stream().flatMap(Testimony::mark).toList()));
    handIn(node, first.stream().map(one -> new Testimony(one.stint(), one.told(), 0)))
        .thenCompose(
            closed ->
                handIn(
                    node, disks.apply(node).stream().filter(one -> stints.contains(one.stint()))))
        .thenRun(() -> observer.learn(closing ? Witnesses.testified(node) : Facts.NONE));
  }

  private CompletableFuture<?> handIn(String node, Stream<Testimony> testimony) {
    List<CompletableFuture<Void>> handIns = testimony.map(courier::handIn).toList();
    begun.put(node, handIns);
    return Futures.all(handIns);
  }
}
