package io.ledgerwatch.cli.doctor;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs every check of the contract on a store whose prefix is empty. */
public final class Doctor {
  /** How many accounts it writes. */
  public static final int ACCOUNTS = WriteChecks.ACCOUNTS;

  private final Store store;
  private final Patient patient;
  private final Consumer<Result> results;

  /** How a check ended. */
  public enum Status {
    OK,
    FAILED,
    /** The store does not offer this ability, and need not. */
    ABSENT
  }

  /** One check, and what it saw. */
  public record Result(String check, Status status, String detail) {}

  /** Waits {@code patience} for any one answer, and hands on each result as it comes. */
  public Doctor(Store store, Duration patience, Consumer<Result> results) {
    this.store = store;
    this.results = results;
    patient = new Patient(store, patience);
  }

  /** Whether every check holds. A version must stay readable for {@code retention}. */
  public boolean examine(Duration retention) {
    WriteChecks writes = new WriteChecks(patient);
    PastChecks past = new PastChecks(patient);
    if (!check("copies", writes::layout) || !check("commit", () -> "at version " + patient.now())) {
      return false; // The other checks would only wait, and fail for the same reason.
    }
    return !List.of(
            check("fill and scan", writes::fillAndScan),
            check("exact versions", writes::exactVersions),
            check("conflicts", writes::conflicts),
            check("fencing", writes::fencing),
            checkIfOffered(
                "chains", Optional.of(store).filter(Store::takesChains), s -> writes.chains()),
            check("not yet", past::notYet),
            checkIfOffered("history", store.history(), past::history),
            checkIfOffered("change stream", store.changeStream(), past::changeStream),
            check("retention", () -> past.retention(retention)))
        .contains(false);
  }

  /** What a run on this store will and will not check. */
  public List<String> outlook() {
    List<String> lines = new ArrayList<>();
    lines.add(
        store.history().isPresent()
            ? "A run gets all five checks: total, commits, continuity, agreement and ledger."
            : "With no row history, a run gets the snapshot checks and point reads only. It may miss damage that heals, and cannot always prove which bad commit was first.");
    if (store.changeStream().isPresent()) {
      lines.add("A follower fed by the change stream is audited as one more copy.");
    }
    if (store.pins().isEmpty()) {
      lines.add(
          "With no pins, a run is inconclusive if its audit falls behind what the store keeps.");
    }
    return lines;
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
    } catch (Breach | StoreException e) {
      result = new Result(name, Status.FAILED, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      result = new Result(name, Status.FAILED, "the adapter threw " + e);
    }
    results.accept(result);
    return result.status() == Status.OK;
  }
}
