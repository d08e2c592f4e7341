package io.ledgerwatch.audit.join;

import java.util.OptionalLong;

/**
 * What the joined transfers have added to the fingerprint of the slots.
 *
 * @param blind a fingerprint of those that replaced a receipt from before their join began, so that
 *     it could not tell what they added
 */
public record SlotSum(long added, long blind) {
  public static final SlotSum ZERO = new SlotSum(0, 0);

  public SlotSum plus(SlotSum other) {
    return new SlotSum(added + other.added, blind + other.blind);
  }

  /** What has been added since an earlier sum, if all of that is known. */
  public OptionalLong since(SlotSum earlier) {
    return blind == earlier.blind ? OptionalLong.of(added - earlier.added) : OptionalLong.empty();
  }
}
