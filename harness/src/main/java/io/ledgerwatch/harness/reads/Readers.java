package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Bank;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.audit.WrongReads;
import io.ledgerwatch.audit.capture.Watched;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One node's part in reading every partition of every copy, all the time. The nodes share the work
 * by beats of their own, so it goes on whoever leads the audit, and when nobody does.
 */
public final class Readers {
  static final Duration BEAT = Duration.ofMillis(100);

  /** Two reads fit into a fault of 100 ms, with time to spare for the calls before each. */
  private static final Duration TICK = Duration.ofMillis(40);

  private static final Method BEATS = new Method("reads.beat");

  /** Is called on the readers' loop. */
  public interface Listener {
    void wrong(WrongReads found);

    /** The reader of this copy could not keep up, and reads only a part of the rows for a while. */
    default void strained(String copy) {}

    /** This node has asked the copy in vain for a while, or was paused and could not ask. */
    default void mayBeDown(String copy) {}

    /** Only the audit has the history by which these can be judged. */
    default void changed(List<BalanceChange> changes) {}
  }

  private final RunSpec spec;
  private final List<String> nodes;
  private final Network network;
  private final Loop loop;
  private final Store store;
  private final BooleanSupplier opened;
  private final Listener listener;
  private final List<Turn> turns = new ArrayList<>();
  private long tickedAt;
  private long wokeAt;
  private volatile ReadCounts counts = ReadCounts.ZERO;
  private volatile Duration known = Duration.ZERO;

  /**
   * Starts on its loop.
   *
   * @param nodes every node that has readers, this one included. Auditors are preferred
   * @param store as its adapter gives it
   * @param opened true from the time that every account has its opening balance to the run's end
   */
  public Readers(
      RunSpec spec,
      List<String> nodes,
      Network network,
      Loop loop,
      Store store,
      BooleanSupplier opened,
      Listener listener) {
    this.spec = spec;
    this.nodes = nodes;
    this.network = network;
    this.loop = loop;
    this.store = store;
    this.opened = opened;
    this.listener = listener;
    tickedAt = loop.nanoTime();
    wokeAt = tickedAt - BEAT.toNanos();
    network.serve(
        BEATS,
        (caller, body) -> {
          Turn.Beat[] beats = body.json(Turn.Beat[].class);
          return CompletableFuture.supplyAsync(() -> new Out().json(heard(caller, beats)), loop);
        });
    loop.every(TICK, this::tick);
    loop.every(BEAT, this::beat);
  }

  /** The accounts whose reads on this copy are judged by the audit. */
  public static Watched watched(Bank bank, Store store, String copy) {
    CopyKind kind = store.kind(copy);
    return kind.oldReads() || kind.history() == CopyKind.History.NONE
        ? Watched.NONE
        : Watched.of(bank, store.partitions());
  }

  /** What all nodes have read in this run. Thread-safe. */
  public ReadCounts counts() {
    return counts;
  }

  /**
   * How far back the counts reach. They begin anew if all readers go down together. Thread-safe.
   */
  public Duration known() {
    return known;
  }

  private void noticePause() {
    long now = loop.nanoTime();
    if (now - tickedAt > 2 * BEAT.toNanos()) {
      wokeAt = now;
      turns.forEach(turn -> turn.wokeUp(now - tickedAt));
    }
    tickedAt = now;
  }

  private void tick() {
    noticePause();
    if (opened.getAsBoolean()) {
      turns().forEach(Turn::tick);
    }
  }

  private List<Turn> turns() {
    if (turns.isEmpty()) {
      for (Area area : Area.of(store)) {
        // A copy that applies rows one at a time may show anything, unless its history says what.
        if (store.kind(area.copy()).atomic() || new CopyCalls(store, area.copy()).hasOwnPast()) {
          turns.add(
              new Turn(spec, area, order(turns.size()), network.self(), loop, store, listener));
        }
      }
    }
    return turns;
  }

  /** The auditors, starting with another one for each area; then the others. */
  private List<String> order(int area) {
    List<String> order = new ArrayList<>(nodes.stream().filter(spec.auditors()::contains).toList());
    Collections.rotate(order, -area);
    nodes.stream().filter(node -> !spec.auditors().contains(node)).forEach(order::add);
    return order;
  }

  private void beat() {
    noticePause();
    if (!opened.getAsBoolean()) {
      return;
    }
    counts = turns.stream().map(Turn::counts).reduce(ReadCounts.ZERO, ReadCounts::plus);
    known = Duration.ofNanos(turns.stream().mapToLong(Turn::knownNanos).min().orElse(0));
    List<Turn.Beat> beats =
        IntStream.range(0, turns.size())
            .mapToObj(number -> turns.get(number).beat(number))
            .flatMap(Optional::stream)
            .toList();
    if (!beats.isEmpty()) {
      Out body = new Out().json(beats);
      for (String node : nodes) {
        if (!node.equals(network.self())) {
          loop.when(
              network.call(node, BEATS, body, BEAT),
              (reply, lost) -> {
                if (lost == null) {
                  AreaCoverage.Word[] known = reply.json(AreaCoverage.Word[].class);
                  for (int i = 0; i < known.length; i++) {
                    turns.get(beats.get(i).area()).remind(known[i]);
                  }
                }
              });
        }
      }
    }
  }

  /**
   * Gives back what this node knew of these areas, for a sender that was restarted or paused. A
   * beat that comes just after a pause may have lain in the socket all through it.
   */
  private List<AreaCoverage.Word> heard(String node, Turn.Beat[] beats) {
    noticePause();
    boolean fresh = tickedAt - wokeAt >= BEAT.toNanos();
    return Arrays.stream(beats)
        .map(beat -> turns().get(beat.area()).heard(node, beat, fresh))
        .toList();
  }
}
