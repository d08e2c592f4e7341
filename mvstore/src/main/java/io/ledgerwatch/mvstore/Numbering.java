package io.ledgerwatch.mvstore;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Longs;
import java.util.List;
import java.util.stream.Stream;

/**
 * The positions under which a node shows the versions of its table. They are the same until a cut.
 * A table's versions only rise, so a store that goes back writes the old rows again under a new
 * version, and a cut then hides the versions in between and gives their numbers out again.
 */
public record Numbering(List<Cut> cuts) {
  public static final Numbering PLAIN = new Numbering(List.of());

  /**
   * Says that {@code version} has the same rows as {@code kept}, and follows it directly.
   *
   * @param jump how far its position is above that of {@code kept}
   */
  public record Cut(long kept, long version, long jump) {}

  public Numbering with(Cut cut) {
    return new Numbering(Stream.concat(cuts.stream(), Stream.of(cut)).toList());
  }

  public long position(long version) {
    return position(version, cuts.size());
  }

  /** The version that a read at this position is given. */
  public long version(long position) {
    for (int i = cuts.size() - 1; i >= 0; i--) {
      Cut cut = cuts.get(i);
      long kept = position(cut.kept, i);
      if (position >= kept) {
        return cut.version + Math.max(0, position - kept - cut.jump);
      }
    }
    return position;
  }

  /** How many times history has been given up. */
  long branch() {
    return cuts.stream().filter(cut -> cut.kept < cut.version).count();
  }

  /** The changes that are still history, under their positions. */
  Changes show(Changes changes) {

    Changes shown = new Changes(changes.size());
    for (int i = 0; i < changes.size(); i++) {
      if (!hides(changes.versions().get(i))) {
        shown.versions().add(position(changes.versions().get(i)));
        shown.keys().add(changes.keys().get(i));
        shown.before().add(changes.before(), i);
        shown.after().add(changes.after(), i);
      }
    }
    return shown;
  }

  Longs positions(Longs versions) {
    if (cuts.isEmpty()) {
      return versions;
    }
    Longs positions = new Longs(versions.size());
    for (int i = 0; i < versions.size(); i++) {
      positions.add(versions.get(i) == 0 ? 0 : position(versions.get(i)));
    }
    return positions;
  }

  private boolean hides(long version) {
    for (Cut cut : cuts) {
      if (version > cut.kept && version <= cut.version) {
        return true;
      }
    }
    return false;
  }

  private long position(long version, int firstCuts) {
    for (int i = firstCuts - 1; i >= 0; i--) {
      Cut cut = cuts.get(i);
      if (version >= cut.version) {
        return position(cut.kept, i) + cut.jump + version - cut.version;
      }
    }
    return version;
  }
}
