package io.ledgerwatch.cli.trial;

import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Kind;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.hosted.Switch;
import io.ledgerwatch.report.Violation;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Holds what an entry says has happened against what its strike did. */
final class Wording {
  /** The kinds of entry that stand for one harm each. All other kinds are about stored rows. */
  private static final Map<Switch.Harm, String> KINDS =
      Map.of(
          Switch.Harm.LOST_HISTORY, Kind.LOST_HISTORY.label(),
          Switch.Harm.WRONG_NUMBERS, Kind.RENUMBERED.label(),
          Switch.Harm.WRONG_READS, Kind.WRONG_READ.label());

  private Wording() {}

  /**
   * What is wrong with an entry's kind, or with the losses that it counts.
   *
   * @param doubted how many transfers of the run were ever unknown. The store counts those that it
   *     lost among them, and the entry need not, since nobody was told of them.
   */
  static Optional<String> objection(Violation entry, Strike strike, long doubted) {
    String wanted = KINDS.get(Subject.named(strike.bug()).harm());
    if (wanted == null ? KINDS.containsValue(entry.kind()) : !wanted.equals(entry.kind())) {
      return Optional.of("it should be " + Objects.requireNonNullElse(wanted, "about stored rows"));
    }
    Strike.Lost planted = strike.lost();
    Finding.Lost said = entry.lost();
    if (planted == null) {
      return Optional.empty();
    }
    String truth =
        "it lost %d transfers of %d in all".formatted(planted.transfers(), planted.amount());
    if (said == null) {
      return Optional.of(truth + ", and the entry counts none");
    }
    long uncounted = planted.transfers() - said.transfers();
    boolean right =
        uncounted == 0
            ? said.amount() == planted.amount()
            : uncounted > 0 && uncounted <= doubted && said.amount() < planted.amount();
    return right
        ? Optional.empty()
        : Optional.of(truth + ", not %d of %d".formatted(said.transfers(), said.amount()));
  }
}
