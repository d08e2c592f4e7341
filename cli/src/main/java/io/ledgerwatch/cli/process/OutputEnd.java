package io.ledgerwatch.cli.process;

import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.wire.Threads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Keeps the end of a child's output, with its secrets masked, however much there is. */
final class OutputEnd {
  private final int mostBytes;
  private final ByteArrayOutputStream kept = new ByteArrayOutputStream();
  private final Thread reader;

  OutputEnd(InputStream output, int mostBytes) {
    this.mostBytes = mostBytes;
    reader = Threads.daemons("output").newThread(() -> read(output));
    reader.start();
  }

  /** For a child that has ended. One that it left behind is not waited for. */
  List<String> lines() {
    var unused =
        Shell.await(() -> !reader.isAlive(), System.nanoTime() + TimeUnit.SECONDS.toNanos(2));
    byte[] end = end();
    return new String(end, StandardCharsets.UTF_8)
        .lines()
        .skip(end.length < mostBytes ? 0 : 1)
        .filter(line -> !line.isBlank())
        .toList();
  }

  private void read(InputStream output) {
    Mask mask = new Mask(KnownSecrets.ofProcess());
    byte[] buffer = new byte[64 << 10];
    try (output) {
      for (int length = output.read(buffer); length >= 0; length = output.read(buffer)) {
        keep(mask.pass(Arrays.copyOf(buffer, length)));
      }
    } catch (IOException killed) {
      // What it printed until then stands.
    }
    keep(mask.settle());
  }

  private synchronized void keep(byte[] piece) {
    if (kept.size() > 2 * mostBytes) {
      byte[] end = end();
      kept.reset();
      kept.writeBytes(end);
    }
    kept.writeBytes(piece);
  }

  private synchronized byte[] end() {
    return Arrays.copyOfRange(
        kept.toByteArray(), Math.max(0, kept.size() - mostBytes), kept.size());
  }
}
