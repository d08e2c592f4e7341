package io.ledgerwatch.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Decides which findings are one fault, so that one fault makes one entry. */
public final class Findings {
  /** The most entries that a run keeps. The earliest stay. */
  public static final int MAX_ENTRIES = 20;

  /** The earliest first, then the better informed. The last keys only make the order total. */
  public static final Comparator<Finding> ORDER =
      Comparator.comparingLong(Finding::badAt)
          .thenComparingInt(finding -> finding.unexamined().size())
          .thenComparing(finding -> finding.firstBadCommit() == null)
          .thenComparing(finding -> !finding.firstProven())
          .thenComparingInt(finding -> -finding.copies().size())
          .thenComparing(Finding::id)
          .thenComparing(finding -> finding.copies().toString())
          .thenComparingLong(finding -> -finding.count())
          .thenComparing(finding -> finding.accounts().toString())
          .thenComparing(Finding::namedAt)
          .thenComparing(Finding::toString);

  private static final String PRIMARY = "primary";

  private Findings() {}

  /** Joins what two leaders, or two searches, have found. Commutative and idempotent. */
  public static List<Finding> merge(List<Finding> some, List<Finding> others) {
    List<Finding> entries = new ArrayList<>();
    for (Finding next : Stream.concat(some.stream(), others.stream()).sorted(ORDER).toList()) {
      int at = 0;
      while (at < entries.size()
          && !repeats(entries.get(at), next)
          && !follows(entries.get(at), next)) {
        at++;
      }
      if (at < entries.size()) {
        Finding entry = entries.get(at);
        entries.set(at, absorb(entry, next, Math.max(entry.count(), next.count())));
      } else if (entries.size() < MAX_ENTRIES) {
        entries.add(next);
      }
    }
    return List.copyOf(entries);
  }

  /**
   * Whether two findings are the same kind of fault on the same copies. A fault of every copy is
   * seen only on those within reach, and other damage can hide it on one. So a finding that blames
   * several copies, or clears none, may be part of a wider one.
   */
  public static boolean repeats(Finding first, Finding later) {
    return first.kind().equals(later.kind()) && (isPart(first, later) || isPart(later, first));
  }

  /** Whether the later finding is the first one seen again, or a knock-on effect of it. */
  public static boolean follows(Finding first, Finding later) {
    boolean sameCopies = !Collections.disjoint(first.copies(), later.copies());
    boolean unproven = later.firstBadCommit() != null && !later.firstProven();
    return first.joined().contains(later.id())
        || (sameCopies && first.badAt() == later.badAt())
        || (sameCopies && !Collections.disjoint(ids(first), ids(later)))
        || (unproven && onSomeAccount(first, later, (one, other) -> true))
        || makesUpFor(first, later)
        || readFrom(first, later);
  }

  /** An entry that has taken another finding in: it has this count, and the earlier times. */
  public static Finding absorb(Finding entry, Finding other, long count) {
    return absorb(entry, other, count, Stream.empty());
  }

  /** The same, for a finding that was an entry itself: no merge will list it beside this one. */
  public static Finding takeBack(Finding entry, Finding former, long count) {
    return absorb(entry, former, count, Stream.of(former.id()));
  }

  private static Finding absorb(Finding entry, Finding other, long count, Stream<String> ids) {
    // A commit was not named before the search that found this very commit. Wrong reads have no
    // first version to find: the one given is only where a read happened to meet them.
    boolean namedAlready =
        entry.badAt() == other.badAt()
            || (is(entry, Kind.WRONG_READ)
                && is(other, Kind.WRONG_READ)
                && entry.copies().equals(other.copies()));
    return new Finding(
        entry.id(),
        entry.kind(),
        entry.check(),
        entry.summary(),
        entry.copies(),
        entry.firstBadCommit(),
        entry.firstProven(),
        entry.goodThrough(),
        entry.badAt(),
        count,
        entry.transfers(),
        entry.accounts(),
        entry.steps(),
        earlier(entry.reportedAt(), other.reportedAt()),
        namedAlready ? earlier(entry.namedAt(), other.namedAt()) : entry.namedAt(),
        entry.unexamined(),
        Stream.of(entry.joined().stream(), other.joined().stream(), ids)
            .flatMap(some -> some)
            .distinct()
            .sorted()
            .toList());
  }

  private static boolean isPart(Finding part, Finding whole) {
    boolean clearedNone = !part.accounts().isEmpty() && cleared(part).isEmpty();
    return whole.copies().containsAll(part.copies())
        && (clearedNone || part.copies().size() > 1 || whole.copies().size() == 1);
  }

  /** The copies that were read, and are not blamed. */
  private static List<String> cleared(Finding finding) {
    return finding.accounts().stream()
        .flatMap(account -> account.actual().keySet().stream())
        .filter(copy -> !finding.copies().contains(copy))
        .toList();
  }

  /**
   * A copy that left a write out may make it later: with the value, or the amount, that it owed.
   */
  private static boolean makesUpFor(Finding first, Finding later) {
    String copy = first.copies().get(0);
    return (is(first, Kind.MISSING_LEG) || is(first, Kind.MISSING_COMMIT))
        && is(later, Kind.STRAY_WRITE)
        && first.copies().equals(later.copies())
        && onSomeAccount(
            first,
            later,
            (owed, written) ->
                Objects.equals(owed.expected(), balance(written, copy))
                    || error(owed, copy) + error(written, copy) == 0);
  }

  /**
   * Transfers read from the primary. One that read a balance while it was wrong there writes a
   * wrong amount to every copy, even if the primary has been put right in between, or was out of
   * reach when the transfer was judged.
   */
  private static boolean readFrom(Finding first, Finding later) {
    if (!is(later, Kind.WRONG_AMOUNT) || !first.copies().equals(List.of(PRIMARY))) {
      return false;
    }
    if (!later.copies().contains(PRIMARY)) {
      return Set.of(PRIMARY).containsAll(cleared(later));
    }
    return onSomeAccount(
        first,
        later,
        (wrong, written) ->
            balance(written, PRIMARY) - balance(wrong, PRIMARY)
                == later.transfers().stream().mapToLong(t -> t.move(wrong.account())).sum());
  }

  private static boolean onSomeAccount(
      Finding first, Finding later, BiPredicate<Finding.Account, Finding.Account> test) {
    return first.accounts().stream()
        .anyMatch(
            one ->
                later.accounts().stream()
                    .anyMatch(other -> one.account() == other.account() && test.test(one, other)));
  }

  private static long balance(Finding.Account account, String copy) {
    byte[] text = Objects.toString(account.actual().get(copy), "").getBytes(ISO_8859_1);
    return Decimal.read(text, 0, text.length);
  }

  private static long error(Finding.Account account, String copy) {
    return balance(account, copy) - Objects.requireNonNullElse(account.expected(), 0L);
  }

  private static boolean is(Finding finding, Kind kind) {
    return finding.kind().equals(kind.label());
  }

  private static Instant earlier(Instant one, Instant other) {
    return one.isBefore(other) ? one : other;
  }

  private static List<String> ids(Finding finding) {
    return finding.transfers().stream().map(Transfer::id).toList();
  }
}
