package io.ledgerwatch.cli.doctor;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.CopyState;
import io.ledgerwatch.api.OwnTotal;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.audit.workload.Terms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Checks a store, whose prefix is empty, against the contract and what its adapter declares. */
public final class Doctor {
  /** How many accounts it writes. */
  public static final int ACCOUNTS = CheckSteps.ACCOUNTS;

  /** What it opens the first account with. */
  public static final int FIRST_BALANCE = 100;

  private final Store store;
  private final CheckSteps bank;
  private final Consumer<Result> results;
  private final List<String> tokenless = new ArrayList<>();

  /** How a check ended. */
  public enum Status {
    OK,
    FAILED,
    /** The store does not offer this ability, and need not. */
    ABSENT
  }

  /** One check, and what it saw. */
  public record Result(String check, Status status, String detail) {}

  /**
   * Hands on each result as it comes.
   *
   * @param patience how long it waits for any one answer
   * @param stopped once true, {@link #examine} throws a {@link CancellationException}
   */
  public Doctor(
      Store store,
      Style style,
      Duration patience,
      BooleanSupplier stopped,
      Consumer<Result> results) {
    this.store = store;
    this.results = results;
    bank = new CheckSteps(new CheckedStore(store, patience, stopped), style);
  }

  /**
   * Whether every check holds.
   *
   * @param retention how long a version must stay readable
   * @param queries the plan's own checks
   */
  public boolean examine(Duration retention, Terms terms, List<CheckQuery> queries) {
    LedgerChecks own = new LedgerChecks(bank, terms);
    ReadChecks reads = new ReadChecks(bank);
    WriteChecks writes = new WriteChecks(bank);
    VersionChecks versions = new VersionChecks(bank);
    HistoryChecks history = new HistoryChecks(bank);
    if (!check("copies", reads::layout) || !check("commit", reads::commit)) {
      return false; // The other checks would only wait, and fail for the same reason.
    }
    boolean differences = bank.style().writesDifferences();
    return !List.of(
            check("fill and scan", reads::fillAndScan),
            checkIfOffered(
                "own total",
                Optional.of(OwnTotal.promisedBy(store)).filter(all -> !all.isEmpty()),
                reads::totals),
            !terms.custom() || check("transfer", own::transfer),
            queries.isEmpty() || check("checks", () -> own.queries(queries)),
            checkOn("exact versions", CheckedCopy::numbered, versions::exact),
            checkOn("snapshots", copy -> !copy.kind().oldReads(), reads::snapshots),
            checkOn("rows", copy -> true, new RowChecks(bank)::rows),
            check("latest reads", reads::latest),
            check("conflicts", writes::conflicts),
            !differences || check("style", writes::differences),
            check("fencing", writes::fencing),
            checkIfOffered(
                "chains", Optional.of(store).filter(Store::takesChains), s -> writes.chains()),
            checkOn("not yet", CheckedCopy::numbered, versions::notYet),
            checkOn("history", CheckedCopy::hasHistory, history::history),
            check("tokens", this::tokens),
            checkIfOffered("change stream", store.changeStream(), history::changeStream),
            checkOn(
                "retention",
                CheckedCopy::numbered,
                copies -> versions.retention(copies, retention)))
        .contains(false);
  }

  /** What a run on this store will and will not check. */
  public List<String> outlook() {
    List<String> lines = new ArrayList<>();
    lines.add(
        bank.copies().stream().anyMatch(CheckedCopy::hasHistory)
            ? "A run gets every check: total, commits, continuity, agreement, ledger, probe and heartbeat."
            : "With no row history, a run gets the snapshot checks and point reads only. It may miss damage that heals, and cannot always prove which bad commit was first.");
    say(
        lines,
        copy -> !copy.kind().oldReads(),
        "Read by snapshots of the present, which are placed by their receipts");
    if (bank.copies().stream().anyMatch(CheckedCopy::hasHistory)) {
      say(
          lines,
          copy -> copy.kind().history() != CopyKind.History.OWN,
          "With no history of their own, and so told apart only by their rows");
    }
    say(
        lines,
        copy -> !copy.kind().atomic(),
        "Applying rows one at a time, and so examined here only once they have caught up");
    say(
        lines,
        copy -> copy.hasHistory() && tokenless.contains(copy.name()),
        "With no history token, so that any gap in their history is inconclusive");
    if (store.changeStream().isPresent()) {
      lines.add(
          "Ledgerwatch feeds a follower of its own from the change stream, and audits it as one more copy.");
    }
    if (store.pins().isEmpty() && bank.copies().stream().anyMatch(CheckedCopy::numbered)) {
      lines.add("A run's audit must not fall behind what the store keeps.");
    }
    store.pins().flatMap(Pins::trouble).ifPresent(lines::add);
    return lines;
  }

  /** A history token that changes by itself would excuse every loss. */
  private String tokens() {
    for (CheckedCopy copy : bank.copies()) {
      CopyState before = state(copy);
      bank.now();
      CopyState after = state(copy);
      if (after.history().isEmpty()) {
        tokenless.add(copy.name());
      }
      ContractBreach.require(
          before.life().equals(after.life()) && before.history().equals(after.history()),
          "%s gave %s and then %s, though nothing is meant to be failing",
          copy.name(),
          before,
          after);
    }
    return "they stay the same while nothing fails";
  }

  private CopyState state(CheckedCopy copy) {
    return bank.patient().ask(() -> store.state(copy.name()));
  }

  private void say(List<String> lines, Predicate<CheckedCopy> kind, String what) {
    List<String> names = bank.copies().stream().filter(kind).map(CheckedCopy::name).toList();
    if (!names.isEmpty()) {
      lines.add(what + ": " + String.join(", ", names) + ".");
    }
  }

  private boolean checkOn(
      String name, Predicate<CheckedCopy> kind, Function<List<CheckedCopy>, String> check) {
    return checkIfOffered(
        name, Optional.of(bank.atomic(kind)).filter(copies -> !copies.isEmpty()), check);
  }

  private <T> boolean checkIfOffered(String name, Optional<T> ability, Function<T, String> check) {
    if (ability.isEmpty()) {
      results.accept(new Result(name, Status.ABSENT, "not offered"));
      return true;
    }
    return check(name, () -> check.apply(ability.get()));
  }

  private boolean check(String name, Supplier<String> check) {
    Result result;
    try {
      result = new Result(name, Status.OK, check.get());
    } catch (CancellationException stopped) {
      throw stopped;
    } catch (ContractBreach | StoreException e) {
      result = new Result(name, Status.FAILED, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      result = new Result(name, Status.FAILED, "the adapter threw " + e);
    }
    results.accept(result);
    return result.status() == Status.OK;
  }
}
