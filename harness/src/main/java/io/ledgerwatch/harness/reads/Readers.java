package io.ledgerwatch.harness.reads;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Watched;
import io.ledgerwatch.audit.copy.Copies;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.harness.Roster;
import io.ledgerwatch.harness.RunSpec;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Method;
import io.ledgerwatch.wire.Network;
import io.ledgerwatch.wire.Out;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One node's part in reading every partition of every copy, all the time. The nodes share the work
 * by beats of their own, so it goes on whoever leads the audit, and when nobody does.
 */
public final class Readers {
  static final Duration BEAT = Duration.ofMillis(100);

  /** Two reads fit into a fault of 100 ms, with time to spare for the calls before each. */
  private static final Duration TICK = Duration.ofMillis(40);

  private static final int BEATS_BETWEEN_PROBES = 5;

  private static final Method BEATS = new Method("reads.beat");

  /** The number of an area that the caller reads, or tries to, and the positions that are read. */
  private static final Method SIGN = new Method("reads.sign");

  private static final Method NEWS = new Method("reads.news");

  /** Is called on the readers' loop. */
  public interface Listener {
    /** A transfer that a copy had shown was later fenced as absent. */
    default void takenBack(TransferId transfer) {}

    /** Only the audit has the history by which these can be judged. */
    default void changed(List<BalanceChange> changes) {}

    /** The audit must find these stretches of history as they were listed. */
    default void listed(List<FirstLists.Listing> stretches) {}

    /** Is called at each beat for as long as the load must wait for one of this node's readers. */
    default void behind() {}

    /** Takes the open suspicions of another node's readers. */
    default void suspected(Suspicions theirs) {}

    /** A copy's own position at which every check has passed, as far as this node knows. */
    default long verifiedPosition(String copy) {
      return 0;
    }

    /** One that is known to be this run's own. */
    default Heartbeat verifiedHeartbeat() {
      return Heartbeat.NONE;
    }

    /** How far the audit has got, as far as this node knows. */
    default long verifiedWindow() {
      return 0;
    }
  }

  /**
   * A reader's beats have its reads counted, and keep the others from reading. So what looked wrong
   * in those reads goes with them, and is on a second machine before they count.
   */
  record Word(List<Turn.Beat> beats, Suspicions open) {}

  /** What the caller knows of an area, for a reader that has been away. */
  record News(int area, AreaReading reading) {}

  private final RunSpec spec;
  private final List<Area> areas;
  private final boolean fleet;
  private final Network network;
  private final Loop loop;
  private final Store store;
  private final Predicate<String> hasFeed;
  private final Clock clock;
  private final LongSupplier lagMillis;
  private final Supplier<Optional<Reading>> due;
  private final BooleanSupplier underLoad;
  private final SuspicionBook book;
  private final Listener listener;

  /** By the number of their area, those that this node may read. */
  private final Map<Integer, Turn> turns = new TreeMap<>();

  private final Contact contact;
  private long tickedAt;
  private int quietBeats;
  private volatile Reading reading = Reading.NONE;

  /**
   * Starts on its loop.
   *
   * @param store as its adapter gives it
   * @param hasFeed whether this node has a copy's feed open anyway
   * @param clock the same on every node; the epoch while it is not known
   * @param lagMillis how far that clock can be behind
   * @param due what the node knows to have been read, from the time that every account has its
   *     opening balance to the run's end
   */
  public Readers(
      RunSpec spec,
      Network network,
      Loop loop,
      Store store,
      Predicate<String> hasFeed,
      Clock clock,
      LongSupplier lagMillis,
      Supplier<Optional<Reading>> due,
      BooleanSupplier underLoad,
      SuspicionBook book,
      Listener listener) {
    this.underLoad = underLoad;
    this.book = book;
    this.spec = spec;
    areas = Area.of(spec, store);
    fleet = Roster.of(spec).isLarge();
    this.network = network;
    this.loop = loop;
    this.store = store;
    this.hasFeed = hasFeed;
    this.clock = clock;
    this.lagMillis = lagMillis;
    this.due = due;
    this.listener = listener;
    tickedAt = loop.nanoTime();

    contact = new Contact(loop::nanoTime);
    serve(BEATS, (caller, body) -> hear(caller, body.json(Word.class)));
    serve(
        SIGN,
        (caller, body) -> turn((int) body.unsigned()).attended(body.json(ReadPositions.class)));
    serve(
        NEWS,
        (caller, body) -> {
          News news = body.json(News.class);
          turn(news.area).sweeps().learn(news.reading);
        });
    if (areas.stream().anyMatch(this::mayRead)) {
      loop.every(TICK, this::tick);
      loop.every(BEAT, this::beat);
    }
  }

