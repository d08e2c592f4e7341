package io.ledgerwatch.harness.check;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.harness.ClosableLoop;
import io.ledgerwatch.harness.capture.Auditors;
import io.ledgerwatch.harness.capture.ReceiptSource;
import io.ledgerwatch.harness.deputy.DeputyCalls;
import io.ledgerwatch.harness.deputy.DeputyCalls.Order;
import io.ledgerwatch.harness.deputy.DeputyCalls.Report;
import io.ledgerwatch.harness.deputy.DeputyCalls.Stretch;
import io.ledgerwatch.harness.deputy.PackedPlaces;
import io.ledgerwatch.wire.CallException;
import io.ledgerwatch.wire.Loop;
import io.ledgerwatch.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's side of one cell's ledger check: it appoints the deputy, tells it which receipts
 * come next, and keeps what it reports. A new deputy starts from the cell's last cleared snapshot
 * or checkpoint.
 */
final class CellAudit {
  private static final Logger LOG = LoggerFactory.getLogger(CellAudit.class);
  private static final Duration APPOINT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ORDER_TIMEOUT = Duration.ofSeconds(5);
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  /** With many cells, orders and so polls are this far apart. */
  private static final long WIDE_PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** With many cells, a stretch that has been offered is spelled out again only this often. */
  private static final long REPEAT_NANOS = Duration.ofMillis(1500).toNanos();

  private static final int FEW_CELLS = 4;
  private static final int STRETCHES = 8;

  /** A deputy that is up may still be cut off from the auditors that hold its receipts. */
  private static final int MAX_UNREACHED = 3;

  /** When an order was sent, and the last window then. */
  private record Sent(long at, long window) {}

  /** One deputy's join. Numbers of polls mean nothing beyond it. */
  private final class Post {
    final String deputy;
    final ClosableLoop scope = new ClosableLoop(loop);

    /** By how many heartbeats had been sent, the last poll that the leader had heard of. */
    final NavigableMap<Integer, Integer> pollsHeard = new TreeMap<>();

    final NavigableMap<Integer, Sent> orders = new TreeMap<>();
    @Nullable Long join;
    int serial;
    int settled;
    int unreached;
    long offered;
    long repeatedAt = loop.nanoTime();
    Set<Long> streams = Set.of();

    Post(String deputy) {
      this.deputy = deputy;
    }

    /** The last poll that the leader had heard of when it sent a window's heartbeat, or 0. */
    int pollBefore(Window end) {
      Map.Entry<Integer, Integer> heard = pollsHeard.lowerEntry(end.sent);
      return heard == null ? 0 : heard.getValue();
    }

    /** How many heartbeats had been sent by a time when the leader had heard of this poll. */
    int sentWhenHeard(int poll) {
      return pollsHeard.entrySet().stream()
          .filter(heard -> heard.getValue() >= poll)
          .findFirst()
          .orElseThrow()
          .getKey();
    }
  }

  private final int cell;
  private final Loop loop;
  private final Auditors auditors;
  private final Windows windows;
  private final IntSupplier heartbeatsSent;
  private final Bookkeeping fences;
  private final Consumer<Set<Long>> suspected;
  private final ReceiptCursor cursor;
  private final NavigableMap<Long, Join.State> saved = new TreeMap<>();
  private final Map<Long, Long> decided;
  private final Map<Long, List<Join.Shown>> suspects = new HashMap<>();
  private final Map<TransferId, Long> settledAt = new HashMap<>();

  /** More of those, which are unpacked when they are first needed. */
  private final List<PackedPlaces> packed = new ArrayList<>();

  /** By window, how many intents each stream had at some time after its heartbeat. */
  private final NavigableMap<Long, Map<Long, Long>> ends = new TreeMap<>();

  private @Nullable Post post;
  private String shunned = "";
  private Duration appointTimeout = APPOINT_TIMEOUT;
  private List<TransferId> overdue = List.of();
  private @Nullable Sent polledWhole;
  private long cleared;
  private long furthest;
  private long orderedAt;
  private int orders;

  CellAudit(
      int cell,
      Loop loop,
      Auditors auditors,
      Windows windows,
      NavigableMap<Long, Join.State> from,
      IntSupplier heartbeatsSent,
      Bookkeeping fences,
      Consumer<Set<Long>> suspected) {
    this.cell = cell;
    this.loop = loop;
    this.auditors = auditors;
    this.windows = windows;
    this.heartbeatsSent = heartbeatsSent;
    this.fences = fences;
    this.suspected = suspected;
    cursor = new ReceiptCursor(loop, auditors.layout(), windows, from.lastKey());
    cleared = cursor.at();
    furthest = cleared;
    orderedAt = loop.nanoTime() - WIDE_PERIOD_NANOS;
    from.forEach((window, state) -> saved.put(window, state.of(this::holds, cell == 0)));
    decided = saved.lastEntry().getValue().floors();
  }

