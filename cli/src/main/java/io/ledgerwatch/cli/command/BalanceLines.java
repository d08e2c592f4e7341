package io.ledgerwatch.cli.command;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Snapshots;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.report.Words;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as {@code account,balance} lines. They go through a temporary file, a page at a time:
 * a bank may not fit in memory, a slow reader must not outlast the version, and a read that fails
 * half way must print nothing.
 */
final class BalanceLines implements AutoCloseable {
  private final FileChannel file;
  private final BulkOutput lines;
  private boolean otherVersion;
  private @Nullable IOException unwritten;

  BalanceLines() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("ledgerwatch-balances", ".csv"), READ, WRITE, DELETE_ON_CLOSE);
    lines = new BulkOutput(Channels.newOutputStream(file));
  }

  /** Throws a {@link CompletionException} if the copy cannot give that version. */
  void read(Store store, String copy, long version) throws IOException {
    store.scan(copy, version, KeyRange.table(Keys.ACCOUNTS), page -> add(page, version)).join();
    if (otherVersion) {
      throw new CompletionException(
          new StoreException(StoreException.Kind.UNAVAILABLE, "it answered at another version"));
    }
    requireWritten();
  }

  /** The same for a copy that cannot read the past, as it is now. */
  void readNow(Store store, String copy) throws IOException {
    try (Snapshots.Snapshot now = store.snapshots().orElseThrow().open(copy).join()) {
      now.scan(KeyRange.table(Keys.ACCOUNTS), page -> add(page, page.version())).join();
    }
    requireWritten();
  }

  private void requireWritten() throws IOException {
    if (unwritten != null) {
      throw unwritten;
    }
  }

  void print(OutputStream out) throws IOException {
    Channels.newInputStream(file.position(0)).transferTo(out);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** It runs on the store's thread, so it keeps its failures for {@link #read}. */
  private void add(Rows page, long version) {
    otherVersion |= page.version() != version;
    try {
      for (int i = 0; i < page.size() && unwritten == null; i++) {
        byte[] value = page.values().get(i);
        String balance = value == null ? "" : new String(value, StandardCharsets.UTF_8);
        lines.line().append(page.keys().get(i)).append(',').append(field(balance)).append('\n');
      }
      lines.flush();
    } catch (BulkOutput.Closed e) {
      unwritten = e.getCause();
    }
  }

  /** A row that is not a number is quoted, so that it stays one field of one line. */
  private static String field(String row) {
    for (int i = 0; i < row.length(); i++) {
      if (row.charAt(i) != '-' && (row.charAt(i) < '0' || row.charAt(i) > '9')) {
        return '"' + Words.printable(row).replace("\n", " ").replace("\"", "\"\"") + '"';
      }
    }
    return row;
  }
}
