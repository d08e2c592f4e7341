package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import io.ledgerwatch.audit.exhibit.ReadsExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.workload.HoldPool;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a finding of a group of events, the first of which is the cause. */
final class Writeup {
  private static final int MAX_LISTED = 32;

  private static final String SUSPECT =
      "That commit is the suspect, but it is not proven to be the cause. The copy's history lacks one of its writes, and that row could not be read there."
          + " A history can leave out a write that changes nothing, so the row may instead have been damaged earlier, to exactly its new balance.";

  private Writeup() {}

  static Finding finding(Group entry) {
    Setting setting = entry.setting;
    SearchExtent coverage = entry.coverage;
    List<Event> group = entry.events();
    Event cause = entry.cause();
    Anomaly shown = StandIns.takenOut(entry, setting, coverage);
    Optional<Anomaly> unlisted = UnlistedRule.of(setting, cause, shown);
    Anomaly anomaly = unlisted.orElse(shown);
    List<String> copies = setting.copies().stream().filter(entry::isShownOn).toList();
    boolean bySlots = anomaly.lost() != null;
    List<String> uncovered =
        setting.copies().stream().filter(copy -> !coverage.covers(copy, anomaly.badAt())).toList();
    List<String> unexamined = entry.unexamined();
    // A transfer writes what it read. If it may have read a copy that is gone, it may be innocent.
    boolean mayBeInnocent =
        (cause.is(Kind.WRONG_AMOUNT) || cause.is(Kind.WRONG_BALANCE))
            && !Collections.disjoint(unexamined, coverage.readForWriting());
    // Once snapshots have ruled out damage, copies can differ only by the order of their commits.
    OptionalLong damagedAfter =
        group.stream()
            .filter(event -> event.exhibit() instanceof RowExhibit && cause.involves(event))
            .mapToLong(event -> event.anomaly().goodThrough())
            .filter(after -> after < anomaly.goodThrough())
            .min();
    boolean unread = anomaly.blame() == Anomaly.Blame.UNREAD;
    boolean named =
        !mayBeInnocent
            && (!(cause.isInherited() || unread)
                || (uncovered.isEmpty() && damagedAfter.isEmpty())
                || cause.showsASwap(setting));
    Long commit = named ? anomaly.commit() : null;
    long reach = coverage.reach(setting.copies());
    // Slots show only that commits are there, and not that they are right, or have kept their legs.
    boolean mayBeTorn = mayBeTorn(entry, cause);
    boolean mayBeLate = mayBeTorn || Caveats.mayFollowUnseenSwaps(cause);
    long knownRight =
        !named
            ? LongStream.concat(
                    uncovered.stream()
                        .mapToLong(copy -> coverage.examined().getOrDefault(copy, 0L)),
                    damagedAfter.stream())
                .min()
                .orElse(0)
            : mayBeLate ? 0 : bySlots ? coverage.reach(copies) : checkedBeforeARead(entry, copies);
    String remark =
        named
            ? (anomaly.remark() + " " + ReadRule.longest(group)).strip()
            : mayBeInnocent
                ? "The transfer may have read a balance that was already wrong on %s, so it is not named as the cause."
                    .formatted(Explanation.names(unexamined))
                : unread
                    ? SUSPECT
                    : "The copies differed before that commit, so it is not named as the cause.";
    // A commit that the first member has not shown is known only to follow a heartbeat.
    boolean unbounded = !anomaly.isPlaced() && isUnseenOn(setting.copies().get(0), entry);
    long beforeASwap =
        group.stream()
            .filter(event -> Effects.isHalfOfASwap(cause, event))
            .mapToLong(event -> event.anomaly().goodThrough())
            .reduce(anomaly.goodThrough(), Math::min);
    Filing filing = cause.filings().get(0);
    List<List<String>> sides = LossRule.sides(cause, copies);
    List<String> blamed =
        copies.stream().filter(copy -> sides.isEmpty() || !sides.get(0).contains(copy)).toList();
    return new Finding(
        (anomaly.kind().label() + "-" + cause.anomaly().badAt() + "-" + String.join("-", copies))
            .replaceAll("[^A-Za-z0-9-]", "-"),
        anomaly.kind().label(),
        filing.check(),
        summary(
            setting,
            anomaly,
            blamed,
            !sides.isEmpty(),
            mayBeTorn,
            Stream.concat(
                    Stream.of(
                        remark,
                        onHolds(setting, anomaly),
                        ShardRule.whereabouts(cause.anomaly(), coverage)),
                    Caveats.of(entry))
                .toList()),
        blamed,
        commit,
        commit != null
            && anomaly.blame() == Anomaly.Blame.OWN
            && !mayBeLate
            && beforeASwap == anomaly.goodThrough()
            // A borrowed history can hide an earlier fault that has healed.
            && (copies.isEmpty() || !setting.borrowers().containsAll(copies))
            && reach >= anomaly.badAt()
            && setting.listsCommits(),
        // A reply with no version may have come at any time.
        commit == null && cause.exhibit() instanceof DisputeExhibit
            ? 0
            : Math.min(Math.min(beforeASwap, knownRight), LossRule.keptAtLeast(cause.exhibit())),
        unbounded ? Finding.UNBOUNDED : anomaly.badAt(),
        (bySlots && anomaly.kind() == Kind.LOST_HISTORY) || unlisted.isPresent()
            ? 1
            : count(setting, group, anomaly.kind()),
        Stream.concat(unlisted.stream(), cause.anomalies().stream())
            .flatMap(one -> one.transfers().stream())
            .distinct()
            .limit(MAX_LISTED)
            .toList(),
        unlisted.isPresent() ? List.of() : accounts(setting, cause),
        filing.steps(),
        earliest(group.stream().flatMap(event -> event.filings().stream()).map(Filing::reportedAt)),
        earliest(
            (commit == null
                    ? group.stream().filter(event -> event.anomaly().kind() == shown.kind())
                    : Stream.of(cause))
                .flatMap(event -> event.filings().stream())
                .map(Filing::namedAt)),
        unexamined,
        group.stream()
            .flatMap(
                event -> event.anomalies().stream().map(one -> lost(one, mayBeTorn(entry, event))))
            .filter(Objects::nonNull)
            .max(
                Comparator.comparingLong(Finding.Lost::transfers)
                    .thenComparing(Finding.Lost::exact))
            .orElse(null),
        CopyStateRule.label(cause.filings()),
        List.of(),
        sides);
  }