  long joined() {
    return cursor.at();
  }

  /** The last window that any of its deputies has joined. */
  long furthest() {
    return furthest;
  }

  long cleared() {
    return cleared;
  }

  boolean isStranded() {
    return cursor.isStranded();
  }

  Map<Long, Long> decided() {
    return decided;
  }

  List<TransferId> overdue() {
    return overdue;
  }

  List<Join.Shown> suspects(long window) {
    return suspects.getOrDefault(window, List.of());
  }

  Map<TransferId, Long> settledAt() {
    packed.forEach(some -> some.addTo(settledAt));
    packed.clear();
    return settledAt;
  }

  Join.@Nullable State savedAt(long window) {
    return saved.get(window);
  }

  long polledWindow() {
    return polledWhole == null ? 0 : polledWhole.window;
  }

  boolean polledWholeSince(long nanos) {
    return polledWhole != null && polledWhole.at - nanos > 0;
  }

  boolean cameAfter(TransferId id, long window) {
    return ends.tailMap(window).values().stream()
        .anyMatch(intents -> id.sequence() >= intents.getOrDefault(id.stream(), 0L));
  }

  /**
   * Sends an order if one is due.
   *
   * @param readThrough the window that every copy has been read through
   * @param mayClear the last window that a poll from now on may clear
   */
  void advance(long readThrough, long mayClear) {
    // A leader that hears no reader at all has no better deputy, and would only lose this one's
    // work.
    if (post == null
        || !(auditors.readers().isEmpty() || auditors.readers().contains(post.deputy))) {
      appoint();
    }
    if (post == null || post.join == null) {
      return;
    }
    Post current = post;
    long now = loop.nanoTime();
    long period = auditors.cells().count() > FEW_CELLS ? WIDE_PERIOD_NANOS : PERIOD_NANOS;
    if (now - orderedAt < period
        && cursor.next(Math.max(current.offered, joined()), readThrough).isEmpty()) {
      return;
    }
    List<ReceiptCursor.Step> steps = steps(readThrough);
    if (now - orderedAt < period && (steps.isEmpty() || endOf(steps) == current.offered)) {
      return;
    }
    boolean repeats = period == PERIOD_NANOS || now - current.repeatedAt > REPEAT_NANOS;
    long known = repeats ? joined() : current.offered;
    current.repeatedAt = repeats ? now : current.repeatedAt;
    current.offered = endOf(steps);
    List<Stretch> stretches =
        IntStream.range(0, steps.size())
            .filter(i -> steps.get(i).end().ordinal() > known || steps.get(i).copy() == null)
            .mapToObj(
                i ->
                    stretch(
                        current,
                        endOf(steps.subList(0, i)),
                        steps.get(i).end(),
                        steps.get(i).copy()))
            .toList();
    orderedAt = now;
    current.orders.put(++orders, new Sent(now, windows.last().ordinal()));
    Order order =
        new Order(
            cell,
            Objects.requireNonNull(current.join),
            orders,
            mayClear,
            stretches,
            fences.foundFences(),
            fences.isSeeking() ? current.pollBefore(windows.last()) : 0,
            joined(),
            current.settled);
    current.scope.when(
        auditors
            .network()
            .call(current.deputy, DeputyCalls.ORDER, new Out().json(order), ORDER_TIMEOUT),
        (reply, failure) -> {
          if (failure == null) {
            hear(current, order, reply.json(Report.class));
          } else if (CallException.of(failure).kind() == CallException.Kind.REFUSED) {
            dismiss(current);
          }
        });
  }

  private long endOf(List<ReceiptCursor.Step> steps) {
    return steps.isEmpty() ? joined() : steps.get(steps.size() - 1).end().ordinal();
  }

  private boolean holds(long stream) {
    return auditors.cells().ofStream(stream) == cell;
  }

  private void appoint() {
    if (post != null) {
      dismiss(post);
    }
    List<String> able = auditors.readers();
    Set<String> trusted = new HashSet<>(able);
    trusted.removeIf(node -> able.size() > 1 && node.equals(shunned));
    auditors.cells().deputy(cell, trusted).ifPresent(this::appoint);
  }

