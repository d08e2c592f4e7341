package io.ledgerwatch.harness.deputy;

import io.ledgerwatch.audit.IntentLogReader;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Receipts;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.capture.ReceiptSource;
import io.ledgerwatch.harness.deputy.DeputyCalls.Failure;
import io.ledgerwatch.harness.deputy.DeputyCalls.Fences;
import io.ledgerwatch.harness.deputy.DeputyCalls.Order;
import io.ledgerwatch.harness.deputy.DeputyCalls.Report;
import io.ledgerwatch.harness.deputy.DeputyCalls.Stretch;
import io.ledgerwatch.harness.deputy.DeputyCalls.WholePoll;
import io.ledgerwatch.wire.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Feeds the join of one log group: its outcomes as they come, and its receipts as it is told. */
final class GroupJoin {
  /** A fetch that takes this long may have been lost, and is made once more beside it. */
  private static final long SLOW_NANOS = Duration.ofSeconds(2).toNanos();

  /** A report waits this long for the work that its order started, and no longer. */
  private static final Duration REPORT_WAIT = Duration.ofMillis(400);

  /** A third of a fast fleet's workers leave tens of thousands, which are looked for in turns. */
  static final int FENCES_IN_A_REPORT = 4096;

  /** The latest try at one stretch's receipts. */
  private record Fetch(@Nullable String copy, List<ReceiptSource> sources, long at) {}

  /** Receipts that have come, and wait for those before them. */
  private record Fetched(Stretch stretch, List<Receipts> receipts) {}

  /**
   * How far the search for a fence has got. The leader looks for one that the deputy has missed.
   */
  private enum Search {
    UNREAD,
    MISSED,
    FOUND
  }

  /** The first poll that told of a settlement, and what is known of its fence. */
  private record Fence(TransferId id, int poll, Search search) {
    boolean found() {
      return search == Search.FOUND;
    }
  }

  final long id;
  private final Join join;

  /** Whether a transfer that was settled as committed has no fence to look for. */
  private final boolean keepsReceipts;

  private final Loop loop;
  private final Function<Map<Long, Long>, CompletableFuture<IntentLogReader.Page>> outcomes;
  private final Function<Stretch, CompletableFuture<List<Receipts>>> receipts;
  private final Function<List<TransferId>, CompletableFuture<BitSet>> shownFences;
  private final NavigableMap<Long, Join.State> saved = new TreeMap<>();

  /** By stream, the settlements that are not firm yet. */
  private final Map<Long, Map<Long, Fence>> fences = new TreeMap<>();

  /** Both by the window that their stretch comes after. */
  private final NavigableMap<Long, Fetch> fetches = new TreeMap<>();

  private final NavigableMap<Long, Fetched> fetched = new TreeMap<>();

  private List<Stretch> stretches = List.of();
  private @Nullable Failure failure;
  private @Nullable WholePoll whole;
  private boolean polling;
  private boolean readingFences;
  private int fencesDue;
  private int polls;
  private int reports;
  private int lastOrder;
  private long orderedAt;

  GroupJoin(
      long id,
      Join join,
      boolean keepsReceipts,
      Loop loop,
      Function<Map<Long, Long>, CompletableFuture<IntentLogReader.Page>> outcomes,
      Function<Stretch, CompletableFuture<List<Receipts>>> receipts,
      Function<List<TransferId>, CompletableFuture<BitSet>> shownFences) {
    this.shownFences = shownFences;
    this.id = id;
    this.join = join;
    this.keepsReceipts = keepsReceipts;
    this.loop = loop;
    this.outcomes = outcomes;
    this.receipts = receipts;
    orderedAt = loop.nanoTime();
  }

  boolean isIdleFor(Duration time) {
    return loop.nanoTime() - orderedAt > time.toNanos();
  }

  long orderedAt() {
    return orderedAt;
  }

  /** Starts whatever is not under way. An order that a later one has overtaken starts nothing. */
  CompletableFuture<Report> obey(Order order) {
    CompletableFuture<Void> ready = new CompletableFuture<>();
    CompletableFuture<Void> work = CompletableFuture.completedFuture(null);
    if (order.number() > lastOrder) {
      lastOrder = order.number();
      orderedAt = loop.nanoTime();
      stretches = order.stretches();
      order.foundFences().forEach(this::found);
      fencesDue = order.fencesDue();
      readFences();
      saved.headMap(order.joined(), true).clear();
      showAll();
      work =
          CompletableFuture.allOf(
              Stream.concat(Stream.of(poll(order)), stretches.stream().map(this::fetch))
                  .toArray(CompletableFuture<?>[]::new));
    }
    loop.when(work, (done, never) -> ready.complete(null));
    loop.schedule(REPORT_WAIT, () -> ready.complete(null));
    return ready.thenApply(now -> report(order));
  }

  private Report report(Order order) {
    Failure failed = failure;
    failure = null;
    return new Report(
        ++reports,
        polls,
        join.joined(),
        join.cleared(),
        whole,
        join.decided(),
        join.overdue(),
        join.suspects(),
        order.fencesDue() > 0 ? sought() : new Fences(Map.of(), polls),
        Map.copyOf(saved),
        PackedPlaces.of(join.settled(order.settled())),
        failed);
  }

  private void found(long stream, Set<Long> sequences) {
    sequences.forEach(sequence -> note(new TransferId(stream, sequence), Search.FOUND));
  }

  private void note(TransferId id, Search search) {
    Map<Long, Fence> listed = fences.get(id.stream());
    if (listed != null) {
      listed.computeIfPresent(id.sequence(), (same, one) -> new Fence(id, one.poll, search));
    }
  }

