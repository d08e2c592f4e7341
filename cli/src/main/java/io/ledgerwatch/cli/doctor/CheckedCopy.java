package io.ledgerwatch.cli.doctor;

import static io.ledgerwatch.cli.doctor.ContractBreach.require;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One copy, asked only for what it declares that it can give. */
final class CheckedCopy {
  private static final Duration HELD_UP = Duration.ofSeconds(3);

  private final CheckedStore patient;
  private final Store store;
  private final String name;

  /** A version below every commit that may still be looked for. */
  private long floor;

  /** An unchanging state of the copy: an old version, or an open snapshot. */
  interface View extends AutoCloseable {
    List<String> read(long... keys);

    List<Rows> scan(KeyRange range);

    @Override
    default void close() {}
  }

  CheckedCopy(CheckedStore patient, String name) {
    this.patient = patient;
    this.name = name;
    store = patient.store();
  }

  String name() {
    return name;
  }

  CopyKind kind() {
    return store.kind(name);
  }

  boolean hasHistory() {
    return kind().history() != CopyKind.History.NONE;
  }

  /** Whether it has versions at all. */
  boolean numbered() {
    return kind().oldReads() || hasHistory();
  }

  long floor() {
    return floor;
  }

  /** From here on, no commit at or below this version is looked for. */
  void startAt(long version) {
    floor = version;
  }

  long newest() {
    return patient.ask(() -> store.newest(name));
  }

  /** A view that holds this commit, once the copy has it. */
  View showing(Commit commit) {
    if (kind().oldReads()) {
      return at(versionOf(commit));
    }
    return patient.until(
        () -> {
          View view = snapshot();
          try {
            requireShown(view.read(commit.first().key()).get(0), commit);
            return view;
          } catch (RuntimeException e) {
            view.close();
            throw e;
          }
        });
  }

  /**
   * Gives the copy time to apply a commit while an older view is open. That view may itself hold
   * the copy up, as on a PostgreSQL standby without {@code hot_standby_feedback}.
   */
  void letApply(Commit commit) {
    if (kind().oldReads()) {
      showing(commit).close();
      return;
    }
    long began = System.nanoTime();
    patient.until(
        () -> {
          if (System.nanoTime() - began < HELD_UP.toNanos()) {
            try (View view = snapshot()) {
              requireShown(view.read(commit.first().key()).get(0), commit);
            }
          }
          return true;
        });
  }

  View at(long version) {
    return new View() {
      @Override
      public List<String> read(long... keys) {
        return texts(exactly(version, patient.ask(() -> store.read(name, version, keys))), keys);
      }

      @Override
      public List<Rows> scan(KeyRange range) {
        List<Rows> pages = patient.collect(into -> store.scan(name, version, range, into));
        return pages.stream().map(page -> exactly(version, page)).toList();
      }
    };
  }

  /** Its calls are not tried again: a snapshot that failed is over. */
  View snapshot() {
    Snapshots.Snapshot open = patient.ask(() -> store.snapshots().orElseThrow().open(name));
    return new View() {
      @Override
      public List<String> read(long... keys) {
        return texts(patient.once(open.read(keys)), keys);
      }

      @Override
      public List<Rows> scan(KeyRange range) {
        List<Rows> pages = new ArrayList<>();
        patient.once(open.scan(range, pages::add));
        return pages;
      }

      @Override
      public void close() {
        open.close();
      }
    };
  }

  List<Change> changes(KeyRange range, long after, long through) {
    return patient
        .<Changes>collect(
            into -> store.history().orElseThrow().changes(name, range, after, through, into))
        .stream()
        .flatMap(page -> Change.of(page).stream())
        .toList();
  }

  /** Where this copy has a commit, once it has reached that version. */
  long versionOf(Commit commit) {
    boolean told = store.promises().contains(Promise.POSITION_IN_REPLY) && !kind().downstream();
    long version = told && commit.exact() ? commit.told() : find(commit);
    require(
        !told || version <= commit.told(),
        "%s has a commit at version %d, above the bound in its reply: %s",
        name,
        version,
        commit);
    patient.until(
        () -> {
          long newest = newest();
          if (newest < version) {
            throw notYet("says that its newest version is " + newest + ", below " + version);
          }
          return newest;
        });
    return version;
  }

  @Override
  public String toString() {
    return name;
  }

  private long find(Commit commit) {
    long key = commit.first().key();
    Function<Long, String> valueAt = version -> at(version).read(key).get(0);
    return patient.until(
        () -> {
          long high = Math.max(floor, newest());
          if (!kind().oldReads()) {
            return changes(KeyRange.single(key), floor, high).stream()
                .filter(change -> commit.first().isIn(change.after()))
                .mapToLong(Change::version)
                .min()
                .orElseThrow(() -> notYet("does not list " + commit));
          }
          requireShown(valueAt.apply(high), commit);
          for (long low = floor; high - low > 1; ) {
            long middle = low + (high - low) / 2;
            if (commit.first().isIn(valueAt.apply(middle))) {
              high = middle;
            } else {
              low = middle;
            }
          }
          return high;
        });
  }

  private void requireShown(String value, Commit commit) {
    if (!commit.first().isIn(value)) {
      throw notYet("does not show " + commit);
    }
  }

  private StoreException notYet(String why) {
    return new StoreException(StoreException.Kind.NOT_YET, name + " " + why);
  }

  private Rows exactly(long version, Rows rows) {
    require(
        rows.version() == version,
        "%s was asked for version %d, and answered at %d",
        name,
        version,
        rows.version());
    return rows;
  }

  private List<String> texts(Rows rows, long... keys) {
    require(
        Arrays.equals(rows.keys().toArray(), keys),
        "a read of %s did not give one row for each key, in order",
        name);
    return IntStream.range(0, keys.length).mapToObj(i -> Change.text(rows.values(), i)).toList();
  }
}
