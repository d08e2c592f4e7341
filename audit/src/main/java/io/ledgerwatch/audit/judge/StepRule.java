package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Decimal;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.audit.Receipt;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.exhibit.Exhibit.Change;
import io.ledgerwatch.audit.exhibit.StepExhibit;
import io.ledgerwatch.audit.exhibit.StepExhibit.Grain;
import io.ledgerwatch.audit.exhibit.StepExhibit.Peer;
import io.ledgerwatch.audit.workload.Bank;
import io.ledgerwatch.audit.workload.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** In one step of one copy, each account must change by what the receipts of that step say. */
final class StepRule {
  private StepRule() {}

  /**
   * One row over the whole step.
   *
   * @param held a read of it, if the step lists no change
   */
  private record Net(long key, List<Change> changes, List<Change> held, long receipted) {
    /** What is known of the row on this copy. */
    List<Change> seen() {
      return changes.isEmpty() ? held : changes;
    }

    long moved() {
      return changes.stream()
          .mapToLong(c -> Text.balance(c.after()) - Text.balance(c.before()))
          .sum();
    }

    @Nullable String left() {
      return seen().get(seen().size() - 1).after();
    }
  }

  static List<Anomaly> anomalies(Bank bank, StepExhibit step) {
    List<Change> lost = lostReceipt(step);
    List<Long> lostKeys = lost.stream().map(Change::key).toList();
    List<Transfer> transfers = transfers(step, lost);
    Map<Long, List<Change>> byKey =
        step.changes().stream().collect(Collectors.groupingBy(Change::key));
    Map<Long, Long> receipted = new HashMap<>();
    for (Transfer transfer : transfers) {
      transfer.forEachLeg((account, by) -> receipted.merge(account, by, Long::sum));
    }
    List<Net> off =
        step.keys().stream()
            .distinct()
            .map(
                key ->
                    new Net(
                        key,
                        byKey.getOrDefault(key, List.of()),
                        held(step, key),
                        receipted.getOrDefault(key, 0L)))
            .filter(
                net ->
                    isMalformed(bank, net)
                        || isOff(bank, net, receipted.containsKey(net.key))
                        || isSkipped(step, net)
                        || lostKeys.contains(net.key))
            .toList();
    if (off.isEmpty()) {
      return List.of();
    }
    Map<Long, List<Peer>> peers =
        step.peers().stream().collect(Collectors.groupingBy(peer -> peer.change().key()));
    Function<Net, List<Peer>> peersOf = net -> peers.getOrDefault(net.key, List.of());
    // Beside a fault of its own, a step may carry an earlier one on in another row.
    List<Net> own = off.stream().filter(net -> !isInherited(net, peersOf.apply(net))).toList();
    boolean inherited = own.isEmpty();
    List<Net> wrong = inherited ? off : own;
    List<Finding.Account> accounts =
        wrong.stream()
            .filter(net -> Text.isAccount(net.key))
            .map(net -> account(step, net, peersOf.apply(net)))
            .toList();

    Kind kind =
        step.changes().isEmpty()
            ? Kind.MISSING_COMMIT
            : kind(
                bank,
                wrong,
                paidAgain(bank.terms(), transfers, off),
                receipted.keySet(),
                step.logged());
    if (step.grain() == Grain.WINDOW && wrong.stream().anyMatch(net -> Text.isSlot(net.key))) {
      // All slots are compared only when the load rests, however long ago one went wrong.
      String remark = "That row is a slot, and nothing shows since when it has been wrong.";
      return List.of(Anomaly.between(kind, step.copy(), 0, step.commit(), accounts, remark));
    }
    if (step.grain() == Grain.WINDOW) {
      return List.of(
          Anomaly.between(
              kind, step.copy(), step.position(), step.commit(), accounts, remark(step)));
    }
    if (step.grain() == Grain.READS && !inherited) {
      Net first = wrong.get(0);
      boolean alone =
          peersOf.apply(first).stream()
              .anyMatch(
                  peer ->
                      !first.changes.isEmpty()
                          && !Objects.equals(peer.change().after(), first.left()));
      if (wrong.size() == 1 && kind == Kind.WRONG_AMOUNT && alone) {
        String remark =
            "Without row history, that cannot be told from a wrong write at that version."
                + (step.afterAGap()
                    ? " The copy went unread for a time, so the row may have been wrong before."
                    : "");
        return List.of(
            Anomaly.between(
                Kind.DAMAGED_ROW,
                step.copy(),
                step.afterAGap() ? 0 : step.position() - 1,
                step.position(),
                accounts,
                remark));
      }
      kind = kind == Kind.MALFORMED_ROW ? kind : Kind.WRONG_BALANCE;
    }
    List<String> examined =
        Stream.concat(Stream.of(step.copy()), step.peers().stream().map(Peer::copy))
            .distinct()
            .toList();
    Anomaly.Blame blame =
        inherited
            ? Anomaly.Blame.INHERITED
            : wrong.stream().allMatch(net -> isUnread(step, net))
                ? Anomaly.Blame.UNREAD
                : step.grain() == Grain.POSITION ? Anomaly.Blame.OWN : Anomaly.Blame.UNPROVEN;
    return List.of(
        Anomaly.at(
            kind,
            List.of(step.copy()),
            examined,
            blame,
            step.position(),
            step.commit(),
            transfers,
            accounts,
            remark(step)));
  }

