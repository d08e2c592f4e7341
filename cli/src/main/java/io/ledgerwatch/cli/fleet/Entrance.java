package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.cli.node.Greeting;
import io.ledgerwatch.cli.node.Greeting.Stage;
import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.Panel;
import io.ledgerwatch.cli.node.RunMark.Word;
import io.ledgerwatch.cli.plan.UsageException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides which run a host of a fleet may start its nodes in. One host, without which no run could
 * open, is the founder: it offers a new run, and starts once a quorum has taken that up. Every
 * other way in needs proof that the run is still going on, or the word of a host that has just had
 * it.
 */
final class Entrance {
  static final String ENDED =
      "The run of this folder has ended without this host. Name another folder with --out.";
  static final String UNMARKED =
      "The store no longer has the mark of this folder's run: its prefix was cleaned or used again,"
          + " or the store lost it. The run cannot go on. Name another folder with --out.";
  static final String OTHER_PLAN =
      "The other hosts have another plan, so this one does not know this run's secret and takes no"
          + " part. Give every host the same plan.";

  /** A new folder has nothing to add to such a run, so it takes no host's word for it. */
  private static final Set<Word> DISOWNED = Set.of(Word.RELEASED, Word.DOES_NOT_HOLD);

  private final Panel panel;
  private final String host;
  private final String plan;
  private final boolean bound;
  private final Function<Identity, Word> store;
  private final Supplier<Optional<Identity>> founding;
  private volatile Greeting own;

  /**
   * Begins with no word from any other host.
   *
   * @param plan the digest of this host's
   * @param kept the identity in this host's folder, which can take part in no other run
   * @param founding readies the store for a new run, or gives nothing if it must be asked again
   */
  Entrance(
      Panel panel,
      String host,
      String plan,
      Optional<Identity> kept,
      Function<Identity, Word> store,
      Supplier<Optional<Identity>> founding) {
    this.panel = panel;
    this.host = host;
    this.plan = plan;
    this.store = store;
    this.founding = founding;
    bound = kept.isPresent();
    own = kept.map(run -> new Greeting(Stage.WAITS, run)).orElse(Greeting.NEW);
  }

  /** What this host tells the others meanwhile. */
  Greeting greeting() {
    return own;
  }

  /**
   * The run to enter, if these greetings of the other hosts settle it.
   *
   * @throws UsageException if this host must take no part
   */
  Optional<Identity> hear(Map<String, Greeting> others) {
    Identity mine = own.identity();
    return bound && mine != null ? back(mine, others) : fresh(others);
  }

  private Optional<Identity> back(Identity mine, Map<String, Greeting> others) {
    Map<String, Greeting> heard = withOwn(others);
    Optional<Identity> live = panel.live(heard);
    Word word = store.apply(mine);
    boolean goesOn = live.equals(Optional.of(mine)) || Panel.entered(heard).anyMatch(mine::equals);
    if (goesOn && word != Word.RELEASED) {
      return Optional.of(mine);
    }
    if (live.isPresent() || Panel.at(Stage.OVER, heard).contains(mine)) {
      throw new UsageException(ENDED);
    }
    boolean quorum = panel.isQuorum(panel.holders(heard, mine));
    boolean admitted =
        switch (word) {
          case HOLDS -> quorum || Panel.atWork(heard).contains(mine);
          case NO_PREFIX -> quorum;
          case NO_ANSWER -> false;
          case RELEASED -> throw new UsageException(ENDED);
          case DOES_NOT_HOLD -> throw new UsageException(UNMARKED);
        };
    return admitted ? Optional.of(mine) : Optional.empty();
  }

  private Optional<Identity> fresh(Map<String, Greeting> others) {
    Map<String, Greeting> heard = withOwn(others);
    List<Identity> atWork = Panel.atWork(heard);
    Optional<Identity> live =
        panel
            .live(heard)
            .or(() -> Panel.entered(heard).findFirst())
            .map(this::ofThisPlan)
            .filter(run -> !DISOWNED.contains(store.apply(run)))
            .or(() -> atWork.stream().filter(run -> store.apply(run) == Word.HOLDS).findFirst());
    if (live.isPresent()) {
      return live.map(this::ofThisPlan);
    }
    if (!Panel.at(Stage.OVER, heard).isEmpty()) {
      throw new UsageException(Joining.OVER_ALREADY);
    }
    if (!host.equals(panel.founder())) {
      Panel.at(Stage.OFFERS, heard)
          .forEach(offer -> own = new Greeting(Stage.WAITS, ofThisPlan(offer)));
      return Optional.empty();
    }
    // A host that is still at work may be writing to the store.
    // And a claim empties the last run's rows, so it waits until enough hosts are up for a new one.
    if (own.stage() == Stage.NEW
        && atWork.isEmpty()
        && panel.isQuorum(panel.hosts().stream().filter(heard::containsKey).toList())) {
      toOffer(heard).ifPresent(run -> own = new Greeting(Stage.OFFERS, run));
    }
    return Optional.ofNullable(own.identity())
        .filter(run -> panel.isQuorum(panel.holders(withOwn(others), run)));
  }

  /** A founder that has lost its disk finds the others waiting with a run that has the prefix. */
  private Optional<Identity> toOffer(Map<String, Greeting> heard) {
    Optional<Identity> awaited =
        Panel.at(Stage.WAITS, heard).stream()
            .filter(
                run ->
                    panel.isQuorum(
                        Stream.concat(Stream.of(host), panel.holders(heard, run).stream())
                            .toList()))
            .findFirst();
    return switch (awaited.map(store).orElse(Word.DOES_NOT_HOLD)) {
      case HOLDS -> awaited.map(this::ofThisPlan);
      case NO_ANSWER -> Optional.empty();
      case RELEASED, DOES_NOT_HOLD, NO_PREFIX -> founding.get();
    };
  }

  private Identity ofThisPlan(Identity run) {
    if (!run.plan().equals(plan)) {
      throw new UsageException(OTHER_PLAN);
    }
    return run;
  }

  private Map<String, Greeting> withOwn(Map<String, Greeting> others) {
    Map<String, Greeting> all = new HashMap<>(others);
    all.put(host, own);
    return all;
  }
}
