package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.harness.worker.ReplyDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;

/** A worker node's file of replies. It outlives the process, and can be filled or put back. */
public final class SimReplyDisk implements ReplyDisk {
  private final ByteArrayOutputStream file = new ByteArrayOutputStream();
  private int boots;
  private boolean full;

  /** Loses power: keeps this share of the file, and comes back with a new boot id. */
  public void losePower(double keptShare) {
    boots++;
    restore(Arrays.copyOf(read(), (int) (file.size() * keptShare)));
  }

  /**
   * Puts back what {@link #read} gave, with no sign that it is old. An empty one wipes the disk.
   */
  public void restore(byte[] backup) {
    file.reset();
    file.writeBytes(backup);
  }

  public void setFull(boolean isFull) {
    full = isFull;
  }

  @Override
  public String identity() {
    return "boot " + boots;
  }

  @Override
  public byte[] read() {
    return file.toByteArray();
  }

  @Override
  public void replace(byte[] bytes) throws IOException {
    requireRoom();
    restore(bytes);
  }

  @Override
  public void append(byte[] bytes) throws IOException {
    requireRoom();
    file.writeBytes(bytes);
  }

  @Override
  public void markIncomplete() {
    file.write(0);
  }

  private void requireRoom() throws IOException {
    if (full) {
      throw new IOException("No space left on device");
    }
  }
}
