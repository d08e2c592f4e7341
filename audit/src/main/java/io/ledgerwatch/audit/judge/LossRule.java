package io.ledgerwatch.audit.judge;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Heartbeat;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.DisputeExhibit;
import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.Exhibit.Slot;
import io.ledgerwatch.audit.exhibit.LossExhibit;
import io.ledgerwatch.audit.exhibit.PlacementExhibit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the store told a client must stay true. Slots show whether it has. */
final class LossRule {
  private LossRule() {}

  static List<Anomaly> anomalies(LossExhibit loss) {
    LossExhibit.Fork fork = loss.fork();
    boolean forked = fork != null && fork.builtOn().lacks(fork.acknowledged());
    Transfer first = loss.first();
    boolean told = first != null && first.outcome() == Outcome.COMMITTED;
    List<String> lacking =
        copies(loss.slots(), slot -> slot.current() && !(told && holds(slot, first)));
    List<String> keeping = copies(loss.slots(), slot -> told && holds(slot, first));
    if (!forked && (!told || lacking.isEmpty())) {
      return List.of();
    }
    boolean wentBack = forked || !keeping.isEmpty() || loss.lost().transfers() > 1;
    boolean named = told && loss.knowsItsStart();
    LossExhibit.NoReply unanswered = loss.unanswered();
    boolean sure = loss.lost().exact() && !unanswered.mayComeFirst();
    // What was verified has not survived if the loss reaches below it.
    boolean reachesBelow = told && !named && loss.position() > 0 && loss.position() <= loss.after();
    long goodThrough =
        named && loss.lost().exact() ? loss.position() - 1 : reachesBelow ? 0 : loss.after();
    long badAt =
        told && loss.position() > 0 ? loss.position() : Math.max(loss.after() + 1, loss.through());
    StringBuilder remark = new StringBuilder();
    if (fork != null && forked) {
      String to =
          fork.builtOn().equals(Heartbeat.NONE)
              ? "nothing"
              : (named && sure ? "" : "no earlier than ")
                  + Math.min(goodThrough, keptAtLeast(loss));
      // The heartbeats that were lost may never have been read on any copy.
      long from = Math.max(loss.through(), Math.max(fork.acknowledged().floor(), badAt));
      remark.append(
          from == Finding.UNBOUNDED
              ? "History went back to %s. ".formatted(to)
              : "History went back from version %d to %s. ".formatted(from, to));
    }

    if (!keeping.isEmpty()) {
      remark.append(
          "The first lost transfer is still on %s.".formatted(Explanation.names(keeping)));
    }
    for (String alone : copies(loss.slots(), Slot::mayHaveTakenItAlone)) {
      remark.append(
          " Either side may be at fault: %s lost it, as in a failover, or %s went back and then took it alone."
              .formatted(lacking.isEmpty() ? "the others" : Explanation.names(lacking), alone));
    }
    List<String> lessFar = loss.wentBackLessFar();
    if (!lessFar.isEmpty()) {
      remark.append(" Later commits are gone from %s too.".formatted(Explanation.names(lessFar)));
    }
    return List.of(
        new Anomaly(
            wentBack ? Kind.LOST_HISTORY : Kind.MISSING_COMMIT,
            Stream.concat(lacking.stream(), lessFar.stream()).toList(),
            Stream.concat(lacking.stream(), keeping.stream()).toList(),
            sure ? Anomaly.Blame.OWN : Anomaly.Blame.UNPROVEN,
            named ? Long.valueOf(loss.position()) : null,
            Math.min(goodThrough, badAt - 1),
            badAt,
            Stream.concat(Stream.ofNullable(unanswered.first()), Stream.ofNullable(first)).toList(),
            List.of(),
            unanswered.seen() || loss.mayEndLater() ? loss.lost().inexact() : loss.lost(),
            (remark.toString().strip() + " " + remark(unanswered)).strip()));
  }

  /**
   * The copies that lack a lost transfer, and the member that may have taken it alone. There are no
   * sides if there is no such member.
   */
  static List<List<String>> sides(Event cause, List<String> shownOn) {
    List<String> alone =
        cause.filings().stream().flatMap(one -> takenAlone(one.exhibit())).distinct().toList();
    List<String> others = shownOn.stream().filter(copy -> !alone.contains(copy)).toList();
    return alone.isEmpty() || others.isEmpty() ? List.of() : List.of(others, alone);
  }

  private static Stream<String> takenAlone(Exhibit exhibit) {
    return exhibit instanceof LossExhibit loss
        ? copies(loss.slots(), Slot::mayHaveTakenItAlone).stream()
        : Stream.empty();
  }

