package io.ledgerwatch.harness.loss;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.copy.Present;
import io.ledgerwatch.audit.exhibit.BranchExhibit;
import io.ledgerwatch.audit.exhibit.LostMarker;
import io.ledgerwatch.audit.judge.BranchRule;
import io.ledgerwatch.audit.offchain.BranchSearch;
import io.ledgerwatch.audit.offchain.HistoryTail;
import io.ledgerwatch.harness.Futures;
import io.ledgerwatch.harness.check.Window;
import io.ledgerwatch.harness.check.Windows;
import io.ledgerwatch.harness.facts.Chain;
import io.ledgerwatch.harness.facts.Facts;
import io.ledgerwatch.harness.facts.Markers;
import io.ledgerwatch.harness.facts.Progress;
import io.ledgerwatch.harness.search.LongHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks for a member that has writes which the others lack, because it took them on its own. */
final class BranchExaminer {
  private static final List<String> STEPS =
      List.of(
          "Acknowledged writes were missing from some members.",
          "Held each member's slots and heartbeat, as they are now, against the others' and the log.",
          "Found the first write that most of them lack in that member's own history.");

  private static final int REMEMBERED = 64;
  private static final int MAX_ROWS = 128;
  private static final Duration LATE_REPLY = Duration.ofMillis(1500);

  private final CopySource source;
  private final Windows windows;
  private final List<String> members;

  /** Each suspect's newest position when it was first seen apart from the others. */
  private final Map<String, Long> firstSeen = new HashMap<>();

  private final Set<String> unlistedOnce = new HashSet<>();
  private final Map<String, Stall> stalls = new HashMap<>();

  /** The heartbeats that this leader has sent of late, the latest last. */
  private final List<Heartbeat> sent = new ArrayList<>();

  private boolean complete;
  private boolean awaitsAMember;

  private record Suspect(String copy, boolean mayOnlyBeLate) {}

  private record Stall(Heartbeat heartbeat, long newest) {}

  BranchExaminer(CopySource source) {
    this.source = source;
    windows = source.audit().windows();
    members = source.writers();
  }

  /** Whether the last look found no suspect, or blamed each with the log closed. */
  boolean isComplete() {
    return complete;
  }

  /** Whether the last look found a split that a member which did not answer may yet decide. */
  boolean awaitsAMember() {
    return awaitsAMember;
  }

  void sent(Heartbeat heartbeat) {
    sent.add(heartbeat);
    sent.subList(0, Math.max(0, sent.size() - REMEMBERED)).clear();
  }

  /** Notes where a copy stands that has shown no heartbeat since this one, though others have. */
  void stalled(String copy, Heartbeat last) {
    Stall known = stalls.get(copy);
    if (members.contains(copy) && (known == null || !known.heartbeat.equals(last))) {
      source
          .audit()
          .scope()
          .when(
              source.auditors().newest(copy),
              (newest, failure) -> {
                if (failure == null) {
                  stalls.put(copy, new Stall(last, newest));
                }
              });
    }
  }

  CompletableFuture<Void> look(LossExaminer.Known known) {
    boolean logClosed = known.logClosed();
    // The log lists only the first few disputes.
    boolean exact = logClosed && known.disputes().isEmpty();
    Progress progress = source.audit().progress();
    Window verified = windows.verified();
    Map<Long, Long> doubted = doubted();
    Instant since = source.keeper().now();
    CompletableFuture<Map<String, HistoryTail>> beats =
        source.ofEachWriter(
            copy ->
                source
                    .tail(
                        copy,
                        KeyRange.single(Heartbeat.KEY),
                        List.of(Heartbeat.KEY),
                        verified.own(copy))
                    .thenApply(Optional::of));
    return source
        .ofEachWriter(copy -> source.present(copy, false))
        .thenCompose(
            present ->
                source
                    .log(progress)
                    .thenCombine(
                        beats,
                        (log, written) ->
                            log.map(
                                one ->
                                    new BranchSearch(
                                        members.size(),
                                        one.withReplies(known.disputes()),
                                        present,
                                        followed(present),
                                        written,
                                        known.fork(),
                                        doubted))))
        .thenCompose(
            search ->
                search.isEmpty()
                    ? CompletableFuture.completedFuture(List.of(false))
                    : examineAll(search.get(), verified, exact, since))
        .thenAccept(blamed -> complete = logClosed && !blamed.contains(false));
  }

