package io.ledgerwatch.audit.judge;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.CheckRows;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.exhibit.CheckExhibit;
import io.ledgerwatch.audit.judge.Grouping.Entry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes entries of the plan's checks that gave rows. A query is opaque, so only time and place can
 * tie it to a cause. Sightings are one fault if they are of one check, or began on one copy at a
 * time that they share. That fault is an effect, if balances went wrong there and then.
 *
 * <p>No commit is blamed. Rows that name a transfer look the same whether its commit left them
 * wrong or a later write did, of which no history is read.
 */
final class FailedChecks {
  private static final Comparator<Filing> EARLIEST =
      Comparator.<Filing>comparingLong(one -> queried(one).through())
          .thenComparing(one -> one.exhibit().subject());

  private final Judge judge;

  /** The sightings of one fault, the earliest first. */
  private final List<Filing> filings;

  private FailedChecks(Judge judge, Stream<Filing> filings) {
    this.judge = judge;
    this.filings = filings.sorted(EARLIEST).toList();
  }

  static List<Anomaly> anomalies(CheckExhibit it) {
    return it.answer().rows().isEmpty()
        ? List.of()
        : List.of(
            Anomaly.between(Kind.FAILED_CHECK, it.copy(), it.after(), it.through(), List.of(), ""));
  }

  /** All entries, given how those of all other exhibits are made. */
  static List<Entry> entries(
      Judge judge, List<Filing> all, Function<List<Filing>, List<Entry>> ofOthers) {
    List<Entry> entries = new ArrayList<>();
    List<FailedChecks> faults = faults(judge, all);
    for (Entry other : ofOthers.apply(all.stream().filter(one -> !isOfACheck(one)).toList())) {
      List<FailedChecks> effects = faults.stream().filter(one -> one.followsFrom(other)).toList();
      faults.removeAll(effects);
      entries.add(effects.isEmpty() ? other : joined(judge, effects).addTo(other));
    }
    faults.forEach(fault -> entries.add(fault.entry()));
    entries.sort(Comparator.comparing(Entry::finding, Finding.ORDER));
    return List.copyOf(entries);
  }

  private static List<FailedChecks> faults(Judge judge, List<Filing> all) {
    List<FailedChecks> faults = new ArrayList<>();
    for (Filing filing : all) {
      if (isOfACheck(filing) && !anomalies(queried(filing)).isEmpty()) {
        List<FailedChecks> same = new ArrayList<>(faults);
        same.removeIf(fault -> fault.sightings().noneMatch(one -> areOne(one, queried(filing))));
        faults.removeAll(same);
        same.add(new FailedChecks(judge, Stream.of(filing)));
        faults.add(joined(judge, same));
      }
    }
    return faults;
  }

  private static FailedChecks joined(Judge judge, List<FailedChecks> faults) {
    return new FailedChecks(judge, faults.stream().flatMap(fault -> fault.filings.stream()));
  }

  private static boolean areOne(CheckExhibit one, CheckExhibit other) {
    return one.check().equals(other.check())
        || (one.copy().equals(other.copy()) && overlaps(one, other.after(), other.through()));
  }

  private static boolean overlaps(CheckExhibit sighting, long after, long through) {
    return sighting.after() < through && after < sighting.through();
  }

  private boolean followsFrom(Entry entry) {
    Finding cause = entry.finding();
    List<Anomaly> wrongBalances =
        entry.filings().stream()
            .flatMap(filing -> judge.anomalies(filing.exhibit()).stream())
            .filter(one -> one.kind() != Kind.WRONG_READ && !one.accounts().isEmpty())
            .toList();
    return sightings()
        .allMatch(
            one ->
                (cause.copies().contains(one.copy()) || cause.unexamined().contains(one.copy()))
                    && wrongBalances.stream()
                        .anyMatch(it -> overlaps(one, it.goodThrough(), it.badAt())));
  }

  private Entry addTo(Entry cause) {
    return new Entry(
        cause
            .finding()
            .with(
                checks(),
                "From about then %s gave rows too, which is counted as its effect; nothing rules out a second fault."
                    .formatted(names())),
        Stream.concat(cause.filings().stream(), filings.stream()).toList());
  }

  private Entry entry() {
    Setting setting = judge.setting();
    CheckExhibit first = queried(filings.get(0));
    long after =
        Math.min(
            first.through() - 1, sightings().mapToLong(CheckExhibit::after).min().orElseThrow());
    List<String> copies =
        setting.copies().stream()
            .filter(copy -> sightings().anyMatch(one -> one.copy().equals(copy)))
            .toList();
    List<String> unexamined =
        setting.copies().stream()
            .filter(copy -> !copies.contains(copy) && !setting.downstream().contains(copy))
            .filter(copy -> sightings().noneMatch(one -> one.heldOn().contains(copy)))
            .toList();
    List<Transfer> named =
        sightings()
            .flatMap(one -> one.named().stream())
            .distinct()
            .sorted(Comparator.comparingLong(Transfer::version))
            .limit(CheckRows.MAX_ROWS)
            .toList();
    Instant at = Collections.min(filings.stream().map(Filing::reportedAt).toList());
    Finding finding =
        new Finding(
            Kind.FAILED_CHECK.label()
                + "-"
                + UUID.nameUUIDFromBytes(first.check().getBytes(UTF_8)).toString().substring(0, 8),
            Kind.FAILED_CHECK.label(),
            Check.QUERY,
            "On %s, %s, %s gave rows."
                .formatted(
                    Explanation.names(copies), Explanation.place(after, first.through()), names()),
            copies,
            null,
            false,
            after,
            first.through(),
            1,
            named,
            List.of(),
            filings.get(0).steps(),
            at,
            at,
            unexamined,
            null,
            null);
    String earliest =
        named.isEmpty()
            ? ""
            : "Of the transfers that they name, %s committed first, at version %d."
                .formatted(named.get(0).id(), named.get(0).version());
    return new Entry(finding.with(checks(), earliest), filings);
  }

  /** Each check's first sighting. */
  private List<Finding.FailedCheck> checks() {
    Map<String, CheckExhibit> first = new LinkedHashMap<>();
    sightings().forEach(one -> first.putIfAbsent(one.check(), one));
    return first.values().stream()
        .map(
            one ->
                new Finding.FailedCheck(
                    one.check(),
                    one.query(),
                    one.copy(),
                    one.answer().columns(),
                    one.answer().rows(),
                    one.answer().more()))
        .toList();
  }

  private String names() {
    List<String> names =
        sightings().map(one -> '"' + Explanation.printable(one.check()) + '"').distinct().toList();
    return (names.size() == 1 ? "the check " : "the checks ") + Explanation.names(names);
  }

  private Stream<CheckExhibit> sightings() {
    return filings.stream().map(FailedChecks::queried);
  }

  private static boolean isOfACheck(Filing filing) {
    return filing.exhibit() instanceof CheckExhibit;
  }

  private static CheckExhibit queried(Filing filing) {
    return (CheckExhibit) filing.exhibit();
  }
}