  private Stream<Fence> fences(Search search) {
    return fences.values().stream()
        .flatMap(stream -> stream.values().stream())
        .filter(fence -> fence.search == search);
  }

  private void readFences() {
    List<TransferId> due =
        fences(Search.UNREAD)
            .filter(fence -> fence.poll <= fencesDue)
            .limit(readingFences ? 0 : FENCES_IN_A_REPORT)
            .map(Fence::id)
            .toList();
    if (due.isEmpty()) {
      return;
    }
    readingFences = true;
    loop.when(
        shownFences.apply(due),
        (shown, crash) -> {
          Futures.crashOn(crash);
          readingFences = false;
          for (int i = 0; i < due.size(); i++) {
            note(due.get(i), shown.get(i) ? Search.FOUND : Search.MISSED);
          }
          readFences();
        });
  }

  private Fences sought() {
    List<Fence> oldest =
        fences(Search.MISSED)
            .sorted(Comparator.comparingInt(Fence::poll))
            .limit(FENCES_IN_A_REPORT)
            .toList();
    Map<Long, Set<Long>> byStream = new TreeMap<>();
    for (Fence fence : oldest) {
      byStream.computeIfAbsent(fence.id.stream(), none -> new TreeSet<>()).add(fence.id.sequence());
    }
    return new Fences(byStream, oldest.stream().mapToInt(Fence::poll).max().orElse(polls));
  }

  private CompletableFuture<Void> poll(Order order) {
    if (polling) {
      return CompletableFuture.completedFuture(null);
    }
    polling = true;
    CompletableFuture<Void> done = new CompletableFuture<>();
    loop.when(
        outcomes.apply(join.wanted()),
        (page, crash) -> {
          Futures.crashOn(crash);
          polling = false;
          take(page, order);
          done.complete(null);
        });
    return done;
  }

  /** A settlement is firm only once its fence has been found. */
  private void take(IntentLogReader.Page page, Order order) {
    polls++;
    // A page that is not whole may lack streams, whose fences need not be looked for again.
    if (page.whole()) {
      fences
          .keySet()
          .retainAll(page.streams().stream().map(IntentLogReader.Outcomes::stream).toList());
    }
    List<IntentLogReader.Outcomes> held = new ArrayList<>();
    Map<Long, Long> ends = new TreeMap<>();
    for (IntentLogReader.Outcomes part : page.streams()) {
      Map<Long, Fence> known = fences.getOrDefault(part.stream(), Map.of());
      Map<Long, Fence> settled = new LinkedHashMap<>();
      for (int i = 0; i < part.states().length; i++) {
        if (keepsReceipts
            ? part.states()[i] == IntentLogReader.Outcomes.FENCED
            : IntentLogReader.Outcomes.isSettled(part.states()[i])) {
          TransferId id = new TransferId(part.stream(), part.first() + i);
          settled.put(
              id.sequence(),
              known.getOrDefault(id.sequence(), new Fence(id, polls, Search.UNREAD)));
        }
      }
      fences.compute(part.stream(), (stream, before) -> settled.isEmpty() ? null : settled);
      held.add(
          part.firmBelow(
              settled.entrySet().stream()
                  .filter(one -> !one.getValue().found())
                  .map(Map.Entry::getKey)
                  .findFirst()
                  .orElse(Long.MAX_VALUE)));
      ends.put(part.stream(), part.first() + part.states().length);
    }
    join.take(new IntentLogReader.Page(page.whole(), held), order.window(), polls);
    whole = page.whole() ? new WholePoll(order.number(), ends) : whole;
  }

  /** All are fetched at once, so that a slow link is waited for only once. */
  private CompletableFuture<Void> fetch(Stretch stretch) {
    long after = stretch.after();
    String copy = stretch.copy();
    if (copy == null
        || after < join.joined()
        || fetched.containsKey(after)
        || isFetching(stretch)) {
      return CompletableFuture.completedFuture(null);
    }
    Fetch mine = new Fetch(copy, stretch.sources(), loop.nanoTime());
    fetches.put(after, mine);
    CompletableFuture<Void> done = new CompletableFuture<>();
    loop.when(
        receipts.apply(stretch),
        (answer, cause) -> {
          if (cause == null) {
            fetched.putIfAbsent(after, new Fetched(stretch, answer));
            showAll();
          } else if (fetches.remove(after, mine) && after == join.joined()) {
            failure = new Failure(after, copy, ReceiptSource.Lack.of(cause));
          }
          done.complete(null);
        });
    return done;
  }

  private boolean isFetching(Stretch stretch) {
    Fetch last = fetches.get(stretch.after());
    return last != null
        && last.equals(new Fetch(stretch.copy(), stretch.sources(), last.at))
        && loop.nanoTime() - last.at < SLOW_NANOS;
  }

  private void showAll() {
    for (long before = -1; before != join.joined(); ) {
      before = join.joined();
      Fetched next = fetched.get(before);
      if (next != null) {
        show(next.stretch, next.receipts);
      } else {
        stretches.stream()
            .filter(one -> one.after() == join.joined() && one.copy() == null)
            .findFirst()
            .ifPresent(gap -> join.skip(gap.window()));
      }
    }
    fetches.headMap(join.joined()).clear();
    fetched.headMap(join.joined()).clear();
  }

  private void show(Stretch stretch, List<Receipts> answer) {
    join.show(stretch.window(), stretch.duePoll(), answer, stretch.numbered());
    if (stretch.save()) {
      join.save().ifPresent(state -> saved.put(stretch.window(), state));
    }
  }
}
