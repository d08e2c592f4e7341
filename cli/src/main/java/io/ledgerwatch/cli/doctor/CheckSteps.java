package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.ContractBreach.require;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Pins;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.Style;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The steps that the checks share. Each check has accounts and slots of its own. */
final class CheckSteps {
  /** Enough for several pages. */
  static final int ACCOUNTS = 12_000;

  private static final Duration LEASE = Duration.ofMinutes(1);

  private final CheckedStore patient;
  private final Style style;
  private final List<CheckedCopy> copies;

  CheckSteps(CheckedStore patient, Style style) {
    this.patient = patient;
    this.style = style;
    copies = patient.store().copies().stream().map(name -> new CheckedCopy(patient, name)).toList();
  }

  static long slot(long index) {
    return Keys.of(Keys.RECEIPTS, index);
  }

  CheckedStore patient() {
    return patient;
  }

  Style style() {
    return style;
  }

  List<CheckedCopy> copies() {
    return copies;
  }

  /** Those of this kind that apply each commit whole. Only they can be checked commit by commit. */
  List<CheckedCopy> atomic(Predicate<CheckedCopy> kind) {
    return copies.stream().filter(copy -> copy.kind().atomic() && kind.test(copy)).toList();
  }

  /** A fresh heartbeat, which comes after every commit so far. */
  Commit now() {
    return patient.write(CheckedStore.HEARTBEAT);
  }

  /** Commits one transaction. In a style that adds differences, a stale read would go through. */
  Commit write(long... keys) {
    Commit commit = patient.write(keys);
    if (style.writesDifferences()) {
      settle(commit);
    }
    return commit;
  }

  /** Waits until every member, and the reads for writing, show a commit. */
  void settle(Commit commit) {
    copies.stream()
        .filter(copy -> !copy.kind().downstream())
        .forEach(copy -> copy.showing(commit).close());
    patient.until(
        () -> {
          String value = Change.text(patient.readLatest(commit.first().key()).values(), 0);
          if (!commit.first().isIn(value)) {
            throw new StoreException(
                StoreException.Kind.NOT_YET, "readLatest does not show " + commit);
          }
          return value;
        });
  }

  /** What the first copy holds after every commit so far. */
  List<String> current(long... keys) {
    try (CheckedCopy.View view = copies.get(0).showing(now())) {
      return view.read(keys);
    }
  }

  /** Puts each copy's floor above every commit so far, and pins it there. */
  void begin() {
    Map<String, Long> versions = versionsOf(now());
    copies.stream()
        .filter(CheckedCopy::numbered)
        .forEach(copy -> copy.startAt(versions.getOrDefault(copy.name(), 0L)));
    pin(versions);
  }

  Map<String, Long> versionsOf(Commit commit) {
    Map<String, Long> versions = new LinkedHashMap<>();
    copies.stream()
        .filter(CheckedCopy::numbered)
        .forEach(copy -> versions.put(copy.name(), copy.versionOf(commit)));
    return versions;
  }

  void pin(Map<String, Long> versions) {
    Map<String, Long> pinned = new LinkedHashMap<>(versions);
    pinned.keySet().removeIf(copy -> patient.store().kind(copy).downstream());
    if (patient.store().pins().isPresent() && !pinned.isEmpty()) {
      Pins pins = patient.store().pins().get();
      double share = patient.ask(() -> pins.pin(Pins.DOCTOR, pinned, LEASE));
      require(share >= 0, "a pin says that %s of the history budget is in use", share);
    }
  }

  void unpin() {
    patient.store().pins().ifPresent(pins -> patient.ask(() -> pins.unpin(Pins.DOCTOR)));
  }
}