  private static boolean isMalformed(Bank bank, Net net) {
    return net.changes.stream()
        .anyMatch(
            change ->
                Text.isSlot(net.key)
                    ? Text.receipt(net.key, change.after()) == null
                    : !Text.plausible(bank, net.key, change.after()));
  }

  /** A row that was no balance before the step was damaged by something else. */
  private static boolean isOff(Bank bank, Net net, boolean named) {
    return Text.isAccount(net.key)
        && net.changes.stream().allMatch(change -> Text.plausible(bank, net.key, change.before()))
        && ((named || bank.terms().custom())
            ? net.moved() != net.receipted
            : !net.changes.isEmpty());
  }

  /** Whether other copies have a fence or a heartbeat here, and this one has nothing. */
  private static boolean isSkipped(StepExhibit step, Net net) {
    return step.changes().isEmpty()
        && step.peers().stream()
            .map(Peer::change)
            .anyMatch(
                other -> other.key() == net.key && Text.isBookkeeping(net.key, other.after()));
  }

  private static Kind kind(
      Bank bank, List<Net> wrong, boolean paidAgain, Set<Long> named, List<Transfer> logged) {
    if (wrong.stream().anyMatch(net -> isMalformed(bank, net))) {
      return Kind.MALFORMED_ROW;
    }
    if (paidAgain) {
      return Kind.REPEATED_COMMIT;
    }

    boolean stray =
        wrong.stream().anyMatch(net -> Text.isAccount(net.key) && !named.contains(net.key));
    if (wrong.stream().anyMatch(net -> net.changes.isEmpty())) {
      return stray ? Kind.MISPLACED_LEG : Kind.MISSING_LEG;
    }
    // Every leg of a transfer with no receipt.
    if (stray
        && logged.stream()
            .anyMatch(
                one ->
                    wrong.size() == one.legs()
                        && wrong.stream()
                            .allMatch(
                                net -> net.moved() == one.move(net.key) && net.moved() != 0))) {
      return Kind.MISSING_LEG;
    }
    return stray ? Kind.STRAY_WRITE : Kind.WRONG_AMOUNT;
  }

  /** Whether money has moved, and only among the accounts that the step's repeats stand for. */
  private static boolean paidAgain(Terms terms, List<Transfer> transfers, List<Net> wrong) {
    Set<Long> repeated =
        transfers.stream()
            .filter(Transfer::repeats)
            .flatMap(one -> one.parties().stream())
            .collect(Collectors.toSet());
    return wrong.stream().anyMatch(net -> net.moved() < net.receipted && repeated.contains(net.key))
        && wrong.stream().anyMatch(net -> net.moved() > net.receipted)
        && wrong.stream()
            .allMatch(net -> repeated.contains(net.key) || terms.collectsFees(net.key));
  }

