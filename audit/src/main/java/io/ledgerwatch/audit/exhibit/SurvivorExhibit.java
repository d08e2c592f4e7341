package io.ledgerwatch.audit.exhibit;

import io.ledgerwatch.audit.Transfer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy's balances after a {@link LossExhibit}, against the transfers that its slots have kept.
 *
 * @param expected the weighted sum of the balances that those transfers leave
 * @param weight that of the balances that it has
 * @param balances the first few that differ; none if the verified snapshot is out of reach
 * @param first the earliest kept transfer that must lack a leg, with the position that it had; or
 *     the first lost one, if the balances only have legs of lost transfers
 */
public record SurvivorExhibit(
    String copy,
    long expected,
    long weight,
    List<CopyStateMismatch.Balance> balances,
    @Nullable Transfer first)
    implements Exhibit {
  @Override
  public String subject() {
    return "survivor " + copy;
  }

  @Override
  public long fullness() {
    return first == null ? balances.size() : Long.MAX_VALUE - first.version();
  }
}
