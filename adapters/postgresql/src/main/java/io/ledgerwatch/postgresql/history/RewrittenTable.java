package io.ledgerwatch.postgresql.history;

import io.ledgerwatch.api.Changes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/**
 * Follows one table through a stretch of WAL, to tell what its rewrites changed. A rewrite logs
 * every new row and no old one. So the old rows are those that the stretch has shown before: the
 * ones that were written in it, and all of them once it has had a rewrite that changed none of
 * those.
 */
final class RewrittenTable {
  private Map<Long, byte[]> known = new HashMap<>();
  private Map<Long, byte[]> rewritten = new HashMap<>();
  private boolean knownWhole;

  /** Takes a row of a rewrite. Of several rewrites in one transaction, the last one counts. */
  void rewrite(DecodedLine.Row row) {
    rewritten.put(row.key(), row.value());
  }

  /** Takes a change that the history lists. */
  void write(DecodedLine change) {
    Map<Long, byte[]> rows = rewritten.isEmpty() ? known : rewritten;
    if (change.before() != null) {
      rows.remove(change.before().key());
      known.remove(change.before().key());
    }
    if (change.after() != null) {
      rows.put(change.after().key(), change.after().value());
      known.put(change.after().key(), change.after().value());
    }
  }

  void forget() {
    known.clear();
    rewritten.clear();
    knownWhole = false;
  }

  /** Ends a transaction, and adds what it changed by rewriting the table, with no version. */
  void commit(Changes into) {
    if (rewritten.isEmpty()) {
      return;
    }
    TreeSet<Long> changed = new TreeSet<>();
    known.forEach(
        (key, old) -> {
          if (!Arrays.equals(old, rewritten.get(key))) {
            changed.add(key);
          }
        });
    if (knownWhole) {
      rewritten.keySet().stream().filter(key -> !known.containsKey(key)).forEach(changed::add);
    }
    changed.forEach(key -> into.add(0, key, known.get(key), rewritten.get(key)));
    knownWhole |= changed.isEmpty();
    if (!knownWhole) {
      // It is found by these rows. Of the others, only the taking back could be listed.
      rewritten.keySet().retainAll(known.keySet());
    }
    known = rewritten;
    rewritten = new HashMap<>();
  }
}