  private void appoint(String deputy) {
    Post begun = new Post(deputy);
    post = begun;
    Out body =
        new Out()
            .json(
                new DeputyCalls.Appointment(
                    cell, joined(), Objects.requireNonNull(saved.get(joined()))));
    begun.scope.when(
        auditors.network().call(deputy, DeputyCalls.APPOINT, body, appointTimeout),
        (reply, failure) -> {
          if (failure == null) {
            begun.join = reply.fixed();
          } else {
            appointTimeout =
                Collections.min(List.of(appointTimeout.multipliedBy(2), ORDER_TIMEOUT));
            dismiss(begun);
          }
        });
  }

  /** What the deputy had done beyond its last cleared state is done again. */
  private void dismiss(Post old) {
    old.scope.close();
    post = null;
    cleared =
        windows
            .reach(
                window -> window.ordinal() <= cleared && suspects(window.ordinal()).isEmpty(),
                window -> saved.containsKey(window.ordinal()))
            .ordinal();
    saved.tailMap(cleared, false).clear();
    cursor.moveTo(cleared);
    polledWhole = null;
    if (old.join != null) {
      LOG.info(
          "{} is no longer the deputy of cell {}, which goes on from heartbeat {}",
          old.deputy,
          cell + 1,
          cleared);
    }
  }

  private List<ReceiptCursor.Step> steps(long readThrough) {
    List<ReceiptCursor.Step> steps = new ArrayList<>();
    while (steps.size() < STRETCHES) {
      ReceiptCursor.Step step = cursor.next(endOf(steps), readThrough).orElse(null);
      if (step == null) {
        break;
      }
      steps.add(step);
    }
    return steps;
  }

  private Stretch stretch(Post current, long after, Window end, @Nullable String copy) {
    TalliedRead reading = copy == null ? TalliedRead.GAP : end.history(copy);
    Map<Long, Long> tallied = new HashMap<>(reading.total().streams());
    tallied.keySet().removeIf(stream -> !holds(stream));
    Layout layout = auditors.layout();
    return new Stretch(
        after,
        end.ordinal(),
        copy,
        auditors.sources(reading.pieces(), tallied.keySet()),
        tallied.values().stream().mapToLong(count -> count).sum(),
        // Only what the deputy was known to know before the heartbeat was sent is due by it.
        current.pollBefore(end),
        copy != null && layout.isNumbered(copy) && layout.repliesHavePositions(),
        end.snapshot || end.spare || end.checkpoint);
  }

  private void hear(Post current, Order order, Report report) {
    if (report.serial() < current.serial) {
      return;
    }
    current.serial = report.serial();
    current.pollsHeard.put(heartbeatsSent.getAsInt(), report.polls());
    current.unreached = report.joined() == joined() ? current.unreached : 0;
    cursor.moveTo(report.joined());
    cleared = report.cleared();
    // A deputy that starts over knows less for a while, and what its forerunner knew stays true.
    overdue = report.joined() >= furthest ? report.overdue() : overdue;
    furthest = Math.max(furthest, report.joined());
    current.streams.stream()
        .filter(stream -> !report.decided().containsKey(stream))
        .forEach(decided::remove);
    current.streams = report.decided().keySet();
    report.decided().forEach((stream, sequence) -> decided.merge(stream, sequence, Math::max));
    suspects.putAll(report.suspects());
    if (!report.suspects().isEmpty()) {
      suspected.accept(report.suspects().keySet());
    }
    saved.putAll(report.saved());
    if (order.settled() + report.settled().count() > current.settled) {
      packed.add(report.settled());
      current.settled = order.settled() + report.settled().count();
    }
    fences.seekFences(report.fences().byStream(), current.sentWhenHeard(report.fences().poll()));
    DeputyCalls.WholePoll whole = report.whole();
    if (whole != null) {
      polledWhole = Objects.requireNonNull(current.orders.get(whole.order()));
      current.orders.headMap(whole.order()).clear();
      ends.putIfAbsent(polledWhole.window, whole.ends());
    }
    forgetVerified(current);
    DeputyCalls.Failure failure = report.failure();
    if (failure != null && failure.after() == joined()) {
      cursor.fail(failure.copy(), failure.lack());
      if (failure.lack() == ReceiptSource.Lack.UNREACHED && ++current.unreached >= MAX_UNREACHED) {
        shunned = current.deputy;
        dismiss(current);
      }
    }
  }

  private void forgetVerified(Post current) {
    Window verified = windows.verified();
    saved.headMap(verified.ordinal()).clear();
    ends.headMap(verified.ordinal()).clear();
    current.pollsHeard.headMap(verified.sent - 1).clear();
  }
}
