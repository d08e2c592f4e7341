package io.ledgerwatch.cli.fault;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Action;
import io.ledgerwatch.cli.process.NodeProcess;
import io.ledgerwatch.harness.facts.FaultRecord;
import io.ledgerwatch.harness.facts.FaultRecords;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * The work that faults have started on nodes. It writes down how each piece turned out, and knows
 * nothing of the nodes on other hosts: their own launchers speak for them.
 */
final class Operations implements AutoCloseable {
  private static final Optional<String> DONE = Optional.of("");

  private final Victims victims;
  private final RunFolder folder;
  private final FaultRecordBook book;
  private final StoreControl store;
  private final Injector.Listener listener;
  private final LongSupplier nowMillis;
  private final List<Operation> pending = new ArrayList<>();
  private final Set<String> replacing = new HashSet<>();

  /** By episode, when its copy was done, and on which nodes. */
  private final Map<Integer, Copy> copies = new HashMap<>();

  /** By episode, when its work was handed to the nodes' threads. */
  private final Map<Integer, Long> handedAt = new HashMap<>();

  /** By episode, the plan's fault that it is about to apply. */
  private final Map<Integer, Integer> beginning = new HashMap<>();

  /** The same, for those that are being ended. */
  private final Map<Integer, Integer> ending = new HashMap<>();

  /** By episode, the leader that a failover is replacing. */
  private final Map<Integer, String> failovers = new HashMap<>();

  private boolean audited;

  private record Copy(long doneMillis, Set<String> nodes) {}

  /**
   * The same work on several nodes.
   *
   * @param failure words the sentence for a cause
   * @param then is given what each node answered, less those that failed
   */
  private record Operation(
      Map<String, CompletableFuture<Optional<String>>> byNode,
      Function<String, String> failure,
      Consumer<Map<String, Optional<String>>> then) {}

  Operations(
      Victims victims,
      RunFolder folder,
      FaultRecordBook book,
      StoreControl store,
      Injector.Listener listener,
      LongSupplier nowMillis) {
    this.victims = victims;
    this.folder = folder;
    this.book = book;
    this.store = store;
    this.listener = listener;
    this.nowMillis = nowMillis;
  }

  static String sentence(Episode episode, String stage, String cause) {
    return FaultObligations.sentence(episode.index(), episode.fault(), stage, cause);
  }

  void backUp(Episode restore, List<String> nodes) {
    start(
        nodes,
        node ->
            victim -> {
              victim.backUp(restore);
              return DONE;
            },
        cause -> sentence(restore, "prepared", cause),
        answers -> copies.put(restore.number(), new Copy(nowMillis.getAsLong(), answers.keySet())));
  }

  /** When the work on a restore's copy ended, well or not. */
  Optional<Long> copiedAt(Episode restore) {
    return Optional.ofNullable(copies.get(restore.number())).map(Copy::doneMillis);
  }

  /** How long it waited behind other work on its nodes, or nothing while it still does. */
  OptionalLong heldUp(Episode episode) {
    Map<String, FaultRecord> deeds = book.of(episode.number());
    List<String> own = episode.nodes().stream().filter(victims.names()::contains).toList();
    if (beginning.containsKey(episode.number()) && !deeds.keySet().containsAll(own)) {
      return OptionalLong.empty();
    }
    long handed = handedAt.getOrDefault(episode.number(), Long.MAX_VALUE);
    return OptionalLong.of(
        deeds.values().stream()
            .filter(deed -> own.contains(deed.node()))
            .mapToLong(deed -> deed.atMillis() - handed)
            .reduce(0, Math::max));
  }

