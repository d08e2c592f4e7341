package io.ledgerwatch.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * A call of one of the functions that a team's ledger may have beside {@code transfer}. Its first
 * argument is the payment's id, and the accounts and then the amounts follow.
 *
 * @param accounts one that is {@link #NO_ACCOUNT} is passed as null
 */
public record LedgerCall(Function function, List<Long> accounts, List<Long> amounts) {
  public static final long NO_ACCOUNT = -1;

  /** Each returns true, or else its transaction is rolled back. */
  public enum Function {
    /** It takes the accounts as one list, and what each of them gains as another. */
    PAY("id, accounts, amounts"),
    /** It must refuse while the hold exists, and while its {@code rival} does, if it has one. */
    PLACE_HOLD("id, hold, payer, rival, amount"),
    CAPTURE_HOLD("id, hold, payee"),
    VOID_HOLD("id, hold");

    private final String parameters;

    Function(String parameters) {
      this.parameters = parameters;
    }

    /** Its name in the ledger. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** Says which key of the plan calls for it, and how it is called. */
    public String need() {
      return "%s needs %s(%s), which returns boolean"
          .formatted(this == PAY ? "load.legs" : "load.holds", label(), parameters);
    }
  }

  /** A ledger is tried on the account 0 and on this one, which is the next of its currency. */
  public static long trialAccount(StoreAdapter.Needs needs) {
    return needs.currencies();
  }

  /** One call of each function that a run needs, to try them with. */
  public static List<LedgerCall> trials(StoreAdapter.Needs needs) {
    long other = trialAccount(needs);
    List<LedgerCall> calls = new ArrayList<>();
    if (needs.legs() > 2) {
      calls.add(new LedgerCall(Function.PAY, List.of(0L, other), List.of(-1L, 1L)));
    }
    if (needs.holds()) {
      calls.add(new LedgerCall(Function.PLACE_HOLD, List.of(other, 0L, NO_ACCOUNT), List.of(1L)));
      calls.add(new LedgerCall(Function.CAPTURE_HOLD, List.of(other, 0L), List.of()));
      calls.add(new LedgerCall(Function.VOID_HOLD, List.of(other), List.of()));
    }
    return calls;
  }
}
