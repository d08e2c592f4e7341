package io.ledgerwatch.audit.capture;

/**
 * The slots and markers of a scan, or what some history added to them less what it replaced.
 *
 * @param reached the fingerprint of what each slot has reached, which no fence changes
 * @param text the fingerprint of the slots and markers as they are written
 * @param forged how many of the slots that were read, or replaced, held what no worker writes
 */
public record SlotTally(long reached, long text, long forged) {
  public static final SlotTally ZERO = new SlotTally(0, 0, 0);

  public SlotTally plus(SlotTally other) {
    return new SlotTally(reached + other.reached, text + other.text, forged + other.forged);
  }
}
