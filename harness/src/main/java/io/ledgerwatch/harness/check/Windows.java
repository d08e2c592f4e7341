package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Tally;
import io.ledgerwatch.audit.capture.Layout;
import io.ledgerwatch.audit.capture.MixTally;
import io.ledgerwatch.audit.capture.Piece;
import io.ledgerwatch.audit.capture.PieceTally;
import io.ledgerwatch.audit.capture.SlotTally;
import io.ledgerwatch.audit.search.RowSearch;
import io.ledgerwatch.harness.facts.Progress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The last verified heartbeat, and the windows after it. */
public final class Windows {

  /** A new leader or deputy does the work of at most about this long again. */
  private static final long CHECKPOINT_NANOS = 3_000_000_000L;

  /** Half a minute of them. */
  private static final int MANY = 128;

  private final Layout layout;
  private final Runnable visited;
  private final NavigableMap<Long, Window> all = new TreeMap<>();
  private boolean spares;

  /** When the last window was marked at which the ledger check keeps its state. */
  private long savedAt;

  Windows(Layout layout, Progress from, long now) {
    this(layout, from, now, () -> {});
  }

  /** {@code visited} hears of each window that is looked at. */
  Windows(Layout layout, Progress from, long now, Runnable visited) {
    this.visited = visited;
    this.layout = layout;
    savedAt = now;
    Window start = new Window(from.heartbeat(), now, 0, true);
    start.positions.putAll(from.positions());
    PieceTally rows =
        new PieceTally(
            from.rows(),
            from.join().weight(),
            0,
            0,
            Tally.ZERO,
            0,
            0,
            Set.of(),
            Map.of(),
            SlotTally.ZERO,
            new MixTally(Map.of(), Set.of(), from.holds()));
    from.positions()
        .forEach(
            (copy, own) ->
                start.snapshots.put(
                    copy,
                    new TalliedRead(
                        layout.split(Piece.snapshot(copy, KeyRange.table(Keys.ACCOUNTS), own)),
                        rows)));
    add(start);
  }

  public Window verified() {
    return all.firstEntry().getValue();
  }

  public Collection<Window> unverified() {
    return after(all.firstKey());
  }

  Collection<Window> after(long ordinal) {
    return visiting(all.tailMap(ordinal, false));
  }

  /** Whether a walk through them all is too much work for each answer that comes in. */
  boolean areMany() {
    return all.size() > MANY;
  }

  private Collection<Window> visiting(Map<Long, Window> some) {
    return new Visited<>(some.values(), visited);
  }

  Window last() {
    return all.lastEntry().getValue();
  }

  /** From now on, any new window can be given a snapshot later. */
  void keepSpares() {
    spares = true;
  }

  void add(Window window) {
    window.spare = spares;
    window.checkpoint = !window.snapshot && window.markedAt - savedAt > CHECKPOINT_NANOS;
    savedAt = window.snapshot || window.checkpoint ? window.markedAt : savedAt;
    all.put(window.ordinal(), window);
  }

  void verify(Window window) {
    all.headMap(window.ordinal(), false).clear();
  }

  /**
   * A heartbeat's position on the members, or that of the last one before it that they have shown.
   */
  public long position(Window window) {
    return lastPlaced(window).map(Map.Entry::getValue).orElse(0L);
  }

  /** A heartbeat's own position on the members, once they have shown it. */
  Optional<Long> shownAt(Window window) {
    return lastPlaced(window).filter(one -> one.getKey() == window).map(Map.Entry::getValue);
  }

  /** Whether {@link #position} can change no more, as the members have reached the heartbeat. */
  public boolean isPlaced(Window window) {
    return lastPlaced(last()).filter(one -> one.getKey().ordinal() >= window.ordinal()).isPresent();
  }

