package io.ledgerwatch.audit.search;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.audit.Auditors;
import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Investigator.Conclusion;
import io.ledgerwatch.audit.Investigator.Result;
import io.ledgerwatch.audit.Shard;
import io.ledgerwatch.audit.judge.Casebook;
import io.ledgerwatch.audit.judge.Exhibit;
import io.ledgerwatch.audit.judge.Ruling;
import io.ledgerwatch.audit.judge.Text;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The search of one suspicion: its steps so far, its time, and whether it has found anything. */
final class Inquiry {
  private static final int MAX_STEPS = 16;

  /** When a search that has explained nothing gives up. */
  private static final Duration LIMIT = Duration.ofMinutes(2);

  final Sources sources;
  final Reach reach;
  final Casebook casebook;
  final long verified;

  private final KnownDamage damage;
  private final Clock clock;
  private final Instant reportedAt;
  private final List<String> steps = new ArrayList<>();
  private Check check = Check.AGREEMENT;
  private long version;
  private long deadline = System.nanoTime() + LIMIT.toNanos();
  private boolean explained;
  private String gone = "";

  Inquiry(
      Sources sources,
      Reach reach,
      Casebook casebook,
      KnownDamage damage,
      Clock clock,
      long verified) {
    this.sources = sources;
    this.reach = reach;
    this.casebook = casebook;
    this.damage = damage;
    this.clock = clock;
    this.verified = verified;
    this.reportedAt = clock.instant();
  }

  /** Runs a search. Losing the store half way does not lose what was found until then. */
  Result run(Supplier<Result> search) {
    try {
      return search.get();
    } catch (StoreException e) {
      if (!explained) {
        throw e;
      }
      return new Result(Conclusion.VIOLATION, List.of(), "");
    }
  }

  void open(Check failed, long through, Collection<String> suspects) {
    check = failed;
    version = through;
    step("The " + name() + " check failed at or before version " + through + ".");
    reach.open(through, suspects);
  }

  /** Notes a step for the report. The first is kept, and the latest. */
  void step(String step) {
    if (steps.size() == MAX_STEPS) {
      steps.remove(1);
    }
    steps.add(step);
  }

  /** The rows that the audit first read for a piece that now tallies otherwise. */
  Optional<Auditors.Pages> firstAnswer(Shard piece) {
    Optional<Auditors.Pages> kept = Futures.await(sources.auditors().firstAnswer(piece));
    if (kept.isPresent()) {
      step("Held the first answer of " + piece.copy() + " against a second.");
    } else {
      gone =
          " Read again, %s answered otherwise, and its first answer is gone."
              .formatted(piece.copy());
    }
    return kept;
  }

  Ruling file(Exhibit exhibit) {
    Ruling ruling =
        casebook.file(
            exhibit, new Casebook.Origin(check, List.copyOf(steps), reportedAt, clock.instant()));
    if (!ruling.faults().isEmpty()) {
      explain();
    }
    return ruling;
  }

  /** Notes the values that the copies hold for a row, if they cannot all be right. */
  void remember(Sighting row) {
    long key = row.key();
    List<@Nullable String> values = row.values();
    if (new HashSet<>(values).size() > 1
        || !values.stream().allMatch(value -> Text.plausible(sources.bank(), key, value))) {
      damage.add(key, row.version(), values);
    }
  }

  /** Whether a fault that is known left a row with these values, by then. */
  boolean knows(Sighting row) {
    return !casebook.isEmpty() && damage.contains(row.key(), row.version(), row.values());
  }

  boolean explained() {
    return explained;
  }

  boolean hasTime() {
    return System.nanoTime() - deadline < 0;
  }

  String unexplained() {
    return "The %s check failed at version %d, and no rows are left that show why.%s"
        .formatted(name(), version, gone);
  }

  private void explain() {
    if (!explained) {
      explained = true;
      deadline = System.nanoTime() + reach.patience().more().toNanos();
    }
  }

  private String name() {
    return check.name().toLowerCase(Locale.ROOT);
  }
}