  /** The accounts whose reads on this copy are judged by the audit. */
  public static Watched watched(Bank bank, Store store, String copy) {
    CopyKind kind = store.kind(copy);
    return kind.oldReads() || !kind.atomic() || !Copies.exactPositions(store, copy)
        ? Watched.NONE
        : Watched.of(bank, store.partitions());
  }

  /** What all nodes have read in this run, as far as this one has heard. Thread-safe. */
  public Reading reading() {
    return reading;
  }

  private void serve(Method method, BiConsumer<String, In> take) {
    network.serve(
        method,
        (caller, body) -> {
          loop.execute(
              () -> {
                contact.heard();
                take.accept(caller, body);
              });
          return CompletableFuture.completedFuture(new Out());
        });
  }

  private void tell(String node, Method method, Out body) {
    noteContact(network.call(node, method, body, BEAT));
  }

  private void noteContact(CompletableFuture<?> call) {
    loop.when(
        call,
        (reply, failure) -> {
          if (failure == null) {
            contact.heard();
          }
        });
  }

  private Turn turn(int area) {
    return Objects.requireNonNull(turns().get(area));
  }

  private void hear(String node, Word word) {
    if (!word.open.open().isEmpty()) {
      listener.suspected(word.open);
    }
    word.beats.forEach(beat -> turn(beat.area()).heard(node, beat));
  }

  private void tick() {
    long now = loop.nanoTime();
    if (now - tickedAt > 2 * BEAT.toNanos()) {
      turns.values().forEach(Turn::wokeUp);
    }
    tickedAt = now;
    if (due.get().isEmpty()) {
      contact.heard();
    } else if (fleet && contact.takeLost()) {
      turns().values().forEach(Turn::standBack);
    } else {
      turns().values().forEach(Turn::tick);
      sendBeats(Turn::claims);
    }
  }

  private boolean mayRead(Area area) {
    return area.readers().containsKey(network.self());
  }

  /** Their silences count from the time that they are first needed. */
  private Map<Integer, Turn> turns() {
    boolean first = turns.isEmpty();
    for (int number = 0; first && number < areas.size(); number++) {
      Area area = areas.get(number);
      if (mayRead(area)) {
        BooleanSupplier feed = () -> hasFeed.test(area.copy());
        Sweeps sweeps =
            new Sweeps(area, book.origin(), clock, lagMillis, loop::nanoTime, underLoad);
        turns.put(
            number,
            new Turn(
                spec,
                area,
                network.self(),
                loop,
                store,
                feed,
                turns.values(),
                sweeps,
                book,
                listener));
      }
    }
    return turns;
  }

  private void beat() {
    Reading known = due.get().orElse(null);
    if (known == null) {
      return;
    }

    List<AreaReading> own = new ArrayList<>();
    areas.forEach(area -> own.add(AreaReading.none(area.copy())));
    turns()
        .forEach(
            (number, turn) -> {
              if (number < known.areas().size()) {
                turn.sweeps().learn(known.areas().get(number));
              }
              // In a fleet only a node that has read an area speaks for it, so each has little to
              // tell.
              if (!fleet || turn.sweeps().wasAskedHere()) {
                own.set(number, turn.sweeps().known());
              }
              turn.count();
              signal(number, turn);
            });
    reading = known.merge(new Reading(own, 0, 0));
    if (turns.values().stream().anyMatch(Turn::needsLoadToWait)) {
      listener.behind();
    }

    sendBeats(turn -> true);
    if (fleet && contact.isQuiet() && quietBeats++ % BEATS_BETWEEN_PROBES == 0) {
      int next = Math.floorMod(quietBeats / BEATS_BETWEEN_PROBES, turns.size());
      noteContact(List.copyOf(turns.values()).get(next).askTheCopy());
    }
  }

  private void signal(int number, Turn turn) {
    for (String node : turn.toBeSignalled()) {
      tell(node, SIGN, new Out().unsigned(number).json(turn.sweeps().positions()));
    }
    turn.takeUninformed()
        .ifPresent(
            node -> tell(node, NEWS, new Out().json(new News(number, turn.sweeps().known()))));
  }

  private void sendBeats(Predicate<Turn> due) {
    Map<String, List<Turn.Beat>> beats = new TreeMap<>();
    turns.forEach(
        (number, turn) -> {
          if (due.test(turn)) {
            turn.beat(
                number,
                (node, beat) -> beats.computeIfAbsent(node, none -> new ArrayList<>()).add(beat));
          }
        });
    Map<List<Turn.Beat>, Out> bodies = new HashMap<>();
    beats.forEach(
        (node, its) ->
            tell(
                node,
                BEATS,
                bodies.computeIfAbsent(
                    its, same -> new Out().json(new Word(same, book.ownOpen())))));
  }
}