  private static List<Change> held(StepExhibit step, long key) {
    return Stream.ofNullable(step.held())
        .flatMap(List::stream)
        .filter(row -> row.key() == key)
        .toList();
  }

  /** Whether the copy did not answer for a row that it may have had no need to write. */
  private static boolean isUnread(StepExhibit step, Net net) {
    return step.held() != null && net.held.isEmpty() && step.writtenOnlyByPeers().contains(net.key);
  }

  /**
   * Whether another copy wrote the same value over a different one. A history may leave out a write
   * of the value that the row has already.
   */
  private static boolean isInherited(Net net, List<Peer> peers) {
    return !net.seen().isEmpty()
        && peers.stream()
            .map(Peer::change)
            .anyMatch(
                other -> Objects.equals(other.after(), net.left()) && movesAsReceipted(other, net));
  }

  private static boolean movesAsReceipted(Change other, Net net) {
    return Text.balance(other.after()) - Text.balance(other.before()) == net.receipted;
  }

  private static Finding.Account account(StepExhibit step, Net net, List<Peer> shown) {
    // Worked out from reads, a sound copy's change may be that of a whole window.
    List<Peer> peers =
        shown.stream()
            .filter(peer -> step.grain() != Grain.READS || movesAsReceipted(peer.change(), net))
            .toList();
    Map<String, @Nullable String> actual = new LinkedHashMap<>();
    List<Change> known =
        net.seen().isEmpty() ? peers.stream().map(Peer::change).toList() : net.seen();
    if (!known.isEmpty() && !isUnread(step, net)) {
      actual.put(step.copy(), net.seen().isEmpty() ? known.get(0).before() : net.left());
    }
    peers.forEach(peer -> actual.put(peer.copy(), peer.change().after()));
    long was = known.isEmpty() ? Decimal.MALFORMED : Text.balance(known.get(0).before());
    return new Finding.Account(
        net.key, was == Decimal.MALFORMED ? null : was + net.receipted, actual);
  }

  /** What another copy wrote to a slot with this commit, where this one wrote nothing. */
  private static List<Change> lostReceipt(StepExhibit step) {
    List<Long> written = step.changes().stream().map(Change::key).toList();
    return step.peers().stream()
        .map(Peer::change)
        .filter(
            other ->
                Text.isSlot(other.key()) && !written.isEmpty() && !written.contains(other.key()))
        .limit(1)
        .toList();
  }

  private static List<Transfer> transfers(StepExhibit step, List<Change> lost) {
    Map<TransferId, Transfer> logged = new HashMap<>();
    step.logged().forEach(record -> logged.put(TransferId.of(record), record));
    List<Transfer> transfers = new ArrayList<>();
    for (Change change : Stream.concat(step.changes().stream(), lost.stream()).toList()) {
      Receipt receipt = Text.receipt(change.key(), change.after());
      if (receipt != null && !receipt.fences()) {
        Transfer shown = Transfer.unknown(Streams.ofSlotKey(change.key()), receipt);
        Transfer record = logged.get(TransferId.of(shown));
        transfers.add(record != null && record.receipt().equals(receipt) ? record : shown);
      }
    }
    return transfers;
  }

  private static String remark(StepExhibit step) {
    if (step.position() != step.commit() && step.grain() != Grain.WINDOW) {
      return "No member's history has a version for that commit, so the number is %s's own."
          .formatted(step.copy());
    }
    return switch (step.grain()) {
      case POSITION -> lostReceipt(step).isEmpty() ? "" : "Its receipt is missing.";
      case WINDOW ->
          "The store never gave the row that value; the copy took it between two heartbeats.";

      case READS -> "It was found by reads alone, which can miss an earlier fault that healed.";
    };
  }
}
