package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Reporter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The plans that are smaller than a given one, in each of the ways that a shrink tries. */
final class Smaller {
  /** Load goes on this long after the last fault or bug has begun. */
  private static final Duration AFTER = Duration.ofSeconds(3);

  private static final Duration BEFORE = Duration.ofSeconds(1);
  private static final long MIN_ACCOUNTS = 10;

  private Smaller() {}

  /**
   * The plan up to a moment of its run. A fault with an {@code after} depends on those above it, so
   * they keep their places; below the last, each recurrence becomes a fault of its own. Victims
   * stay the same. Only the run can tell when a fault with an {@code after} came.
   */
  static Plan until(Plan plan, Duration moment, List<AppliedFault> applied) {
    // The number of a fault's first application is its place in the plan.
    Set<Integer> struck =
        applied.stream()
            .filter(one -> one.atMillis() <= moment.toMillis())
            .map(AppliedFault::number)
            .collect(Collectors.toCollection(HashSet::new));
    if (applied.size() >= Reporter.MAX_EVENTS) {
      // The report has dropped the earliest.
      IntStream.rangeClosed(1, plan.faults().size())
          .filter(number -> applied.stream().noneMatch(one -> one.number() == number))
          .forEach(struck::add);
    }
    int reached =
        IntStream.rangeClosed(1, plan.faults().size())
            .filter(
                number -> struck.contains(number) && plan.faults().get(number - 1).after() != null)
            .max()
            .orElse(0);
    List<Plan.Fault> faults = new ArrayList<>();
    boolean came = true;
    for (int i = 0; i < reached; i++) {
      Plan.Fault fault = plan.faults().get(i);
      came =
          struck.contains(i + 1)
              || (fault.after() == null ? fault.at().compareTo(moment) <= 0 : came);
      if (came) {
        faults.add(fault);
      }
    }
    int chained = faults.size();
    for (Plan.Fault fault : plan.faults().subList(reached, plan.faults().size())) {
      Duration every = Objects.requireNonNullElse(fault.every(), moment.plusSeconds(1));
      for (Duration at = fault.at();
          fault.after() == null && at.compareTo(moment) <= 0;
          at = at.plus(every)) {
        faults.add(at(fault, at));
      }
    }
    faults.subList(chained, faults.size()).sort(Comparator.comparing(Plan.Fault::at));
    Duration duration = Collections.min(List.of(plan.duration(), moment.plus(AFTER)));
    // Pauses stop the clock of load and not that of faults, so some may have come after its end.
    for (Plan.Fault fault : faults.subList(chained, faults.size())) {
      duration = Collections.max(List.of(duration, fault.at()));
    }
    return with(plan, duration, plan.bank(), faults);
  }

  /** The same with no fault. A race can take longer to strike again, so it has twice the time. */
  static Plan calm(Plan until, Duration longest) {
    Duration twice = until.duration().multipliedBy(2);
    return with(until, Collections.min(List.of(longest, twice)), until.bank(), List.of());
  }

  /** All of the plan but its hook. */
  static Plan whole(Plan plan) {
    return with(plan, plan.duration(), plan.bank(), plan.faults());
  }

  /** Likeliest first: no fault, one or two of the last, then either half, then all but one. */
  static List<Plan> fewerFaults(Plan plan) {
    List<Plan.Fault> all = plan.faults();
    int n = all.size();
    Set<List<Plan.Fault>> subsets = new LinkedHashSet<>();
    subsets.add(List.of());
    for (int end = n; end > Math.max(0, n - 3); end--) {
      subsets.add(all.subList(end - 1, end));
      subsets.add(all.subList(Math.max(0, end - 2), end));
    }
    subsets.add(all.subList(n / 2, n));
    subsets.add(all.subList(0, n / 2));
    IntStream.range(0, n)
        .forEach(
            gone ->
                subsets.add(
                    IntStream.range(0, n).filter(i -> i != gone).mapToObj(all::get).toList()));
    return subsets.stream()
        .filter(some -> some.size() < n)
        .map(some -> with(plan, plan.duration(), plan.bank(), some))
        .toList();
  }

  /** The faults earlier and the end sooner; then only the end; then half the time. */
  static List<Plan> shorter(Plan plan) {
    Duration first = timed(plan).map(Plan.Fault::at).min(Comparator.naturalOrder()).orElse(BEFORE);
    List<Plan> plans = new ArrayList<>();
    for (Duration shift :
        List.of(first.minus(BEFORE), first.minus(BEFORE).dividedBy(2), Duration.ZERO)) {
      List<Plan.Fault> faults =
          plan.faults().stream()
              .map(fault -> fault.after() == null ? at(fault, fault.at().minus(shift)) : fault)
              .toList();
      Duration last =
          Stream.concat(
                  faults.stream().map(Plan.Fault::at),
                  plan.bugs().stream().map(Plan.PlannedBug::at))
              .max(Comparator.naturalOrder())
              .orElse(Duration.ZERO);
      if (!shift.isNegative()) {
        plans.add(with(plan, last.plus(AFTER), plan.bank(), faults));
        plans.add(
            with(
                plan,
                Collections.max(List.of(last.plus(AFTER), plan.duration().dividedBy(2))),
                plan.bank(),
                faults));
      }
    }
    return plans.stream()
        .filter(one -> one.duration().plusSeconds(1).compareTo(plan.duration()) <= 0)
        .distinct()
        .toList();
  }

  /**
   * Each account keeps its opening balance. A user's check may count on the bank's size, and would
   * then fail on a sound store.
   */
  static List<Plan> fewerAccounts(Plan plan) {
    if (!plan.checks().isEmpty()) {
      return List.of();
    }
    Bank bank = plan.bank();
    return LongStream.of(bank.accounts() / 100, bank.accounts() / 10)
        .filter(accounts -> accounts >= Math.max(MIN_ACCOUNTS, bank.terms().feeAccounts()))
        .filter(accounts -> accounts >= bank.terms().mix().leastAccounts())
        .mapToObj(
            accounts ->
                new Bank(
                    bank.seed(),
                    accounts,
                    Math.max(1, bank.total() / bank.accounts() * accounts),
                    bank.skew(),
                    bank.maxAmount(),
                    bank.terms()))
        .map(
            fewer ->
                with(FewerIngredients.withoutSize(plan), plan.duration(), fewer, plan.faults()))
        .toList();
  }

  private static Stream<Plan.Fault> timed(Plan plan) {
    return plan.faults().stream().filter(fault -> fault.after() == null);
  }

  private static Plan.Fault at(Plan.Fault fault, Duration at) {
    return new Plan.Fault(
        Duration.ofMillis(at.toMillis()),
        fault.effect(),
        fault.target(),
        fault.share(),
        fault.lasts(),
        null,
        fault.until(),
        fault.after());
  }

  private static Plan with(Plan plan, Duration duration, Bank bank, List<Plan.Fault> faults) {
    return new Plan(
        plan.seed(),
        Duration.ofMillis(duration.toMillis()),
        bank,
        plan.load(),
        plan.harness(),
        plan.pass(),
        plan.objectives(),
        plan.store(),
        plan.followers(),
        plan.checks(),
        null,
        plan.bugs(),
        List.copyOf(faults),
        new Plan.Hooks(null),
        plan.campaign());
  }
}
