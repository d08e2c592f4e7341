package io.ledgerwatch.harness.deputy;

import io.ledgerwatch.audit.TransferId;
import io.ledgerwatch.audit.join.Join;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * Where a copy showed some transfers, in about four bytes each. A cut in a fast fleet leaves a
 * hundred thousand, which the leader needs only if the store has lost commits.
 */
public record PackedPlaces(int count, String packed) {
  static PackedPlaces of(List<Join.Shown> places) {
    Out out = new Out();
    Join.Shown last = new Join.Shown(new TransferId(0, 0), 0);
    for (Join.Shown one : places) {
      out.signed(one.id().stream() - last.id().stream())
          .signed(one.id().sequence() - last.id().sequence())
          .signed(one.position() - last.position());
      last = one;
    }
    return new PackedPlaces(
        places.size(), Base64.getEncoder().encodeToString(Arrays.copyOf(out.array(), out.size())));
  }

  public void addTo(Map<TransferId, Long> positions) {
    In in = new In(Base64.getDecoder().decode(packed));
    long stream = 0;
    long sequence = 0;
    long position = 0;
    for (int i = 0; i < count; i++) {
      stream += in.signed();
      sequence += in.signed();
      position += in.signed();
      positions.put(new TransferId(stream, sequence), position);
    }
  }
}
