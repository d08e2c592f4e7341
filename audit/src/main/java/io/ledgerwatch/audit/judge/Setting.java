package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.audit.workload.Bank;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a judge knows of a run besides its exhibits.
 *
 * @param copies every copy of the store
 * @param streamFed whether Ledgerwatch builds the follower itself, from the store's change stream
 * @param listsCommits whether the store has row history, without which no commit is proven first
 * @param borrowers the copies that are shown in a member's history, less what they are seen to lack
 * @param slots the size of each stream's ring; 0 in evidence that does not say
 * @param downstream the copies that the members feed; empty in evidence that does not say
 * @param standIns the members that lend their history to the borrowers while the first is away or
 *     slow; empty in evidence that does not say
 */
public record Setting(
    Bank bank,
    List<String> copies,
    boolean streamFed,
    boolean listsCommits,
    List<String> borrowers,
    int slots,
    List<String> downstream,
    List<String> standIns) {

  public Setting(
      Bank bank,
      List<String> copies,
      boolean streamFed,
      boolean listsCommits,
      List<String> borrowers,
      int slots,
      List<String> downstream) {
    this(bank, copies, streamFed, listsCommits, borrowers, slots, downstream, List.of());
  }

  public Setting(Bank bank, List<String> copies, boolean streamFed, boolean listsCommits) {
    this(bank, copies, streamFed, listsCommits, List.of());
  }

  public Setting(
      Bank bank,
      List<String> copies,
      boolean streamFed,
      boolean listsCommits,
      List<String> borrowers) {
    this(bank, copies, streamFed, listsCommits, borrowers, 0, List.of());
  }

  /** Every member in whose history the audit may have read a borrower. */
  public List<String> lenders() {
    return Stream.concat(Stream.of(copies.get(0)), standIns.stream()).toList();
  }

  /** Whether a receipt is known to lie in another row than its own slot. */
  public boolean isAstray(long key, long sequence) {
    return slots > 0 && !Streams.isSlotOf(key, sequence, slots);
  }

  /** Whether a copy's positions are only some member's again, so that it has no vote on them. */
  public boolean repeatsAMember(String copy) {
    return isStreamFed(copy) || borrowers.contains(copy);
  }

  /** Whether a copy only repeats what some member's change stream delivered. */
  public boolean isStreamFed(String copy) {
    return streamFed && copy.equals("follower");
  }
}
