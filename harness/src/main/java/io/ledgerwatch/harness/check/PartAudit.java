package io.ledgerwatch.harness.check;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.audit.capture.Piece;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads what two copies both serve of a window with holes, so that they can be held against each
 * other there too. For history, both must give every commit the same position.
 */
final class PartAudit {
  private final Windows windows;
  private final Runnable moved;
  private final Map<String, CopyReader> readers = new HashMap<>();

  PartAudit(Windows windows, Runnable moved) {
    this.windows = windows;
    this.moved = moved;
  }

  void add(String copy, CopyReader reader) {
    readers.put(copy, reader);
  }

  /** Hands on both readings of each part. Until then the window is not sound. */
  void read(
      Window start,
      Window end,
      String copy,
      String other,
      BiConsumer<TalliedRead, TalliedRead> compare) {
    List<Piece> parts = List.of(Piece.history(copy, KeyRange.ALL, start.own(copy), end.own(copy)));
    for (Hole hole : windows.holes(start, end, List.of(copy, other))) {
      parts = hole.cut(parts);
    }
    for (Piece part : parts) {
      end.partsOwed++;
      read(
          copy,
          part,
          mine ->
              read(
                  other,
                  part,
                  theirs -> {
                    compare.accept(mine, theirs);
                    end.partsOwed--;
                    moved.run();
                  }));
    }
  }

  /** Hands on what a copy serves of a piece, which may be a gap. */
  void tally(Piece piece, Consumer<TalliedRead> done) {
    Objects.requireNonNull(readers.get(piece.copy())).read(piece, done);
  }

  private void read(String copy, Piece part, Consumer<TalliedRead> done) {
    tally(Piece.history(copy, KeyRange.ALL, part.after(), part.through()), done);
  }
}
