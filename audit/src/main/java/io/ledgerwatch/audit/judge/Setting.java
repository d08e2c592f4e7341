package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Bank;
import java.util.List;

/**
 * What a judge knows of a run besides its exhibits.
 *
 * @param copies every copy of the store
 * @param streamFed whether Ledgerwatch builds the follower itself, from the store's change stream
 * @param listsCommits whether the store has row history, without which no commit is proven first
 */
public record Setting(Bank bank, List<String> copies, boolean streamFed, boolean listsCommits) {
  /** Whether a copy only repeats what some member's change stream delivered. */
  public boolean isStreamFed(String copy) {
    return streamFed && copy.equals("follower");
  }
}
