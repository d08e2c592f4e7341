package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The changes on whichever shards hold rows. Where a shard gets its first rows or gives up its
 * last, the feeds are opened anew, on the shards that hold rows from then on.
 */
final class HoldersFeed implements Feed {
  private final Ownership ownership;
  private final LongFunction<List<Integer>> holders;
  private final Opener opener;
  private List<Integer> shards;
  private Feed open;

  /** The version through which changes have been given. */
  private long given;

  /** A version whose holders were the shards that are being read, as far as was known. */
  private long basis;

  interface Opener {
    /** The changes above a version on these shards. */
    Feed open(List<Integer> shards, long after);
  }

  HoldersFeed(Ownership ownership, LongFunction<List<Integer>> holders, Opener opener, long after) {
    this.ownership = ownership;
    this.holders = holders;
    this.opener = opener;
    given = after;
    basis = after;
    shards = holders.apply(after);
    open = opener.open(shards, after);
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    Changes read = new Changes(64);
    long reached = open.next(read);
    long whole = reached > basis ? ownership.sameHoldersThrough(basis, reached) : reached;
    // A move is dated back to when its rows stood still, which this feed may have passed since.
    if (reached > given && !holders.apply(basis).equals(shards)) {
      openAt(basis);
      return given;
    }
    for (int i = 0; i < read.size() && read.versions().get(i) <= whole; i++) {
      into.add(read, i);
    }
    given = Math.max(given, whole);
    basis = Math.max(basis, whole);
    if (whole < reached) {
      openAt(whole + 1);
    }
    return whole;
  }

  private void openAt(long version) {
    List<Integer> theirs = holders.apply(version);
    Feed next = opener.open(theirs, given);
    open.close();
    open = next;
    shards = theirs;
    basis = version;
  }

  @Override
  public boolean canStick() {
    return open.canStick();
  }

  @Override
  public void close() {
    open.close();
  }
}
