package io.ledgerwatch.api.kit;

import io.ledgerwatch.api.Changes;

/**
 * The changes on whichever shards hold rows. Where a shard gets its first rows or gives up its
 * last, the feeds are opened anew, on the shards that hold rows from then on.
 */
final class HoldersFeed implements Feed {
  private final Ownership ownership;
  private final Opener opener;
  private Feed open;

  /** A version whose holders are the shards that are being read. */
  private long basis;

  interface Opener {
    /** The changes above {@code after} on the shards that hold rows at {@code version}. */
    Feed open(long version, long after);
  }

  HoldersFeed(Ownership ownership, Opener opener, long after) {
    this.ownership = ownership;
    this.opener = opener;
    basis = after;
    open = opener.open(after, after);
  }

  @Override
  public long next(Changes into) throws InterruptedException {
    Changes read = new Changes(64);
    long reached = open.next(read);
    long whole = reached > basis ? ownership.sameHoldersThrough(basis, reached) : reached;
    for (int i = 0; i < read.size() && read.versions().get(i) <= whole; i++) {
      into.add(read, i);
    }
    basis = Math.max(basis, whole);
    if (whole < reached) {
      basis = whole + 1;
      Feed next = opener.open(basis, whole);
      open.close();
      open = next;
    }
    return whole;
  }

  @Override
  public void close() {
    open.close();
  }
}