  /** Applies it, or takes it up on the nodes where an earlier launcher began it. */
  void begin(Episode episode) {
    Set<String> before = book.of(episode.number()).keySet();
    Function<String, String> failure = cause -> sentence(episode, "applied", cause);
    start(
        List.copyOf(before),
        node ->
            victim -> {
              victim.takeUp(episode);
              return DONE;
            },
        failure,
        answers -> {});
    List<String> nodes = episode.nodes().stream().filter(node -> !before.contains(node)).toList();
    long at = nowMillis.getAsLong();
    Map<String, FaultRecord> deeds =
        nodes.stream().collect(Collectors.toMap(node -> node, node -> episode.deed(node, at)));
    Copy copy = copies.remove(episode.number());
    handedAt.put(episode.number(), at);
    beginning.put(episode.number(), episode.index());
    if (episode.action() == Action.FAILOVER) {
      failovers.put(episode.number(), episode.nodes().get(0));
    }
    CompletableFuture<Void> looked = victims.lookBefore(episode, nodes);
    start(
        nodes,
        node ->
            victim -> {
              if (episode.action() == Action.RESTORE
                  && (copy == null || !copy.nodes().contains(node))) {
                throw new IOException("there is no copy to go back to");
              }
              if (episode.action() == Action.MOVE_CHUNK) {
                book.note(FaultRecords.of(List.of(episode.deed(node, nowMillis.getAsLong()))));
                return Optional.of(store.moveChunk(episode.seed()));
              }
              if (victim instanceof ProcessVictim && episode.action() != Action.NAMED) {
                book.note(FaultRecords.of(List.of(episode.deed(node, nowMillis.getAsLong()))));
                if (episode.action() == Action.FAILOVER) {
                  store.failover(node);
                  return DONE;
                }
              }
              looked.join();
              return victim.apply(episode);
            },
        failure,
        answers -> began(episode, deeds, answers));
  }

  /** Writes down that this host was too late for its part, so that it does not owe that. */
  void skip(Episode episode) {
    Set<String> begun = book.of(episode.number()).keySet();
    book.note(
        FaultRecords.of(
            episode.nodes().stream()
                .filter(node -> victims.names().contains(node) && !begun.contains(node))
                .map(node -> episode.deed(node, episode.atMillis()).endedAt(episode.atMillis()))
                .toList()));
  }

  /** Whether this launcher's part in it was ended already, by an earlier one. */
  boolean isOver(Episode episode) {
    List<FaultRecord> own =
        book.of(episode.number()).values().stream()
            .filter(deed -> victims.names().contains(deed.node()))
            .toList();
    return !own.isEmpty() && own.stream().allMatch(deed -> deed.untilMillis() != null);
  }

  boolean idle() {
    return pending.isEmpty();
  }

  /** Whether a fault that was handed to its nodes before this time has never taken effect. */
  boolean applyingSince(long millis) {
    return beginning.entrySet().stream()
        .filter(one -> !book.known().applied().contains(one.getValue()))
        .anyMatch(one -> handedAt.getOrDefault(one.getKey(), 0L) < millis);
  }

  /** What takes effect from now on is undone as usual, but has tested nothing. */
  void auditEnded() {
    report();
    audited = true;
  }

  /** The leaders that the store is replacing on our order. */
  Collection<String> failingOver() {
    return failovers.values();
  }

  boolean isBeginning(Episode episode) {
    return beginning.containsKey(episode.number());
  }

  /** The indexes of the plan's faults that are being applied or ended. */
  Stream<Integer> underWay() {
    return Stream.concat(beginning.values().stream(), ending.values().stream());
  }

  boolean reaches(Episode episode) {
    return !Collections.disjoint(episode.nodes(), victims.names());
  }

  /** Adds to what the report says of a fault that was applied. */
  void remark(Episode episode, String remark) {
    book.note(
        FaultRecords.of(
            book.of(episode.number()).values().stream()
                .filter(deed -> deed.applied() && victims.names().contains(deed.node()))
                .map(
                    deed ->
                        deed.seen(deed.detail().isEmpty() ? remark : deed.detail() + "; " + remark))
                .toList()));
    listener
        .warned()
        .accept(
            "%s was ended because %s."
                .formatted(FaultObligations.name(episode.index(), episode.fault()), remark));
  }