  /**
   * The last window up to one that has a position, with that position. Members that had the first
   * one's numbers when it was last read, as Galera's do, carry them on while most still agree.
   */
  private Optional<Map.Entry<Window, Long>> lastPlaced(Window end) {
    List<String> preferred = layout.copies().stream().filter(layout::hasMembersPositions).toList();
    Window later = end;
    List<String> agreeing = List.of();
    for (Window window : visiting(all.headMap(end.ordinal(), true).descendingMap())) {
      Long shown =
          preferred.stream()
              .map(window.positions::get)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      if (shown != null) {
        boolean carried = agreeing.stream().map(window.positions::get).anyMatch(shown::equals);
        return Optional.of(
            carried ? Map.entry(later, later.own(agreeing.get(0))) : Map.entry(window, shown));
      }
      if (agreeing.isEmpty()) {
        later = window;
        agreeing = majorityAt(window);
      }
    }
    return Optional.empty();
  }

  /** The members that give a heartbeat the same position, if they are most. */
  private List<String> majorityAt(Window window) {
    List<String> members = layout.members();
    return members.stream()
        .filter(window.positions::containsKey)
        .collect(Collectors.groupingBy(window::own))
        .values()
        .stream()
        .filter(same -> 2 * same.size() > members.size())
        .findAny()
        .orElse(List.of());
  }

  /**
   * The last heartbeat above an ordinal that a copy has passed without showing it, with its
   * position. That is known only from another copy, and only if both promise the same positions.
   */
  Map<Heartbeat, Long> lastPassedBy(String copy, long ordinal, long newest) {
    for (Window window : visiting(all.tailMap(ordinal, false).descendingMap())) {
      for (String other : layout.copies()) {
        Long position = window.positions.get(other);
        if (layout.isNumbered(copy)
            && layout.isNumbered(other)
            && position != null
            && position <= newest) {
          return Map.of(window.heartbeat, position);
        }
      }
    }
    return Map.of();
  }

  /** A position that is not before a window's heartbeat, or else {@link Finding#UNBOUNDED}. */
  public long upperBound(Window window) {
    return shownAt(window).or(() -> firstPositionFrom(window.ordinal())).orElse(Finding.UNBOUNDED);
  }

  /** Whether the members have placed a heartbeat that a copy shows at or after its own position. */
  public boolean isPlaced(String copy, long own) {
    return visiting(all).stream()
        .filter(window -> window.positions.getOrDefault(copy, -1L) >= own)
        .findFirst()
        .filter(this::isPlaced)
        .isPresent();
  }

