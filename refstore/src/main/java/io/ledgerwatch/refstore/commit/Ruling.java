package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.List;

/**
 * The resolver's answer to an {@link Outline}.
 *
 * @param granted one grant, or none if every transaction is refused
 * @param steps for each transaction, how far its version is above the last one's; 0 refuses it
 * @param shift what makes a position of a version
 * @param untold whether clients must not hear of their commits, as a control has it
 * @param wantsRows whether a switch is armed that strikes only whole transactions
 */
@SuppressWarnings("ArrayRecordComponent")
record Ruling(List<Grant> granted, byte[] steps, long shift, boolean untold, boolean wantsRows) {
  static Ruling read(In in) {
    return new Ruling(Grant.read(in), in.bytes(), in.signed(), in.flag(), in.flag());
  }

  void write(Out out) {
    Grant.write(out, granted);
    out.bytes(steps).signed(shift).flag(untold).flag(wantsRows);
  }
}