  /**
   * A stale read shows one commit that its copy lacked. That copy may have left the others long
   * before, unless it has been examined since.
   */
  private static long checkedBeforeARead(Group entry, List<String> copies) {
    return entry.cause().exhibit() instanceof ReadsExhibit
        ? copies.stream()
            .mapToLong(copy -> entry.coverage.examined().getOrDefault(copy, Long.MAX_VALUE))
            .reduce(Long.MAX_VALUE, Math::min)
        : Long.MAX_VALUE;
  }

  private static String onHolds(Setting setting, Anomaly anomaly) {
    HoldPool holds = setting.bank().holds();
    Stream<Long> named =
        Stream.concat(
            anomaly.accounts().stream().map(Finding.Account::account),
            anomaly.transfers().stream().map(holds::of));
    return named.anyMatch(holds::has)
        ? "Accounts from %d up are holds%s."
            .formatted(
                holds.keys().from(), holds.comeAndGo() ? ", and a hold that has 0 has no row" : "")
        : "";
  }

  /** A search keeps only the first few aborted transfers, and counts them all. */
  private static long count(Setting setting, List<Event> group, Kind kind) {
    List<Event> alike = group.stream().filter(event -> event.is(kind)).toList();
    // One strike can show at several places, so only other transfers on one copy add up.
    List<Event> strikes = new ArrayList<>();
    for (Event event : alike) {
      if (strikes.stream().noneMatch(event::isOfCommitOf)) {
        strikes.add(event);
      }
    }

    long onOneCopy =
        setting.copies().stream()
            .mapToLong(
                copy ->
                    strikes.stream()
                        .filter(event -> event.copies().isEmpty() || event.copies().contains(copy))
                        .count())
            .max()
            .orElseThrow();
    return alike.stream()
        .filter(event -> event.is(Kind.ABORTED_COMMIT))
        .flatMap(event -> event.filings().stream())
        .mapToLong(filing -> filing.exhibit().aborted())
        .reduce(onOneCopy, Math::max);
  }

