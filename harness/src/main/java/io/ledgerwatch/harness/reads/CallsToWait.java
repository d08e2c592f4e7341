package io.ledgerwatch.harness.reads;

import io.ledgerwatch.harness.facts.Part;

/**
 * A count that grows a few times a second while some reader is behind the load. A node that sees it
 * grow has its workers wait, since a brief wrong read of their commits would be over before anyone
 * asked.
 */
public record CallsToWait(long count) implements Part<CallsToWait> {
  public static final CallsToWait NONE = new CallsToWait(0);

  public CallsToWait next() {
    return new CallsToWait(count + 1);
  }

  @Override
  public CallsToWait merge(CallsToWait other) {
    return count >= other.count ? this : other;
  }
}
