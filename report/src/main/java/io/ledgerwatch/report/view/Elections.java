package io.ledgerwatch.report.view;

import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Story;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Counts the changes of a store's leader that no failover ordered. */
final class Elections {
  private Elections() {}

  static long in(List<Story.Lead> seen, List<AppliedFault> faults) {
    List<Story.Lead> leads = seen.stream().filter(lead -> lead.node() != null).toList();
    List<AppliedFault> orders = new ArrayList<>(faults);
    orders.removeIf(fault -> !fault.action().equals("failover"));
    long elections = 0;
    long ledSince = Long.MIN_VALUE;
    for (int i = 1; i < leads.size(); i++) {
      Story.Lead old = leads.get(i - 1);
      Story.Lead next = leads.get(i);
      if (!Objects.equals(old.node(), next.node())) {
        long since = ledSince;
        // An answer is dated by its question, which may be older than the order.
        Optional<AppliedFault> order =
            orders.stream()
                .filter(one -> one.nodes().contains(old.node()))
                .filter(one -> one.atMillis() >= since && one.atMillis() <= next.toMillis() + 1000)
                .findFirst();
        order.ifPresent(orders::remove);
        elections += order.isPresent() ? 0 : 1;
        ledSince = old.toMillis();
      }
    }
    return elections;
  }
}
