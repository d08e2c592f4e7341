package io.ledgerwatch.audit.evidence;

import io.ledgerwatch.audit.exhibit.Exhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit;
import io.ledgerwatch.audit.exhibit.RowExhibit.Observation;
import io.ledgerwatch.audit.exhibit.RowExhibit.Source;
import io.ledgerwatch.audit.judge.Text;
import io.ledgerwatch.audit.workload.Bank;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Format 1's exhibit of one row at one version, on every copy. It becomes a row for each. */
record StoredRow(long key, long version, long verified, boolean opening, List<View> copies)
    implements EvidenceFormatOne.Stored {
  record View(String copy, List<Claim> claims, @Nullable Long snapshotSum) {
    Optional<Claim> claim(ClaimSource source) {
      return claims.stream().filter(claim -> claim.source == source).findFirst();
    }

    boolean agreesWithItself() {
      return claims.stream().map(Claim::value).distinct().count() == 1;
    }
  }

  record Claim(ClaimSource source, long version, @Nullable String value) {}

  enum ClaimSource {
    FIRST_ANSWER,
    OTHER_ANSWER,
    READ,
    LAST_CHANGE,
    NEXT_CHANGE,
    EARLIER_READ
  }

  @Override
  public List<Exhibit> migrate(EvidenceFormatOne.Known setting) {
    return copies.stream()
        .<Exhibit>map(view -> new RowExhibit(view.copy, key, observations(view, setting.bank())))
        .toList();
  }

  private List<Observation> observations(View view, Bank bank) {
    if (opening) {
      return view.claims.stream()
          .map(claim -> new Observation(Source.OPENING, view.copy, version, true, claim.value))
          .toList();
    }
    View model = model(view, bank);
    Claim right =
        model
            .claim(ClaimSource.LAST_CHANGE)
            .or(() -> model.claim(ClaimSource.READ))
            .orElse(model.claims.get(0));
    long since = view.claim(ClaimSource.LAST_CHANGE).map(Claim::version).orElse(verified);
    List<Observation> seen =
        new ArrayList<>(
            List.of(new Observation(Source.CHECKED, model.copy, since, true, right.value)));
    BiConsumer<ClaimSource, Source> add =
        (from, to) ->
            view.claim(from)
                .ifPresent(
                    claim -> seen.add(new Observation(to, view.copy, version, true, claim.value)));
    add.accept(ClaimSource.FIRST_ANSWER, Source.READ);
    // The last read was made once the version had aged. It told damage from a row that was left
    // out.
    boolean hasRow = view.claim(ClaimSource.READ).map(Claim::value).isPresent();
    add.accept(ClaimSource.READ, hasRow ? Source.LATER_READ : Source.READ);
    add.accept(ClaimSource.NEXT_CHANGE, Source.BEFORE);
    if (seen.stream().map(Observation::value).distinct().count() == 1) {
      add.accept(ClaimSource.OTHER_ANSWER, Source.READ);
      add.accept(ClaimSource.EARLIER_READ, Source.READ);
    }
    return seen;
  }

  /** The copy that says what is right: this one if a commit wrote the row, else the soundest. */
  private View model(View view, Bank bank) {
    boolean untouched =
        version <= verified
            || copies.stream().allMatch(one -> one.claim(ClaimSource.LAST_CHANGE).isEmpty());
    boolean isSound =
        view.agreesWithItself() && Text.plausible(bank, key, view.claims.get(0).value);
    if (view.claim(ClaimSource.LAST_CHANGE).isPresent() || (isSound && !untouched)) {
      return view;
    }
    List<View> sound =
        copies.stream()
            .filter(
                one -> one.agreesWithItself() && Text.plausible(bank, key, one.claims.get(0).value))
            .toList();
    return sound.stream()
        .max(
            Comparator.<View, Boolean>comparing(
                    one -> Objects.equals(one.snapshotSum, bank.spendable()))
                .thenComparingLong(
                    one ->
                        sound.stream()
                            .filter(
                                other ->
                                    Objects.equals(
                                        other.claims.get(0).value, one.claims.get(0).value))
                            .count()))
        .orElse(view);
  }
}