  /** The most that an entry may call right, if a commit that nobody saw may be lost as well. */
  static long keptAtLeast(Exhibit exhibit) {
    return exhibit instanceof LossExhibit loss && loss.unanswered().mayComeFirst()
        ? loss.after()
        : Long.MAX_VALUE;
  }

  private static String remark(LossExhibit.NoReply unanswered) {
    Transfer first = unanswered.first();
    if (first != null) {
      return "It begins with %s, which had committed and was still waiting for its reply."
          .formatted(first.id());
    }
    return unanswered.mayComeFirst()
        ? "A transfer that was still waiting for its reply may have committed earlier, and be lost too."
        : unanswered.seen()
            ? "Commits that were still waiting for their replies are lost too."
            : "";
  }

  static List<Anomaly> anomalies(DisputeExhibit exhibit) {
    Transfer told = exhibit.dispute().told();
    Transfer settled = exhibit.dispute().settled();
    if (told.outcome() == Outcome.UNKNOWN
        || settled.outcome() == Outcome.UNKNOWN
        || told.outcome() == settled.outcome()) {
      return List.of();
    }
    boolean lost = told.outcome() == Outcome.COMMITTED;
    List<String> blamed =
        copies(
            exhibit.slots(),
            slot -> lost ? slot.current() && !holds(slot, told) : holds(slot, told));
    Kind kind =
        blamed.isEmpty() ? Kind.DISPUTED_OUTCOME : lost ? Kind.MISSING_COMMIT : Kind.ABORTED_COMMIT;
    boolean named = exhibit.position() > 0;
    return List.of(
        new Anomaly(
            kind,
            blamed,
            copies(exhibit.slots(), slot -> slot.current() || holds(slot, told)),
            Anomaly.Blame.UNPROVEN,
            named ? Long.valueOf(exhibit.position()) : null,
            named ? exhibit.position() - 1 : Math.max(0, exhibit.through() - 1),
            named ? exhibit.position() : Math.max(1, exhibit.through()),
            List.of(told, settled),
            List.of(),
            lost ? new Finding.Lost(1, told.moved(), false) : null,
            "Its worker handed that reply in after the transfer had been settled."));
  }

  /**
   * One transfer that no slot has may never have been applied. If the history of a copy that now
   * lacks it has shown it, that copy went back. And what a member may have taken alone is not also
   * missing on the others.
   */
  static void apply(List<Map.Entry<Anomaly, Filing>> all) {
    List<Exhibit> exhibits = all.stream().map(entry -> entry.getValue().exhibit()).toList();
    Set<String> alone = exhibits.stream().flatMap(LossRule::takenAlone).collect(Collectors.toSet());
    all.removeIf(
        entry ->
            entry.getKey().kind() == Kind.MISSING_COMMIT
                && entry.getValue().exhibit() instanceof PlacementExhibit placement
                && alone.stream().map(Set::of).anyMatch(placement.shownBy()::equals));
    all.replaceAll(
        entry ->
            entry.getValue().exhibit() instanceof LossExhibit
                    && entry.getKey().kind() == Kind.MISSING_COMMIT
                    && exhibits.stream().anyMatch(other -> hadIt(other, entry.getKey()))
                ? Map.entry(entry.getKey().as(Kind.LOST_HISTORY), entry.getValue())
                : entry);
  }

  /** The copies whose slots did not have a loss's first transfer, be they behind or not. */
  static List<String> readWithoutTheFirst(LossExhibit loss) {
    return Stream.ofNullable(loss.first())
        .flatMap(first -> copies(loss.slots(), slot -> !holds(slot, first)).stream())
        .toList();
  }

  private static boolean hadIt(Exhibit exhibit, Anomaly loss) {
    return exhibit instanceof PlacementExhibit placement
        && placement.id().equals(TransferId.of(loss.transfers().get(0)))
        && placement.copies().stream()
            .anyMatch(shown -> !shown.receipts().isEmpty() && loss.copies().contains(shown.copy()));
  }

  private static boolean holds(Slot slot, @Nullable Transfer transfer) {
    Receipt held = Text.receipt(Keys.of(Keys.RECEIPTS, 0), slot.value());
    return transfer != null && Receipt.reached(held) > transfer.sequence();
  }

  private static List<String> copies(List<Slot> slots, Predicate<Slot> test) {
    return slots.stream().filter(test).map(Slot::copy).toList();
  }
}
