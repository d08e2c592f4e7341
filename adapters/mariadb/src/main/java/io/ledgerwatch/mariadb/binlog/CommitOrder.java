package io.ledgerwatch.mariadb.binlog;

import io.ledgerwatch.mariadb.binlog.CommitReader.Commit;
import java.util.List;

/** Gives the commits of one stream their positions: each once, in order. One thread uses it. */
public interface CommitOrder {
  /** The position above which it delivers. */
  long delivered();

  /** The stream goes on in this file. A rotation that is made up is in no file. */
  void rotated(String file, boolean madeUp);

  /** The server was shut down here. */
  default void stopped() {}

  /** The start or the end of a commit may have gone undecoded. */
  void lostTrack();

  /** The next commit was first made on the server with this id, in this second. */
  default void madeBy(long serverId, long second) {}

  /** Takes the start of a commit, and says whether its events are needed. */
  boolean begins(Gtid gtid, long offset);

  /** Takes the end of a commit whose events were needed, and gives those that are now in order. */
  List<Commit> ends(Gtid gtid, CommitEvents events);

  /** The server has had nothing to send for a second. */
  default List<Commit> idles() {
    return List.of();
  }

  /** The highest position that the commit after this one cannot have. */
  default long completeThrough(long position) {
    return position;
  }

  /** The stream has ended. */
  default void failed() {}
}