  /** After a fork, the highest ordinal may be on the side that was given up. */
  private @Nullable String followed(Map<String, Present> present) {
    return present.entrySet().stream()
        .filter(one -> sent.contains(one.getValue().heartbeat()))
        .max(Comparator.comparingInt(one -> sent.indexOf(one.getValue().heartbeat())))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** Once a commit is missing somewhere, any acknowledged marker may be on one side only. */
  private Map<Long, Long> doubted() {
    Facts facts = source.keeper().facts();
    Map<Long, Long> doubted = new HashMap<>();
    if (source.hasFound(Kind.MISSING_COMMIT)) {
      facts.part(Markers.NONE).byKey().keySet().forEach(key -> doubted.put(key, 0L));
    }
    source.unkept().ifPresent(write -> doubted.put(write.key(), write.after()));
    return doubted;
  }

  /** With no row history, it is that of the rows which can show what a member did alone. */
  private CompletableFuture<HistoryTail> tail(BranchSearch search, String copy, long after) {
    if (source.store().kind(copy).history() == CopyKind.History.OWN) {
      return new LongHistory(source, copy, search::neededOf)
          .after(after)
          .thenApply(served -> served.orElse(HistoryTail.NONE));
    }
    Stream<Long> markers = source.keeper().facts().part(Markers.NONE).byKey().keySet().stream();
    return source.tail(
        copy,
        KeyRange.ALL,
        Stream.of(
                Stream.of(Heartbeat.KEY),
                source.unkept().stream().map(LostMarker::key),
                search.slotsOfStranded(copy).limit(MAX_ROWS),
                markers.sorted().limit(MAX_ROWS))
            .flatMap(some -> some)
            .distinct()
            .toList(),
        after);
  }

  /**
   * The same, less the markers that another member has at the same positions. With no transfer of
   * its own, the first marker after its last heartbeat is taken for the start of its branch.
   */
  private CompletableFuture<HistoryTail> ownTail(
      BranchSearch search, String copy, Window verified) {
    CompletableFuture<HistoryTail> tail = tail(search, copy, verified.own(copy));
    List<String> numbered =
        members.stream().filter(source.auditors().layout()::isNumbered).toList();
    if (!numbered.contains(copy)
        || search.doubted().isEmpty()
        || search.slotsOfStranded(copy).findAny().isPresent()) {
      return tail;
    }
    List<Long> keys = search.doubted().keySet().stream().sorted().limit(MAX_ROWS).toList();
    return numbered.stream()
        .filter(other -> !other.equals(copy) && search.present().containsKey(other))
        .findFirst()
        .map(
            other ->
                tail.thenCombine(
                    source.tail(other, KeyRange.table(Keys.MARKERS), keys, verified.own(other)),
                    HistoryTail::withoutMarkersOf))
        .orElse(tail);
  }

  private CompletableFuture<List<Boolean>> examineAll(
      BranchSearch search, Window verified, boolean exact, Instant since) {
    return suspects(search)
        .thenComposeAsync(
            suspects ->
                Futures.all(
                    Stream.concat(
                            suspects.stream(),
                            new UnlistedCommits(source).holder().map(Chain.Holder::copy).stream())
                        .distinct()
                        .map(
                            copy ->
                                examine(
                                    search, copy, suspects.contains(copy), verified, exact, since))
                        .toList()),
            source.audit().scope());
  }

  /**
   * Members are read at different moments, so one often shows an earlier heartbeat than the others.
   * To examine it would take its whole unverified history, and would settle nothing.
   */
  private CompletableFuture<List<String>> suspects(BranchSearch search) {
    return CompletableFuture.supplyAsync(
            () ->
                search.suspects().stream()
                    .map(copy -> new Suspect(copy, search.mayOnlyBeLate(copy)))
                    .toList(),
            source.slowWork())
        .thenComposeAsync(
            all -> Futures.all(all.stream().map(one -> unlessLate(one, search)).toList()),
            source.audit().scope())
        .thenApply(left -> left.stream().flatMap(Optional::stream).toList());
  }

  /** One that has since applied a later acknowledged heartbeat has not left the others. */
  private CompletableFuture<Optional<String>> unlessLate(Suspect suspect, BranchSearch search) {
    Optional<String> copy = Optional.of(suspect.copy);
    if (!suspect.mayOnlyBeLate) {
      return CompletableFuture.completedFuture(copy);
    }
    long then = Objects.requireNonNull(search.present().get(suspect.copy)).heartbeat().ordinal();
    return source
        .row(suspect.copy, Heartbeat.KEY)
        .thenApply(
            row -> row.map(values -> Heartbeat.read(values, 0)).filter(now -> now.ordinal() > then))
        .thenCompose(later -> acknowledgement(later).thenApply(waited -> later))
        .thenApply(
            later -> later.filter(this::isOnTheOnlyChain).isPresent() ? Optional.empty() : copy);
  }

  /**
   * A fleet's leader is busy with the look, so a member often shows a heartbeat ahead of its reply.
   */
  private CompletableFuture<Void> acknowledgement(Optional<Heartbeat> shown) {
    return source.auditors().cells().areMany()
            && shown.filter(one -> sent.contains(one) && !isOnTheOnlyChain(one)).isPresent()
        ? Futures.after(source.audit().scope(), LATE_REPLY)
        : CompletableFuture.completedFuture(null);
  }

  private boolean isOnTheOnlyChain(Heartbeat heartbeat) {
    return source.keeper().facts().fork() == null
        && windows.unverified().stream().map(Window::heartbeat).anyMatch(heartbeat::equals);
  }

  /**
   * Completes with whether it is settled if the suspect is to blame. With no branch of its own, it
   * can only have kept a heartbeat out of its history.
   */
  private CompletableFuture<Boolean> examine(
      BranchSearch search,
      String copy,
      boolean hasABranch,
      Window verified,
      boolean exact,
      Instant since) {
    return ownTail(search, copy, verified)
        .thenCompose(
            tail -> {
              BranchExhibit branch =
                  search.exhibit(
                      copy, tail, Optional.ofNullable(firstSeen.get(copy)), new Known(exact));
              return new UnlistedCommits(source)
                  .of(branch, tail, verified)
                  .thenApply(
                      unlisted -> {
                        // It may have given that write up between the two readings.
                        if (unlisted.isPresent()) {
                          return !unlistedOnce.add(copy)
                              && file(branch.with(unlisted.get()), since);
                        }
                        unlistedOnce.remove(copy);
                        if (!hasABranch || search.followsTheOthers(copy, tail, branch.own())) {
                          return true;
                        }
                        if (BranchRule.isApart(branch) && !tail.equals(HistoryTail.NONE)) {
                          noteApart(copy, branch.own());
                        }
                        return file(branch, since);
                      });
            });
  }

  /** The end of a tail would not do: with no row history, it grows with the rows that are asked. */
  private void noteApart(String copy, long branchBegins) {
    source
        .audit()
        .scope()
        .when(
            source.auditors().newest(copy),
            (newest, failure) -> {
              if (failure == null) {
                firstSeen.merge(copy, newest, (then, now) -> then < branchBegins ? now : then);
              }
            });
  }

  /** Says whether it shows a split. */
  private boolean file(BranchExhibit branch, Instant since) {
    source.keeper().file(List.of(branch), Check.LEDGER, since, STEPS);
    boolean split = !source.keeper().judge().anomalies(branch).isEmpty();
    awaitsAMember =
        split && !BranchRule.isOutvoted(branch) && branch.sides().size() < members.size();
    return split;
  }

  private final class Known implements BranchSearch.Timeline {
    private final boolean exact;

    Known(boolean exact) {
      this.exact = exact;
    }

    @Override
    public long lastShared(Heartbeat shows) {
      return windows.position(
          windows.unverified().stream()
              .takeWhile(window -> !shows.lacks(window.heartbeat()))
              .reduce(windows.verified(), (earlier, later) -> later));
    }

    @Override
    public Optional<Heartbeat> missedBefore(Heartbeat shows, TransferId transfer) {
      return windows.unverified().stream()
          .map(Window::heartbeat)
          .filter(shows::lacks)
          .findFirst()
          .filter(missed -> source.audit().ledger().cameAfter(transfer, missed.ordinal()));
    }

    @Override
    public Optional<Heartbeat> missedBy(Heartbeat shows, long position) {
      return windows.unverified().stream()
          .filter(window -> shows.lacks(window.heartbeat()) && !window.readOn().isEmpty())
          .findFirst()
          .filter(window -> windows.position(window) <= position)
          .map(Window::heartbeat);
    }

    @Override
    public Optional<Heartbeat> missedBy(Heartbeat own) {
      return source.keeper().facts().part(Chain.NONE).missedBy(own);
    }

    @Override
    public Optional<Long> stalledAt(String copy, Heartbeat shows) {
      return Optional.ofNullable(stalls.get(copy))
          .filter(stall -> stall.heartbeat.equals(shows))
          .map(Stall::newest);
    }

    @Override
    public Map<String, Heartbeat> lastShown() {
      Map<String, Heartbeat> shown = new TreeMap<>();
      for (Window window : windows.unverified()) {
        members.stream()
            .filter(window.readOn()::contains)
            .forEach(copy -> shown.put(copy, window.heartbeat()));
      }
      return shown;
    }

    @Override
    public boolean exact() {
      return exact;
    }
  }
}
