package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.CheckSteps.ACCOUNTS;
import static io.ledgerwatch.cli.doctor.CheckSteps.slot;
import static io.ledgerwatch.cli.doctor.ContractBreach.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.Transactions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a store promises of writes. */
final class WriteChecks {
  private static final int ROUNDS = 16;
  private static final int RIVALS = 4;

  private final CheckSteps bank;
  private final CheckedStore patient;

  WriteChecks(CheckSteps bank) {
    this.bank = bank;
    patient = bank.patient();
  }

  String conflicts() {
    long[] keys = {300, ACCOUNTS - 300, slot(300)};
    boolean everyRow = !bank.style().writesDifferences();
    for (long changed : everyRow ? keys : new long[] {slot(300)}) {
      Transactions stale = new Transactions(keys.length);
      patient.prepare(stale, keys);
      bank.write(changed);
      List<String> before = bank.current(keys);
      require(
          patient.commit(stale).get(0).isEmpty(),
          "a transaction was not refused, though %s had changed since it was read",
          Keys.name(changed));
      List<String> after = bank.current(keys);
      require(after.equals(before), "a refused transaction changed %s to %s", before, after);
    }
    return "a stale " + (everyRow ? "row" : "slot") + " refuses the whole transaction";
  }

  /** In the styles that are not conditional, an account's write stands for its difference. */
  String differences() {
    long account = 350;
    LatestRows stale = patient.until(() -> patient.readLatest(account));
    long read = Long.parseLong(Change.text(stale.values(), 0));
    long balance = Long.parseLong(bank.write(account).first().after());
    Commit credit =
        patient.until(
            () -> move(account, stale, read + 7, slot(350)).orElseThrow(patient::refusal));
    bank.settle(credit);
    List<String> held = bank.current(account);
    require(
        held.equals(List.of(Long.toString(balance + 7))),
        "a credit of 7 to a balance of %d, read as %d, left %s",
        balance,
        read,
        held);

    LatestRows rich = new LatestRows(1);
    rich.add(Long.toString(balance + 8).getBytes(UTF_8), stale.stamps().get(0), 0);
    require(
        move(account, rich, 0, slot(351)).isEmpty(),
        "a debit of %d from a balance of %d was not refused",
        balance + 8,
        balance + 7);
    return bank.style().label() + ": a write adds its difference, and an overdraft is refused";
  }

  String fencing() {
    for (int round = 0; round < ROUNDS; round++) {
      // Every other round, the slot has no row yet.
      long slot = slot(400 + round / 2);
      LatestRows read = patient.until(() -> patient.readLatest(slot));
      Transactions rivals = new Transactions(RIVALS);
      for (int i = 0; i < RIVALS; i++) {
        patient.add(rivals, slot, read, 0);
        rivals.end();
      }
      List<Commit> winners = patient.commit(rivals).stream().flatMap(Optional::stream).toList();
      require(winners.size() <= 1, "rivals for one slot all committed: %s", winners);
      Change winner = (winners.isEmpty() ? patient.write(slot) : winners.get(0)).first();
      Transactions late = new Transactions(1);
      patient.add(late, slot, read, 0);
      late.end();
      require(
          patient.commit(late).get(0).isEmpty(), "a late write was not refused, after %s", winner);
      List<String> held = bank.current(slot);
      require(
          held.contains(winner.after()),
          "the winner changed %s, but the slot holds %s",
          winner,
          held);
    }
    for (int round = 0; round < ROUNDS; round++) {
      race(slot(420 + round / 2));
    }
    return "one rival wins a slot, and a late one loses";
  }

  /** Rivals in calls of their own, which a store that tests first and writes later lets through. */
  private void race(long slot) {
    LatestRows read = patient.until(() -> patient.readLatest(slot));
    List<CompletableFuture<Commits>> calls = new ArrayList<>();
    for (int i = 0; i < RIVALS; i++) {
      Transactions rival = new Transactions(1);
      patient.add(rival, slot, read, 0);
      rival.end();
      calls.add(patient.store().commit(rival));
    }
    long winners =
        calls.stream()
            .filter(
                call ->
                    Set.of(Commits.Status.COMMITTED, Commits.Status.COMMITTED_BY)
                        .contains(patient.once(call).status(0)))
            .count();
    require(winners <= 1, "%d calls that raced for %s all committed", winners, Keys.name(slot));
  }

  String chains() {
    if (!bank.style().writesDifferences()) {
      Transactions stale = new Transactions(2);
      patient.prepare(stale, 450);
      patient.chain(stale);
      bank.write(450);
      require(
          patient.commit(stale).get(1).isEmpty(),
          "a write that was chained to a stale one was not refused");
    }
    return patient.until(
        () -> {
          Transactions batch = new Transactions(2);
          patient.prepare(batch, 451);
          patient.chain(batch);
          List<Optional<Commit>> commits = patient.commit(batch);
          Commit first = commits.get(0).orElseThrow(patient::refusal);
          require(
              commits
                  .get(1)
                  .filter(
                      second ->
                          second.told() >= first.told()
                              && bank.current(451).contains(second.first().after()))
                  .isPresent(),
              "a write that was chained to %s did not commit after it",
              first);
          return "a chained write commits after the one before it, and falls with it";
        });
  }

  /** The slot comes first, so that the commit can be found by a value that is known. */
  private Optional<Commit> move(long account, LatestRows from, long to, long slot) {
    Transactions batch = new Transactions(2);
    patient.add(batch, slot, patient.readLatest(slot), 0);
    byte[] value = Long.toString(to).getBytes(UTF_8);
    batch.write(account, from, 0, value, value.length);
    batch.end();
    return patient.commit(batch).get(0);
  }
}
