package io.ledgerwatch.harness.facts;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Reason;
import io.ledgerwatch.audit.ReasonCode;
import io.ledgerwatch.audit.judge.Setting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What the load must have done before it ends: each ingredient has worked at least once, on any
 * host, and enough transfers have committed. The load goes on for a while to make up what it lacks,
 * and no run passes without it.
 *
 * @param ingredients the names of the spellings, jobs and statements that must work
 * @param worked those that have
 * @param errors of each that has failed before it worked, the store's latest message
 * @param transfers how many must commit, however long that takes
 * @param jobs whether the host that repeats the jobs was there to the end of the load
 */
public record Exercise(
    List<String> ingredients,
    List<String> worked,
    Map<String, Failure> errors,
    long transfers,
    Jobs jobs)
    implements Part<Exercise> {
  public static final Exercise NONE = new Exercise(List.of(), List.of(), Map.of(), 0, Jobs.NONE);

  /** Each follows the one before it. Run folders store these names. */
  public enum Jobs {
    NONE,
    BEGUN,
    SEEN_THROUGH
  }

  /** The store's message, when an ingredient had failed so many times. */
  public record Failure(long times, String message) {
    private static final Comparator<Failure> ORDER =
        Comparator.comparingLong(Failure::times).thenComparing(Failure::message);
  }

  public static Facts of(Jobs jobs) {
    return Facts.of(new Exercise(List.of(), List.of(), Map.of(), 0, jobs));
  }

  public static Facts owing(Collection<String> ingredients, long transfers) {
    return Facts.of(
        new Exercise(union(ingredients, List.of()), List.of(), Map.of(), transfers, Jobs.NONE));
  }

  public static Facts worked(String ingredient) {
    return Facts.of(new Exercise(List.of(), List.of(ingredient), Map.of(), 0, Jobs.NONE));
  }

  public static Facts failed(String ingredient, long times, String error) {
    Failure failure = new Failure(times, Explanation.printable(error));
    return Facts.of(new Exercise(List.of(), List.of(), Map.of(ingredient, failure), 0, Jobs.NONE));
  }

  /** The ingredients that have yet to work. */
  public List<String> idle() {
    return ingredients.stream().filter(name -> !worked.contains(name)).toList();
  }

  /** What a load with so many commits still lacks. */
  public List<Reason> shortfall(long committed) {
    List<String> texts = new ArrayList<>();
    for (String name : idle()) {
      Failure failure = errors.get(name);
      texts.add(
          failure != null
              ? "The ingredient \"%s\" failed every time: %s".formatted(name, failure.message())
              : "The ingredient \"%s\" never ran, or never had anything to work on."
                  .formatted(name));
    }
    if (committed < transfers) {
      texts.add(
          String.format(
              Locale.ROOT,
              "%,d transfers committed, and pass.min_transfers is %,d. A campaign sets that to a tenth of load.rate times the duration.",
              committed,
              transfers));
    }
    return texts.stream().map(text -> new Reason(ReasonCode.TOO_LITTLE_LOAD, text)).toList();
  }

  @Override
  public List<Reason> doubts(Setting setting, Facts facts) {
    String text = "The host that repeats the ingredients' jobs was not there when the load ended.";
    return jobs == Jobs.BEGUN ? List.of(new Reason(ReasonCode.LOAD_LOST, text)) : List.of();
  }

  @Override
  public Exercise merge(Exercise other) {
    List<String> done = union(worked, other.worked);
    Map<String, Failure> both = new TreeMap<>(errors);
    other.errors.forEach(
        (name, error) -> both.merge(name, error, BinaryOperator.maxBy(Failure.ORDER)));
    done.forEach(both::remove);
    return new Exercise(
        union(ingredients, other.ingredients),
        done,
        both,
        Math.max(transfers, other.transfers),
        Collections.max(List.of(jobs, other.jobs)));
  }

  private static List<String> union(Collection<String> some, Collection<String> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
  }
}