  /** The position of the first heartbeat, from an ordinal on, that the members have shown. */
  public Optional<Long> firstPositionFrom(long ordinal) {
    return after(ordinal - 1).stream()
        .flatMap(window -> lastPlaced(window).stream())
        .filter(placed -> placed.getKey().ordinal() >= ordinal)
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /** How far the audit has read. The store is further, so this bounds nothing that is seen now. */
  public long latestPosition() {
    return position(last());
  }

  /** The last heartbeat before a window's at which all of these copies were read. */
  public Window commonStart(Window end, Collection<String> copies) {
    return lastBefore(end, window -> window.histories.keySet().containsAll(copies));
  }

  /** The last heartbeat before a window's at which a copy's snapshot passed its checks. */
  public Window lastSnapshot(Window end, String copy) {
    return lastBefore(
        end,
        window -> window.snapshots.containsKey(copy) && !window.failedSnapshots.containsKey(copy));
  }

  /**
   * A gap of a copy in or after which some history or the balances failed a check, before a
   * snapshot had shown that the copy came out of the gap sound. The cause may lie in the gap.
   */
  public Optional<Window> gapBeforeAFailure(String copy) {
    Window gap = null;
    for (Window window : unverified()) {
      if (gap != null && window.failure != null) {
        return Optional.of(gap);
      } else if (hasGapOver(window, copy) && mayFail(window)) {
        return Optional.of(window);
      } else if (window.snapshots.containsKey(copy)) {
        gap = null;
      } else if (gap == null && window.readOn().contains(copy) && window.history(copy).isGap()) {
        gap = window;
      }
    }
    return Optional.empty();
  }

  /**
   * Whether a check failed on followers in a gap of the members. Their snapshots after it are held
   * only against each other, so no check shows whether they have the fault too.
   */
  public boolean failedUnseenByMembers() {
    return unverified().stream()
        .filter(window -> window.failure != null)
        .map(
            window ->
                layout.members().stream().flatMap(copy -> over(window, copy).stream()).toList())
        .anyMatch(read -> !read.isEmpty() && read.stream().allMatch(TalliedRead::isGap));
  }

  /** An earlier leader may have filed what a copy shows that this one has yet to read. */
  private boolean mayFail(Window window) {
    return window.failure != null
        || after(window.ordinal() - 1).stream().anyMatch(later -> later.unbalanced)
        || layout.copies().stream().anyMatch(copy -> over(window, copy).isEmpty());
  }

  private boolean hasGapOver(Window window, String copy) {
    return over(window, copy).filter(TalliedRead::isGap).isPresent();
  }

  /** The reading of a copy's history that includes a window, once there is one. */
  private Optional<TalliedRead> over(Window window, String copy) {
    return after(window.ordinal() - 1).stream()
        .map(one -> one.histories.get(copy))
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** A copy's history between two heartbeats that it shows. */
  public TalliedRead between(Window start, Window end, String copy) {
    return visiting(all.subMap(start.ordinal(), false, end.ordinal(), true)).stream()
        .map(window -> window.histories.get(copy))
        .filter(Objects::nonNull)
        .reduce(TalliedRead::plus)
        .orElse(TalliedRead.GAP);
  }

  /** The store's words for the first unverified history that was lost, and not replaced. */
  public Optional<String> firstRefusal() {
    return holes(verified(), last(), layout.copies()).stream()
        .filter(hole -> !hole.replaced() && !hole.refusal().isEmpty())
        .map(Hole::refusal)
        .findFirst();
  }

  /** What any of some copies lacks between two heartbeats. */
  List<Hole> holes(Window start, Window end, List<String> copies) {
    return visiting(all.subMap(start.ordinal(), false, end.ordinal(), true)).stream()
        .flatMap(window -> copies.stream().map(window.histories::get))
        .filter(Objects::nonNull)
        .flatMap(reading -> reading.holes().stream())
        .toList();
  }

  /** How to say a copy's own positions as the members'. */
  public RowSearch.Scale scale(String copy) {
    NavigableMap<Long, Long> heartbeats = new TreeMap<>();
    visiting(all).stream()
        .filter(window -> window.positions.containsKey(copy))
        .forEach(
            window ->
                heartbeats.put(
                    window.own(copy),
                    isPlaced(window) ? upperBound(window) : position(window) + 1));
    return new RowSearch.Scale(
        copy, layout.hasMembersPositions(copy) && layout.listsCommits(copy), heartbeats);
  }

  /**
   * A copy's last snapshot up to which every check has passed, the ledger's through {@code
   * cleared}. Agreement says nothing until another copy has been read there too.
   */
  Window lastPassed(String copy, long cleared) {
    int witnesses = Math.min(2, layout.copies().size());
    return reach(
        window ->
            window.isSound()
                && window.ordinal() <= cleared
                && window.histories.getOrDefault(copy, TalliedRead.GAP).covers(),
        window -> window.snapshots.containsKey(copy) && window.snapshots.size() >= witnesses);
  }

  /** The last window through which a copy's history has agreed with another's, and none failed. */
  public Window lastAgreed(String copy) {
    return reach(
        window -> window.failure == null,
        window -> window.readOn().contains(copy) && window.readOn().size() > 1);
  }

  /** The last window up to which every window is as asked. */
  Window reach(Predicate<Window> passes, Predicate<Window> counts) {
    Window reached = verified();
    for (Window window : unverified()) {
      if (!passes.test(window)) {
        break;
      }
      reached = counts.test(window) ? window : reached;
    }
    return reached;
  }

  private Window lastBefore(Window end, Predicate<Window> test) {
    return visiting(all.headMap(end.ordinal(), false).descendingMap()).stream()
        .filter(test)
        .findFirst()
        .orElse(verified());
  }
}