  /** Whether a copy may have the cause's commit, and its history did not say where. */
  private static boolean isUnseenOn(String copy, Group entry) {
    boolean unexamined = entry.unexamined().contains(copy);
    boolean hasIt =
        entry.blamed().contains(copy)
            || entry.cause().anomaly().transfers().stream()
                .anyMatch(one -> one.outcome() == Outcome.COMMITTED);
    List<Exhibit> exhibits = entry.cause().filings().stream().map(Filing::exhibit).toList();
    boolean spoke =
        exhibits.stream()
            .anyMatch(
                one ->
                    one instanceof PlacementExhibit placement
                        && placement.copies().stream()
                            .anyMatch(shown -> shown.copy().equals(copy)));
    return (unexamined || (hasIt && !spoke))
        && exhibits.stream()
            .anyMatch(one -> one instanceof StepExhibit || one instanceof PlacementExhibit);
  }

  private static boolean mayBeTorn(Group entry, Event event) {
    return event.filings().stream()
        .anyMatch(
            one ->
                one.exhibit() instanceof LossExhibit loss
                    && !entry.coverage.unweighed(entry.setting, loss).isEmpty());
  }

  private static Finding.@Nullable Lost lost(Anomaly anomaly, boolean mayBeTorn) {
    Finding.Lost lost = anomaly.lost();
    return lost != null && mayBeTorn ? lost.inexact() : lost;
  }

  private static String summary(
      Setting setting,
      Anomaly anomaly,
      List<String> copies,
      boolean hasSides,
      boolean mayBeTorn,
      List<String> remarks) {
    List<String> sentences = new ArrayList<>();
    sentences.add(
        "On %s, %s, %s."
            .formatted(
                !copies.isEmpty()
                    ? Explanation.names(copies)
                    : anomaly.kind() == Kind.WRONG_READ
                        ? "a member that the store does not name"
                        : hasSides ? "one of two sides" : "copies that are not known",
                Explanation.place(
                    anomaly.goodThrough(),
                    Objects.requireNonNullElse(anomaly.commit(), anomaly.badAt())),
                anomaly.kind().meaning()));
    Finding.Lost lost = lost(anomaly, mayBeTorn);
    if (lost != null
        && anomaly.kind() == Kind.LOST_HISTORY
        && lost.transfers() == 0
        && anomaly.transfers().isEmpty()
        && lost.exact()) {
      sentences.add("No transfer was among them, only Ledgerwatch's heartbeats.");
    } else if (lost != null && anomaly.kind() == Kind.LOST_HISTORY && lost.transfers() > 0) {
      sentences.add(
          String.format(
              Locale.ROOT,
              "The store lost %s%,d acknowledged transfers, which had moved %,d in all.",
              lost.exact() ? "" : "at least ",
              lost.transfers(),
              lost.amount()));
    }
    sentences.addAll(remarks);
    if (mayBeTorn) {
      sentences.add(
          "Not all the balances that survived have been checked, so more may be lost, and earlier.");
    }
    if (!copies.isEmpty() && copies.stream().allMatch(setting::isStreamFed)) {
      sentences.add(
          "Ledgerwatch builds the follower from the store's change stream, so this is about the stream as delivered.");
    }
    return sentences.stream()
        .filter(sentence -> !sentence.isEmpty())
        .collect(Collectors.joining(" "));
  }

  private static List<Finding.Account> accounts(Setting setting, Event cause) {
    Map<Long, List<Finding.Account>> byKey = new TreeMap<>();
    cause
        .anomalies()
        .forEach(
            anomaly ->
                anomaly
                    .accounts()
                    .forEach(
                        one ->
                            byKey
                                .computeIfAbsent(one.account(), none -> new ArrayList<>())
                                .add(one)));
    List<Finding.Account> accounts = new ArrayList<>();
    byKey.forEach(
        (key, views) -> {
          Map<String, @Nullable String> actual = new LinkedHashMap<>();
          for (String copy : setting.copies()) {
            views.stream()
                .filter(view -> view.actual().containsKey(copy))
                .findFirst()
                .ifPresent(view -> actual.put(copy, view.actual().get(copy)));
          }
          accounts.add(new Finding.Account(key, views.get(0).expected(), actual));
        });
    return accounts.stream().limit(MAX_LISTED).toList();
  }

  private static Instant earliest(Stream<Instant> times) {
    return times.min(Comparator.naturalOrder()).orElseThrow();
  }
}
