package io.ledgerwatch.audit.workload;

import java.util.List;

/** What operations are counted by. A run owes some commits of each kind that it draws. */
public enum OperationKind {
  TWO_LEGS("payments of two legs"),
  THREE_LEGS("payments of three legs"),
  FOUR_LEGS("payments of four legs"),
  FIVE_LEGS("payments of five legs"),
  SIX_LEGS("payments of six legs"),
  SEVEN_LEGS("payments of seven legs"),
  EIGHT_LEGS("payments of eight legs"),
  CONVERSION("payments in several currencies"),
  PLACING("placings of a hold"),
  LIMITED_PLACING("placings of a hold under a shared limit"),
  CAPTURE("captures of a hold"),
  VOID("voids of a hold");

  private static final List<OperationKind> ALL = List.of(values());

  private final String plural;

  OperationKind(String plural) {
    this.plural = plural;
  }

  /** Any receipt has a kind, even one that no worker drew. */
  public static OperationKind of(Bank bank, Operation operation) {
    HoldPool holds = bank.holds();
    if (holds.has(operation.to())) {
      return holds.sharesALimit(operation.to()) ? LIMITED_PLACING : PLACING;
    }
    if (holds.has(operation.from())) {
      return operation.to() == holds.payer(operation.from()) ? VOID : CAPTURE;
    }
    Currencies currencies = new Currencies(bank);
    for (Leg leg : operation.further()) {
      if (currencies.of(leg.account()) != currencies.of(operation.from())) {
        return CONVERSION;
      }
    }
    return ALL.get(Math.max(0, operation.legs() - 2));
  }

  public String plural() {
    return plural;
  }
}
