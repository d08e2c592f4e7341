package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Terms;
import io.ledgerwatch.harness.RunSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Plans for simulated runs. */
public final class Specs {
  public static final Duration LOAD = Duration.ofSeconds(8);

  private Specs() {}

  public static RunSpec of(
      Bank bank, int workers, long rate, int workerNodes, int logGroups, int auditors) {
    return new RunSpec(
        bank,
        workers,
        rate,
        rate,
        LOAD,
        Duration.ZERO,
        false,
        0.01,
        Duration.ofSeconds(60),
        RunSpec.ONE_MACHINE_START_UP,
        names("worker", 0, workerNodes),
        IntStream.range(0, logGroups).mapToObj(group -> names("log", 3 * group, 3)).toList(),
        names("auditor", 0, auditors));
  }

  /** With so many auditors that most hear the leader only through a candidate. */
  public static RunSpec large(RunSpec spec) {
    RunSpec nodes =
        of(
            spec.bank(),
            spec.workers(),
            spec.rate(),
            spec.workerNodes().size(),
            spec.logGroups().size(),
            20);
    return with(nodes, spec.keepLog(), spec.maxPause());
  }

  public static RunSpec with(RunSpec spec, Terms terms) {
    Bank bank = spec.bank();
    return of(
        new Bank(bank.seed(), bank.accounts(), bank.total(), bank.skew(), bank.maxAmount(), terms),
        spec.workers(),
        spec.rate(),
        spec.workerNodes().size(),
        spec.logGroups().size(),
        spec.auditors().size());
  }

  public static RunSpec keepingLog(RunSpec spec) {
    return with(spec, true, spec.maxPause());
  }

  public static RunSpec delayed(RunSpec spec, Duration auditDelay) {
    return with(
        spec, spec.keepLog(), spec.maxPause(), auditDelay, spec.duration(), spec.likelyRate());
  }

  /** On machines that carry this rate at best. */
  public static RunSpec on(RunSpec spec, long likelyRate) {
    return with(
        spec, spec.keepLog(), spec.maxPause(), spec.auditDelay(), spec.duration(), likelyRate);
  }

  public static RunSpec lasting(RunSpec spec, Duration load) {
    return with(spec, spec.keepLog(), spec.maxPause(), spec.auditDelay(), load, spec.likelyRate());
  }

  public static RunSpec with(RunSpec spec, boolean keepLog, Duration maxPause) {
    return with(spec, keepLog, maxPause, spec.auditDelay(), spec.duration(), spec.likelyRate());
  }

  private static RunSpec with(
      RunSpec spec,
      boolean keepLog,
      Duration maxPause,
      Duration auditDelay,
      Duration load,
      long likelyRate) {
    return new RunSpec(
        spec.bank(),
        spec.workers(),
        spec.rate(),
        likelyRate,
        load,
        auditDelay,
        keepLog,
        spec.minLoad(),
        maxPause,
        spec.startUp(),
        spec.workerNodes(),
        spec.logGroups(),
        spec.auditors());
  }

  public static List<String> nodes(RunSpec spec) {
    List<String> nodes = new ArrayList<>(spec.workerNodes());
    spec.logGroups().forEach(nodes::addAll);
    nodes.addAll(spec.auditors());
    return nodes;
  }

  private static List<String> names(String role, int skipped, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> role + "-" + (skipped + i)).toList();
  }
}