  void end(Episode episode, List<Episode> inForce) {
    handedAt.remove(episode.number());
    ending.put(episode.number(), episode.index());
    start(
        episode.nodes(),
        node -> {
          List<Episode> holding =
              inForce.stream().filter(other -> other.nodes().contains(node)).toList();
          return victim -> {
            victim.release(holding);
            return DONE;
          };
        },
        cause -> sentence(episode, "ended", cause),
        answers -> {
          ending.remove(episode.number());
          book.note(
              FaultRecords.of(
                  book.of(episode.number()).values().stream()
                      .filter(
                          deed -> answers.containsKey(deed.node()) && deed.untilMillis() == null)
                      .map(deed -> deed.endedAt(nowMillis.getAsLong()))
                      .toList()));
        });
  }

  /** Empties and restarts a node that has refused its damaged files. */
  void replace(NodeProcess process) {
    String name = process.node().name();
    if (replacing.add(name)) {
      start(
          List.of(name),
          node ->
              victim -> {
                ((ProcessVictim) victim).replace();
                return DONE;
              },
          cause -> "A node that refused its damaged files was not replaced: " + cause + ".",
          answers -> {
            if (replacing.removeAll(answers.keySet())) {
              listener
                  .warned()
                  .accept(name + " refused its damaged files, so it was emptied and started again");
            }
          });
    }
  }

  /** Tells the listener of all work that is done. An end is never told before its beginning. */
  void report() {
    Set<String> waiting = new HashSet<>();
    for (Operation operation : List.copyOf(pending)) {
      Map<String, CompletableFuture<Optional<String>>> work = operation.byNode;
      if (work.values().stream().allMatch(CompletableFuture::isDone)
          && work.keySet().stream().noneMatch(waiting::contains)) {
        pending.remove(operation);
        conclude(operation);
      } else {
        waiting.addAll(work.keySet());
      }
    }
  }

  void settle() {
    pending.forEach(this::conclude);
    pending.clear();
  }

  @Override
  public void close() {
    start(
        List.copyOf(victims.names()),
        node ->
            victim -> {
              victim.abandon();
              return DONE;
            },
        cause -> "A fault was still in force when the run ended: " + cause + ".",
        answers -> {});
    settle();
    victims.close();
    FileUtils.deleteQuietly(folder.backups().toFile());
  }

  private void start(
      List<String> nodes,
      Function<String, Victims.Work<Optional<String>>> work,
      Function<String, String> failure,
      Consumer<Map<String, Optional<String>>> then) {
    Map<String, CompletableFuture<Optional<String>>> byNode = new LinkedHashMap<>();
    for (String node : nodes) {
      if (victims.names().contains(node)) {
        byNode.put(node, victims.submit(node, work.apply(node)));
      }
    }
    pending.add(new Operation(byNode, failure, then));
  }

  private void conclude(Operation operation) {
    Map<String, Optional<String>> answers = new LinkedHashMap<>();
    operation.byNode.forEach(
        (node, answer) -> {
          try {
            answers.put(node, answer.join());
          } catch (CompletionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            String why = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
            if (!(cause instanceof CancellationException)) {
              listener.failed().accept(operation.failure.apply("on " + node + ", " + why));
            }
          }
        });
    operation.then.accept(answers);
    book.tellFaults(listener.applied());
  }

  private void began(
      Episode episode, Map<String, FaultRecord> deeds, Map<String, Optional<String>> answers) {
    failovers.remove(episode.number());
    beginning.remove(episode.number());
    File backups = folder.backups().resolve(Integer.toString(episode.number())).toFile();
    FileUtils.deleteQuietly(backups);
    List<FaultRecord> hits = new ArrayList<>();
    answers.forEach(
        (node, answer) ->
            answer.map(Objects.requireNonNull(deeds.get(node))::seen).ifPresent(hits::add));
    if (!hits.isEmpty() && audited) {
      listener.warned().accept(sentence(episode, "counted", "it struck after the last audit"));
    } else if (!hits.isEmpty()) {
      book.note(FaultRecords.of(hits));
    } else if (answers.size() == episode.nodes().size()) {
      String cause = String.join(", ", episode.nodes()) + " had died already";
      listener.failed().accept(sentence(episode, "applied", cause));
    }
    // It was still in line behind a slow command when the run ended.
    if (audited && answers.size() < deeds.size()) {
      skip(episode);
    }
  }
}
