package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Intents;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a version should have done. The log decides. Where it is silent, a receipt that nothing
 * speaks against stands, on however few copies. Only heartbeats and fences, which move no money and
 * which the log does not hold, are settled by counting copies.
 */
final class Truth {
  private final long version;
  private final Intents intents;
  private final List<Side> sides;
  private final List<Transfer> logged;
  private final List<Transfer> transfers = new ArrayList<>();
  private boolean contested;

  Truth(Exhibit.Commit exhibit, List<Side> sides, Intents intents) {
    this.version = exhibit.version();
    this.intents = intents;
    this.sides = sides;
    // A settled outcome was itself read from one copy, so it cannot decide between copies.
    boolean unanimous = sides.stream().map(Side::receipts).distinct().count() == 1;
    this.logged =
        Stream.concat(exhibit.logged().stream(), refusals(exhibit))
            .filter(transfer -> unanimous || !transfer.settled())
            .sorted(Comparator.comparing(Transfer::settled))
            .toList();
    for (Transfer transfer : logged) {
      if (transfer.outcome() == Outcome.COMMITTED
          && transfer.version() == version
          && transfers.stream().noneMatch(known -> known.id().equals(transfer.id()))
          && !sides.stream().allMatch(side -> heldAlready(side, transfer))) {
        transfers.add(transfer);
      }
    }
    addUnlogged();
  }

  /** The transfers that belong at this version. */
  List<Transfer> transfers() {
    return transfers;
  }

  /** Whether copies showed different sound transfers, and no record told which is right. */
  boolean contested() {
    return contested;
  }

  boolean includes(Shown shown) {
    return transfers.stream()
        .anyMatch(transfer -> shown.isOf(transfer) && transfer.receipt().equals(shown.receipt()));
  }

  /** By how much an account should change. */
  long move(long account) {
    return transfers.stream()
        .mapToLong(transfer -> transfer.move(account))
        .reduce(0, Math::addExact);
  }

  /** The heartbeat or fence that at least half of the copies wrote to a row, if there is one. */
  @Nullable String bookkeeping(long key) {
    for (Side side : sides) {
      String value = side.is(key);
      Receipt receipt = Text.receipt(key, value);
      boolean moneyless = Text.isSlot(key) ? receipt != null && receipt.fences() : value != null;
      long alike =
          sides.stream()
              .filter(
                  other -> other.written().contains(key) && Objects.equals(other.is(key), value))
              .count();
      if (!Text.isAccount(key) && moneyless && alike * 2 >= sides.size()) {
        return value;
      }
    }
    return null;
  }

  Optional<Kind> objection(Side side, Shown shown) {
    Transfer record = recordOf(shown);
    Receipt replaced = Text.receipt(shown.slot(), side.was(shown.slot()));
    Optional<Kind> objection = shown.objection(version, replaced, record, intents);
    // Of a transfer applied twice the second is bad, even if its client was told of that one.
    boolean firstOfTwo =
        objection.equals(Optional.of(Kind.MISPLACED_COMMIT))
            && record != null
            && sides.stream().allMatch(each -> each.receipts().contains(shown))
            && sides.stream().anyMatch(each -> each.appliesAgain(shown, record.version()));
    return firstOfTwo ? Optional.empty() : objection;
  }

  @Nullable Transfer recordOf(Shown shown) {
    return logged.stream().filter(shown::isOf).findFirst().orElse(null);
  }

  /**
   * The transfers that show here after the log verified and dropped them. One that had committed
   * would be in its slot already, or be followed there by a later one. So these were aborted.
   */
  private Stream<Transfer> refusals(Exhibit.Commit exhibit) {
    return sides.stream()
        .flatMap(side -> side.receipts().stream())
        .distinct()
        .filter(shown -> exhibit.trimmed().stream().anyMatch(trimmed -> trimmed.covers(shown)))
        .filter(shown -> exhibit.logged().stream().noneMatch(shown::isOf))
        .filter(shown -> sides.stream().allMatch(side -> isNew(side, shown)))
        .map(shown -> shown.as(Outcome.ABORTED, 0));
  }

  private boolean isNew(Side side, Shown shown) {
    Receipt replaced = Text.receipt(shown.slot(), side.was(shown.slot()));
    return shown.objection(version, replaced, null, intents).isEmpty();
  }

  private void addUnlogged() {
    List<Shown> candidates =
        sides.stream()
            .flatMap(side -> side.receipts().stream().filter(r -> objection(side, r).isEmpty()))
            .distinct()
            .filter(shown -> !includes(shown))
            .sorted(
                Comparator.comparing((Shown shown) -> !whole(shown))
                    .thenComparingLong(shown -> -showing(shown)))
            .toList();
    candidates.stream().filter(shown -> showing(shown) == sides.size()).forEach(this::add);
    // A version is one transaction, so a receipt that only some show stands only if it is alone.
    boolean taken =
        !transfers.isEmpty()
            || sides.stream()
                .flatMap(side -> side.written().stream())
                .anyMatch(key -> bookkeeping(key) != null);
    if (!taken && !candidates.isEmpty()) {
      add(candidates.get(0));
      contested = candidates.size() > 1 && whole(candidates.get(0)) == whole(candidates.get(1));
    }
  }

  private void add(Shown shown) {
    transfers.add(shown.as(Outcome.COMMITTED, version));
  }

  private long showing(Shown shown) {
    return sides.stream().filter(side -> side.receipts().contains(shown)).count();
  }

  private boolean whole(Shown shown) {
    return sides.stream().anyMatch(side -> side.appliesOnly(shown));
  }

  private static boolean heldAlready(Side side, Transfer transfer) {
    return side.read().stream()
        .anyMatch(
            key ->
                Streams.ofSlotKey(key) == transfer.stream()
                    && transfer.receipt().equals(Text.receipt(key, side.was(key))));
  }
}
