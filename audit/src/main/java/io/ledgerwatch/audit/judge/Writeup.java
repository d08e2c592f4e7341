package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Explanation;
import io.ledgerwatch.audit.Finding;
import java.util.ArrayList;
import java.util.List;

/** Makes a finding of one fault. */
record Writeup(Setting setting) {
  private static final String FOLLOWER = "follower";

  Finding finding(Fault fault, Exhibit exhibit, Casebook.Origin origin) {
    boolean commit = fault.blame() != Fault.Blame.NO_COMMIT;
    String summary =
        "On %s, at version %d, %s. %s"
            .formatted(
                Explanation.names(fault.copies()),
                fault.badAt(),
                fault.kind().meaning(),
                fault.remark())
            .strip();
    if (setting.streamFed() && fault.copies().equals(List.of(FOLLOWER))) {
      summary +=
          " Ledgerwatch builds the follower from the store's change stream, so this is about the"
              + " stream as delivered.";
    }
    return new Finding(
        id(fault),
        fault.kind().label(),
        origin.check(),
        summary,
        fault.copies(),
        commit ? fault.badAt() : null,
        fault.blame() == Fault.Blame.FIRST_BAD_COMMIT,
        fault.goodThrough(),
        fault.badAt(),
        1,
        fault.transfers(),
        fault.accounts(),
        origin.steps(),
        origin.reportedAt(),
        origin.namedAt(),
        unexamined(exhibit),
        List.of());
  }

  static String id(Fault fault) {
    String id = fault.kind().label() + "-" + fault.badAt() + "-" + String.join("-", fault.copies());
    return id.replaceAll("[^A-Za-z0-9-]", "-");
  }

  /** A listing, or a dispute with no slot, is about one copy. The opening audit waits for all. */
  private List<String> unexamined(Exhibit exhibit) {
    List<String> copies = new ArrayList<>(setting.copies());
    if (exhibit instanceof Exhibit.Commit commit) {
      commit.copies().forEach(view -> copies.remove(view.copy()));
    } else if (exhibit instanceof Exhibit.Row row && !row.opening()) {
      row.copies().forEach(view -> copies.remove(view.copy()));
    } else if (exhibit instanceof Exhibit.Dispute dispute && !dispute.slots().isEmpty()) {
      dispute.slots().forEach(view -> copies.remove(view.copy()));
    } else {
      copies.clear();
    }
    return List.copyOf(copies);
  }
}
