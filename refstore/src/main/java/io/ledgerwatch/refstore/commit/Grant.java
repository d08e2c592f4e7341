package io.ledgerwatch.refstore.commit;

import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import java.util.ArrayList;
import java.util.List;

/**
 * Versions that the resolver has left to another group, which must log one chunk for them.
 *
 * @param moved what that chunk holds; nothing until it is logged
 */
record Grant(int group, long base, long last, Moved moved) {
  Grant with(Moved logged) {
    return new Grant(group, base, last, logged);
  }

  static void write(Out out, List<Grant> grants) {
    out.unsigned(grants.size());
    for (Grant grant : grants) {
      grant.moved.write(out.unsigned(grant.group).unsigned(grant.base).unsigned(grant.last));
    }
  }

  static List<Grant> read(In in) {
    List<Grant> grants = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      grants.add(new Grant(in.count(), in.unsigned(), in.unsigned(), Moved.read(in)));
    }
    return grants;
  }
}
